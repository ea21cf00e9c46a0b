# Replacing the authority locked agents out for up to a minute

**Found by** an independent test of the operator's tools.

**How it showed.** With the runbook's steps 5 s apart, an agent's spans were late, and a torn trace was announced as a new flow.

**Cause.** An agent reloads its certificate at most once a minute, and the runbook had no wait before it removed the old authority.

**Fix.** The runbook has that wait. The tester's control, which waits, passes. Marking failed handshakes was rejected: anyone without a credential could then hide every new flow.

**Test.** `TestReplacementOfTheAuthorityWaitsUntilAgentsReloadTheirCertificates` failed without the fix. It compares only the documented wait with the agent's interval.

**Cost.** A disclosed authority stays trusted 4 minutes longer.

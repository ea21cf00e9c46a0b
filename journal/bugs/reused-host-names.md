# A replacement with the same host name ended a silence

**Found by** an independent test (`reused_host_name_ends_silence`).

**How it showed.** Two of three machines lost power, and their nodes restarted with the same names at new IP addresses. A client was still connected to a silent
machine, and its torn trace was announced as a new flow.

**Cause.** The leader resolved the name of a failed process at its first probe. Without a quorum, that was after the replacement had taken the name, and the replacement answered.

**Fix.** The metadata voters resolve the name of each live process, and record the IP address in its `Member` once that very process answers there. A stale DNS record
is therefore retried. A process does not resolve its own name, which can mean a loopback address on its machine. The source address of a heartbeat
was rejected too: with NAT or several interfaces, the process does not listen there.

**Tests.** `TestNameThatMovesWithoutAQuorumDoesNotEndASilence` failed without the fix, and the tester's script now passes.
`TestRestartAtTheSameAddressEndsASilenceAfterAStaleDNSRecord` checks that no stale address is recorded.

**Cost.** `Member.ResolvedAddress` and one operation, in format version 5. Up to three commits for each start of a node with a host name, and one lookup a second on each voter
while a name is unresolved. If a whole cluster returns at new IP addresses and the previous ones drop packets, its silences last 18 minutes, as they do without host names.

**Limits.** The first probe still resolves the name of a process that fails before its address is recorded, or before format version 5. A name with several IPv4 addresses is never resolved.
`TestNameThatMovesInTheFirstSecondOfAProcessDoesNotEndASilence`, `TestNameThatMovesAtFormatVersion4DoesNotEndASilence` and
`TestNameWithSeveralIPv4AddressesThatMovesDoesNotEndASilence` show these cases as expected failures.

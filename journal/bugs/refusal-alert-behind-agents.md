# `FlowdedupRefusingSpans` stayed silent behind agents

Found by a model tester on b00fde79. Every node refused every span for 100 s, and the alert was never pending.

**Cause.** The rule had only the share of refused requests. An agent's requests share one backoff, so the nodes counted 37 refusals beside thousands of earlier successes.

**Fix.** It also fires if no node was ready for 5% of five minutes. A rule on the agents' metrics would need every host to be scraped.

**Test.** A case in `deploy/prometheus/alerts_test.yaml`.

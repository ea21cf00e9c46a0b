# An agent's answer left out rejected spans, or attempts

**A merged request got a plain success although a limit had rejected it.** A model tester found it with nodes that mask, an agent that does not, and a service whose name
has a valid card number. The node hashed the masked name, and the agent the one that it had sent. Finding no match, the agent cleared the partial success for every request of the call.

A request is now cleared only if the named members of its call account for all of `rejected_spans`. Otherwise it is repeated alone, as when a proxy drops the header.
That alone would turn a 503 into a 504 and repeat the other services' spans, so the node also hashes the names as they were sent. That fixes released agents too.
It costs two passes over the resources of an agent's request that the node's masking changes.
Tests: `TestEachRequestOfAGroupGetsItsOwnOutcome`, `TestLimitOfAServiceWhoseNameTheNodesMaskChangesNoMergedOutcome`.

**A timeout had no `flowdedup-attempts`,** so `gen --verify` counted one possible copy and reported the others as false late spans. It was a known issue. Both protocols wrote
headers only with a success. A failure now has them too, and the generator and an upstream agent read them. Test: `TestTimeoutOfAnAgentHasItsAttemptCount`.

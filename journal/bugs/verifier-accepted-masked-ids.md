# The verifier accepted destroyed IDs

Found by a review of b00fde79. After a benchmark had failed on an ID that the agent took for magnetic-stripe data, the verifier was changed to accept it.
It also accepted any masked number from endpoints that mask nothing.

**Fix.** The verifier compares bytes. Only with `--agents`, `--masked` or the cluster's `mask` does it accept a masked card number, and then only a whole word of a large network.

It cannot tell a separate agent from a node, and about 2 in 100,000 generated IDs of 16 digits were valid card numbers. So that existing commands report no false
violation, a generated ID of ten or more digits now always has a letter. That changes one character in 0.05% of those IDs and in 0.9% of the pod names, so
`TestProfilesKeepTheirOutput` has new digests. An agent no longer masks anything in a generated load, which before made it encode about one request in a hundred again.

**Tests.** `TestMaskedValueIsAViolationUnlessMaskingIsOn`, `TestOnlyAWholeCardNumberMayBeMasked`, `TestRandomIDIsNeverADecimalNumber`.

# A stale DNS answer connected peers to the wrong node for good

**Found by** an independent test of the operator's tools.

**How it showed.** A node restarted at a new IP address, and another took its previous one. The names followed 3 s later, but every node still refused spans after 130 s.

**Cause.** Connections are keyed by the unresolved address. The wrong node rejected each call, which kept the connection in use, so nobody resolved the name again.

**Fix.** A connection to a host name gets no further calls once another node or cluster has answered on it, or after 15 s without a call that names its node.

**Test.** `TestHostNameThatReachedAnotherNodeIsResolvedAgain` and `TestHostNameOfAnUnknownNodeIsResolvedAgain` failed without the fix. The tester's script passes.

**Cost.** One dial a second and lane while a name is wrong, and one each 15 s for a lane with only unnamed calls. IP addresses are unaffected.

# An agent sent production's spans to a restore drill

**Found** by a model tester. A drill reused the address of a node that had been declared lost. The agents whose primary that node had been were still
dialing it, took the drill's node as their primary, and learned the drill's other nodes. 190 to 311 of about 390 acknowledged flows were stored only in the drill.

**Cause.** The topology named only the cluster's ID, which all incarnations share. The check also belonged to each learned address, so an endpoint had none.

**Fix.** The topology has the incarnation's ID, and the pool has one incarnation, which every probe must match. When an endpoint leads elsewhere and the agent has no
connection, it probes all nodes that it knows at once, and follows the endpoint only if none answers.

| Option | Why not |
|---|---|
| Send the incarnation as `ClusterID`, which would protect released agents too | In a restored cluster, old and new nodes would then look like two clusters throughout a rolling upgrade. |
| Follow an endpoint once every known node has failed its latest dial | A slot without a connection retries its best targets first, so it may never try the last ones. |

**Cost.** One more key in the topology. Following a restore takes up to 4 s more if the former addresses drop packets. Agents of b00fde79 keep the bug, and so does
a new agent if both the cluster and the drill run b00fde79.

**Tests.** `TestAgentDoesNotReturnToADrillAtTheAddressOfItsLostPrimary`, and the seeded `TestAgentLeavesItsIncarnationOnlyAfterItsLastNode`.

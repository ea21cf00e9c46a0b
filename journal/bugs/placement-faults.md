# Placement let one machine or zone stop the cluster

Independent testers found these on real processes.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `replica_move_loses_quorum` | A machine failed during a drain, and nothing was sealed until it returned. | The new replica became a fourth voter, in the failure domain of the old one. | Joint consensus. The learner replaces the undesired voter with which it shares the most domains. | `consensus.TestZoneMayFailAtAnyTimeOfAMove` |
| `reserved_node_drops_zone` | With 49 nodes on three machines, the loss of one machine stopped shards. | The only node of the third machine was reserved for the metadata. | The reservation ranks below the failure domains. Checkpoints and stream copies had the same mistake. | `metadata.TestReservedNodeHoldsTheCopiesThatNeedItsMachine` |
| `followers_share_failure_domain` | Nodes refused all spans while one link between machines was cut. | A writer had four candidates, all on one machine. | The standby is on another machine than the follower. If too few candidates work, the writer tries other members, outside the domains of the failed ones. | `stream.TestWriterUsesOtherFollowersWhileItsCandidatesAreUnreachable`, `metadata.TestFollowerAndStandbyAreOnDifferentMachines` |
| A change of leader during a snapshot stalled a drain for 60 s | It was seen once, without a script. | A new leader replaces the learner. A snapshot for a removed learner repeated its chunk for 60 s, and held one of the node's four slots. | The removal cancels the transfer. | `consensus.TestSnapshotsForRemovedLearnersDelayNoOther` |

The last cause comes from reading the code and matches the duration. The test reproduces it, but the original run could not be repeated.

## Rejected

Removing the old voter first leaves two voters, so that the failure of either stops the group. Passing through five
voters needs a state with four on the way.

## Cost

- A joint membership needs format version 5. Moves during an upgrade keep the state with four voters, because earlier releases
  would read a joint membership as exactly that.
- The Raft library's check of configuration changes is off, since it cannot read the membership entries. The leader already
  proposed one change at a time.
- A reserved node may carry a replica of every shard.
- A writer probes its unreachable candidates for 1.5 s each before it tries other members.

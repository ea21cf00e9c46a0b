# A drill at a cluster's former addresses interfered with it

**Found by** an independent test of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| Copies on the machines that a cluster had left formed no separate cluster, and replaced real nodes that restarted (`drill_at_former_addresses_replaces_cluster`). | A node stored its peers' addresses once, at its join, when its record still had those from before the move. It took the drill's seeds for its own cluster. | The stored addresses follow the record. |
| After a restore at a second site and back, a drill there got the running cluster's instance ID. That cluster lost its leader, or answered from the drill's shards (`drill_reuses_instance_id`). | The ID of a fork depended only on the cluster ID and the seeds. | It depends on the previous instance ID. |

**Test.** `TestDrillAtFormerAddressesIsASeparateCluster` failed without the fixes. Both scripts pass, and so do six earlier ones on moves and drills.

An independent attempt to break the fixes found an older bug beside them. A node with a damaged `location` file assumed that its cluster had never
forked, and stayed out (`damaged_location_blocks_moved_cluster`). It now follows a seed whose record lists its directory at its address.
`TestForkRestartsWithTwoDamagedLocations` failed without that. The new IDs also extended a deadlock from the first move to all: if all nodes restarted when only some had
stored their fork, the others waited for ever (`restart_during_move_deadlocks`). A waiting node now follows a seed that has the ID of its own fork.
`TestRestartCompletesAMoveThatOnlyOneNodeHasStored` failed without that.

**Cost.** One synced file whenever the metadata group changes its addresses.

**Limit.** One backup that is restored twice with the same seeds gets the same ID both times. That matters only if the first copy still
runs, after it has left those addresses by growth and drains.

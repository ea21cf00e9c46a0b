package consensus_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/consensus/consensustest"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/simhost"
)

func (f *fixture) findBlockage() *consensus.Blockage {
	return f.Nodes[2].GetInstance().Service.FindBlockage(f.t.Context(), testGroup, consensustest.ListPeers(0, 1, 2))
}

// requireLossOnlyAfterDeclaration checks that the group is unavailable and reported as blocked by the nodes at
// indexesWithoutLog, and that a forced reconfiguration continues it with remainingKeys and a recorded loss.
func (f *fixture) requireLossOnlyAfterDeclaration(
	remainingKeys map[string]string, hasReplica bool, indexesWithoutLog ...int,
) {
	f.t.Helper()
	time.Sleep(3 * time.Minute) // This covers repeated merges.
	f.requireUnavailable()
	expected := &consensus.Blockage{HasReplica: hasReplica, HasQuarantine: true}
	for _, index := range indexesWithoutLog {
		expected.NodesWithoutLog = append(expected.NodesWithoutLog, f.Nodes[index].Node)
	}
	require.Equal(f.t, expected, f.findBlockage())
	f.requireForced(true)
	f.expected = remainingKeys
	f.requireReplicatedState(1)
	require.Nil(f.t, f.findBlockage())
}

// startWithDamagedBatchCounters restarts node with a quarantined store of which nothing can be salvaged.
func (f *fixture) startWithDamagedBatchCounters(node *consensustest.Node) {
	node.Crash()
	node.Start() // This writes a table, whose first block has the batch counters.
	node.Crash()
	tables := listFiles(node, ".sst.parity")
	require.NoError(f.t, node.Machine.FlipBit(strings.TrimSuffix(tables[len(tables)-1].Path, ".parity"), 20))
	f.removeParity(node)
	node.Start()
	require.True(f.t, node.GetInstance().Service.HasQuarantine())
}

func TestOnlyQuarantinedReplicaLosesNoEntryThatTheIntactOneLacks(t *testing.T) {
	runInVirtualTime(t, 3, func(_ *testing.T, f *fixture) {
		f.writeRandomValues()
		f.Nodes[2].Crash()
		f.writeKeys(5, 10)
		f.startWithDamagedValues(0)
		f.Nodes[1].WipeDisk()
		f.Nodes[1].Start()
		f.Nodes[2].Start()
		f.requireReplicatedState(0)
	})
}

func TestRolledBackReplicaGivesUpNoEntryOfAQuarantinedOne(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.writeRandomValues()
		f.Nodes[2].Crash()
		snapshot := f.Nodes[1].Machine.TakeSnapshot()
		f.writeKeys(5, 10)
		f.startWithDamagedValues(0)
		restartFromSnapshot(f.Nodes[1], snapshot)
		f.Nodes[2].Start()
		time.Sleep(minMergeWait)
		require.Nil(t, f.findBlockage(), "a group with a pending merge needs no operator")
		f.requireReplicatedState(0)
	})
}

// minMergeWait lets restarted replicas load, and ends before the first merge.
const minMergeWait = 500 * time.Millisecond

func TestGroupWaitsIfBothCurrentReplicasHaveDamagedBatchCounters(t *testing.T) {
	runInVirtualTime(t, 3, func(_ *testing.T, f *fixture) {
		f.writeRandomValues()
		f.Nodes[2].Crash()
		older := maps.Clone(f.expected)
		f.writeKeys(5, 10)
		f.startWithDamagedBatchCounters(f.Nodes[0])
		f.startWithDamagedBatchCounters(f.Nodes[1])
		f.Nodes[2].Start()
		f.requireLossOnlyAfterDeclaration(older, true, 0, 1)
	})
}

// emptyQuorum commits keys that only the first two nodes have, and restarts those with empty disks. It returns the keys
// of the third node, and a function that restarts the two with their previous disks.
func (f *fixture) emptyQuorum() (remainingKeys map[string]string, restoreDisks func()) {
	f.requireReplicatedState(0)
	f.World.Isolate(f.Nodes[2].Machine)
	remainingKeys = maps.Clone(f.expected)
	f.writeKeys(5, 10)
	emptied := f.Nodes[:2]
	var snapshots []simhost.Snapshot
	var storeIDs []uint64
	for _, node := range emptied {
		snapshots, storeIDs = append(snapshots, node.Machine.TakeSnapshot()), append(storeIDs, node.StoreID)
		node.WipeDisk()
	}
	f.Nodes[2].Machine.ResetConnections()
	f.endFaults()
	time.Sleep(time.Minute)
	f.requireUnavailable()
	return remainingKeys, func() {
		for index, node := range emptied {
			node.StoreID = storeIDs[index]
			restartFromSnapshot(node, snapshots[index])
		}
	}
}

func TestEmptiedQuorumLosesEntriesOnlyAfterTheDeclaration(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.expected, _ = f.emptyQuorum()
		require.Equal(t, &consensus.Blockage{
			HasReplica: true, NodesWithoutLog: []model.NodeID{f.Nodes[0].Node, f.Nodes[1].Node},
		}, f.findBlockage())
		f.requireForced(true)
		f.requireReplicatedState(1)
		require.Nil(t, f.findBlockage())
	})
}

func TestEmptiedQuorumLosesNoEntryIfItsDisksReturn(t *testing.T) {
	runInVirtualTime(t, 3, func(_ *testing.T, f *fixture) {
		_, restoreDisks := f.emptyQuorum()
		restoreDisks()
		f.requireReplicatedState(0)
	})
}

func TestEmptiedGroupWithAQuarantinedReplicaIsReported(t *testing.T) {
	runInVirtualTime(t, 3, func(_ *testing.T, f *fixture) {
		f.writeRandomValues()
		f.startWithDamagedValues(0)
		for _, node := range f.Nodes[1:] {
			node.WipeDisk()
			node.Start()
		}
		f.requireLossOnlyAfterDeclaration(map[string]string{}, false, 0, 1, 2)
	})
}

func TestGroupWithADifferentMissingTableOnEachReplicaGivesNoAnswer(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		for range f.Nodes {
			f.restartNodes() // Each start writes a table.
			f.requireReplicatedState(0)
		}
		for index, node := range f.Nodes {
			node.Crash()
			disk := node.Machine.Start().Disk
			require.NoError(t, disk.Remove(strings.TrimSuffix(listFiles(node, ".sst.parity")[index].Path, ".parity")))
			require.NoError(t, host.SyncDirectory(disk, "/raft/pebble"))
			node.Machine.Crash()
		}
		f.restartNodes()
		f.requireLossOnlyAfterDeclaration(map[string]string{}, false, 0, 1, 2)
	})
}

func TestOneDamagedReplicaThatIsAheadNeedsNoOperator(t *testing.T) {
	for name, test := range map[string]struct{ hasReadableEnd, areOthersRestarted bool }{
		"readable end": {true, false}, "readable end and a restart": {true, true},
		"unreadable end": {false, false}, "unreadable end and a restart": {false, true},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
				f.writeRandomValues()
				leader := f.Nodes[0]
				f.World.Isolate(leader.Machine)
				// The entry reaches only the leader's log. It has no effect if it commits, because key0 exists.
				go func() { _, _ = f.getGroup(leader).Propose(t.Context(), []byte("key0=second")) }()
				time.Sleep(100 * time.Millisecond)
				leader.Crash()
				f.World.Heal()
				for _, node := range f.Nodes[1:] {
					if test.areOthersRestarted {
						node.Crash()
						node.Start()
					}
				}
				if test.hasReadableEnd {
					f.startNodeWithDamage(leader, ".blob", makeRandomValue(0)[1000:1016])
				} else {
					f.startWithDamagedBatchCounters(leader)
				}
				f.requireReplicatedState(0)
			})
		})
	}
}

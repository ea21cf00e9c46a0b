package consensus_test

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/testkit/simhost"
)

func TestAllReplicasRestartWithoutPlacement(t *testing.T) {
	runInVirtualTime(t, 3, func(_ *testing.T, f *fixture) {
		f.placement = consensus.Placement{}
		for _, node := range f.Nodes {
			node.Crash()
			node.Start()
		}
		f.writeKeys(5, 10)
		f.setDesiredNodes(2, 1, 0)
		f.requireReplicatedState(0)
	})
}

func TestReplicaRejoinsAfterRollbackAndWipe(t *testing.T) {
	runInVirtualTime(t, 3, func(_ *testing.T, f *fixture) {
		for _, node := range f.Nodes {
			snapshot := node.Machine.TakeSnapshot()
			f.requireReplicatedState(0)
			restartFromSnapshot(node, snapshot)
			f.requireReplicatedState(0)
			node.WipeDisk()
			node.Start()
			f.requireReplicatedState(0)
			restartFromSnapshot(node, snapshot)
			f.requireReplicatedState(0)
		}
	})
}

func TestRolledBackReplicaFormsNoQuorumWithLaggingReplica(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		snapshot := f.Nodes[1].Machine.TakeSnapshot()
		f.World.Isolate(f.Nodes[2].Machine)
		f.writeKeys(5, 10)
		f.Nodes[0].Crash()
		restartFromSnapshot(f.Nodes[1], snapshot)
		f.Nodes[2].Machine.ResetConnections()
		f.World.Heal()
		f.requireUnavailable()
		require.Contains(t, f.Nodes[1].GetStatus(testGroup).WaitingFor, "node0")

		// node0 validates node1 and fails again before it can replicate its entries.
		f.setDesiredNodes(2, 1, 0)
		f.World.Partition(f.Nodes[0].Machine, f.Nodes[2].Machine)
		f.Nodes[0].Start()
		f.WaitUntil("node1 is validated", func() bool {
			return f.Nodes[1].GetStatus(testGroup).WaitingFor == "log entries that node node0 holds"
		})
		f.Nodes[0].Crash()
		f.requireUnavailable()

		f.World.Heal()
		f.Nodes[0].Start()
		f.requireReplicatedState(0)
	})
}

func TestRolledBackMajorityRejoinsFromLastCopy(t *testing.T) {
	runInVirtualTime(t, 3, func(_ *testing.T, f *fixture) {
		for index := range f.Nodes {
			first, second := f.Nodes[index], f.Nodes[(index+1)%3]
			snapshots := []simhost.Snapshot{first.Machine.TakeSnapshot(), second.Machine.TakeSnapshot()}
			f.requireReplicatedState(0)
			restartFromSnapshot(first, snapshots[0])
			restartFromSnapshot(second, snapshots[1])
			f.requireReplicatedState(0)
		}
	})
}

func TestVoterCopiesLogOfReplicaThatCannotCampaign(t *testing.T) {
	runInVirtualTime(t, 4, func(_ *testing.T, f *fixture) {
		f.setDesiredNodes(0)
		f.requireReplicatedState(0)
		// The promotion of node3 reaches node3's disk, but not that of the only voter.
		f.setDesiredNodes(0, 3)
		f.WaitUntil("node3 has a snapshot", func() bool { return f.Nodes[3].GetStatus(testGroup).AppliedIndex > 0 })
		f.Nodes[0].Machine.SetDiskHung(true)
		time.Sleep(time.Second)
		f.Nodes[0].Crash()
		f.Nodes[0].Machine.SetDiskHung(false)
		f.Nodes[0].Start()
		f.requireReplicatedState(0)
	})
}

func TestLogCopyReplacesConflictingEntries(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.World.Partition(f.Nodes[0].Machine, f.Nodes[1].Machine)
		f.World.Partition(f.Nodes[0].Machine, f.Nodes[2].Machine)
		_, err := f.getGroup(f.Nodes[0]).Propose(t.Context(), []byte("key-uncommitted=value"))
		require.ErrorIs(t, err, consensus.ErrOutcomeUnknown)
		f.writeKeys(5, 600<<10) // The copy needs several messages.
		f.Nodes[0].Crash()
		f.Nodes[1].Crash()
		f.Nodes[2].WipeDisk()
		f.endFaults()
		f.requireReplicatedState(0)
	})
}

func TestFounderIsWipedDuringFounding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, 3)
		f.Nodes[0].WipeDisk()
		f.writeKeys(5, 10)
		f.Nodes[0].Start()
		f.requireReplicatedState(0)
	})
}

func TestFounderThatIsRolledBackToTheFoundingWaitsForEveryMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, 3)
		f.World.Isolate(f.Nodes[2].Machine)
		f.writeKeys(5, 10)
		f.Nodes[0].Crash()
		f.Nodes[1].Crash()
		f.Nodes[1].Machine.WipeDisk() // The store ID stays.
		f.Nodes[1].Start()
		f.Nodes[2].Machine.ResetConnections()
		f.World.Heal()
		f.requireUnavailable()
		f.Nodes[0].Start()
		f.requireReplicatedState(0)
	})
}

func TestRemovedFoundersDoNotFoundSecondGroup(t *testing.T) {
	runInVirtualTime(t, 6, func(t *testing.T, f *fixture) {
		f.setDesiredNodes(3, 4, 5)
		f.requireReplicatedState(0)
		for _, founder := range f.Nodes[:3] {
			founder.Crash()
			founder.Machine.WipeDisk() // The store ID stays, as after a rollback to before the founding.
			founder.Start()
		}
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			require.False(t, f.Nodes[0].GetStatus(testGroup).IsLeader)
		}
		f.requireReplicatedState(0)
	})
}

func TestRolledBackFormerMembersWaitForDesiredNodes(t *testing.T) {
	runInVirtualTime(t, 4, func(_ *testing.T, f *fixture) {
		var snapshots []simhost.Snapshot
		for _, founder := range f.Nodes[:3] {
			snapshots = append(snapshots, founder.Machine.TakeSnapshot())
		}
		f.setDesiredNodes(0, 1, 3)
		f.requireReplicatedState(0)
		for _, node := range f.Nodes {
			node.Crash()
		}
		for index, snapshot := range snapshots {
			f.Nodes[index].Machine.RestoreSnapshot(snapshot)
			f.Nodes[index].Start()
		}
		f.requireUnavailable()
		f.Nodes[3].Start()
		f.requireReplicatedState(0)
	})
}

// This test runs in real time, because Pebble holds a mutex during the delay after a background error.
func TestCorruptStoreIsQuarantined(t *testing.T) {
	t.Parallel()
	for name, pattern := range map[string]string{
		"table": ".sst", "table footer": ".sst", "blob": ".blob", "blob footer": ".blob",
		"log": ".log", "manifest": "/MANIFEST-",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, 1, 3)
			node := f.Nodes[1]
			f.writeKeys(20, 10<<10)
			f.waitUntilSettled()
			// This entry's fsync covers the applied keys. Otherwise the files may hold only obsolete log entries.
			f.requireReplicatedState(0)
			node.Crash()
			node.Start() // Pebble flushes the recovered writes to tables.
			for range 4 {
				f.writeKeys(1, 40<<10)
				f.waitUntilSettled()
			}
			node.Crash()
			for _, file := range node.Machine.ListFiles() {
				if strings.Contains(file.Path, pattern) && file.Size > 20 {
					offset := int64(20)
					if strings.HasSuffix(name, "footer") {
						offset = file.Size - 10
					} else if name == "blob" {
						offset = file.Size * 3 / 4 // The values of the state follow those of the log.
					}
					require.NoError(t, node.Machine.FlipBit(file.Path, offset))
				}
			}
			node.Start()
			f.WaitUntil("the store is quarantined", func() bool {
				// Corruption that a read detects after the start stops the node once.
				if _, err := f.readLocalKeys(node); err != nil && node.IsExiting() {
					require.Error(t, node.WaitForExit())
					node.Start()
				}
				return slices.ContainsFunc(node.Machine.ListFiles(), func(file simhost.File) bool {
					return strings.Contains(file.Path, "quarantine-1")
				})
			})
			f.requireReplicatedState(0)
		})
	}
}

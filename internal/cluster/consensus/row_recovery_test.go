package consensus_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/consensus/consensustest"
	"flowdedup/internal/testkit/simhost"
)

// scrubPeriod covers a pass over a small store and the pause before it.
const scrubPeriod = 11 * time.Minute

// getRowPath returns the file of the row with index that attachRows has proposed. Each has its own.
func getRowPath(index int) string { return fmt.Sprintf("/raft/pebble/1-%d.rows", index+1) }

// runWithRows calls test with 4 rows on every node, after the first scrub.
func runWithRows(t *testing.T, nodeCount int, test func(*testing.T, *fixture)) {
	runInVirtualTime(t, nodeCount, func(t *testing.T, f *fixture) {
		f.attachRows(0, 4)
		f.requireReplicatedState(0)
		time.Sleep(2 * time.Minute)
		test(t, f)
	})
}

func forEachRowDamage(t *testing.T, test func(t *testing.T, f *fixture, damageRow func(*consensustest.Node, int))) {
	t.Run("flipped bit", func(t *testing.T) {
		runWithRows(t, 3, func(t *testing.T, f *fixture) {
			test(t, f, func(node *consensustest.Node, index int) {
				require.NoError(t, node.Machine.FlipBit(getRowPath(index), rowSize/2))
			})
		})
	})
	t.Run("bad sector", func(t *testing.T) {
		runWithRows(t, 3, func(t *testing.T, f *fixture) {
			test(t, f, func(node *consensustest.Node, index int) { node.Machine.AddBadSector(getRowPath(index), rowSize/2) })
		})
	})
}

// requireOwnRows checks that each node has every row without the help of another.
func (f *fixture) requireOwnRows() {
	for _, node := range f.Nodes {
		require.Zero(f.t, node.GetInstance().Service.GetDamage())
		for _, other := range f.Nodes {
			if other != node {
				other.Machine.SetDiskHung(true)
			}
		}
		f.requireAttachedRows(node)
		for _, other := range f.Nodes {
			other.Machine.SetDiskHung(false)
		}
	}
}

func TestRowsWithOneIntactCopyAreReadAndRestored(t *testing.T) {
	forEachRowDamage(t, func(_ *testing.T, f *fixture, damageRow func(*consensustest.Node, int)) {
		for index, node := range f.Nodes {
			damageRow(node, index)
			damageRow(node, (index+1)%3)
		}
		f.requireReplicatedState(0)
		time.Sleep(time.Second)
		f.requireOwnRows()
	})
}

func TestScrubRestoresRowsThatNothingReads(t *testing.T) {
	forEachRowDamage(t, func(_ *testing.T, f *fixture, damageRow func(*consensustest.Node, int)) {
		// Without a repair in between, the third fault would destroy the last copy.
		for _, node := range f.Nodes {
			damageRow(node, 0)
			time.Sleep(scrubPeriod)
		}
		f.requireOwnRows()
	})
}

func TestDamagedRowsOfEveryNodeSurviveARestart(t *testing.T) {
	forEachRowDamage(t, func(_ *testing.T, f *fixture, damageRow func(*consensustest.Node, int)) {
		for index, node := range f.Nodes {
			node.Crash()
			damageRow(node, 3-index)
		}
		for _, node := range f.Nodes {
			node.Start()
		}
		f.requireReplicatedState(0)
	})
}

func TestSnapshotTakesDamagedRowFromThirdReplica(t *testing.T) {
	forEachRowDamage(t, func(_ *testing.T, f *fixture, damageRow func(*consensustest.Node, int)) {
		damageRow(f.Nodes[0], 0)
		damageRow(f.Nodes[2], 1)
		f.Nodes[1].WipeDisk()
		f.Nodes[1].Start()
		f.requireReplicatedState(0)
	})
}

func TestRowIsRecoveredFromAQuarantinedStore(t *testing.T) {
	forEachRowDamage(t, func(t *testing.T, f *fixture, damageRow func(*consensustest.Node, int)) {
		f.Nodes[1].Crash()
		for _, file := range f.Nodes[1].Machine.ListFiles() {
			if strings.Contains(file.Path, "/MANIFEST-") {
				require.NoError(t, f.Nodes[1].Machine.FlipBit(file.Path, 20))
			}
		}
		damageRow(f.Nodes[0], 2)
		damageRow(f.Nodes[2], 2)
		f.Nodes[1].Start()
		require.NotEmpty(t, listFiles(f.Nodes[1], "/quarantine-1/1-3.rows"))
		f.requireReplicatedState(0)
	})
}

func listFiles(node *consensustest.Node, pattern string) (files []simhost.File) {
	for _, file := range node.Machine.ListFiles() {
		if strings.Contains(file.Path, pattern) {
			files = append(files, file)
		}
	}
	return files
}

func TestLostRowBlocksNoSnapshotAndReturnsWithItsCopy(t *testing.T) {
	runWithRows(t, 3, func(t *testing.T, f *fixture) {
		f.Nodes[0].Machine.AddBadSector(getRowPath(1), 0)
		f.Nodes[2].Machine.AddBadSector(getRowPath(1), 0)
		f.Nodes[1].WipeDisk()
		f.Nodes[1].Start()
		f.writeKeys(1, 10)
		f.waitUntilSettled()
		time.Sleep(10 * time.Second)
		require.Equal(t, consensus.Damage{LostCount: 1}, f.Nodes[1].GetInstance().Service.GetDamage())
		require.ErrorContains(t, f.getGroup(f.Nodes[1]).ReadLocal(func(reader *consensus.Reader) error {
			return compareRows(reader, f.attachedRows)
		}), "no replica has an intact copy")

		f.Nodes[2].Machine.RemoveBadSectors()
		time.Sleep(2 * time.Minute)
		f.requireOwnRows()
	})
}

func TestEntryWithDamagedRowIsSentOnlyAfterItsRepair(t *testing.T) {
	runWithRows(t, 3, func(t *testing.T, f *fixture) {
		f.Nodes[1].Crash()
		f.attachRows(0, 8)
		for _, node := range []*consensustest.Node{f.Nodes[0], f.Nodes[2]} {
			node.Crash()
		}
		// The last entry has not been applied durably.
		require.NoError(t, f.Nodes[0].Machine.FlipBit(getRowPath(11), rowSize/2))
		for _, node := range f.Nodes {
			node.Start()
		}
		f.requireReplicatedState(0)
	})
}

func TestExpiredFilesAreRemovedDuringASnapshot(t *testing.T) {
	runInVirtualTime(t, 4, func(_ *testing.T, f *fixture) {
		f.attachRows(0, 60)
		f.World.SetNetworkLatency(simhost.Latency{Min: 100 * time.Millisecond, Max: 100 * time.Millisecond})
		f.setDesiredNodes(0, 1, 3)
		f.WaitUntil("the receiver has a row", func() bool { return len(listFiles(f.Nodes[3], ".rows")) > 0 })
		f.deleteRows()
		f.requireStoredRowCount(0, 0)
		f.attachRows(0, 2)
		f.requireReplicatedState(0)
		f.requireStoredRowCount(3, 2)
	})
}

func requireRow(batch *consensus.Batch, key []byte) error {
	result := fmt.Errorf("row %s is missing", key)
	if err := batch.VisitAttachedRows([][]byte{key}, func(int, []byte) { result = nil }); err != nil {
		return err
	}
	return result
}

func (f *fixture) setExhausted(nodeIndex int, isExhausted bool) {
	space := consensus.DiskSpace{FreeBytes: 1 << 30}
	if isExhausted {
		space = consensus.DiskSpace{FreeBytes: -1, IsExhausted: true}
	}
	f.Nodes[nodeIndex].GetInstance().Service.SetDiskSpace(space)
	time.Sleep(time.Second)
}

func TestExhaustedReplicaDeletesExpiredRows(t *testing.T) {
	runWithRows(t, 3, func(_ *testing.T, f *fixture) {
		f.setExhausted(2, true)
		f.attachRows(0, 8)
		f.requireStoredRowCount(2, 4)
		f.deleteRows()
		f.attachRows(0, 2)
		f.requireStoredRowCount(2, 0)
		f.setExhausted(2, false)
		f.requireReplicatedState(0)
	})
}

func TestReplicaThatNeedsARowAfterItsEarlyDeletionIsRebuilt(t *testing.T) {
	runWithRows(t, 3, func(t *testing.T, f *fixture) {
		f.setExhausted(2, true)
		for key := range f.attachedRows {
			_, err := f.getGroup(f.Nodes[0]).Propose(t.Context(), []byte(requirePrefix+key+"="))
			require.NoError(t, err)
		}
		f.deleteRows()
		f.requireStoredRowCount(2, 0)
		f.setExhausted(2, false)
		time.Sleep(10 * time.Second)
		require.EqualValues(t, 1, f.Nodes[2].DiscardCount.Load())
		require.False(t, f.Nodes[2].IsExiting())
		f.requireReplicatedState(0)
	})
}

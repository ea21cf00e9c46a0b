package consensus_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/consensus/consensustest"
	"flowdedup/internal/testkit/simhost"
)

// rowSize makes a few rows exceed what a log keeps in memory.
const rowSize = 7 * 75_000

// attachRows proposes rowCount rows. Every other proposal has a command that reads its row.
func (f *fixture) attachRows(leaderIndex, rowCount int) {
	for index := range rowCount {
		key, command := fmt.Sprintf("key%03d%d", len(f.expected), index%2), ""
		value := strings.Repeat(key, rowSize/len(key))
		f.attachedRows[rowPrefix+key] = value
		if index%2 == 1 {
			f.expected[key], command = fmt.Sprint(xxh3.HashString(value)), key+"=other"
		}
		var rows consensus.AttachedRows
		rows.AddRow([]byte(rowPrefix+key), []byte(value))
		_, err := f.getGroup(f.Nodes[leaderIndex]).ProposeWithRows(f.t.Context(), rows, []byte(command))
		require.NoError(f.t, err)
	}
}

// deleteRows deletes all attached rows through node 0.
func (f *fixture) deleteRows() {
	_, err := f.getGroup(f.Nodes[0]).Propose(f.t.Context(), fmt.Appendf(nil, "key%03d", len(f.expected)))
	require.NoError(f.t, err)
	clear(f.attachedRows)
}

func (f *fixture) requireAttachedRows(node *consensustest.Node) {
	require.NoError(f.t, f.getGroup(node).ReadLocal(func(reader *consensus.Reader) error {
		return compareRows(reader, f.attachedRows)
	}))
}

func compareRows(reader *consensus.Reader, expected map[string]string) error {
	for key, expectedValue := range expected {
		isEqual := false
		compareValue := func(_ int, value []byte) { isEqual = string(value) == expectedValue }
		if err := reader.VisitAttachedRows([][]byte{[]byte(key)}, compareValue); err != nil {
			return err
		} else if !isEqual {
			return fmt.Errorf("row %s is missing or has another value", key)
		}
	}
	return nil
}

func listRowFiles(node *consensustest.Node) (files []simhost.File, size int64) {
	for _, file := range node.Machine.ListFiles() {
		if strings.HasPrefix(file.Path, "/raft/pebble/") && strings.HasSuffix(file.Path, ".rows") {
			files, size = append(files, file), size+file.Size
		}
	}
	return files, size
}

// requireStoredRowCount checks the size of the files of a node.
func (f *fixture) requireStoredRowCount(nodeIndex int, expectedCount int64) {
	f.t.Helper()
	time.Sleep(time.Second)
	_, size := listRowFiles(f.Nodes[nodeIndex])
	require.Equal(f.t, expectedCount, size/rowSize)
}

func TestAttachedRowsReachEveryReplica(t *testing.T) {
	runInVirtualTime(t, 3, func(_ *testing.T, f *fixture) {
		// From the second round on, the leader has its state from a snapshot, in another generation.
		for index, leader := range f.Nodes {
			next := (index + 1) % 3
			f.Nodes[next].Crash()
			f.attachRows(index, 8)
			leader.Crash()
			leader.Start()
			f.Nodes[next].Start()
			f.requireReplicatedState(0)

			f.Nodes[next].WipeDisk()
			f.Nodes[next].Start()
			f.setDesiredNodes(next, (next+1)%3, index)
			f.requireReplicatedState(0)
		}
	})
}

func TestEntryWithDeletedRowsIsReplacedBySnapshot(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.Nodes[1].Crash()
		f.attachRows(0, 8)
		f.deleteRows()
		f.Nodes[1].Start()
		f.requireReplicatedState(0)
		require.Equal(t, 1, f.countInstalledSnapshots(1))
	})
}

func TestFilesAreRemovedWithTheirRowsOrTheirReplica(t *testing.T) {
	runInVirtualTime(t, 4, func(t *testing.T, f *fixture) {
		f.attachRows(0, 8)
		f.requireReplicatedState(0)
		// Node 1 learns of the deletion from a snapshot.
		f.Nodes[1].Crash()
		f.attachRows(0, 8)
		storedBytes := f.Nodes[0].GetInstance().Service.GetStoredBytes()
		f.deleteRows()
		f.attachRows(0, 2)
		f.Nodes[1].Start()
		f.setDesiredNodes(0, 1, 3)
		f.requireReplicatedState(0)
		for nodeIndex, expectedCount := range []int64{2, 2, 0, 2} {
			f.requireStoredRowCount(nodeIndex, expectedCount)
		}
		require.InEpsilon(t, 14*rowSize, storedBytes-f.Nodes[0].GetInstance().Service.GetStoredBytes(), 0.05)
	})
}

func TestRunningReadKeepsDeletedRows(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.attachRows(0, 4)
		require.NoError(t, f.getGroup(f.Nodes[0]).ReadLocal(func(reader *consensus.Reader) error {
			expected := maps.Clone(f.attachedRows)
			f.deleteRows()
			f.requireStoredRowCount(1, 0)
			return compareRows(reader, expected)
		}))
		f.requireStoredRowCount(0, 0)
	})
}

func TestSnapshotOmitsRowsOfEarlierTransfers(t *testing.T) {
	runInVirtualTime(t, 4, func(t *testing.T, f *fixture) {
		const rowCount = 60
		f.attachRows(0, rowCount)
		f.World.SetNetworkLatency(simhost.Latency{Min: 50 * time.Millisecond, Max: 50 * time.Millisecond})
		f.setDesiredNodes(0, 1, 3)
		// Each leader and the receiver lose power after another quarter of the rows.
		for quarter := range int64(3) {
			previousSize := int64(0)
			f.WaitUntil("the receiver has more rows", func() bool {
				_, size := listRowFiles(f.Nodes[3])
				require.Greater(t, size, previousSize-4*rowSize, "the receiver has deleted more than its last chunk")
				previousSize = max(size, previousSize)
				return size > (quarter+1)*rowCount*rowSize/4
			})
			require.Zero(t, f.Nodes[3].GetStatus(testGroup).AppliedIndex)
			isLeader := func(node *consensustest.Node) bool { return node.GetStatus(testGroup).IsLeader }
			for _, node := range []*consensustest.Node{f.WaitForNode("a node leads", isLeader), f.Nodes[3]} {
				node.Crash()
				node.Start()
			}
		}
		f.requireReplicatedState(0)
		f.requireStoredRowCount(3, rowCount)
	})
}

func TestSnapshotReplacesDamagedRowOfOldDisk(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		const rowCount = 20
		f.attachRows(0, rowCount)
		f.requireReplicatedState(0)
		require.NoError(t, f.Nodes[1].Machine.FlipBit("/raft/pebble/1-1.rows", rowSize/2))
		oldDisk := f.Nodes[1].Machine.TakeSnapshot()
		f.attachRows(0, 2)
		restartFromSnapshot(f.Nodes[1], oldDisk)
		f.requireReplicatedState(0)
		f.requireStoredRowCount(1, rowCount+2+1)
	})
}

func TestIdleStoreIsCompactedAfterItsAttachedRowsAreDeleted(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		const commandCount, valueSize = 64, 256 << 10
		service := f.Nodes[0].GetInstance().Service
		for range commandCount {
			_, err := f.callLeader(f.client, "same", strings.Repeat("x", valueSize), time.Minute)
			require.NoError(t, err)
		}
		f.attachRows(0, 40)
		service.SetDiskSpace(consensus.DiskSpace{FreeBytes: 1 << 40})
		f.deleteRows()
		f.requireStoredRowCount(0, 0)
		service.SetDiskSpace(consensus.DiskSpace{FreeBytes: 1 << 40})
		time.Sleep(time.Minute)
		var blobSize int64
		for _, file := range f.Nodes[0].Machine.ListFiles() {
			if strings.HasSuffix(file.Path, ".blob") {
				blobSize += file.Size
			}
		}
		require.Less(t, blobSize, int64(commandCount*valueSize/4), "the truncated log entries are removed")
	})
}

// Raft panics on ErrCompacted when it searches the entries above its own applied index before a campaign.
func TestEntryWithDeletedRowsIsCompactedOnlyOnceRaftKnowsThatItIsApplied(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.Nodes[2].Crash() // The log keeps the entries that this node lacks.
		f.attachRows(0, 2)
		group := f.getGroup(f.Nodes[0])
		isSendable, err := group.ReadEvictedEntries(t.Context(), true)
		require.NoError(t, err)
		require.True(t, isSendable)

		f.deleteRows()
		time.Sleep(time.Second)
		isSendable, err = group.ReadEvictedEntries(t.Context(), true)
		require.NoError(t, err)
		require.False(t, isSendable)
		_, err = group.ReadEvictedEntries(t.Context(), false)
		require.ErrorIs(t, err, raft.ErrCompacted)
	})
}

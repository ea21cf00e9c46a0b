package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/consensus"
)

// attachSmallRows adds rows that leave their file open for further ones.
func (f *fixture) attachSmallRows(keys ...string) {
	var rows consensus.AttachedRows
	for _, key := range keys {
		rows.AddRow([]byte(rowPrefix+key), []byte(key))
		f.attachedRows[rowPrefix+key] = key
	}
	_, err := f.getGroup(f.Nodes[0]).ProposeWithRows(f.t.Context(), rows, nil)
	require.NoError(f.t, err)
	f.waitUntilSettled()
}

func TestRowsOfADeletedOutputFileAreRestoredToANewFile(t *testing.T) {
	runWithRows(t, 3, func(t *testing.T, f *fixture) {
		f.attachSmallRows("x", "y")
		require.NoError(t, f.Nodes[1].GetInstance().Host.Disk.Remove(getRowPath(4)))
		require.NoError(t, f.getGroup(f.Nodes[1]).ReadLocal(func(reader *consensus.Reader) error {
			return reader.VisitAttachedRows([][]byte{[]byte(rowPrefix + "x")}, func(int, []byte) {})
		}))
		time.Sleep(10 * time.Second)
		require.Zero(t, f.Nodes[1].GetInstance().Service.GetDamage())
		f.Nodes[0].Crash()
		f.Nodes[2].Crash()
		f.requireAttachedRows(f.Nodes[1])
	})
}

func TestUnreadableRepairStaysDamageAndDoesNotFillTheDisk(t *testing.T) {
	runWithRows(t, 3, func(t *testing.T, f *fixture) {
		node := f.Nodes[1]
		node.HasUnreadableRows.Store(true)
		time.Sleep(scrubPeriod)
		for range 600 {
			time.Sleep(time.Second)
			require.GreaterOrEqual(t, node.GetInstance().Service.GetDamage().PendingCount, 4)
		}
		require.Less(t, len(listFiles(node, ".rows")), 24)
		node.HasUnreadableRows.Store(false)
		time.Sleep(time.Minute)
		f.requireOwnRows()
	})
}

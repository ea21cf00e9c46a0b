package consensus_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/consensus"
)

// attachRows proposes more rows than a log keeps in memory. Every other proposal has a command that reads its row.
func (f *fixture) attachRows(leaderIndex int) {
	for index := range 8 {
		key := fmt.Sprint("key", len(f.expected))
		f.expected[key] = strings.Repeat(key, 100_000)
		f.attachedCount++
		var rows consensus.AttachedRows
		rows.AddRow([]byte(key), []byte(f.expected[key]))
		command := []byte(strings.Repeat(key+"=other", index%2))
		result, err := f.getGroup(f.Nodes[leaderIndex]).ProposeWithRows(f.t.Context(), rows, command)
		require.NoError(f.t, err)
		if len(command) > 0 {
			require.Equal(f.t, []byte(f.expected[key]), result)
		}
	}
}

func TestAttachedRowsReachEveryReplica(t *testing.T) {
	runInVirtualTime(t, 3, func(_ *testing.T, f *fixture) {
		// From the second round on, the leader has its state from a snapshot, in another generation.
		for index, leader := range f.Nodes {
			next := (index + 1) % 3
			f.Nodes[next].Crash()
			f.attachRows(index)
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
		// Without its row, the command of this key would change KeyCount.
		key := fmt.Sprint("key", len(f.expected)+1)
		f.attachRows(0)
		f.writeKeys(1, 10)
		for _, command := range []string{key, key + "=new"} {
			_, err := f.getGroup(f.Nodes[0]).Propose(t.Context(), []byte(command))
			require.NoError(t, err)
		}
		f.expected[key] = "new"
		f.attachedCount--
		f.Nodes[1].Start()
		f.requireReplicatedState(0)
	})
}

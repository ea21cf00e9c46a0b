package consensus_test

import (
	"context"
	"maps"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/consensus/consensustest"
)

// readAllRows fails the test unless node returns the rows within timeout of virtual time.
func (f *fixture) readAllRows(node *consensustest.Node, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	var keys [][]byte
	for key := range f.attachedRows {
		keys = append(keys, []byte(key))
	}
	values := map[string]string{}
	require.NoError(f.t, f.getGroup(node).ReadLocal(func(reader *consensus.Reader) error {
		reader.SetContext(ctx)
		return reader.VisitAttachedRows(keys, func(index int, value []byte) { values[string(keys[index])] = string(value) })
	}))
	require.NoError(f.t, ctx.Err())
	require.True(f.t, maps.Equal(f.attachedRows, values), "the rows differ")
}

func TestSlowRowsAreBypassedAndRewritten(t *testing.T) {
	for seed := range uint64(4) {
		runWithRows(t, 3, func(_ *testing.T, f *fixture) {
			random := rand.New(rand.NewPCG(seed, 0))
			node, code := f.Nodes[random.IntN(3)], []error{nil, syscall.EIO}[seed%2]
			for index := range 4 {
				node.Machine.AddFaultySector(getRowPath(index), rowSize/2, time.Duration(3+random.IntN(60))*time.Second, code)
			}
			f.readAllRows(node, 2*time.Second)
			time.Sleep(2 * scrubPeriod)
			require.Zero(f.t, node.GetInstance().Service.GetDamage())
			for _, other := range f.Nodes {
				if other != node {
					other.Crash()
				}
			}
			f.readAllRows(node, time.Second)
		})
	}
}

func TestSlowRowWithoutAnotherCopyIsNotLost(t *testing.T) {
	runWithRows(t, 3, func(t *testing.T, f *fixture) {
		f.Nodes[0].Machine.AddFaultySector(getRowPath(0), rowSize/2, 30*time.Second, nil)
		for _, other := range f.Nodes[1:] {
			require.NoError(t, other.Machine.FlipBit(getRowPath(0), rowSize/2))
		}
		f.readAllRows(f.Nodes[0], time.Minute)
		time.Sleep(scrubPeriod)
		f.requireOwnRows()
	})
}

func TestDiskThatIsSlowEverywhereDoesNotFillWithCopies(t *testing.T) {
	runWithRows(t, 3, func(t *testing.T, f *fixture) {
		f.Nodes[1].Machine.SetReadLatency(2 * time.Second)
		for range 120 {
			f.readAllRows(f.Nodes[1], time.Minute)
			time.Sleep(5 * time.Second)
		}
		require.Less(t, len(listFiles(f.Nodes[1], ".rows")), 24)
		f.Nodes[1].Machine.SetReadLatency(0)
		time.Sleep(time.Minute)
		f.requireOwnRows()
	})
}

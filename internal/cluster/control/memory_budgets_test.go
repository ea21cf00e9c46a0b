package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state/statetest"
)

func TestMemberKeepsItsLastReportedMemoryBudget(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 5))
	steps := []struct{ reported, expected int64 }{{0, 0}, {4 << 30, 4 << 30}, {0, 4 << 30}, {1 << 30, 1 << 30}}
	for _, step := range steps {
		loop.editHeartbeat = func(request *Heartbeat) bool {
			request.Status.MemoryBudget = step.reported
			return true
		}
		loop.runSteps(2)
		require.Equal(t, step.expected, loop.state.Members["node1"].MemoryBudget)
	}
}

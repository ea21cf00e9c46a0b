package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
)

func TestCommandResultsArePrunedOnlyAfterTheirDeadline(t *testing.T) {
	t.Parallel()
	current := statetest.NewState(t, 3)
	current.Version = 2 * commandResultVersionCount
	current.Commands = map[uint64]*state.CommandResult{
		1: {Deadline: current.Time - 1, Version: 1},
		2: {Deadline: current.Time, Version: 1},
		3: {Deadline: current.Time - 1, Version: current.Version - 1},
	}
	pruneCommandResults(current)
	require.Len(t, current.Commands, 2)
	require.NotContains(t, current.Commands, uint64(1))
}

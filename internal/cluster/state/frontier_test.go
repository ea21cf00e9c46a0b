package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

func TestFrontierStepGrowsWithCluster(t *testing.T) {
	t.Parallel()
	for nodeCount, expectedStep := range map[int]model.Epoch{3: 1, 64: 1, 200: 4, 1000: 5} {
		current := statetest.NewState(t, nodeCount)
		for range 20 {
			previous := current.Frontier
			current.Time = current.Time.Add(time.Second)
			current.AdvanceFrontier(current.Settings.GetEpoch(current.Time) - state.FrontierDelay)
			require.Contains(t, []model.Epoch{previous, previous + expectedStep}, current.Frontier)
			distance := current.Settings.GetEpoch(current.Time) - current.Frontier
			require.True(t, distance >= 2 && distance < 2+expectedStep, "distance %d", distance)
		}
	}
}

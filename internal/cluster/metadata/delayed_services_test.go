package metadata

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

func TestDelayedServicesBeyondTheLimitStandForAnyService(t *testing.T) {
	state := newTestState(t, 3)
	period := model.TimeRange{From: state.Time, To: state.Time.Add(time.Second)}
	for count := 1; count <= 2*MaxQueuedServices; count++ {
		state.Rejections.Periods = state.Rejections.Periods.addRange(getDelayKey(fmt.Sprint(count)), period, state)
		services, mayBeAny := state.ListDelayedServices(state.Time)
		if require.Equal(t, count > MaxQueuedServices, mayBeAny); !mayBeAny {
			require.Len(t, services, count)
			require.Empty(t, state.ListRejectedServices(state.Time))
		}
	}
	require.Len(t, state.Rejections.Periods, MaxQueuedServices+1)
}

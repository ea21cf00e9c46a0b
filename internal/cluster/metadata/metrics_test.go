package metadata

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/bootstrap"
	"flowdedup/internal/cluster/state"
)

func TestMetricsAreReadableBeforeTheNodeHasJoined(t *testing.T) {
	registry := prometheus.NewRegistry()
	service := &Service{config: bootstrap.Config{Metrics: registry}}
	service.view.Store(&stateView{state: &state.State{}})
	service.registerMetrics()
	families, err := registry.Gather()
	require.NoError(t, err)
	require.NotEmpty(t, families)
}

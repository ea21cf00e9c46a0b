package control

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

func TestDeliveriesOfARepeatedReportAreCountedOnce(t *testing.T) {
	c := New(slog.New(slog.DiscardHandler), 0)
	c.previousLeaderEnd = 7
	for _, endTime := range []model.Time{7, 8, 8, 9, 8} {
		deliveries := quota.Deliveries{"batch": {SpanCount: 100, FirstArrival: endTime}}
		report := &quota.Report{EndTime: endTime, Deliveries: deliveries}
		c.RecordHeartbeat(&Heartbeat{Status: state.NodeStatus{Usage: report}}, 0)
	}
	require.Equal(t, quota.Deliveries{"batch": {SpanCount: 200, FirstArrival: 8}}, c.deliveries)
}

package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/platform/model"
)

func TestFixedLimitThatIsSetAgainAcceptsAPendingBacklog(t *testing.T) {
	const outage = 100 * time.Second
	for _, test := range []struct {
		spansPerSecond float64
		spanCount      int
		isLimited      bool
	}{{100, 9000, false}, {200, 18_000, false}, {50, 4500, false}, {100, 12_000, true}, {50, 9000, true}} {
		state := &State{FormatVersion: model.LatestFormatVersion, Time: 1, ServiceLimits: map[string]*quota.Limit{}}
		require.NoError(t, state.setServiceLimit(&ServiceLimitChange{"batch", quota.Fixed, 100}))
		state.Time = state.Time.Add(outage)
		require.NoError(t, state.setServiceLimit(&ServiceLimitChange{"batch", quota.Fixed, test.spansPerSecond}))
		state.Time = state.Time.Add(time.Second)
		new(quota.Policy).UpdateLimits(quota.Input{Time: state.Time, Retention: time.Hour, Report: &quota.Report{
			Services: map[string]*quota.Usage{"batch": {quota.Spans: float64(test.spanCount)}},
			Deliveries: quota.Deliveries{"batch": {
				SpanCount: test.spanCount, MaxDelay: time.Hour, Delays: quota.DelayHistogram{12: test.spanCount},
				FirstArrival: state.Time,
			}},
		}}, state.ServiceLimits)
		require.Equal(t, test.isLimited, state.ServiceLimits["batch"].IsActive(), "%+v", test)
	}
}

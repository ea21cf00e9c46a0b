//go:build long

package test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

// taggedTrace is a root and a child that are sent in different requests.
type taggedTrace struct {
	attributes map[string]any
	arrivals   []time.Time
}

// describeFlow returns a text that is equal for traces of one flow, if the only tag key changes from
// "old" to "new" at boundary.
func (trace *taggedTrace) describeFlow(window time.Duration, boundary time.Time) string {
	key := "new"
	if trace.arrivals[0].Before(boundary) {
		key = "old"
	}
	hasChild := len(trace.arrivals) > 1 && trace.arrivals[1].Sub(trace.arrivals[0]) < window
	return fmt.Sprintln(key, trace.attributes[key], hasChild)
}

func TestTagKeysChangeAtABucketBoundaryWithoutMixedFingerprints(t *testing.T) {
	t.Parallel()
	const tracesPerRequest, childDelayRequests = 100, 25
	cluster := harness.Start(t, harness.Options{Lookback: 10 * time.Minute, Flags: []string{"--tag-keys=old"}})
	traces := map[model.TraceID]*taggedTrace{}
	var arrivals []time.Time
	var boundary time.Time
	for request := 0; boundary.IsZero() || arrivals[request-1].Sub(boundary) < 2*cluster.Window; request++ {
		var spans []harness.Span
		for number := request * tracesPerRequest; number < (request+1)*tracesPerRequest; number++ {
			id, earlierID := harness.NewTraceID(number), harness.NewTraceID(number-childDelayRequests*tracesPerRequest)
			traces[id] = &taggedTrace{attributes: map[string]any{"old": number % 2, "new": number % 3}}
			spans = append(spans, harness.Span{Trace: id, Attributes: traces[id].attributes})
			if earlier := traces[earlierID]; earlier != nil {
				spans = append(spans, harness.Span{Trace: earlierID, ID: 2, Parent: 1, Attributes: earlier.attributes})
			}
		}
		arrivals = append(arrivals, cluster.Nodes[request%len(cluster.Nodes)].SendSpans(spans...))
		for _, span := range spans {
			traces[span.Trace].arrivals = append(traces[span.Trace].arrivals, arrivals[request])
		}
		if request == 2*childDelayRequests {
			config, err := cluster.Nodes[1].Client.ChangeConfig(t.Context(), api.ConfigChange{TagKeys: []string{"new"}})
			require.NoError(t, err)
			boundary = config.GetLatestIdentity().From
			require.Equal(t, cluster.GetBucketStart(boundary), boundary)
		}
		time.Sleep(10 * time.Millisecond)
	}

	expected, actual := map[string]uint64{}, map[string]uint64{}
	for _, trace := range traces {
		expected[fmt.Sprintln(cluster.GetBucketStart(trace.arrivals[0]), trace.describeFlow(cluster.Window, boundary))]++
	}
	fingerprints := map[string]model.Fingerprint{}
	lastArrival := slices.MaxFunc(arrivals, time.Time.Compare)
	for _, record := range cluster.ReadSealedRecords(arrivals[0].Add(-time.Second), lastArrival) {
		flow := traces[record.TraceID].describeFlow(cluster.Window, boundary)
		actual[fmt.Sprintln(record.Bucket, flow)] = record.OccurrenceCount
		if known, isKnown := fingerprints[flow]; isKnown {
			require.Equal(t, known, record.Fingerprint, flow)
		}
		fingerprints[flow] = record.Fingerprint
	}
	require.Equal(t, expected, actual)
}

package main

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/testkit/loadgen"
)

func TestLatenciesSelectTheirIntervals(t *testing.T) {
	m := &meter{
		pids: []int{10, 11, 12}, nodes: &nodeProbe{}, startOffset: time.Minute, endOffset: 2 * time.Minute,
		killedNode: &os.Process{Pid: 11}, killOffset: 2 * time.Minute, loadStartTime: time.Unix(610, 0),
	}
	addRequest := func(offsetSeconds, latencyMs, endpointIndex int) {
		m.addAcknowledgement(loadgen.Acknowledgement{
			Offset: time.Duration(offsetSeconds) * time.Second, Latency: time.Duration(latencyMs) * time.Millisecond,
			EndpointIndex: endpointIndex,
		})
	}
	addRequest(21, 9000, 0)  // warm-up
	addRequest(81, 10, 0)    // 31 s after the start of a bucket
	addRequest(96, 20, 1)    // 46 s after it
	addRequest(121, 8000, 1) // to the killed node
	addRequest(121, 30, 2)
	addRequest(130, 40, 0)
	var measured measurement
	measured.setLatencies(m, 30*time.Second, time.Minute)
	require.InEpsilon(t, 10, measured.BucketStartLatency.MaxMs, 0.01)
	require.InEpsilon(t, 20, measured.Latency.MaxMs, 0.01)
	require.InEpsilon(t, 30, measured.FailoverLatency.MaxMs, 0.01)
	require.InEpsilon(t, 40, measured.TakeoverLatency.MaxMs, 0.01)
}

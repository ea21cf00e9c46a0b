package quota

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/test/knownissues"
)

// checkFill returns an error if the logs or the memory fill up within duration, so that every service is refused.
func (c *testCluster) checkFill(duration time.Duration) error {
	if fill := c.runFor(duration); fill >= 1 {
		return fmt.Errorf("the fill reaches %.2f, with limits for %q", fill, c.listLimited())
	}
	return nil
}

func TestFloodThatFillsTheLogsSlowlyIsLimitedInANewCluster(t *testing.T) {
	runFlood := func(clusterAge time.Duration) error {
		cluster := newTestCluster()
		cluster.runFor(clusterAge)
		cluster.services["flood"] = &Usage{Spans: 100_000, Bytes: 10e6}
		return cluster.checkFill(10 * time.Minute)
	}
	require.NoError(t, runFlood(2*time.Hour))
	knownissues.ExpectFailure(t, runFlood(30*time.Second))
}

func TestOneTraceOfManyServicesIsLimitedBeforeItFillsTheMemory(t *testing.T) {
	runFlood := func(serviceCount int) error {
		cluster, rate := newTestCluster(), 1e6/float64(serviceCount)
		cluster.runFor(2 * time.Hour)
		for index := range serviceCount {
			cluster.services[fmt.Sprint("job", index)] = &Usage{Spans: rate, RepeatedSpans: rate}
		}
		return cluster.checkFill(time.Minute)
	}
	require.NoError(t, runFlood(1))
	knownissues.ExpectFailure(t, runFlood(15))
}

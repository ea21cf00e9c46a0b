package registry

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The expected values come from this test on the last release of format version 5.
func TestReportsWithoutCountsLimitWriteTheRowsOfFormatVersion5(t *testing.T) {
	t.Parallel()
	replica, source := newTestReplica(t), newReportSource(1)
	var hashSum uint64
	// The journal reaches its size with the first of these counts of flows, and its count of flows with the second.
	for _, flowCount := range []uint64{5000, 60_000} {
		for range 12 {
			replica.applyCommand(encodeReport(source.drawReport(60_000, flowCount), 0))
			hashSum += replica.hashRows()
		}
	}
	require.Equal(t, []uint64{8, 0xd195aa40af28c11d}, []uint64{replica.State.FoldCount, hashSum})
}

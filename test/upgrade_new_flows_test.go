package test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/platform/model"
	"flowdedup/test/harness"
)

// Format version 3 stores a trace with an external parent as a fragment.
func TestFlowWithAnExternalParentIsNewOnceAfterAnUpgradeFromVersion3(t *testing.T) {
	t.Parallel()
	u := &upgrade{t: t, Cluster: harness.Start(t, harness.Options{
		Executable: harness.Releases[0].BuildBinary(t), Bucket: 10 * time.Second,
	})}
	names := []string{"from the bucket of the upgrade", "from the next bucket"}
	traceCount := 0
	sendFlows := func(names ...string) (arrival time.Time) {
		for _, name := range names {
			traceCount++
			arrival = sendOrphan(u.Cluster, traceCount, name, ptrace.SpanKindServer)
		}
		return arrival
	}
	first := sendFlows(names[0])
	last := sendFlows(names[1])
	u.replaceBinary(u.Nodes[0], harness.GetBinary(t))
	u.replaceBinary(u.Nodes[1], harness.GetBinary(t))
	u.WaitUntilSealed(last)
	u.WaitForNextBucket()
	u.replaceBinary(u.Nodes[2], harness.GetBinary(t))
	u.requireFormatVersion(model.LatestFormatVersion)
	sendFlows(names[0])
	for range 2 {
		u.WaitForNextBucket()
		last = sendFlows(names...)
	}

	isAnnounced := map[model.Fingerprint]bool{}
	for _, record := range u.ReadSealedRecords(first, last) {
		isEligible := record.HasExternalParent && !record.MayBePartial
		assert.Equal(t, isEligible && !isAnnounced[record.Fingerprint], record.IsNew, "trace %s", record.TraceID)
		if isEligible {
			isAnnounced[record.Fingerprint] = true
		}
	}
	require.Len(t, isAnnounced, len(names))
}

//go:build long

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
	u.WaitUntilSealed(last)
	u.WaitForNextBucket()
	u.migrateCluster()
	sendFlows(names[0])
	for range 2 {
		u.WaitForNextBucket()
		last = sendFlows(names...)
	}

	isAnnounced := map[model.Fingerprint]bool{}
	for _, record := range u.ReadSealedRecords(first, last) {
		isEligible := record.HasExternalParent
		assert.Equal(t, isEligible && !isAnnounced[record.Fingerprint], record.IsNew, "trace %s", record.TraceID)
		if isEligible {
			isAnnounced[record.Fingerprint] = true
		}
	}
	require.Len(t, isAnnounced, len(names))
}

// Format version 4 announces no flow whose fingerprint a fragment has had, and its sealed records do not change.
func TestFlowAfterAFragmentOfFormatVersion4IsNewOnceAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	u := &upgrade{t: t, Cluster: harness.Start(t, harness.Options{Executable: harness.Releases[1].BuildBinary(t)})}
	first := sendOrphan(u.Cluster, 1, "flow", ptrace.SpanKindInternal)
	u.WaitUntilSealed(first)
	last := sendOrphan(u.Cluster, 2, "flow", ptrace.SpanKindServer)
	before := u.ReadSealedRecords(first, last)
	require.Len(t, before, 2)
	require.Equal(t, before[0].Fingerprint, before[1].Fingerprint)
	u.migrateCluster()
	u.WaitUntilSealed(time.Now())
	for traceNumber, unmarkedCount := 3, 0; unmarkedCount < 2; traceNumber++ {
		require.Less(t, traceNumber, 20, "the records after the upgrade stay marked")
		last = sendOrphan(u.Cluster, traceNumber, "flow", ptrace.SpanKindServer)
		if records := u.ReadSealedRecords(first, last); !records[len(records)-1].MayBePartial {
			unmarkedCount++
		}
	}

	after, newCount := u.ReadSealedRecords(first, last), 0
	for _, record := range after {
		if record.IsNew {
			newCount++
		}
	}
	require.Equal(t, 1, newCount)
	require.Equal(t, before[1].IsNew, after[1].IsNew, "a sealed record has changed")
	require.True(t, after[2].IsNew, "the first record after the upgrade must announce the flow")
}

// The records in the bucket of the upgrade have no stored mark, even if they are stored at format version 5.
func TestFlowAfterAFragmentIsNewOnceIfItRecursInTheBucketOfTheUpgrade(t *testing.T) {
	t.Parallel()
	u := &upgrade{t: t, Cluster: harness.Start(t, harness.Options{
		Executable: harness.Releases[1].BuildBinary(t), Bucket: 10 * time.Second,
	})}
	first := sendOrphan(u.Cluster, 1, "fragment", ptrace.SpanKindInternal)
	last := sendOrphan(u.Cluster, 2, "announced", ptrace.SpanKindServer)
	u.WaitUntilSealed(last)
	u.WaitForNextBucket()
	u.migrateCluster()
	for traceNumber, unmarkedCount := 3, 0; unmarkedCount < 2; traceNumber += 2 {
		require.Less(t, traceNumber, 40, "the records after the upgrade stay marked")
		sendOrphan(u.Cluster, traceNumber, "fragment", ptrace.SpanKindServer)
		last = sendOrphan(u.Cluster, traceNumber+1, "announced", ptrace.SpanKindServer)
		records := u.ReadSealedRecords(first, last)
		if newest := records[len(records)-2:]; !newest[0].MayBePartial && !newest[1].MayBePartial {
			unmarkedCount++
		}
	}

	var announced []model.Fingerprint
	for _, record := range u.ReadSealedRecords(first, last) {
		if record.IsNew {
			announced = append(announced, record.Fingerprint)
		}
	}
	require.Len(t, announced, 2)
	require.NotEqual(t, announced[0], announced[1])
}

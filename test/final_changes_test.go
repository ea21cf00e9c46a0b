//go:build long

package test

import (
	"context"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

func TestFinalChangesOfFormatVersion3StayEqualWhenAFlowRecurs(t *testing.T) {
	t.Parallel()
	u := &upgrade{t: t, Cluster: harness.Start(t, harness.Options{Executable: harness.Releases[0].BuildBinary(t)})}
	u.WaitUntilSealed(u.Nodes[0].SendSpans(harness.Span{Trace: harness.NewTraceID(1), Name: "baseline"}))
	bucket := u.WaitUntilSealed(sendOrphan(u.Cluster, 2, "flow", ptrace.SpanKindServer))
	u.migrateCluster()
	u.WaitUntilSealed(time.Now())
	readChanges := func(bucket api.Bucket) (changes *api.Changes) {
		harness.WaitUntil(t, func(ctx context.Context) (err error) {
			changes, err = u.Nodes[0].Client.GetChanges(ctx,
				url.Values{"from": {api.FormatTime(bucket.Start)}, "to": {api.FormatTime(bucket.End)}})
			return err
		})
		require.True(t, changes.IsFinal)
		return changes
	}
	before := readChanges(bucket)
	recurrence := u.WaitUntilSealed(sendOrphan(u.Cluster, 3, "flow", ptrace.SpanKindServer))
	require.Equal(t, before, readChanges(bucket))
	require.Equal(t, 1, readChanges(recurrence).NewCount)
}

package test

import (
	"context"
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/knownissues"
)

func TestFinalChangesOfFormatVersion3StayEqualWhenAFlowRecurs(t *testing.T) {
	t.Parallel()
	u := &upgrade{t: t, Cluster: harness.Start(t, harness.Options{Executable: harness.Releases[0].BuildBinary(t)})}
	u.WaitUntilSealed(u.Nodes[0].SendSpans(harness.Span{Trace: harness.NewTraceID(1), Name: "baseline"}))
	bucket := u.WaitUntilSealed(sendOrphan(u.Cluster, 2, "flow", ptrace.SpanKindServer))
	u.migrateCluster()
	u.WaitUntilSealed(time.Now())
	readChanges := func() (changes *api.Changes) {
		harness.WaitUntil(t, func(ctx context.Context) (err error) {
			changes, err = u.Nodes[0].Client.GetChanges(ctx,
				url.Values{"from": {api.FormatTime(bucket.Start)}, "to": {api.FormatTime(bucket.End)}})
			return err
		})
		require.True(t, changes.IsFinal)
		return changes
	}
	before := readChanges()
	u.WaitUntilSealed(sendOrphan(u.Cluster, 3, "flow", ptrace.SpanKindServer))
	var failure error
	if after := readChanges(); after.NewCount != before.NewCount {
		failure = fmt.Errorf("new_count has changed from %d to %d", before.NewCount, after.NewCount)
	}
	knownissues.ExpectFailure(t, failure)
}

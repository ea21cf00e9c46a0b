//go:build long

package test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

// upgrade is a cluster under load whose nodes change between a release and this build.
type upgrade struct {
	*harness.Cluster
	t       *testing.T
	load    *harness.Load
	backend *exportBackend
	// checkedBuckets holds the start of each bucket that checkNewBucket has read.
	checkedBuckets []time.Time
}

// runForRollingReleases runs test in parallel for each release that can share a cluster with this build.
func runForRollingReleases(t *testing.T, test func(*testing.T, harness.Release)) {
	for _, release := range harness.RollingReleases {
		t.Run(release.Commit, func(t *testing.T) {
			t.Parallel()
			test(t, release)
		})
	}
}

func TestRollingUpgrade(t *testing.T) {
	t.Parallel()
	runForRollingReleases(t, checkRollingUpgrade)
}

func checkRollingUpgrade(t *testing.T, release harness.Release) {
	u := startUpgrade(t, release)
	oldBinary, newBinary := u.Nodes[0].Argv[0], harness.GetBinary(t)
	u.checkNewBucket()

	// The first node is the preferred metadata leader, so both builds lead a mixed cluster.
	u.replaceBinary(u.Nodes[1], newBinary)
	u.checkNewBucket()
	u.requireFormatVersion(release.FormatVersion)

	// The old nodes take over from the new one, which then returns with the old binary.
	u.Nodes[1].Kill()
	u.WaitUntilSealed(u.load.WaitForAcknowledgements(u.Nodes[0], u.Nodes[2]))
	u.replaceBinary(u.Nodes[1], oldBinary)
	u.checkNewBucket()

	u.replaceBinary(u.Nodes[0], newBinary)
	u.replaceBinary(u.Nodes[1], newBinary)
	u.checkNewBucket()
	u.Nodes[2].Stop()
	u.WaitUntilSealed(u.load.WaitForAcknowledgements(u.Nodes[0], u.Nodes[1]))
	u.requireFormatVersion(release.FormatVersion)
	require.Contains(t, harness.RunCommand(t, "status", "--api", u.Nodes[0].API), "announce version 7: node-2.")

	expected := u.readCheckedRecords()
	u.replaceBinary(u.Nodes[2], newBinary)
	u.requireFormatVersion(model.LatestFormatVersion)
	u.checkNewBucket()
	u.load.VerifyHistory()
	for _, start := range u.checkedBuckets {
		u.checkReads(start)
	}
	u.requireRecords(expected)
	u.requireExportOfEveryStoredTrace()
	for _, node := range u.Nodes {
		log, err := os.ReadFile(node.LogFile)
		require.NoError(t, err)
		require.NotRegexp(t, "level=ERROR|panic:|flowdedup: error", string(log))
	}

	node := u.Nodes[2]
	node.Stop()
	node.Argv[0] = oldBinary
	u.requireExit(node, "the data directory has format version 7")
	node.WipeDisk()
	u.requireExit(node,
		fmt.Sprint("the cluster has format version 7, but this build supports versions up to ", release.FormatVersion))
	u.replaceBinary(node, newBinary)
}

// migrateCluster stops every node, and then starts each with this build.
func (u *upgrade) migrateCluster() {
	for _, node := range u.Nodes {
		node.Stop()
		node.Argv[0] = harness.GetBinary(u.t)
	}
	u.StartNodes()
	u.requireFormatVersion(model.LatestFormatVersion)
}

// replaceBinary follows the runbook for one node.
func (u *upgrade) replaceBinary(node *harness.Node, binary string) {
	node.Stop()
	node.Argv[0] = binary
	node.Restart()
	harness.ReadProcedure(u.t, "../docs/operations.md", "Rolling upgrade").RunNextBlock("FLOWDEDUP_API=" + node.API)
}

func (u *upgrade) requireExit(node *harness.Node, expectedMessage string) {
	node.Start()
	harness.WaitUntil(u.t, func(context.Context) error {
		if node.IsRunning() {
			return fmt.Errorf("%s is running", node.ID)
		}
		return nil
	})
	log, err := os.ReadFile(node.LogFile)
	require.NoError(u.t, err)
	require.Contains(u.t, string(log), expectedMessage)
}

// requireFormatVersion checks the status of the second node, which must run this build, and every data directory.
func (u *upgrade) requireFormatVersion(expected model.FormatVersion) {
	harness.WaitUntil(u.t, func(ctx context.Context) error {
		status, err := u.Nodes[1].Client.GetStatus(ctx)
		if err == nil && status.FormatVersion != expected {
			return fmt.Errorf("the format version is %d, expected %d", status.FormatVersion, expected)
		}
		for _, node := range u.Nodes {
			identity, _ := os.ReadFile(filepath.Join(node.DataDirectory, "node.json"))
			if !strings.Contains(string(identity), fmt.Sprint(`"version":`, expected)) {
				return fmt.Errorf("node.json of %s is %q, expected version %d", node.ID, identity, expected)
			}
		}
		return err
	})
}

// checkNewBucket waits for a bucket that the current binaries have written, and reads it through every node.
func (u *upgrade) checkNewBucket() {
	arrival := u.load.WaitForAcknowledgements(u.Nodes...)
	start := u.WaitUntilSealed(arrival.Add(u.Bucket)).Start
	u.checkedBuckets = append(u.checkedBuckets, start)
	u.checkReads(start)
}

// checkReads requires that every node returns the same representatives of a sealed bucket, and serves every read route.
func (u *upgrade) checkReads(start time.Time) {
	var expected []string
	for _, node := range u.Nodes {
		var actual []string
		var sample *api.Record
		for record, err := range node.Client.ListRepresentatives(u.t.Context(), start, nil) {
			require.NoError(u.t, err, node.ID)
			actual = append(actual, u.describeRepresentative(record))
			if record.IsComplete && (sample == nil || record.MemberCount > sample.MemberCount) {
				sample = record
			}
		}
		slices.Sort(actual)
		if expected == nil {
			expected = actual
		}
		require.Equal(u.t, expected, actual, node.ID)
		require.NotNil(u.t, sample)
		placeholders := strings.NewReplacer("{start}", api.FormatTime(start),
			"{fingerprint}", sample.Fingerprint.String(), "{trace_id}", sample.TraceID.String())
		for _, path := range []string{
			"buckets", "buckets/{start}/flows?search=GET", "buckets/{start}/flows/{fingerprint}", "buckets/{start}/traces",
			"buckets/{start}/cardinality", "flows/{fingerprint}", "flows/{fingerprint}/difference", "changes",
			"traces/{trace_id}", "traces/{trace_id}?recover=true", "traces/{trace_id}/explanation",
			"late", "stats", "status", "config",
		} {
			statusCode, body := node.TryGet(u.t.Context(), "/api/v1/"+placeholders.Replace(path))
			require.Equal(u.t, http.StatusOK, statusCode, "%s of %s: %s", path, node.ID, body)
		}
		statusCode, body := node.TryGet(u.t.Context(), fmt.Sprintf(
			"/api/traces?start=%d&end=%[1]d&limit=100000&tag=flowdedup.fingerprint:%s",
			sample.WindowStart.UnixMicro(), sample.Fingerprint))
		require.Equal(u.t, http.StatusOK, statusCode, "Jaeger's search of %s: %s", node.ID, body)
		require.Equal(u.t, 1, strings.Count(body, `{"traceID":"`+sample.TraceID.String()+`","spans"`), node.ID)
	}
}

// describeRepresentative omits the other members of the group, which may grow between two reads.
func (u *upgrade) describeRepresentative(record *api.Record) string {
	traces := u.DecodeTraces(record.Traces)
	for _, resource := range traces.ResourceSpans().All() {
		for _, scope := range resource.ScopeSpans().All() {
			scope.Spans().RemoveIf(func(span ptrace.Span) bool { return model.TraceID(span.TraceID()) != record.TraceID })
		}
	}
	return fmt.Sprint(record.Fingerprint, record.TraceID, record.WindowStart, record.FirstSeen, record.RootName,
		record.OccurrenceCount, record.ErrorCount, record.SpanCount, otlptest.ListSpans(u.t, traces))
}

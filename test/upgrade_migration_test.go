//go:build long

package test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/testkit/loadgen"
	"flowdedup/internal/testkit/verify"
	"flowdedup/test/harness"
)

// recordFields is a record as a release has encoded it.
type recordFields map[string]json.RawMessage

// startUpgrade starts a cluster of release with an export, under a load with links.
func startUpgrade(t *testing.T, release harness.Release, options ...harness.LoadOption) *upgrade {
	u := &upgrade{t: t, backend: &exportBackend{deliveries: map[model.TraceID][]map[string]any{}}}
	server := httptest.NewServer(u.backend)
	t.Cleanup(server.Close)
	u.Cluster = harness.Start(t, harness.Options{
		Executable: release.BuildBinary(t), IsCPUIntensive: true, Flags: []string{"--export-endpoint", server.URL},
	})
	u.load = u.StartLoad(append(options, func(config *loadgen.Config, _ *verify.Config) {
		config.Compression, config.BatchLinkFraction = "gzip", 0.1
	})...)
	return u
}

// The nodes are killed under load, so their directories have undecided spans and unapplied commands.
func TestDirectoriesOfEveryReleaseOpenWhole(t *testing.T) {
	t.Parallel()
	for _, release := range harness.Releases {
		t.Run(release.Commit, func(t *testing.T) {
			t.Parallel()
			u := startUpgrade(t, release, harness.WithoutDeadline)
			u.checkNewBucket()
			u.checkNewBucket()
			expected := u.readCheckedRecords()
			for _, node := range u.Nodes {
				node.Kill()
				node.Argv[0] = harness.GetBinary(t)
			}
			u.StartNodes()
			u.requireFormatVersion(model.LatestFormatVersion)
			u.checkNewBucket()
			u.load.VerifyHistory()
			u.requireRecords(expected)
			u.requireExportOfEveryStoredTrace()
		})
	}
}

func TestMigrationWaitsUntilTheEarlierReleaseHasStopped(t *testing.T) {
	t.Parallel()
	for _, release := range harness.Releases[:2] {
		t.Run(release.Commit, func(t *testing.T) {
			t.Parallel()
			u := startUpgrade(t, release, harness.WithoutDeadline)
			oldBinary, node := u.Nodes[0].Argv[0], u.Nodes[2]
			u.startRefusingNode(node)
			u.WaitUntilSealed(u.load.WaitForAcknowledgements(u.Nodes[:2]...))
			u.replaceBinary(node, oldBinary)
			u.checkNewBucket()

			// Two new nodes are a quorum, but the third may still be accepting spans.
			u.startRefusingNode(u.Nodes[0])
			u.startRefusingNode(u.Nodes[1])
			u.replaceBinary(u.Nodes[2], harness.GetBinary(t))
			u.requireFormatVersion(model.LatestFormatVersion)
			u.load.WaitForAcknowledgements(u.Nodes...)
			u.load.VerifyHistory()
		})
	}
}

func TestMigrationContinuesWithoutALostNode(t *testing.T) {
	t.Parallel()
	u := startUpgrade(t, harness.Releases[1], harness.WithoutDeadline)
	u.checkNewBucket()
	expected, lostNode := u.readCheckedRecords(), u.Nodes[2]
	for _, node := range u.Nodes {
		node.Kill()
		node.Argv[0] = harness.GetBinary(t)
	}
	u.Nodes[0].Start()
	u.Nodes[1].Start()
	harness.WaitUntil(t, func(ctx context.Context) error {
		return u.Nodes[0].Client.ChangeNodes(ctx, api.DeclareNodesLost, lostNode.ID)
	})
	u.load.WaitForAcknowledgements(u.Nodes[:2]...)
	u.load.VerifyHistory()
	u.requireRecords(expected)
	lostNode.WipeDisk()
	lostNode.Restart()
	u.requireFormatVersion(model.LatestFormatVersion)
}

// startRefusingNode restarts node with this build, which must explain why it does not join.
func (u *upgrade) startRefusingNode(node *harness.Node) {
	node.Stop()
	node.Argv[0] = harness.GetBinary(u.t)
	node.Start()
	harness.WaitUntil(u.t, func(ctx context.Context) error {
		status, err := node.Client.GetStatus(ctx)
		if err == nil {
			require.Contains(u.t, fmt.Sprint(status.Problems), "Stop every node that runs an earlier release")
		}
		return err
	})
	log, err := os.ReadFile(node.LogFile)
	require.NoError(u.t, err)
	require.Contains(u.t, string(log), "this node refuses peers of earlier releases")
}

// readCheckedRecords returns the records of u.checkedBuckets, by bucket and fingerprint.
func (u *upgrade) readCheckedRecords() map[string]recordFields {
	records := map[string]recordFields{}
	for _, start := range u.checkedBuckets {
		statusCode, body := u.Nodes[0].TryGet(u.t.Context(), "/api/v1/buckets/"+api.FormatTime(start)+"/representatives")
		require.Equal(u.t, http.StatusOK, statusCode, body)
		for line := range bytes.Lines([]byte(body)) {
			var record recordFields
			require.NoError(u.t, json.Unmarshal(line, &record))
			records[string(record["bucket"])+string(record["fingerprint"])] = record
		}
	}
	return records
}

// requireRecords requires that each record has every field of expected, and differs only by the growth of its group.
func (u *upgrade) requireRecords(expected map[string]recordFields) {
	actual, isExpectedBucket := u.readCheckedRecords(), map[string]bool{}
	for _, record := range expected {
		isExpectedBucket[string(record["bucket"])] = true
	}
	for key, record := range actual {
		require.True(u.t, expected[key] != nil || !isExpectedBucket[string(record["bucket"])], "record %s has appeared", key)
	}
	for key, before := range expected {
		after := actual[key]
		spansBefore := otlptest.ListSpans(u.t, u.DecodeTraces(before["traces"]))
		spansAfter := otlptest.ListSpans(u.t, u.DecodeTraces(after["traces"]))
		delete(before, "traces")
		u.requireEqualBins(before["root_duration"], after["root_duration"])
		delete(before, "root_duration")
		if bytes.Equal(before["trace_ids"], after["trace_ids"]) {
			require.Equal(u.t, spansBefore, spansAfter, key)
		} else {
			require.Subset(u.t, spansAfter, spansBefore, key)
			for _, name := range []string{"trace_ids", "member_count", "unresolved_links", "unresolved_link_count"} {
				delete(before, name)
			}
		}
		for name, value := range before {
			require.JSONEq(u.t, string(value), string(after[name]), "field %s of %s", name, key)
		}
	}
}

// requireEqualBins disregards the percentiles, for which format version 3 gave the upper bound of a bin.
func (u *upgrade) requireEqualBins(expected, actual json.RawMessage) {
	var histograms [2]struct{ Bins []map[string]float64 }
	require.NoError(u.t, json.Unmarshal(expected, &histograms[0]))
	require.NoError(u.t, json.Unmarshal(actual, &histograms[1]))
	require.Equal(u.t, histograms[0], histograms[1])
}

// requireExportOfEveryStoredTrace must follow the end of the load.
func (u *upgrade) requireExportOfEveryStoredTrace() {
	buckets, err := u.Nodes[0].Client.ListBuckets(u.t.Context())
	require.NoError(u.t, err)
	records := u.ReadSealedRecords(buckets[0].Start, buckets[len(buckets)-1].Start)
	require.NotEmpty(u.t, records)
	harness.WaitUntil(u.t, func(context.Context) error {
		u.backend.mutex.Lock()
		defer u.backend.mutex.Unlock()
		for _, record := range records {
			for _, id := range record.TraceIDs {
				if u.backend.deliveries[id] == nil {
					return fmt.Errorf("the backend lacks trace %s of bucket %s", id, record.Bucket)
				}
			}
		}
		return nil
	})
}

//go:build long

package test

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

func TestExplanationOfAForgottenTraceNamesExpiry(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		id := harness.NewTraceID(1)
		path := "/api/v1/traces/" + id.String() + "/explanation"
		assert.NotContains(t, decodePath[api.Explanation](t, c, path).Summary, "expired")
		storeSpans(t, c, harness.Span{Trace: id})
		expireStoredBuckets(t, c)
		assert.Contains(t, decodePath[api.Explanation](t, c, path).Summary, "expired")
	})
}

func TestCommandsSayThatATraceIsOpen(t *testing.T) {
	t.Parallel()
	cluster, id := harness.Start(t, harness.Options{Window: time.Minute}), harness.NewTraceID(1)
	arrival := cluster.Nodes[0].SendSpans(harness.Span{Trace: id})
	expected := "open until " + arrival.Add(time.Minute).UTC().Format("2006-01-02T15:04:05")
	assert.Contains(t, runInspection(t, cluster, "explain", id.String()), expected)
	command := exec.CommandContext(t.Context(), harness.GetBinary(t), "trace", id.String(), "--api", cluster.Nodes[0].API)
	output, err := command.CombinedOutput()
	require.NoError(t, err)
	assert.Regexp(t, `(?s)0000000000000001.*The trace is open`, string(output))
}

func TestTagFilterMatchesTextAndRejectsOtherKeys(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		bucket := storeSpans(t, c,
			harness.Span{Trace: harness.NewTraceID(1), Attributes: map[string]any{"error.type": 503, "merchant.id": "m_0"}},
			harness.Span{Trace: harness.NewTraceID(2), Attributes: map[string]any{"error.type": "503"}},
			harness.Span{Trace: harness.NewTraceID(3), Attributes: map[string]any{"error.type": "503.0"}})
		assert.Equal(t, 2, countFlows(t, c, bucket, "tag", "error.type=503"))

		for _, route := range []string{"/flows", "/representatives", "/traces"} {
			path := "/api/v1/buckets/" + api.FormatTime(bucket.Start) + route
			statusCode, body := requestPath(t, c, path, "tag", "merchant.id=m_0")
			assert.Equal(t, http.StatusBadRequest, statusCode)
			assert.Regexp(t, `merchant\.id.* is not a tag key .*error\.type`, body)
		}
	})
}

func TestFirstArrivalIsThatOfTheFirstRepresentative(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		type firstArrival struct {
			Time *time.Time `json:"first_arrival"`
		}
		first := storeSpans(t, c, harness.Span{Trace: harness.NewTraceID(1), Name: "pay"})
		storeSpans(t, c, harness.Span{Trace: harness.NewTraceID(2), Name: "pay"})
		record := c.ReadRecords(first)["pay"]

		changes := decodePath[struct{ New []firstArrival }](t, c, "/api/v1/changes", "from", api.FormatTime(first.Start))
		assert.Equal(t, []firstArrival{{&record.WindowStart}}, changes.New)
		history := decodePath[firstArrival](t, c, "/api/v1/flows/"+record.Fingerprint.String(), "limit", "1")
		assert.Equal(t, &record.WindowStart, history.Time)
	})
}

func TestCommandsTakeShortFingerprintsAndQualifyTheirFigures(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Bucket: 24 * time.Hour})
	id := harness.NewTraceID(1)
	cluster.Nodes[0].SendSpans(harness.Span{Trace: id, Name: "pay"},
		harness.Span{Trace: harness.NewTraceID(2), Name: "pay", IsError: true})
	var records []*api.Record
	harness.WaitUntil(t, func(context.Context) error {
		records = cluster.ReadRecords(time.Now())
		if len(records) < 2 {
			return fmt.Errorf("%d records are stored, expected 2", len(records))
		}
		return nil
	})
	first, second := records[0].Fingerprint.String(), records[1].Fingerprint.String()

	assert.Regexp(t, "(?s)^Flow "+first+`.*\(so far\)`, runInspection(t, cluster, "history", first[:8]))
	assert.Regexp(t, "^Flow "+first+" compared with flow "+second+`(?s:.*)The p50 .* is \d`,
		runInspection(t, cluster, "diff", first[:9], strings.ToUpper(second[:8])))
	assert.Equal(t, records[1].Fingerprint,
		runJSONInspection[api.Record](t, cluster, "flows", "--search", second[:8]+" pay").Fingerprint)
	assert.Contains(t, runInspection(t, cluster, "explain", id.String()), "The bucket is not sealed")
}

func TestLateReportNamesTheSamplesThatAreStored(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		stored, repeat := harness.NewTraceID(1), harness.NewTraceID(2)
		time.Sleep(time.Until(time.Now().Truncate(5 * time.Second).Add(5200 * time.Millisecond)))
		c.SendSpans(harness.Span{Trace: stored})
		time.Sleep(4 * time.Second)
		c.SendSpans(harness.Span{Trace: repeat})
		time.Sleep(3 * time.Second)
		storeSpans(t, c, harness.Span{Trace: stored, ID: 2}, harness.Span{Trace: repeat, ID: 2})
		late := decodePath[api.LateReport](t, c, "/api/v1/late").Services[0]
		require.Len(t, late.SampleTraceIDs, 2)
		assert.Equal(t, []model.TraceID{stored}, late.StoredTraceIDs)
	})
}

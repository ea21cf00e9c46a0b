package compatibility

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

// The backlog fixture has the same flows in each of its buckets. Node c is cut off from the third on, so it applies the
// writer's Raft commands after the restart. The last bucket is undecided, and begins with a change of the tag keys.
// From format version 5 on, an earlier bucket has oldTarget. The links to it are pending, in a provisional group.
const (
	backlogBucketCount = 4
	leafCount          = 40
	largeRequestCount  = 3
)

var backlogSettings = model.Settings{Window: window, Bucket: bucket, Lookback: lookback, ShardCount: 4}

// backlogFlow is a flow of which every bucket has traceCount traces.
type backlogFlow struct {
	name, encoding string
	traceCount     int
}

// The flow "early" closes just before the fixture is written, and "hub" links to every "leaf".
var backlogFlows = []backlogFlow{
	{"early", "", 1}, {"plain", "", 3}, {"gzip", "gzip", 3}, {"zstd", "zstd", 3}, {"large", "gzip", 1},
	{"orphan", "", 2}, {"leaf", "zstd", leafCount}, {"hub", "", 1},
}

func newBacklogTraceID(bucketIndex int, name string, index int) model.TraceID {
	flowIndex := slices.IndexFunc(backlogFlows, func(flow backlogFlow) bool { return flow.name == name })
	return harness.NewTraceID(1<<24 | bucketIndex<<16 | flowIndex<<8 | index)
}

// listBacklogSpans returns the spans of a trace from newBacklogTraceID.
func listBacklogSpans(id model.TraceID) []harness.Span {
	bucketIndex, name := int(id[13]), backlogFlows[id[14]].name
	spans := []harness.Span{
		{Trace: id, Name: name},
		{Trace: id, ID: 2, Parent: 1, Service: "bank", Name: "charge", Attributes: map[string]any{"order": id.String()}},
	}
	switch name {
	case "orphan":
		spans[0].Parent = 1000
	case "hub":
		for index := range leafCount {
			spans[0].Links = append(spans[0].Links, newBacklogTraceID(bucketIndex, "leaf", index))
		}
	case "large":
		for number := range uint64(600) {
			attributes := map[string]any{"statement": strings.Repeat(fmt.Sprint("SELECT ", number, ";"), 1000)}
			spans = append(spans, harness.Span{Trace: id, ID: 3 + number, Parent: 2, Name: "query", Attributes: attributes})
		}
	}
	return spans
}

func sendBacklogFlow(t *testing.T, c *simcluster.Cluster, bucketIndex int, flow backlogFlow) {
	var spans []harness.Span
	for index := range flow.traceCount {
		spans = append(spans, listBacklogSpans(newBacklogTraceID(bucketIndex, flow.name, index))...)
	}
	for part := range slices.Chunk(spans, max(100, len(spans)/largeRequestCount+1)) {
		body, err := new(ptrace.ProtoMarshaler).MarshalTraces(harness.BuildTraces(part...))
		require.NoError(t, err)
		_, err = localcluster.PostTraces(t.Context(), func(request *http.Request) (*http.Response, error) {
			request.Header.Set("Content-Encoding", flow.encoding)
			return c.Client.HTTPClient.Do(request)
		}, "a:4318", compressBody(t, flow.encoding, body))
		require.NoError(t, err)
	}
}

func compressBody(t *testing.T, encoding string, body []byte) []byte {
	switch encoding {
	case "gzip":
		var compressed bytes.Buffer
		writer := gzip.NewWriter(&compressed)
		_, err := writer.Write(body)
		require.NoError(t, errors.Join(err, writer.Close()))
		return compressed.Bytes()
	case "zstd":
		encoder, err := zstd.NewWriter(nil)
		require.NoError(t, err)
		return encoder.EncodeAll(body, nil)
	}
	return body
}

func writeBacklogFixture(t *testing.T, path string) {
	c := simcluster.New(t, backlogSettings)
	c.StartNodes()
	c.WaitUntilReady()
	c.SendSpans(listWaitingSpans(oldTarget, oldMember)...)
	time.Sleep(2 * lookback)
	var decidedCount uint64
	getDecidedCount := func() uint64 {
		stats, err := c.Client.GetStats(t.Context())
		require.NoError(t, err)
		return stats.TracesDecided
	}
	for bucketIndex := range backlogBucketCount {
		time.Sleep(time.Until(time.Now().Truncate(bucket).Add(bucket + 100*time.Millisecond)))
		decidedCount = getDecidedCount()
		sendBacklogFlow(t, c, bucketIndex, backlogFlows[0])
		c.SendSpans(listWaitingSpans(firstUnlinkedRepeat + bucketIndex)...)
		time.Sleep(window * 3 / 4)
		for _, flow := range backlogFlows[1:] {
			sendBacklogFlow(t, c, bucketIndex, flow)
		}
		switch bucketIndex {
		case 1:
			c.SendSpans(listWaitingSpans(earlierNeighbor)...)
			time.Sleep(2 * window)
			c.World.Isolate(c.Machines[2])
		case 2:
			c.SendSpans(listWaitingSpans(pendingSource, laterNeighbor, memberSource)...)
			_, err := c.Client.ChangeConfig(t.Context(), api.ConfigChange{TagKeys: []string{"tenant"}})
			require.NoError(t, err)
		}
	}
	for getDecidedCount() == decidedCount {
		time.Sleep(time.Millisecond)
	}
	synctest.Wait()
	writeArchive(t, path, c.Machines)
	c.World.Heal()
}

func checkBacklogFixture(t *testing.T, path string) {
	c := loadBacklogFixture(t, path)
	c.StartNodes()
	requireBacklogRecords(t, c)
}

// loadBacklogFixture returns a cluster whose nodes are not started.
func loadBacklogFixture(t *testing.T, path string) *simcluster.Cluster {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	time.Sleep(downtime)
	c := simcluster.New(t, backlogSettings)
	for index, machine := range c.Machines {
		extractDisk(t, archive, machine.String(), c.Hosts[index].Disk)
	}
	return c
}

func requireBacklogRecords(t *testing.T, c *simcluster.Cluster) {
	c.WaitUntilReady()
	buckets := c.WaitUntilSealed(time.Now())
	if c.ReadRecords(buckets[len(buckets)-1])["repeat"] != nil {
		record := c.ReadRecords(buckets[0])["old target"]
		require.NotNil(t, record)
		expected := listTraceIDs(oldTarget, oldMember, pendingSource, earlierNeighbor, laterNeighbor, memberSource)
		require.ElementsMatch(t, expected, record.TraceIDs)
		buckets = buckets[1:]
	}
	require.Len(t, buckets, backlogBucketCount)
	harness.WaitUntil(t, func(ctx context.Context) error {
		status, err := c.Client.GetStatus(ctx)
		if err == nil && (status.Health != api.HealthOK || status.Nodes[2].LeaderCount == 0) {
			return fmt.Errorf("node c leads no shard of a healthy cluster: %+v", status)
		}
		return err
	})

	first := c.ReadRecords(buckets[0])
	for bucketIndex, source := range buckets {
		records := c.ReadRecords(source)
		delete(records, "repeat")
		require.Len(t, records, len(backlogFlows))
		for name, record := range records {
			flow := backlogFlows[record.TraceID[14]]
			require.EqualValues(t, bucketIndex, record.TraceID[13], name)
			require.EqualValues(t, flow.traceCount, record.OccurrenceCount, name)
			require.Equal(t, flow.name != "orphan", record.IsComplete, name)
			require.Equal(t, first[name].Fingerprint, record.Fingerprint, name)
			require.Equal(t, buckets[0].Start, record.FirstSeen, name)
			requireBacklogGroup(t, flow, record)
		}
	}
}

func requireBacklogGroup(t *testing.T, flow backlogFlow, record *api.Record) {
	memberCount := 1
	if flow.name == "hub" || flow.name == "leaf" {
		memberCount += leafCount
	}
	require.Len(t, record.TraceIDs, memberCount, flow.name)
	var spans []harness.Span
	for _, id := range record.TraceIDs {
		spans = append(spans, listBacklogSpans(id)...)
	}
	stored, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(record.Traces)
	require.NoError(t, err)
	isEqual := reflect.DeepEqual(otlptest.ListSpans(t, harness.BuildTraces(spans...)), otlptest.ListSpans(t, stored))
	require.True(t, isEqual, "the spans of flow %s differ", flow.name)
}

package counters

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

const (
	// startTime is the start of a period.
	startTime      = model.Time(1_800_000_000_000)
	largeSizeLimit = 1 << 30
)

// memoryRows implements Rows.
type memoryRows struct {
	rows [][]byte
	end  uint64
}

func (r *memoryRows) GetEnd() uint64       { return r.end }
func (r *memoryRows) DeleteRows(count int) { r.rows = r.rows[:len(r.rows)-count] }

func (r *memoryRows) AppendRow(header, body []byte) {
	r.rows, r.end = append(r.rows, slices.Concat(header, body)), r.end+1
}

func (r *memoryRows) ScanRows(visit func([]byte)) {
	for _, row := range r.rows {
		visit(row)
	}
}

type replica struct {
	Store
	memoryRows
	reported model.Time
}

func newReplica(t testing.TB) *replica {
	r := &replica{reported: startTime}
	require.NoError(t, r.Load(r))
	return r
}

func (r *replica) readTotals(t testing.TB) map[traffic.Series]Totals {
	totals := map[traffic.Series]Totals{}
	for page, isFirst := (Page{}), true; isFirst || page.Next != 0; isFirst = false {
		var isCurrent bool
		page, isCurrent = r.ReadPage(page.Next, r.end)
		require.True(t, isCurrent)
		require.NoError(t, page.VisitEntries(func(entry *Entry) error {
			if _, isRepeated := totals[entry.Series]; isRepeated {
				return fmt.Errorf("the series %v occurs twice", entry.Series)
			}
			totals[entry.Series] = entry.Totals
			return nil
		}))
	}
	return totals
}

// testCluster has the replicas of each shard, and a log with one span in each request.
type testCluster struct {
	testing.TB
	shards    [][]*replica
	log       []loggedSpan
	now       model.Time
	sizeLimit int
	// If isLogLost, no example can be read. If isLogSlow, none has been read yet.
	isLogLost, isLogSlow bool
	// These count the examples and the declarations of the last report.
	readCount, declarationCount int
}

type loggedSpan struct {
	summary.Span
	service, name string
}

func newTestCluster(t testing.TB, shardCount, replicaCount int) *testCluster {
	c := &testCluster{TB: t, shards: make([][]*replica, shardCount), now: startTime, sizeLimit: largeSizeLimit}
	for index := range shardCount * replicaCount {
		c.shards[index%shardCount] = append(c.shards[index%shardCount], newReplica(t))
	}
	return c
}

// readTotals sums the first replicas of all shards.
func (c *testCluster) readTotals() map[traffic.Series]Totals {
	sums := map[traffic.Series]Totals{}
	for _, replicas := range c.shards {
		for series, totals := range replicas[0].readTotals(c) {
			addToSeries(sums, series, totals)
		}
	}
	return sums
}

func addToSeries(sums map[traffic.Series]Totals, series traffic.Series, added Totals) {
	sum := sums[series]
	sum.AddTotals(&added)
	sums[series] = sum
}

// applyReport returns the reply, which must be equal on all replicas.
func (c *testCluster) applyReport(replicas []*replica, report *model.TrafficReport) (reply *model.TrafficNumbers) {
	for _, r := range replicas {
		own, err := r.AddReport(r, report, c.now, c.sizeLimit)
		require.NoError(c, err)
		require.True(c, reply == nil || reply.Numbering == own.Numbering && slices.Equal(reply.Numbers, own.Numbers))
		require.NoError(c, r.CompactRows(r, r.reported, c.now))
		reply, r.reported = own, c.now
	}
	c.declarationCount += len(reply.Numbers)
	return reply
}

// nameCounters acts as the leader of replicas.
func (c *testCluster) nameCounters(replicas []*replica) {
	list := replicas[0].ListUnnamed()
	for index := range list.Counters {
		target := &list.Counters[index]
		if target.Example.Position.Stream == 0 || c.isLogLost {
			continue
		}
		c.readCount++
		span := &c.log[target.Example.Position.Ordinal]
		service, label := target.GetSoughtSpan()
		target.IsRead, target.IsFound = true, service == span.Service && (label == 0 || label == span.Label)
		target.ServiceName, target.SpanName = span.service[:min(len(span.service), 256)], span.name[:min(len(span.name), 256)]
	}
	for _, names := range list.BuildNames() {
		for _, r := range replicas {
			require.NoError(c, r.AddNames(r, &names))
			require.NoError(c, r.AddNames(r, &names), "a repeated command has no effect")
		}
	}
}

// testNode counts spans as assembly does.
type testNode struct {
	*testCluster
	table     *traffic.Table
	collector traffic.Collector
	combiners []traffic.Combiner
}

func (c *testCluster) addNode(seriesLimit int) *testNode {
	n := &testNode{testCluster: c}
	for shard := range c.shards {
		n.combiners = append(n.combiners, traffic.Combiner{Shard: model.Shard(shard)})
	}
	n.useTable(traffic.NewTable(len(c.shards), seriesLimit, c.now))
	return n
}

func (n *testNode) useTable(table *traffic.Table) {
	n.table = table
	n.collector.Begin(table, 0, func(origin int32) traffic.Example {
		return traffic.Example{Position: model.Position{Stream: 1, Ordinal: uint32(origin)}}
	})
}

// addSpan returns the span's index in the log.
func (n *testNode) addSpan(service, name string, duration time.Duration) int32 {
	return n.addTaggedSpan(traffic.Series{Service: service, Name: name}, 0, duration)
}

func (n *testNode) addTaggedSpan(series traffic.Series, tag uint64, duration time.Duration) int32 {
	span := summary.Span{
		Label: uint64(series.GetKey()) + tag, Service: summary.NewTruncatedService([]byte(series.Service)).Hash,
		Duration: model.EncodeSpanDuration(duration), Class: series.Class,
	}
	n.log = append(n.log, loggedSpan{span, series.Service, series.Name})
	n.collector.AddSpan(series.Kind, &span, int32(len(n.log)-1))
	return int32(len(n.log) - 1)
}

// addEdge takes results of addSpan.
func (n *testNode) addEdge(client, server int32) {
	n.collector.AddEdge(&n.log[client].Span, &n.log[server].Span, client)
}

// sendReports reports the added spans to each shard, and repeats a stale report.
func (n *testNode) sendReports(areRepliesLost bool) {
	samples := []traffic.Samples{n.collector.TakeSamples()}
	n.readCount, n.declarationCount = 0, 0
	for shard, replicas := range n.shards {
		for combiner, isStale := &n.combiners[shard], true; isStale; {
			combiner.BeginReport(n.table)
			if query := combiner.BuildQuery(n.table); query != nil {
				require.NoError(n, combiner.SetNumbers(replicas[0].AnswerQuery(query, replicas[0].reported)))
			}
			combiner.AddSamples(samples)
			reply := n.applyReport(replicas, new(combiner.BuildReport(func() {})))
			isStale = reply.IsStale
			if isStale || !areRepliesLost {
				require.NoError(n, combiner.SetNumbers(reply))
			}
		}
		if !n.isLogSlow {
			n.nameCounters(replicas)
		}
	}
	n.useTable(n.table.GetSuccessor(n.now))
}

// reportSpans returns the totals after the added spans.
func (n *testNode) reportSpans() map[traffic.Series]Totals {
	n.sendReports(false)
	return n.readTotals()
}

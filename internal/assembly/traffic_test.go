package assembly

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream"
)

// trafficTotal has the bins of a series. Package traffic tests the sums, which are rounded.
type trafficTotal [traffic.MaxBinCount]uint32

func newTestWorkspace(settings model.Settings) *workspace {
	return &workspace{series: traffic.NewTable(settings.ShardCount, traffic.MaxSeriesLimit, 0)}
}

func formatSpanName(label uint64) string { return fmt.Sprint("name-", label) }

func (t *intervalTotals) addTraffic(encoded []byte) {
	err := traffic.VisitCounts(encoded, func(key traffic.Key, counts *traffic.Counts) {
		total := t.Traffic[key]
		for bin, count := range counts.Bins {
			total[bin] += count
		}
		t.Traffic[key] = total
	})
	if err != nil {
		panic(err)
	}
}

func (t *intervalTotals) expectSpan(series traffic.Series, duration time.Duration) {
	total := t.Traffic[series.GetKey()]
	bin, _ := slices.BinarySearch(series.Kind.ListBounds(), duration)
	total[bin]++
	t.Traffic[series.GetKey()] = total
}

func (t *intervalTotals) expectLateSpans(d delivery) {
	for _, span := range d.spans {
		t.expectSpan(traffic.Series{
			Kind: traffic.LateOperation, Class: span.Class, Service: d.service, Name: formatSpanName(span.Label),
		}, d.duration)
	}
}

// expectTrace takes spans in the order of their arrival.
func (t *intervalTotals) expectTrace(h *history, spans []summary.Span) {
	names := map[summary.ServiceHash]string{}
	for service := range h.services {
		names[service.Hash] = service.Name
	}
	var distinct []summary.Span
	for _, span := range spans {
		if !slices.ContainsFunc(distinct, func(other summary.Span) bool {
			return [4]uint64{other.ID, other.ParentID, other.Label, uint64(other.TimeDigest)} ==
				[4]uint64{span.ID, span.ParentID, span.Label, uint64(span.TimeDigest)}
		}) {
			distinct = append(distinct, span)
		}
	}
	for _, span := range distinct {
		duration := time.Duration(span.Duration.GetNanoseconds())
		operation := traffic.Series{Class: span.Class, Service: names[span.Service], Name: formatSpanName(span.Label)}
		t.expectSpan(operation, duration)
		for _, id := range []uint64{span.ID, span.ParentID} {
			index := slices.IndexFunc(distinct, func(other summary.Span) bool { return other.ID == id && other.IsExit() })
			if index >= 0 && span.IsEntry() {
				edge := traffic.Series{Kind: traffic.Edge, Service: names[span.Service], Name: names[distinct[index].Service]}
				if span.HasError() || distinct[index].HasError() {
					edge.Class = summary.NewClass(0, summary.ErrorStatus)
				}
				t.expectSpan(edge, duration)
				break
			}
		}
	}
}

func (c *testCluster) VisitNames(
	_ context.Context, spans []stream.SpanLocation, rules *model.IdentityRules, visit func(int, []byte, []byte),
) error {
	services, isRead := map[stream.SpanLocation]string{}, map[stream.SpanLocation]bool{}
	for index, span := range spans {
		if span.Position.Epoch < c.GetState().GetBodyWatermark() {
			return stream.ErrReleased
		}
		if fragment := (stream.SpanLocation{TraceID: span.TraceID, Position: span.Position}); !isRead[fragment] {
			isRead[fragment] = true
			c.history.addServiceNames(services, fragment, rules)
		}
		if service, isFound := services[span]; isFound {
			visit(index, []byte(service), []byte(formatSpanName(span.Label)))
		}
	}
	return nil
}

// addServiceNames adds the spans that one trace has in one request to services.
func (h *history) addServiceNames(
	services map[stream.SpanLocation]string, fragment stream.SpanLocation, rules *model.IdentityRules,
) {
	first := sort.Search(len(h.deliveries), func(index int) bool {
		position := h.deliveries[index].position
		return position.Epoch > fragment.Position.Epoch ||
			position.Epoch == fragment.Position.Epoch && position.Ordinal >= fragment.Position.Ordinal
	})
	for _, d := range h.deliveries[first:] {
		if d.arrival != h.deliveries[first].arrival {
			break
		}
		for index := 0; index < len(d.spans) && d.id == fragment.TraceID && d.position == fragment.Position; index++ {
			span := fragment
			span.Service, span.Label = summary.NewService(d.service).Hash, d.spans[index].Label
			if rules != h.identity.GetEpochRules(h.settings, d.position.Epoch).Current {
				span.Label = d.spans[index].PreviousLabel
			}
			services[span] = d.service
			span.Label = 0
			services[span] = d.service
		}
	}
}

// checkTraffic requires that the shard has, or gets, the names of each series of report.
func (c *testCluster) checkTraffic(shard model.Shard, report *model.Report) {
	assert.NoError(c.t, traffic.VisitSeries(report.Traffic.Series, func(series traffic.Series) {
		c.seriesShards[series.GetKey()] = shard
	}))
	assert.NoError(c.t, traffic.VisitCounts(report.Traffic.Counts, func(key traffic.Key, _ *traffic.Counts) {
		namedShard, isNamed := c.seriesShards[key]
		assert.True(c.t, isNamed && namedShard == shard, "series %x has no names on shard %d", key, shard)
	}))
}

func TestLateServicesHaveTheNamesOfTheirTraffic(t *testing.T) {
	h, id := newHistory(newTestSettings()), newTraceID(1)
	h.addRoot(id, h.settings.Origin)
	h.addRoot(id, h.settings.Origin.Add(h.settings.Window))
	h.deliveries[1].service = "slow"
	h.buildIndexes()
	runCluster(t, h, func(t *testing.T, c *testCluster) {
		c.startNode("a", defaultMaxOutputSize)
		c.closeWindows(h.getEnd())
		var names []string
		for _, report := range slices.Concat(c.applied...) {
			for _, late := range report.Late {
				names = append(names, late.Service)
			}
		}
		assert.Equal(t, []string{"slow"}, names)
		assert.Zero(t, c.listingCount.Load())
	})
}

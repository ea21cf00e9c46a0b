package assembly

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// trafficTotal has the bins of a series. Package traffic tests the sums, which are rounded.
type trafficTotal [traffic.MaxBinCount]uint32

func newTestWorkspace(settings model.Settings) *workspace {
	return &workspace{series: traffic.NewTable(settings.ShardCount, traffic.MaxSeriesLimit, 0)}
}

func formatSpanName(label uint64) string { return fmt.Sprint("name-", label) }

// addTraffic takes the counts of a result of applyTraffic.
func (t *intervalTotals) addTraffic(encoded []byte) {
	var added map[traffic.Key]trafficTotal
	if len(encoded) > 0 && json.Unmarshal(encoded, &added) != nil {
		panic("expected the JSON of applyTraffic")
	}
	for key, counts := range added {
		total := t.Traffic[key]
		for bin, count := range counts {
			total[bin] += count
		}
		t.Traffic[key] = total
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
					total := t.Traffic[edge.GetKey()]
					total[traffic.FailedBin]++
					t.Traffic[edge.GetKey()] = total
				}
				t.expectSpan(edge, duration)
				break
			}
		}
	}
}

// testCounters has the numbered series of a shard.
type testCounters struct {
	numbers map[uint64]uint32
	series  []traffic.Series
}

// soughtSpan has the label zero if any span of the service is sufficient.
type soughtSpan struct {
	service summary.ServiceHash
	label   uint64
}

func (c *testCluster) QueryTraffic(
	_ context.Context, shard model.Shard, query *model.TrafficQuery,
) (*model.TrafficNumbers, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if slices.Contains(c.downShards, shard) {
		return nil, errors.New("shard is down")
	}
	known := &c.counters[shard]
	reply := &model.TrafficNumbers{Numbering: model.TrafficNumbering{Count: len(known.series)}}
	for _, hash := range query.Hashes {
		reply.Numbers = append(reply.Numbers, known.numbers[hash])
	}
	for _, series := range known.series {
		if len(query.Services) > 0 && slices.Contains(query.Services, uint64(summary.NewService(series.Service).Hash)) {
			reply.ServiceNames = append(reply.ServiceNames, series.Service)
		}
	}
	return reply, nil
}

// applyTraffic returns the bins of each series of report as JSON, which does not depend on the node, and the reply.
func (c *testCluster) applyTraffic(
	shard model.Shard, report *model.TrafficReport,
) (applied model.TrafficReport, reply *model.TrafficNumbers) {
	if len(report.Counts) == 0 {
		return applied, nil
	}
	known, examples := &c.counters[shard], map[traffic.Example]map[soughtSpan]string{}
	series, reply := slices.Clone(known.series[:report.Numbering.Count]), &model.TrafficNumbers{}
	if known.numbers == nil {
		known.numbers = map[uint64]uint32{}
	}
	for fields := (traffic.Decoder{Data: report.Declarations}); len(fields.Data) > 0; {
		declaration := fields.ReadDeclaration()
		if known.numbers[declaration.GetHash()] == 0 {
			isOwn := uint64(declaration.Service)%uint64(len(c.counters)) == uint64(shard)
			assert.True(c.t, isOwn || declaration.Service == traffic.OtherServices)
			known.series = append(known.series, c.describeSeries(&declaration, examples))
			known.numbers[declaration.GetHash()] = uint32(len(known.series))
		}
		number := known.numbers[declaration.GetHash()]
		series, reply.Numbers = append(series, known.series[number-1]), append(reply.Numbers, number)
	}
	totals := map[traffic.Key]trafficTotal{}
	err := traffic.VisitCounts(report.Counts, len(series), func(number int, counts *traffic.Counts) {
		total := totals[series[number].GetKey()]
		for bin, count := range counts.Bins {
			total[bin] += count * uint32(counts.BinMask>>bin&1)
		}
		totals[series[number].GetKey()] = total
	})
	applied.Counts, _ = json.Marshal(totals)
	reply.Numbering.Count = len(known.series)
	assert.NoError(c.t, err)
	return applied, reply
}

// describeSeries requires that the example of declaration is retained and has its span. examples is a cache.
func (c *testCluster) describeSeries(
	declaration *traffic.Declaration, examples map[traffic.Example]map[soughtSpan]string,
) traffic.Series {
	example := declaration.Example
	assert.GreaterOrEqual(c.t, example.Position.Epoch, c.state.GetBodyWatermark())
	if examples[example] == nil {
		examples[example] = c.history.listServiceNames(example)
	}
	sought := soughtSpan{declaration.Service, declaration.Subject}
	if declaration.Kind == traffic.Edge {
		sought = soughtSpan{service: summary.ServiceHash(declaration.Subject)}
	} else if declaration.Subject == traffic.OverflowSubject {
		sought.label = 0
	}
	name, isFound := examples[example][sought]
	assert.True(c.t, isFound || declaration.Service == traffic.OtherServices, "the example lacks %v", declaration.ID)
	series := traffic.Series{Kind: declaration.Kind, Class: declaration.Class, Service: name}
	series.Name = formatSpanName(sought.label)
	if declaration.Kind == traffic.Edge {
		series.Name = name
		for service := range c.history.services {
			if service.Hash == declaration.Service {
				series.Service = service.Name
			}
		}
	}
	return series
}

// listServiceNames returns the service of each span that one trace has in one request.
func (h *history) listServiceNames(fragment traffic.Example) map[soughtSpan]string {
	services, rules := map[soughtSpan]string{}, h.identity.GetRules(fragment.RulesFrom)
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
			span := soughtSpan{summary.NewService(d.service).Hash, d.spans[index].Label}
			if rules != h.identity.GetEpochRules(h.settings, d.position.Epoch).Current {
				span.label = d.spans[index].PreviousLabel
			}
			services[span] = d.service
			span.label = 0
			services[span] = d.service
		}
	}
	return services
}

func TestLateServicesHaveTheNamesOfTheirTraffic(t *testing.T) {
	h, id := newHistory(newTestSettings()), newTraceID(1)
	h.addRoot(id, h.settings.Origin)
	h.addRoot(id, h.settings.Origin.Add(h.settings.Window+h.settings.ReportInterval))
	h.deliveries[0].service, h.deliveries[1].service = "slow", "slow"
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

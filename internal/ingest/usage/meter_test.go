package usage

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

type fakeView struct {
	state.View
	state state.State
}

func (v *fakeView) GetState() *state.State { return &v.state }
func (v *fakeView) GetTime() model.Time    { return model.Time(time.Now().UnixMilli()) }

type testSpan struct {
	service, name     string
	trace, linkTarget uint64
	endTime           pcommon.Timestamp
}

func newTraceID(number uint64) (id pcommon.TraceID) {
	binary.BigEndian.PutUint64(id[8:], number)
	return id
}

func encodeSpans(t testing.TB, spans ...testSpan) []byte {
	traces := ptrace.NewTraces()
	for index, description := range spans {
		resource := traces.ResourceSpans().AppendEmpty()
		resource.Resource().Attributes().PutStr("service.name", description.service)
		span := resource.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
		span.SetTraceID(newTraceID(description.trace))
		span.SetSpanID(pcommon.SpanID{1, byte(index)})
		span.SetName(description.name)
		span.SetEndTimestamp(description.endTime)
		if description.linkTarget != 0 {
			span.Links().AppendEmpty().SetTraceID(newTraceID(description.linkTarget))
		}
	}
	request, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	require.NoError(t, err)
	return request
}

func newTestMeter() (*Meter, *state.State) {
	view := &fakeView{state: state.State{
		Settings: model.Settings{Window: time.Second, Bucket: time.Minute}, Identity: model.IdentityHistory{{}},
	}}
	return NewMeter(view, nil, 1<<30), &view.state
}

func scanRequest(t *testing.T, request []byte) *summary.Batch {
	var batch summary.Batch
	_, err := new(otlp.Scanner).Scan(request, model.EpochRules{Current: &model.IdentityRules{}}, &batch)
	require.NoError(t, err)
	return &batch
}

func recordSpans(t *testing.T, meter *Meter, spans ...testSpan) Rejection {
	request := encodeSpans(t, spans...)
	return meter.RecordRequest(len(request), scanRequest(t, request))
}

// takeReport models a store that writes as many bytes as meter has estimated.
func takeReport(meter *Meter) quota.Report {
	return meter.GetReport(meter.stored.totalWritten + int64(meter.stored.size))
}

func takeRates(meter *Meter) map[string]*quota.Usage {
	time.Sleep(time.Second)
	return takeReport(meter).Services
}

func TestEachCauseIsAttributedToItsServiceInSharedRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter, _ := newTestMeter()
		for range maxUsualLinkCount - 1 {
			recordSpans(t, meter, testSpan{service: "earlier", trace: 1, linkTarget: 2})
		}
		recordSpans(t, meter, testSpan{service: "constant", trace: 1})
		time.Sleep(maxUsualTraceTime)
		takeRates(meter)
		for number := range uint64(100) {
			trace := 10 + 10*number
			recordSpans(t, meter,
				testSpan{service: "healthy", name: "pay", trace: trace, linkTarget: trace + 9},
				testSpan{service: "names", name: fmt.Sprint(number), trace: trace},
				testSpan{service: "hub", name: "pay", trace: trace + 1, linkTarget: 2},
				testSpan{service: "constant", name: "pay", trace: 1},
				testSpan{service: "large", name: strings.Repeat("x", 100_000), trace: trace + 2},
				testSpan{service: "healthy", name: "pay", trace: trace + 3})
		}
		rates := takeRates(meter)
		getCauses := func(service string) [4]int {
			usage := rates[service]
			return [4]int{
				int(usage[quota.NovelTraces]), int(usage[quota.HubLinks]), int(usage[quota.RepeatedSpans]),
				int(usage[quota.Bytes] / 100_000),
			}
		}
		require.Equal(t, [4]int{1, 0, 0, 0}, getCauses("healthy"))
		require.Equal(t, [4]int{100, 0, 0, 0}, getCauses("names"))
		require.Equal(t, [4]int{1, 99, 0, 0}, getCauses("hub"))
		require.Equal(t, [4]int{1, 0, 100, 0}, getCauses("constant"))
		require.Equal(t, [4]int{1, 0, 0, 100}, getCauses("large"))
		require.Equal(t, 200, int(rates["healthy"][quota.Spans]))
	})
}

func TestRetriedUniqueNameStaysNovelWhileItIsRejected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter, state := newTestMeter()
		state.ServiceLimits = map[string]*quota.Limit{"flood": {Mode: quota.Automatic}}
		for range 3 {
			rejection := recordSpans(t, meter, testSpan{service: "flood", name: "1", trace: 1})
			require.Equal(t, map[string]bool{"flood": true}, rejection.Services)
			require.False(t, rejection.HasOthers)
		}
		require.Equal(t, 3, int(takeRates(meter)["flood"][quota.NovelSpans]))
	})
}

func TestUniqueKeysDoNotEvictRecurringOnes(t *testing.T) {
	table, random := newNoveltyTable(1<<30), rand.New(rand.NewPCG(1, 2))
	keys := make([]uint64, 100_000)
	for index := range keys {
		keys[index] = random.Uint64()
		require.Equal(t, novel, table.addKey(keys[index], 1))
		require.Equal(t, recurring, table.addKey(keys[index], 2))
	}
	for range 5_000_000 {
		table.addKey(random.Uint64(), 1)
	}
	for _, key := range keys {
		require.Equal(t, recurring, table.addKey(key, 3))
	}
}

func TestAllPartsOfARecurringLargeTraceAreRecurring(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter, _ := newTestMeter()
		for bucket := range 3 {
			for part := range 2 {
				recordStoredTrace(meter, model.Fingerprint{1, 7: 1}, model.Time(0).Add(time.Duration(bucket)*time.Minute),
					encodeSpans(t, testSpan{service: "import", name: "row", trace: uint64(1 + bucket)}), part == 0, false)
			}
			rates := takeRates(meter)["import"]
			require.Positive(t, rates[quota.StoredBytes])
			require.Equal(t, bucket == 0, rates[quota.NewStoredBytes] > 0)
		}
	})
}

func TestStoredTraceIsChargedToTheServiceThatMadeItNew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter, _ := newTestMeter()
		const tornFlow = 3
		storeTrace := func(flow, trace uint64, start time.Duration, leafName string) {
			recordStoredTrace(meter, model.Fingerprint{byte(flow), 7: byte(flow)}, model.Time(0).Add(start), encodeSpans(t,
				testSpan{service: "gateway", name: "a", trace: trace}, testSpan{service: "gateway", name: "b", trace: trace},
				testSpan{service: "leaf", name: leafName, trace: trace}), true, flow == tornFlow)
		}
		storeTrace(1, 1, 0, "known")
		takeRates(meter)
		storeTrace(1, 2, time.Minute, "known")
		rates := takeRates(meter)
		require.Len(t, rates, 1)
		require.Zero(t, rates["gateway"][quota.NewStoredBytes], "a recurring flow is not new")
		require.Positive(t, rates["gateway"][quota.StoredBytes])
		storeTrace(2, 3, time.Minute, "unique")
		rates = takeRates(meter)
		require.Len(t, rates, 1)
		require.Positive(t, rates["leaf"][quota.NewStoredBytes])

		storeTrace(tornFlow, 4, time.Minute, "known")
		rates = takeRates(meter)
		require.Len(t, rates, 1)
		require.Zero(t, rates["gateway"][quota.NewStoredBytes], "a torn shape is not new")
		require.Positive(t, rates["gateway"][quota.StoredBytes], "torn shapes must not fill the store")
		storeTrace(4, 5, 2*time.Minute, "known")
		require.Positive(t, takeRates(meter)["gateway"][quota.NewStoredBytes])
	})
}

func TestStoredTracesAreChargedWhatTheStoreWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const traceRate, storedSize = 200, 600
		meter, _ := newTestMeter()
		data := encodeSpans(t, testSpan{service: "verbose", name: strings.Repeat("x", 15_000), trace: 1})
		for second := range int64(10) {
			for range traceRate {
				recordStoredTrace(meter, model.Fingerprint{}, 0, data, true, false)
			}
			time.Sleep(time.Second)
			rates := meter.GetReport((second + 1) * traceRate * storedSize).Services["verbose"]
			require.InEpsilon(t, traceRate*storedSize, rates[quota.NewStoredBytes], 0.05)
		}
	})
}

func TestFloodOfASmallServiceIsFoundAndThenCountedExactly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 30 * lookupRatio
		meter, _ := newTestMeter()
		for number := range uint64(requestCount) {
			recordSpans(t, meter, testSpan{service: "small", name: "usual", trace: 1 + number})
		}
		known := meter.services[summary.NewService("small").Hash]
		require.Zero(t, known.lookupCredit)
		for round := range 2 {
			known.usage = quota.Usage{}
			for number := range uint64(requestCount) {
				recordSpans(t, meter, testSpan{service: "small", name: fmt.Sprint(round, number), trace: 1 + number})
			}
		}
		require.InDelta(t, requestCount, known.usage[quota.NovelSpans], 0)
	})
}

func TestRareUniqueNamesAreCountedExactlyAheadOfThePace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter, state := newTestMeter()
		var policy quota.Policy
		for range 5 {
			state.ServiceHistory = policy.UpdateLimits(quota.Input{
				Time: meter.view.GetTime(), Retention: time.Hour,
				Report: &quota.Report{Services: map[string]*quota.Usage{"slow": {quota.NewStoredBytes: 1}}},
			}, nil)
			recordSpans(t, meter, testSpan{service: "slow", name: "0", trace: 1})
			takeRates(meter)
		}
		for number := range uint64(2000) {
			span := testSpan{service: "slow", name: "0", trace: 2 + number}
			if number%50 == 1 {
				span.name = fmt.Sprint("unique", number)
			}
			recordSpans(t, meter, span)
		}
		require.InDelta(t, 40, takeRates(meter)["slow"][quota.NovelSpans], 0)
	})
}

// The requests have 512 spans of 16 services, in runs of two spans. Each of 1,400 services has 100 labels.
func BenchmarkRecordRequest(b *testing.B) {
	const requestSpanCount = 512
	meter, _ := newTestMeter()
	batches := make([]summary.Batch, 2000)
	for index := range batches {
		batch := &batches[index]
		batch.Reset(model.EpochRules{Current: &model.IdentityRules{}})
		var service uint64
		for number := range uint64(requestSpanCount) {
			if number%32 == 0 {
				service = rand.Uint64N(1400)
				batch.SetService(fmt.Append(nil, service))
			}
			traceID := model.TraceID(newTraceID(uint64(index)<<16 + number/2))
			label := xxh3.HashString(fmt.Sprint(service, rand.N(100)))
			*batch.AddSpan(&traceID, 1) = summary.Span{ID: rand.Uint64(), Label: label}
		}
		batch.EndRun()
	}
	for index := 0; b.Loop(); index++ {
		meter.RecordRequest(0, &batches[index%len(batches)])
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*requestSpanCount), "ns/span")
}

func recordStoredTrace(
	meter *Meter, fingerprint model.Fingerprint, start model.Time, data []byte, isFirstPart, mayBePartial bool,
) {
	meter.RecordStoredTrace(fingerprint, start, len(data), func() []byte { return data }, isFirstPart, mayBePartial)
}

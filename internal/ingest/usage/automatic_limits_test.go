package usage

import (
	"encoding/binary"
	"maps"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// findLimitCause sends 100 requests of 500 spans a second to a cluster of three cores, for two minutes. It returns the
// cause of the first limit, or "". getSpan describes all spans of a request. Its trace selects one of nodeCount nodes.
func findLimitCause(t *testing.T, nodeCount uint64, getSpan func(request uint64) testSpan) quota.Cause {
	const requestRate, requestSpanCount = 100, 500
	meters := make([]*Meter, nodeCount)
	for index := range meters {
		meters[index], _ = newTestMeter()
	}
	view := meters[0].view
	var policy quota.Policy
	var previous testSpan
	var request []byte
	var batch summary.Batch
	limits := map[string]*quota.Limit{}
	for number := range uint64(120 * requestRate) {
		if span := getSpan(number); span != previous {
			spans := make([]testSpan, requestSpanCount)
			for index := range spans {
				if spans[index] = span; span.trace == 0 {
					spans[index].trace = uint64(1e9 + index)
				}
			}
			previous, request, batch = span, encodeSpans(t, spans...), summary.Batch{}
			_, err := new(otlp.Scanner).Scan(request, model.EpochRules{Current: &model.IdentityRules{}}, &batch)
			require.NoError(t, err)
		}
		meters[previous.trace%nodeCount].RecordRequest(len(request), &batch)
		if time.Sleep(time.Second / requestRate); number%requestRate == requestRate-1 {
			report := quota.Report{Services: map[string]*quota.Usage{}}
			for _, meter := range meters {
				report.Add(new(takeReport(meter)))
			}
			report.StoreCapacity, report.CoreCount = 3<<30, 3
			policy.UpdateLimits(quota.Input{
				Time: view.GetTime(), Settings: view.GetState().Settings, Retention: time.Hour, Report: &report,
			}, limits)
		}
		if len(limits) > 0 {
			require.Contains(t, limits, "")
			return limits[""].Cause
		}
	}
	return ""
}

func TestOnlyALastingTraceIDOrLinkTargetIsLimited(t *testing.T) {
	for name, test := range map[string]struct {
		getSpan       func(request uint64) testSpan
		expectedCause quota.Cause
	}{
		"successive traces of 10,000 spans":  {getSpan: func(n uint64) testSpan { return testSpan{trace: 1 + n/20} }},
		"successive traces of 200,000 spans": {getSpan: func(n uint64) testSpan { return testSpan{trace: 1 + n/400} }},
		"successive traces of 1.2M spans":    {getSpan: func(n uint64) testSpan { return testSpan{trace: 1 + n/2400} }},
		"2 workers with such traces": {getSpan: func(n uint64) testSpan {
			worker := n / 10 % 2
			return testSpan{trace: 1 + worker + (n+2400*worker)/4800*2}
		}},
		"successive traces of 2.4M spans with a reordered request": {getSpan: func(n uint64) testSpan {
			if n%4800 == 1 && n > 1 {
				return testSpan{trace: n / 4800}
			}
			return testSpan{trace: 1 + n/4800}
		}},
		"successive traces of 2.4M spans with a retried request": {getSpan: func(n uint64) testSpan {
			if n%4800 == 1000 && n > 1000 {
				return testSpan{trace: n / 4800}
			}
			return testSpan{trace: 1 + n/4800}
		}},
		"constant trace ID that pauses for large traces": {
			func(n uint64) testSpan { return testSpan{trace: 1 + n%2420/2000*(1+n/2420)} }, quota.ConstantTraceID,
		},
		"5 hosts with a constant trace ID each": {
			func(n uint64) testSpan { return testSpan{trace: 1 + n/10%5} }, quota.ConstantTraceID,
		},
		"2 constant trace IDs in alternating bursts": {
			func(n uint64) testSpan { return testSpan{trace: 1 + n/600%2} }, quota.ConstantTraceID,
		},
		"constant trace ID beside successive large traces": {
			func(n uint64) testSpan { return testSpan{trace: 1 + n/10%6/5*(1+n/3600)} }, quota.ConstantTraceID,
		},
		"batches of 1,000 consumers": {getSpan: func(n uint64) testSpan { return testSpan{linkTarget: 1 + n/2} }},
		"constant trace ID":          {func(uint64) testSpan { return testSpan{trace: 1} }, quota.ConstantTraceID},
		"constant trace ID in 9 of 10 requests": {
			func(n uint64) testSpan { return testSpan{trace: min(n%10, 1)} }, quota.ConstantTraceID,
		},
		"constant trace ID beside other traces": {
			func(n uint64) testSpan { return testSpan{trace: max(1, n*(n%10/9))} }, quota.ConstantTraceID,
		},
		"4 hubs at once":  {func(n uint64) testSpan { return testSpan{linkTarget: 1 + n/2%4} }, quota.HubOfLinks},
		"hub":             {func(uint64) testSpan { return testSpan{linkTarget: 1} }, quota.HubOfLinks},
		"successive hubs": {func(n uint64) testSpan { return testSpan{linkTarget: 1 + n/200} }, quota.HubOfLinks},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				require.Equal(t, test.expectedCause, findLimitCause(t, 1, func(request uint64) testSpan {
					span := test.getSpan(request)
					span.name = "process"
					return span
				}))
			})
		})
	}
}

func TestSuccessiveLargeTracesOnDifferentNodesAreNotLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getSpan := func(request uint64) testSpan { return testSpan{name: "process", trace: 1 + request/2400} }
		require.Empty(t, findLimitCause(t, 10, getSpan))
	})
}

// The leaf has one of merchantCount span names, so the same flows are stored in each bucket. They would fill the store
// in 40 buckets.
func TestRecurringFlowsAreLimitedOnlyIfTheyWouldFillTheStore(t *testing.T) {
	const merchantCount, fillingBucketCount = 600, 40
	for _, test := range []struct {
		retention time.Duration
		// sizeRatio is the size of a record on disk divided by its written size.
		sizeRatio     float64
		expectedNames []string
	}{{24 * time.Hour, 1, []string{"leaf"}}, {24 * time.Hour, 0.5, nil}, {fillingBucketCount * time.Minute, 1, nil}} {
		synctest.Test(t, func(t *testing.T) {
			meter, state := newTestMeter()
			bucket, limits, policy := state.Settings.Bucket, map[string]*quota.Limit{}, quota.Policy{}
			for number := 0; number < fillingBucketCount*merchantCount*9/10 && len(limits) == 0; number++ {
				name, gateway := strconv.Itoa(1000+number%merchantCount), testSpan{service: "gateway", trace: uint64(1 + number)}
				data := encodeSpans(t, gateway, gateway, testSpan{service: "leaf", name: name, trace: gateway.trace})
				var fingerprint model.Fingerprint
				binary.LittleEndian.PutUint64(fingerprint[:], xxh3.HashString(name))
				recordStoredTrace(meter, fingerprint, meter.view.GetTime(), data, true, false)
				time.Sleep(bucket / merchantCount)
				report := takeReport(meter)
				recordSize := len(data) + recordOverhead
				report.StoreCapacity, report.CoreCount = float64(3*fillingBucketCount*merchantCount*recordSize), 3
				report.StoreFill = test.sizeRatio * float64(number) / (fillingBucketCount * merchantCount)
				policy.UpdateLimits(quota.Input{
					Time: meter.view.GetTime(), Settings: state.Settings, Retention: test.retention, Report: &report,
				}, limits)
			}
			require.Equal(t, test.expectedNames, slices.Sorted(maps.Keys(limits)))
		})
	}
}

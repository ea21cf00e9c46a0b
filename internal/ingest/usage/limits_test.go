package usage

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// runPolicy calls sendSpans ten times a second for secondCount seconds, and runs a step of policy after each.
func runPolicy(meter *Meter, policy *quota.Policy, secondCount int, sendSpans func(tick int)) {
	const ticksPerSecond = 10
	state := meter.view.GetState()
	for tick := range secondCount * ticksPerSecond {
		sendSpans(tick)
		if time.Sleep(time.Second / ticksPerSecond); tick%ticksPerSecond == ticksPerSecond-1 {
			now := meter.view.GetTime()
			policy.UpdateLimits(quota.Input{
				Time: now, Cursor: now, Settings: state.Settings, Retention: time.Hour, Report: new(takeReport(meter)),
			}, state.ServiceLimits)
		}
	}
}

func repeatSpan(count int, service string, trace int) []testSpan {
	return slices.Repeat([]testSpan{{service: service, trace: uint64(trace)}}, count)
}

func TestOneLargeSpanIsNotChargedToTheOtherServicesOfItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter, _ := newTestMeter()
		large := testSpan{service: "reports", name: strings.Repeat("x", 900_000), trace: 2}
		recordSpans(t, meter, append(repeatSpan(500, "checkout", 1), large)...)
		require.InEpsilon(t, 900_000, takeRates(meter)["reports"][quota.Bytes], 0.01)
	})
}

func TestConstantTraceIDIsCountedAmongOtherTraces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter, _ := newTestMeter()
		var rates *quota.Usage
		for second := range 10 {
			other := repeatSpan(1, "flood", 2+second)
			recordSpans(t, meter, slices.Concat(other, repeatSpan(100, "flood", 1), other)...)
			rates = takeRates(meter)["flood"]
		}
		require.Equal(t, 100, int(rates[quota.RepeatedSpans]))
	})
}

func TestHostsWithAConstantTraceIDEachAreCounted(t *testing.T) {
	const hostCount, runLength = 5, 500
	for _, hostsPerRequest := range []int{1, hostCount} {
		synctest.Test(t, func(t *testing.T) {
			meter, _ := newTestMeter()
			var spans []testSpan
			for host := range hostCount {
				spans = append(spans, repeatSpan(runLength, "flood", 1+host)...)
			}
			var batches []*summary.Batch
			for request := range slices.Chunk(spans, hostsPerRequest*runLength) {
				batches = append(batches, scanRequest(t, encodeSpans(t, request...)))
			}
			countRepeated := func(roundCount int) int {
				for _, batch := range slices.Repeat(batches, roundCount) {
					meter.RecordRequest(0, batch)
				}
				return int(takeRates(meter)["flood"][quota.RepeatedSpans])
			}
			require.Zero(t, countRepeated(maxUsualTraceSpans/runLength))
			require.InEpsilon(t, 200*len(spans), countRepeated(200), 0.05)
		})
	}
}

func TestRetriesDoNotKeepALimitOfTheSpanRate(t *testing.T) {
	for _, isRetried := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			meter, state := newTestMeter()
			state.ServiceLimits = map[string]*quota.Limit{"shop": {
				Mode: quota.Automatic, Since: meter.view.GetTime(), Resource: quota.LogSpace, Cause: quota.SpanRate, Threshold: 50,
			}}
			runPolicy(meter, new(quota.Policy), 30, func(tick int) {
				if isRetried {
					tick %= 20
				}
				recordSpans(t, meter, repeatSpan(10, "shop", 1+tick)...)
			})
			require.Equal(t, !isRetried, state.ServiceLimits["shop"].IsActive())
		})
	}
}

func TestFixedLimitHoldsForBurstsAndAcrossLeaders(t *testing.T) {
	const rate, secondCount = 10, 400
	for _, period := range []int{1, 200} {
		synctest.Test(t, func(t *testing.T) {
			meter, state := newTestMeter()
			state.FormatVersion = model.LatestFormatVersion
			state.ServiceLimits = map[string]*quota.Limit{"batch": {Mode: quota.Fixed, SpansPerSecond: rate, AdmittedShare: 1}}
			acceptedCount := 0
			for range secondCount / 20 {
				runPolicy(meter, new(quota.Policy), 20, func(tick int) {
					if tick%period == 0 && recordSpans(t, meter, repeatSpan(5*period, "batch", 1+tick)...).HasOthers {
						acceptedCount += 5 * period
					}
				})
			}
			require.InEpsilon(t, rate*secondCount, acceptedCount, 0.25, "period %d", period)
		})
	}
}

func TestEachServiceOfASharedTraceIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const serviceCount = 100
		meter, _ := newTestMeter()
		var rates map[string]*quota.Usage
		for range 8 {
			for index := range serviceCount {
				recordSpans(t, meter, repeatSpan(10, fmt.Sprint("job", index), 1)...)
			}
			rates = takeRates(meter)
		}
		require.Len(t, rates, serviceCount+1)
		require.Equal(t, 10*serviceCount, int(rates[quota.FormatTraceName(model.TraceID(newTraceID(1)))][quota.Spans]))
	})
}

// Assembly has memory for 20 million spans, and holds each for 30 s. The trace has a million spans a second.
func TestOneTraceOfHundredsOfServicesIsLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const serviceCount, spanCount = 200, 5000
		meter, state := newTestMeter()
		state.Settings.Window = 30 * time.Second
		state.ServiceLimits = map[string]*quota.Limit{"exempt": {Mode: quota.Unlimited, AdmittedShare: 1}}
		var batches []*summary.Batch
		for index := range serviceCount {
			batches = append(batches, scanRequest(t, encodeSpans(t, repeatSpan(spanCount, fmt.Sprint("job", index), 1)...)))
		}
		acceptedCount := 0
		runPolicy(meter, new(quota.Policy), 60, func(tick int) {
			for _, batch := range batches[tick%10*serviceCount/10:][:serviceCount/10] {
				if meter.RecordRequest(0, batch).HasOthers {
					acceptedCount += spanCount
				}
			}
			for _, span := range []testSpan{{service: "exempt", trace: 1}, {service: "small", trace: 2}} {
				require.True(t, recordSpans(t, meter, span).HasOthers, span.service)
			}
		})
		require.Less(t, acceptedCount, 20_000_000)
		require.Equal(t, []string{"trace 00000000000000000000000000000001"}, state.ListLimitedServices())
		require.True(t, recordSpans(t, meter, testSpan{service: "job0", trace: 3}).HasOthers)
	})
}

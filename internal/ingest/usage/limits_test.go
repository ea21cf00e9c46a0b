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
	"flowdedup/test/knownissues"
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
					meter.RecordRequest(nil, batch)
				}
				return int(takeRates(meter)["flood"][quota.RepeatedSpans])
			}
			require.Zero(t, countRepeated(maxUsualTraceSpans/runLength))
			require.InEpsilon(t, 200*len(spans), countRepeated(200), 0.05)
		})
	}
}

func TestServiceNamesThatLastAFewRequestsAreChargedToTheirPattern(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestsPerName, nameCount = 4, 1000
		meter, _ := newTestMeter()
		for number := range (maxUsualNameCount + 2*nameCount) * requestsPerName {
			if number == (maxUsualNameCount+nameCount)*requestsPerName {
				takeRates(meter)
			}
			recordSpans(t, meter, testSpan{service: fmt.Sprint("job-", number/requestsPerName), trace: uint64(1 + number)})
		}
		rates := takeRates(meter)
		require.Len(t, rates, 1)
		require.GreaterOrEqual(t, int(rates["job-*"][quota.Spans]), nameCount*requestsPerName*9/10)
	})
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

func TestLimitOfAPatternAcceptsANameThatLasts(t *testing.T) {
	for requestsPerName, rejectedSeconds := range map[int]int{1: 1, 3: 10} {
		synctest.Test(t, func(t *testing.T) {
			meter, state := newTestMeter()
			for number := range (maxUsualNameCount + 100) * requestsPerName {
				recordSpans(t, meter, testSpan{service: fmt.Sprint("job-", number/requestsPerName), trace: uint64(1 + number)},
					testSpan{service: "job-9998", trace: uint64(1 + number)})
			}
			state.ServiceLimits = map[string]*quota.Limit{"job-*": {Mode: quota.Automatic}}
			for second := range 15 {
				require.True(t, recordSpans(t, meter, repeatSpan(1, "job-9998", 1+second)...).HasOthers)
				isAccepted := recordSpans(t, meter, repeatSpan(1, "job-9999", 1+second)...).HasOthers
				require.Equal(t, second >= rejectedSeconds, isAccepted, "second %d", second)
				time.Sleep(time.Second)
			}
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
		require.Len(t, rates, serviceCount)
	})
}

func TestServiceNamesThatLastAMinuteAreChargedToTheirPattern(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestsPerName, nameCount = 4, maxUsualNameCount + 1
		meter, _ := newTestMeter()
		var rates map[string]*quota.Usage
		for generation := range 2 {
			for number := range nameCount * requestsPerName {
				name := fmt.Sprint("job-", generation*nameCount+number%nameCount)
				recordSpans(t, meter, testSpan{service: name, trace: uint64(1 + number)})
				time.Sleep(time.Minute / (nameCount * requestsPerName))
			}
			rates = takeRates(meter)
		}
		var failure error
		if count := int(rates["job-*"][quota.Spans] * time.Minute.Seconds()); count < nameCount*requestsPerName*9/10 {
			failure = fmt.Errorf("a limit can apply to only %d of %d spans", count, nameCount*requestsPerName)
		}
		knownissues.ExpectFailure(t, failure)
	})
}

func TestEvictionKeepsTheUsageOfAPattern(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter, _ := newTestMeter()
		for number := range 2 * maxServiceCount {
			recordSpans(t, meter, testSpan{service: fmt.Sprint("job-", number), trace: 1})
		}
		require.InEpsilon(t, 2*maxServiceCount-maxUsualNameCount, takeRates(meter)["job-*"][quota.Spans], 0.01)
	})
}

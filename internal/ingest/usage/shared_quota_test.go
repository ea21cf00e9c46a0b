package usage

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/quota"
)

// sendNames sends a span of each of the services "job-FIRST" and the next count-1.
func sendNames(t *testing.T, meter *Meter, first, count int, others ...testSpan) Rejection {
	for number := first; number < first+count; number++ {
		others = append(others, testSpan{service: fmt.Sprint("job-", number), name: "run", trace: uint64(1 + number)})
	}
	return recordSpans(t, meter, others...)
}

func TestUniqueServiceNamesAreLimitedByTheirSharedQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter, state := newTestMeter()
		state.ServiceLimits = map[string]*quota.Limit{}
		policy, nameCount := quota.Policy{}, 0
		runSecond := func(uniqueCount int) Rejection {
			rejection := sendNames(t, meter, nameCount, uniqueCount, testSpan{service: "job-scheduler", trace: 1e9})
			nameCount += uniqueCount
			time.Sleep(time.Second)
			report := takeReport(meter)
			report.StoreCapacity, report.CoreCount = 30<<20, 3
			policy.UpdateLimits(quota.Input{
				Time: meter.view.GetTime(), Cursor: meter.view.GetTime(), Settings: state.Settings, Retention: time.Hour,
				Report: &report,
			}, state.ServiceLimits)
			return rejection
		}
		runSecond(maxServiceCount - 1)
		require.Empty(t, state.ServiceLimits, "the services of a cold start are no flood")
		for range 5 {
			runSecond(1400)
		}
		rejection := runSecond(100)
		require.Len(t, rejection.Services, 100)
		require.Len(t, rejection.TraceIDs, 100)
		require.True(t, rejection.HasOthers)
		require.Equal(t,
			[]string{`service "*" is limited: its unique service names would exhaust the cluster's store space`},
			rejection.Reasons)
		require.True(t, sendNames(t, meter, 9999, 1).HasOthers, "a name in the table has its own quota")
		require.False(t, sendNames(t, meter, 1e6, 1).HasOthers, "a request of only further names is refused")
		for range 8 {
			runSecond(0)
		}
		require.Empty(t, state.ServiceLimits)
		require.True(t, sendNames(t, meter, 1e6, 1).HasOthers)
	})
}

func TestServiceNamesThatLastAMinuteAreChargedToTheSharedQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestsPerName, nameCount = 4, maxServiceCount / 4
		meter, _ := newTestMeter()
		var rates map[string]*quota.Usage
		for generation := range 30 {
			for range requestsPerName {
				if generation <= 4 || generation == 29 {
					sendNames(t, meter, generation*nameCount, nameCount)
				}
				time.Sleep(time.Minute / requestsPerName)
			}
			rates = takeReport(meter).Services
		}
		require.InEpsilon(t, nameCount*requestsPerName, rates["*"][quota.Spans]*time.Minute.Seconds(), 0.001)
	})
}

func TestSharedQuotaIsChargedOnlyItsOwnBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter, _ := newTestMeter()
		sendNames(t, meter, 0, maxServiceCount)
		takeRates(meter)
		newSpan := func(service string, size int) testSpan {
			return testSpan{service: service, name: strings.Repeat("x", size), trace: 1}
		}
		recordSpans(t, meter, newSpan("job-0", 100_000), newSpan("a", 200_000), newSpan("b", 300_000))
		rates := takeRates(meter)
		require.InEpsilon(t, 100_000, rates["job-0"][quota.Bytes], 0.01)
		require.InEpsilon(t, 500_000, rates["*"][quota.Bytes], 0.01)
	})
}

func TestServiceNamesTakeBoundedMemoryAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter, state := newTestMeter()
		healthy := testSpan{service: "healthy", trace: 1}
		state.ServiceLimits = map[string]*quota.Limit{fmt.Sprint("job-", 2*maxServiceCount-1): {Mode: quota.Fixed}}
		require.Len(t, sendNames(t, meter, 0, 2*maxServiceCount, healthy).Services, 1)
		require.Len(t, meter.services, maxServiceCount+2)
		response, err := meter.handleCounts(t.Context(), nil)
		require.NoError(t, err)
		require.Contains(t, response.Services, Counts{Name: "healthy", SpansAccepted: 1})
		takeReport(meter)
		for range 26 {
			recordSpans(t, meter, healthy)
			time.Sleep(time.Hour)
			takeReport(meter)
		}
		require.Len(t, meter.services, 1)
	})
}

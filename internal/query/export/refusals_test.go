package export

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/store/registry"
)

const smallPendingLimit = 64

// limitPending must precede the first trace.
func (f *fixture) limitPending() {
	synctest.Wait()
	f.updateStore(func() { f.service.pendingLimit = smallPendingLimit })
}

func hasRefusedSpan(names []string, _ time.Duration) bool { return slices.Contains(names, "refused") }

func TestRefusedBacklogDelaysNoFreshTrace(t *testing.T) {
	t.Parallel()
	const refusedCount = 5 * smallPendingLimit
	runWithEachFailure(t, hasRefusedSpan, func(failure string, f *fixture) {
		f.limitPending()
		f.storeTraces(refusedCount, "refused", 0)
		time.Sleep(time.Minute)
		require.Zero(f.t, f.service.GetStatus().Skips.RejectedTraces)
		for count := 20; count <= 60; count += 20 {
			f.storeTraces(20, "valid", time.Second)
			require.GreaterOrEqual(f.t, f.getDeliveries()["valid"], count-15)
		}
		time.Sleep(20 * time.Second)
		require.Equal(f.t, map[string]int{"valid": 60}, f.getDeliveries())
		require.GreaterOrEqual(f.t, f.service.getLag(), 2*time.Minute)
		if failure == "400" {
			f.storeTraces(150, "valid", 4*time.Second)
			f.requireResult(map[string]int{"valid": 210}, state.ExportSkips{RejectedTraces: refusedCount})
		}
	})
}

func TestTracesBetweenRefusedBacklogsAreFoundWithoutFreshOnes(t *testing.T) {
	t.Parallel()
	for _, httpStatus := range []int{http.StatusBadRequest, http.StatusForbidden} {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t, "http", refuseSpans(reply{httpStatus: httpStatus}))
			f.limitPending()
			for _, name := range []string{"refused", "valid", "valid", "valid", "refused"} {
				f.storeTraces(400, name, 0)
			}
			time.Sleep(10 * time.Minute)
			require.Greater(t, f.getDeliveries()["valid"], 1000)
			f.storeTraces(200, "fresh", time.Second)
			require.Equal(t, 1200, f.getDeliveries()["valid"])
		})
	}
}

func TestSkipsBeginAfterAMinuteWhateverTheBacklog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, "http", refuseSpans(reply{httpStatus: http.StatusBadRequest, latency: 10 * time.Millisecond}))
		f.storeTraces(2000, "refused", 0)
		f.storeTraces(100, "valid", time.Second)
		require.Greater(t, f.getDeliveries()["valid"], 90)
		require.Positive(t, f.service.GetStatus().Skips.RejectedTraces)
	})
}

func refuseSpans(refusal reply) responder {
	return func(names []string, _ int) reply {
		if hasRefusedSpan(names, 0) {
			return refusal
		}
		return reply{latency: refusal.latency}
	}
}

func TestScatteredRefusedTracesDelayNoOthers(t *testing.T) {
	t.Parallel()
	for _, httpStatus := range []int{400, 403, 429, 503, closeConnection} {
		for _, refusedShare := range []float64{0.03, 0.5} {
			t.Run(fmt.Sprint(httpStatus, " ", refusedShare), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					f := startFixture(t, "http", refuseSpans(reply{httpStatus: httpStatus, latency: 5 * time.Millisecond}))
					random, validCount := rand.New(rand.NewPCG(1, 2)), 0
					for range 600 {
						name := "refused"
						if random.Float64() >= refusedShare {
							name, validCount = "valid", validCount+1
						}
						f.storeTraces(1, name, 100*time.Millisecond)
					}
					time.Sleep(6 * time.Second)
					require.Equal(t, map[string]int{"valid": validCount}, f.getDeliveries())
				})
			})
		}
	}
}

func TestBackendThatFailsForAllSpansGetsFewRequests(t *testing.T) {
	t.Parallel()
	requestCount := 0
	isFailing := func([]string, time.Duration) bool {
		requestCount++
		return true
	}
	runWithEachFailure(t, isFailing, func(failure string, f *fixture) {
		requestCount = 0
		f.limitPending()
		f.storeTraces(1000, "valid", 300*time.Millisecond)
		maxCount := 100
		if slices.Contains([]string{"400", "413", "500", "invalid", "internal", "size"}, failure) {
			maxCount = maxAllowance + 2*300
		}
		f.updateStore(func() { require.LessOrEqual(f.t, requestCount, maxCount) })
		require.Zero(f.t, f.service.GetStatus().Skips)
	})
}

func TestRateLimitIsNotTakenForRefusals(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{1100 * time.Millisecond, 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var acceptedAt time.Time
			acceptedCount, failureCount := 0, 0
			f := startFixture(t, "http", func([]string, int) reply {
				if time.Since(acceptedAt) < interval {
					failureCount++
					return reply{httpStatus: http.StatusTooManyRequests, latency: 5 * time.Millisecond}
				}
				acceptedAt, acceptedCount = time.Now(), acceptedCount+1
				return reply{latency: 5 * time.Millisecond}
			})
			f.storeTraces(3000, "valid", 40*time.Millisecond)
			f.requireResult(map[string]int{"valid": 3000}, state.ExportSkips{})
			f.updateStore(func() { require.LessOrEqual(t, failureCount, maxTransientFailures*acceptedCount) })
		})
	}
}

// Under random refusals, outages, leader changes and an expiry, no acceptable trace is omitted or waits for a refused
// one, the progress never passes an unsent trace, and pending stays bounded.
func TestRandomRefusalsLoseNoTrace(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { checkRandomRefusals(t, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func checkRandomRefusals(t *testing.T, random *rand.Rand) {
	refusal := reply{httpStatus: []int{403, 429, 503}[random.IntN(3)]}
	var f *fixture
	var outageEnd time.Time
	isRefusing, maxPendingCount := true, 0
	f = startFixture(t, "http", func(names []string, _ int) reply {
		if time.Now().Before(outageEnd) {
			return reply{httpStatus: http.StatusServiceUnavailable}
		}
		if isRefusing && slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "refused") }) {
			return refusal
		}
		return reply{}
	})
	f.limitPending()
	f.updateStore(func() {
		f.onProgress = func() { maxPendingCount = max(maxPendingCount, len(f.service.workers[0].pending)) }
	})
	var names []string
	requireDeliveries := func(isRequired func(sequence int) bool) {
		deliveries := f.getDeliveries()
		for sequence, name := range names {
			require.True(t, deliveries[name] > 0 || !isRequired(sequence), "%s is not delivered", name)
		}
	}
	const expiringCount = 150
	storeTraces := func(count int, refusedShare float64, interval time.Duration) {
		for range count {
			name, record := fmt.Sprint("valid", len(names)), registry.RecordKey{Bucket: 1}
			if random.Float64() < refusedShare {
				name = fmt.Sprint("refused", len(names))
			}
			if len(names) < expiringCount {
				record.Bucket = 0
			}
			f.addMember(registry.Member{Record: record, Trace: f.putTraceData(name)}, true)
			names = append(names, name)
			time.Sleep(interval)
		}
	}
	for range 8 {
		storeTraces(random.IntN(200), []float64{0, 0.1, 0.9, 1}[random.IntN(4)], 0)
		time.Sleep(time.Duration(random.IntN(20)) * time.Second)
		switch random.IntN(4) {
		case 0:
			f.updateStore(func() { f.endTerm() })
		case 1:
			f.updateStore(func() { outageEnd = time.Now().Add(20 * time.Second) })
		}
		current, _ := f.watchShard()
		requireDeliveries(func(sequence int) bool { return current.HasExportPassed(uint64(sequence)) })
	}
	storeTraces(expiringCount, 0, 2*time.Second)
	time.Sleep(10 * time.Second)
	requireDeliveries(func(sequence int) bool { return strings.HasPrefix(names[sequence], "valid") })

	f.updateStore(func() { f.state.ExpiredBefore = 1 })
	time.Sleep(10 * time.Second)
	f.updateStore(func() { isRefusing = false })
	time.Sleep(5 * time.Minute)
	requireDeliveries(func(sequence int) bool { return sequence >= expiringCount })
	current, _ := f.watchShard()
	require.Equal(t, current.NextSequence, current.ExportCursor)
	require.EqualValues(t, len(names)-len(f.getDeliveries()), current.ExportSkips.ExpiredMemberships)
	f.updateStore(func() { require.LessOrEqual(t, maxPendingCount, 2*smallPendingLimit+smallPendingLimit/4) })
}

func TestSequenceSetAgreesWithAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var set sequenceSet
		expected := map[uint64]bool{}
		for range rapid.IntRange(1, 10).Draw(t, "count") {
			from := rapid.Uint64Range(0, 30).Draw(t, "from")
			end, isAdded := from+rapid.Uint64Range(1, 8).Draw(t, "length"), rapid.Bool().Draw(t, "isAdded")
			if isAdded {
				set = set.addRanges([]registry.SequenceRange{{From: from, To: end}})
			} else {
				set = set.removeRange(from, end)
			}
			for sequence := from; sequence < end; sequence++ {
				expected[sequence] = isAdded
			}
		}
		var count uint64
		for sequence := range uint64(40) {
			if require.Equal(t, expected[sequence], set.containsSequence(sequence)); expected[sequence] {
				require.Equal(t, sequence, set.getSequence(count))
				count++
			}
		}
		require.Equal(t, count, set.countSequences())
	})
}

func TestLimitedSetClosesOnlyTheSmallestGaps(t *testing.T) {
	var set sequenceSet
	for index := range uint64(maxBacklogRanges + 10) {
		from := 10*index + index%2*7
		set = append(set, registry.SequenceRange{From: from, To: from + 1})
	}
	limited := slices.Clone(set).limitRanges()
	require.Len(t, limited, maxBacklogRanges)
	require.Equal(t, set.countSequences()+10*2, limited.countSequences())
	require.Equal(t, limited, slices.Clone(limited).addRanges(set))
}

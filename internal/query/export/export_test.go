package export

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

var failureReplies = map[string]reply{
	"400": {httpStatus: 400}, "401": {httpStatus: 401}, "403": {httpStatus: 403}, "404": {httpStatus: 404},
	"413": {httpStatus: 413}, "429": {httpStatus: 429}, "500": {httpStatus: 500}, "503": {httpStatus: 503},
	"closed":          {httpStatus: closeConnection},
	"html":            {httpStatus: 200, contentType: "text/html", body: "<html></html>"},
	"invalid":         {grpcError: status.Error(codes.InvalidArgument, "invalid span")},
	"internal":        {grpcError: status.Error(codes.Internal, "cannot process the request")},
	"unauthenticated": {grpcError: status.Error(codes.Unauthenticated, "no token")},
	"unavailable":     {grpcError: status.Error(codes.Unavailable, "the queue is full")},
	"exhausted":       {grpcError: status.Error(codes.ResourceExhausted, "rate limit")},
	"size":            {grpcError: status.Error(codes.ResourceExhausted, "gRPC message exceeds maximum size 1: 2")},
}

// runWithEachFailure runs test for each of failureReplies, with a backend that gives it if isFailing.
func runWithEachFailure(t *testing.T, isFailing func([]string, time.Duration) bool, test func(string, *fixture)) {
	for name, failure := range failureReplies {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				scheme, start := "http", time.Now()
				if failure.grpcError != nil {
					scheme = "grpc"
				}
				test(name, startFixture(t, scheme, func(names []string, _ int) reply {
					if isFailing(names, time.Since(start)) {
						return failure
					}
					return reply{}
				}))
			})
		})
	}
}

func padName(name string, size int) string { return name + strings.Repeat(" ", size) }

func TestBackendThatFailsForAllSpansCausesNoSkip(t *testing.T) {
	isFailing := func(names []string, elapsed time.Duration) bool { return len(names) > 0 && elapsed < 20*time.Minute }
	runWithEachFailure(t, isFailing, func(_ string, f *fixture) {
		f.storeTraces(40, "valid", 30*time.Second)
		f.requireResult(map[string]int{"valid": 40}, state.ExportSkips{})
	})
}

func TestShortOutageCausesNoSkip(t *testing.T) {
	for failureCount := range 10 {
		remainingCount := 0
		isFailing := func([]string, time.Duration) bool {
			remainingCount--
			return remainingCount >= 0
		}
		runWithEachFailure(t, isFailing, func(_ string, f *fixture) {
			remainingCount = failureCount
			f.storeTraces(3, "valid", 0)
			f.requireResult(map[string]int{"valid": 3}, state.ExportSkips{})
		})
	}
}

func TestOneFailingReplicaCausesNoSkip(t *testing.T) {
	var random *rand.Rand
	requestCount := 0
	for _, isFailing := range []func([]string, time.Duration) bool{
		func([]string, time.Duration) bool { return random.IntN(2) == 0 },
		func([]string, time.Duration) bool {
			requestCount++
			return requestCount%2 == 1
		},
	} {
		runWithEachFailure(t, isFailing, func(_ string, f *fixture) {
			random, requestCount = rand.New(rand.NewPCG(1, 2)), 0
			f.storeTraces(100, "valid", time.Second)
			f.requireResult(map[string]int{"valid": 100}, state.ExportSkips{})
		})
	}
}

func TestFailingTraceDelaysNoOtherAndIsSkippedOnlyForItsContent(t *testing.T) {
	isFailing := func(names []string, elapsed time.Duration) bool {
		return slices.Contains(names, "failing") && elapsed < 21*time.Minute
	}
	runWithEachFailure(t, isFailing, func(failure string, f *fixture) {
		f.storeTraces(3, "failing", 0)
		f.storeTraces(40, "valid", 30*time.Second)
		require.Equal(f.t, map[string]int{"valid": 40}, f.getDeliveries())
		if !slices.Contains([]string{"400", "413", "500", "invalid", "internal", "size"}, failure) {
			f.requireResult(map[string]int{"valid": 40, "failing": 3}, state.ExportSkips{})
			return
		}
		f.requireResult(map[string]int{"valid": 40}, state.ExportSkips{RejectedTraces: 3})
		require.InDelta(f.t, 40, testutil.ToFloat64(f.service.sentTraces), 0)
		require.InDelta(f.t, 3, testutil.ToFloat64(f.service.rejectedTraces), 0)
	})
}

func TestTraceThatTimesOutMakesNoNewLeaderRepeatLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const traceCount = 60
		f := startFixture(t, "http", func(names []string, _ int) reply {
			if slices.Contains(names, "slow") {
				return reply{httpStatus: withholdResponse}
			}
			return reply{}
		})
		f.storeTrace("slow")
		f.storeTraces(traceCount, "valid", time.Minute)
		time.Sleep(10 * time.Minute)
		require.Equal(t, map[string]int{"valid": traceCount}, f.getDeliveries())
		f.updateStore(func() { f.endTerm() })
		time.Sleep(time.Hour)
		require.Equal(t, map[string]int{"valid": traceCount}, f.getDeliveries())
	})
}

func TestNewLeaderCountsNoDeliveredTraceAsExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, "http", func([]string, int) reply { return reply{} })
		key := f.storeTrace("unreadable")
		f.updateStore(func() { f.unreadableTrace = key })
		f.addMember(registry.Member{Record: registry.RecordKey{Bucket: 1}, Trace: f.storeTrace("shared")}, false)
		time.Sleep(5 * time.Minute)
		f.updateStore(func() {
			f.state.ExpiredBefore = 2
			f.endTerm()
		})
		f.requireResult(map[string]int{"shared": 1}, state.ExportSkips{ExpiredMemberships: 1})
	})
}

func TestUnreadableTraceDelaysNoOtherAndIsRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, "http", func([]string, int) reply { return reply{} })
		f.storeTrace("valid")
		key := f.storeTrace("unreadable")
		f.updateStore(func() { f.unreadableTrace = key })
		f.storeTraces(10, "valid", time.Minute)
		require.Equal(t, map[string]int{"valid": 11}, f.getDeliveries())
		require.GreaterOrEqual(t, f.service.getLag(), 10*time.Minute)
		require.Less(t, testutil.ToFloat64(f.service.failures), 30.0)
		f.updateStore(func() { f.unreadableTrace = model.TraceKey{} })
		f.requireResult(map[string]int{"valid": 11, "unreadable": 1}, state.ExportSkips{})
	})
}

func TestLargeTraceIsSplitAndOnlyItsOversizedSpanIsSkipped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, "grpc", func([]string, int) reply { return reply{} })
		f.storeTrace(slices.Repeat([]string{padName("large", 1000)}, 10_000)...)
		f.storeTrace("before", padName("oversized", 5<<20), "after")
		f.storeTraces(10, "valid", 30*time.Second)
		f.requireResult(map[string]int{"large": 10_000, "before": 1, "after": 1, "valid": 10},
			state.ExportSkips{RejectedTraces: 1})
	})
}

func TestBacklogPassesSizeAndRateLimitsWithoutDuplicates(t *testing.T) {
	for _, sizeStatus := range []int{413, 429, 503} {
		synctest.Test(t, func(t *testing.T) {
			var lastRequestAt time.Time
			f := startFixture(t, "http", func(_ []string, size int) reply {
				if time.Since(lastRequestAt) < time.Second {
					return reply{httpStatus: http.StatusTooManyRequests}
				}
				if lastRequestAt = time.Now(); size > 500_000 {
					return reply{httpStatus: sizeStatus}
				}
				return reply{}
			})
			f.storeTraces(300, padName("valid", 10_000), 0)
			f.requireResult(map[string]int{"valid": 300}, state.ExportSkips{})
		})
	}
}

func TestEachUnsentMembershipCountsWhenItExpires(t *testing.T) {
	isFailing := func(_ []string, elapsed time.Duration) bool { return elapsed < 2*time.Minute }
	runWithEachFailure(t, isFailing, func(_ string, f *fixture) {
		f.addMember(registry.Member{Record: registry.RecordKey{Bucket: 1}, Trace: f.storeTrace("expired")}, false)
		f.addMember(registry.Member{Record: registry.RecordKey{Bucket: 2}, Trace: f.storeTrace("retained")}, false)
		time.Sleep(time.Minute)
		f.updateStore(func() { f.state.ExpiredBefore = 2 })
		f.requireResult(map[string]int{"retained": 1}, state.ExportSkips{ExpiredMemberships: 3})
		require.InDelta(f.t, 3, testutil.ToFloat64(f.service.expiredMemberships), 0)
	})
}

func TestNewLeaderExportsTraceWhosePreferredGroupHasExpired(t *testing.T) {
	isFailing := func(_ []string, elapsed time.Duration) bool { return elapsed < 5*time.Minute }
	runWithEachFailure(t, isFailing, func(_ string, f *fixture) {
		f.storeSharedTrace("retained")
		time.Sleep(3 * time.Minute)
		f.updateStore(func() { f.state.ExpiredBefore = 2 })
		time.Sleep(time.Minute)
		f.updateStore(func() { f.endTerm() })
		f.requireResult(map[string]int{"retained": 1}, state.ExportSkips{})
	})
}

func TestUnselectedGroupThatExpiresLaterIsNoProofOfDelivery(t *testing.T) {
	for _, hasNewLeader := range []bool{false, true} {
		isFailing := func(_ []string, elapsed time.Duration) bool { return elapsed < 5*time.Minute }
		runWithEachFailure(t, isFailing, func(_ string, f *fixture) {
			key := f.storeTrace("retained")
			f.addRemoteMember(key, false)
			f.addMember(registry.Member{Record: registry.RecordKey{Bucket: 2}, Trace: key}, false)
			f.updateStore(func() { f.remoteCursor, f.isRemoteExpiryDelayed = 1, true })
			time.Sleep(3 * time.Minute)
			f.updateStore(func() {
				if f.state.ExpiredBefore = 2; hasNewLeader {
					f.endTerm()
				}
			})
			f.requireResult(map[string]int{"retained": 1}, state.ExportSkips{ExpiredMemberships: 1})
		})
	}
}

func TestUnlistedMembershipCountsLikeAListedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recoveryTime := time.Now().Add(2 * time.Minute)
		f := startFixture(t, "http", func([]string, int) reply {
			if time.Now().Before(recoveryTime) {
				return reply{httpStatus: http.StatusServiceUnavailable}
			}
			return reply{}
		})
		f.storeTraces(maxPendingTraces, "expired", 0)
		time.Sleep(time.Minute)
		f.addMember(registry.Member{Record: registry.RecordKey{Bucket: 2}, Trace: f.storeTrace("retained")}, false)
		f.updateStore(func() { f.state.ExpiredBefore = 2 })
		f.requireResult(map[string]int{"retained": 1}, state.ExportSkips{ExpiredMemberships: maxPendingTraces + 1})
	})
}

func rejectMalformedSpans(names []string, _ int) reply {
	if slices.Contains(names, "malformed") {
		return reply{httpStatus: http.StatusBadRequest}
	}
	return reply{}
}

func TestRunOfRejectedTracesDoesNotBlockLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, "http", rejectMalformedSpans)
		f.storeTraces(1000, "malformed", 0)
		f.storeTraces(50, "valid", 0)
		time.Sleep(10 * time.Second)
		require.Equal(t, map[string]int{"valid": 50}, f.getDeliveries())
	})
}

func TestFurtherPartsOfARejectedTraceAreSkippedAfterOneRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, "http", rejectMalformedSpans)
		f.storeTrace(append(slices.Repeat([]string{padName("malformed", 60_000)}, 16), padName("last", 60_000))...)
		f.storeTraces(120, "valid", time.Second)
		require.Less(t, f.service.getLag(), 10*time.Second)
		f.requireResult(map[string]int{"valid": 120, "last": 1}, state.ExportSkips{RejectedTraces: 1})
	})
}

func TestSharedTraceIsSentByALaterGroupOnlyIfThePreferredShardStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, "http", func([]string, int) reply { return reply{} })
		local := f.putTraceData("local")
		f.addMember(registry.Member{Record: registry.RecordKey{Bucket: 2}, Trace: local}, false)
		f.addMember(registry.Member{Trace: local}, true)
		f.storeSharedTrace("exported")
		f.storeSharedTrace("stalled")
		time.Sleep(standbyTimeout / 2)
		f.updateStore(func() { f.remoteCursor = 1 })
		f.requireResult(map[string]int{"local": 1, "stalled": 1}, state.ExportSkips{})
	})
}

func TestTraceWithALargeResourceFitsInRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const spanCount = 4000
		f := startFixture(t, "grpc", func(_ []string, size int) reply {
			assert.LessOrEqual(t, size, maxRequestSize)
			return reply{}
		})
		span := otlptest.EncodeSpan(1, 1, otlptest.EncodeString(5, padName("large", 1000)))
		resource := otlptest.EncodeResource(strings.Repeat("r", 9<<18))
		key := model.TraceKey{ID: otlptest.NewTraceID(1)}
		f.updateStore(func() {
			f.traces[key] = otlptest.EncodeField(1, resource, otlptest.EncodeField(2, slices.Repeat(span, spanCount)))
		})
		f.addMember(registry.Member{Trace: key}, true)
		f.requireResult(map[string]int{"large": spanCount}, state.ExportSkips{})
	})
}

func TestWaitingStandbyPollsOnlyTheAwaitedShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, "http", func([]string, int) reply { return reply{} })
		f.storeSharedTrace("shared")
		time.Sleep(standbyTimeout - time.Second)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		require.Positive(t, f.summaryCounts[1])
		require.Zero(t, f.summaryCounts[0])
	})
}

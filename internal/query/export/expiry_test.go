package export

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// expireBuckets removes the buckets before expiringBefore, after a flush that must succeed.
func (f *fixture) expireBuckets(expiringBefore model.Time) {
	ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Second)
	defer cancel()
	require.NoError(f.t, f.service.FlushExpiring(ctx, 0, expiringBefore))
	f.updateStore(func() { f.state.ExpiredBefore = expiringBefore })
}

func TestFlushSendsOnlyTheExpiringTracesBeforeTheySettle(t *testing.T) {
	for _, hasNewLeader := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t, "http", func([]string, int) reply { return reply{} })
			f.isCursorHeld.Store(true)
			retained := registry.Member{Record: registry.RecordKey{Bucket: 2}, Trace: f.putTraceData("retained")}
			f.addMember(retained, false)
			f.addMember(registry.Member{Trace: f.putTraceData("expiring")}, false)
			f.addMember(registry.Member{Trace: f.putTraceData("expiring")}, false)
			f.expireBuckets(1)
			if hasNewLeader {
				f.updateStore(func() { f.endTerm() })
			}
			time.Sleep(time.Minute)
			require.Equal(t, map[string]int{"expiring": 2}, f.getDeliveries())

			retained.Record.Bucket = 3
			f.addMember(retained, true)
			f.isCursorHeld.Store(false)
			f.requireResult(map[string]int{"expiring": 2, "retained": 1}, state.ExportSkips{})
		})
	}
}

func TestFlushPassesMoreUnsettledAdditionsThanCanBePending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, "http", func([]string, int) reply { return reply{} })
		f.isCursorHeld.Store(true)
		for range maxPendingTraces {
			f.addMember(registry.Member{Record: registry.RecordKey{Bucket: 2}, Trace: f.putTraceData("retained")}, true)
		}
		f.addMember(registry.Member{Trace: f.putTraceData("expiring")}, false)
		f.expireBuckets(1)
		f.isCursorHeld.Store(false)
		f.requireResult(map[string]int{"expiring": 1, "retained": maxPendingTraces}, state.ExportSkips{})
	})
}

func TestFlushLeavesATraceToAGroupThatRetainsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, "http", func([]string, int) reply { return reply{} })
		f.isCursorHeld.Store(true)
		key := f.putTraceData("shared")
		f.addMember(registry.Member{Trace: key}, false)
		f.addMember(registry.Member{Record: registry.RecordKey{Bucket: 2}, Trace: key}, false)
		f.expireBuckets(1)
		f.isCursorHeld.Store(false)
		f.requireResult(map[string]int{"shared": 1}, state.ExportSkips{})
	})
}

// checkCountAfterAWait lets two buckets expire while the first request waits because of firstReply. A later bucket
// delivers the traces of both, so nothing counts as expired.
func checkCountAfterAWait(t *testing.T, scheme string, firstReply reply) {
	f := startFixture(t, scheme, func([]string, int) (result reply) {
		result, firstReply = firstReply, reply{}
		return result
	})
	retained := registry.RecordKey{Bucket: 2}
	f.addMember(registry.Member{Record: retained, Trace: f.putTraceData("first")}, true)
	time.Sleep(5 * time.Second)
	for bucket := range retained.Bucket {
		key := f.putTraceData("shared")
		f.addMember(registry.Member{Record: registry.RecordKey{Bucket: bucket}, Trace: key}, false)
		f.addMember(registry.Member{Record: retained, Trace: key}, false)
		f.expireBuckets(bucket + 1)
	}
	time.Sleep(10 * time.Minute)
	require.Equal(t, 2, f.getDeliveries()["shared"])
	require.Zero(t, f.service.GetStatus().Skips.ExpiredMemberships)
}

func TestDeliveredTraceIsNotCountedAsExpiredAfterABackoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { checkCountAfterAWait(t, "grpc", newThrottlingReply(t, maxRetryDelay)) })
}

func TestDeliveredTraceIsNotCountedAsExpiredAfterALongRetryDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { checkCountAfterAWait(t, "grpc", newThrottlingReply(t, time.Minute)) })
}

func TestDeliveredTraceIsNotCountedAsExpiredAfterARequestTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { checkCountAfterAWait(t, "http", reply{httpStatus: withholdResponse}) })
}

func newThrottlingReply(t *testing.T, retryDelay time.Duration) reply {
	retryInfo := &errdetails.RetryInfo{RetryDelay: durationpb.New(retryDelay)}
	throttling, err := status.New(codes.Unavailable, "busy").WithDetails(retryInfo)
	require.NoError(t, err)
	return reply{grpcError: throttling.Err()}
}

// checkSecondDelivery exports a trace for a group of bucket 0. expireAndJoin must expire that bucket and add member,
// which is the same trace in bucket 2. Nothing then records the first delivery, so the trace is sent once more.
func checkSecondDelivery(t *testing.T, expireAndJoin func(f *fixture, member registry.Member)) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, "http", func([]string, int) reply { return reply{} })
		key := f.putTraceData("shared")
		f.addMember(registry.Member{Trace: key}, false)
		f.requireResult(map[string]int{"shared": 1}, state.ExportSkips{})
		expireAndJoin(f, registry.Member{Record: registry.RecordKey{Bucket: 2}, Trace: key})
		f.requireResult(map[string]int{"shared": 2}, state.ExportSkips{})
	})
}

func TestTraceThatJoinsAGroupAfterItsFirstHasExpiredIsSentAgain(t *testing.T) {
	checkSecondDelivery(t, func(f *fixture, member registry.Member) {
		f.expireBuckets(1)
		f.addMember(member, false)
	})
}

func TestTraceThatSettlesAfterItsFirstGroupHasExpiredIsSentAgain(t *testing.T) {
	checkSecondDelivery(t, func(f *fixture, member registry.Member) {
		f.isCursorHeld.Store(true)
		f.addMember(member, false)
		time.Sleep(10 * time.Second)
		f.expireBuckets(1)
		f.isCursorHeld.Store(false)
	})
}

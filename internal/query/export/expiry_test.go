package export

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/metadata"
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
			f.requireResult(map[string]int{"expiring": 2, "retained": 1}, metadata.ExportSkips{})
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
		f.requireResult(map[string]int{"expiring": 1, "retained": maxPendingTraces}, metadata.ExportSkips{})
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
		f.requireResult(map[string]int{"shared": 1}, metadata.ExportSkips{})
	})
}

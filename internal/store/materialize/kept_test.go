package materialize_test

import (
	"math"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/store/registry/registrytest"
)

func (f *fixture) pinTrace(pinned *trace) bool {
	isPinned, err := f.Client.PinTrace(f.t.Context(), pinned.TraceKey, false)
	require.NoError(f.t, err)
	return isPinned
}

// readKeptGroups returns the members of the stored records of label.
func (f *fixture) readKeptGroups(label string) map[model.TraceKey][]model.TraceKey {
	groups := map[model.TraceKey][]model.TraceKey{}
	query := registry.KeptQuery{Label: label, Before: model.TraceKey{Start: math.MaxInt64}, Limit: math.MaxInt}
	for shard := range model.Shard(registrytest.ShardCount) {
		traces, err := f.Client.ListKeptTraces(f.t.Context(), shard, query)
		require.NoError(f.t, err)
		for _, kept := range traces {
			keys := []registry.RecordKey{registry.GetKeptKey(f.GetState().Settings, kept)}
			records, err := f.Client.GetRecords(f.t.Context(), keys, registry.WithTraces)
			require.NoError(f.t, err)
			require.NotNil(f.t, records[0])
			groups[kept] = f.ReadGroup(records[0]).Members
		}
	}
	return groups
}

func TestPinnedTraceIsStoredOnceWithItsGroupAndChangesNoFlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flow, target, pinned := newTrace(0, 0, 2), newTrace(1, bucket-1, 0), newTrace(2, bucket, 0, 1)
		open, source := newTrace(3, 2*bucket+1, 0), newTrace(4, 9*bucket, 0, 2)
		f := startFixture(t, 1, newPipeline(1, []*trace{flow, target, pinned, open, source}))
		f.runUntil(2 * bucket)
		expectedTotals := f.getTotals()
		for _, requested := range []*trace{pinned, pinned, open} {
			require.True(t, f.pinTrace(requested))
		}
		f.RestartReplicas()
		f.runUntil(12 * bucket)
		require.False(t, f.pinTrace(target), "its spans are released")

		require.Equal(t, map[model.TraceKey][]model.TraceKey{
			pinned.TraceKey: {pinned.TraceKey, target.TraceKey, source.TraceKey}, open.TraceKey: {open.TraceKey},
		}, f.readKeptGroups(registry.PinnedLabel))
		expectedTotals.KeptCount = 4
		require.Equal(t, expectedTotals, f.getTotals())
		require.Len(t, f.readGroups(), 1)

		f.EditState(func(state *state.State) { state.Expiry.Horizon = origin + 2*bucket })
		f.WaitUntil("the bucket expires", func() bool {
			return min(f.GetSummary(0).ExpiredBefore, f.GetSummary(1).ExpiredBefore) == origin+2*bucket
		})
		require.Len(t, f.readKeptGroups(registry.PinnedLabel), 1)
		memberships, err := f.Client.FindTrace(t.Context(), pinned.ID, target.ID, open.ID)
		require.NoError(t, err)
		require.Len(t, memberships, 1)
		require.True(t, memberships[0].IsKept && !memberships[0].IsRepresentative)
	})
}

func TestPinnedLateSpansAreFoundInEveryBucketAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, 1, newPipeline(1, nil))
		var expected []registry.LatePart
		for index := range 40 {
			part := registry.LatePart{Trace: newTrace(index%8, model.Time(index/8)*bucket, 0).TraceKey, Data: []byte{1}}
			if part.Trace.ID == makeID(3) {
				part.Data = make([]byte, 1<<20)
				expected = append(expected, part)
			}
			require.NoError(t, f.Client.PinLateSpans(t.Context(), part))
		}
		readParts := func() (parts []registry.LatePart) {
			require.NoError(t, f.Client.VisitLateParts(t.Context(), makeID(3), func(part registry.LatePart) error {
				parts = append(parts, part)
				return nil
			}))
			return parts
		}
		require.Equal(t, expected, readParts())
		f.runUntil(4 * bucket)
		f.EditState(func(state *state.State) { state.Expiry.Horizon = origin + 2*bucket })
		f.WaitUntil("two parts expire", func() bool { return len(readParts()) == 3 })
	})
}

package eraser_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp/erasure"
	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/store/registry/registrytest"
	"flowdedup/internal/store/search"
)

// storedCopy is a representative with the given spans.
type storedCopy struct {
	window model.TraceKey
	data   []byte
}

// newID returns the trace ID with the given index among those whose pinned late spans are in shard 0.
func newID(index int) model.TraceID {
	for number := uint64(1 << 20); ; number++ {
		if id := otlptest.NewTraceID(number); id.GetPartition(registrytest.ShardCount) == 0 {
			if index--; index < 0 {
				return id
			}
		}
	}
}

func encodeSpan(id model.TraceID, user int) []byte {
	attribute := otlptest.EncodeAttribute(9, "user", otlptest.EncodeString(1, formatUser(user)))
	return otlptest.EncodeRequest(
		otlptest.EncodeField(2, otlptest.EncodeField(1, id[:]), otlptest.EncodeString(2, "12345678"), attribute))
}

// storeCopies stores copies, which opened in the next bucket, in one pack. Their records are in the same order.
func (f *fixture) storeCopies(copies ...storedCopy) {
	starts := model.TimeRange{From: f.next, To: f.next + bucket}
	report := &model.Report{Partitions: []model.Partition{0, 1}, Range: starts}
	for index, stored := range copies {
		claim := model.Claim{Fingerprint: model.Fingerprint{byte(index + 1)}, Trace: stored.window, TraceCount: 1}
		report.Claims = append(report.Claims, claim)
	}
	f.next += bucket
	f.Time.Store(int64(f.next))
	_, err := f.Client.SubmitReport(f.t.Context(), 0, report)
	require.NoError(f.t, err)
	tasks, claims := f.listTasks(registry.IncompleteClaims)
	writer := f.getLeader().NewWriter(f.next, tasks...)
	for _, claim := range claims {
		location := writer.PutTrace(nil, copies[claim.Record.Fingerprint[0]-1].data)
		writer.PutRepresentative(registry.Representative{
			Record: claim.Record, Trace: registry.StoredTrace{TraceKey: claim.Trace, Location: location}, Shape: []byte("shape"),
		})
	}
	require.NoError(f.t, writer.Commit(f.t.Context(), registry.Outcome{Finished: tasks}))
	f.advanceCursor()
}

// pinLateSpan pins a late span of window that has user.
func (f *fixture) pinLateSpan(window model.TraceKey, user int) {
	arrivals := model.TimeRange{From: window.Start + registrytest.Window, To: window.Start + bucket}
	part := registry.LatePart{Trace: window, Arrivals: arrivals, Data: encodeSpan(window.ID, user)}
	require.NoError(f.t, f.Client.PinLateSpans(f.t.Context(), part))
}

// listUsers returns those of the users below 10 that the files still have.
func (f *fixture) listUsers() (users []int) {
	for user := range 10 {
		if f.countFiles(user) > 0 {
			users = append(users, user)
		}
	}
	return users
}

func TestErasureRewritesOnlyTheSelectedWindowOfAnIDAndItsLateSpans(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, 0)
		first, neighbour := model.TraceKey{ID: newID(0), Start: f.next}, model.TraceKey{ID: newID(1), Start: f.next}
		f.storeCopies(storedCopy{first, encodeSpan(first.ID, 1)}, storedCopy{neighbour, encodeSpan(neighbour.ID, 0)})
		f.pinLateSpan(first, 2)
		second := model.TraceKey{ID: first.ID, Start: f.next}
		f.storeCopies(storedCopy{second, encodeSpan(second.ID, 0)})
		f.pinLateSpan(second, 3)
		f.advanceCursor()
		require.Equal(t, []int{0, 1, 2, 3}, f.listUsers())
		f.requireErasure(0)
		require.Equal(t, []int{1, 2}, f.listUsers())
		for window, expected := range map[model.TraceKey]bool{first: false, second: true} {
			match, err := f.Client.MatchStoredWindow(t.Context(), window, erasure.NewSet(f.GetState().Erasures.List))
			require.NoError(t, err)
			require.Equal(t, registry.StoredMatch{IsStored: true, IsErased: expected, HasContent: !expected}, match)
		}
	})
}

func TestErasureWaitsForTheWindowsThatItSelectsByLateSpans(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, 0)
		window, other := model.TraceKey{ID: newID(0), Start: f.next}, model.TraceKey{ID: newID(1), Start: f.next}
		f.storeCopies(storedCopy{window, encodeSpan(window.ID, 1)}, storedCopy{other, encodeSpan(other.ID, 2)})
		f.pinLateSpan(window, 0)
		f.pinLateSpan(window, 3)
		var pinned []model.TraceKey
		require.NoError(t, f.Client.VisitPinnedWindows(t.Context(), func(page []model.TraceKey) error {
			pinned = append(pinned, page...)
			return nil
		}))
		require.Equal(t, []model.TraceKey{window}, slices.Compact(pinned))

		f.addErasure(0, true)
		setSearch := func(search model.LateSearch, windows ...model.TraceKey) {
			f.EditState(func(current *state.State) {
				changed := *current.Erasures.List[0]
				changed.Search, changed.Windows = &search, windows
				current.Erasures = &model.Erasures{List: []*model.Erasure{&changed}, LastNumber: 1}
			})
		}
		setSearch(model.LateSearch{})
		f.advanceCursor()
		time.Sleep(time.Minute)
		require.Equal(t, []int{0, 1, 2, 3}, f.listUsers())
		setSearch(model.LateSearch{HasCheckedStore: true}, window)
		for _, group := range f.ReadGroups(registry.WithTraces) {
			require.Equal(t, group.Representative == other, bytes.Contains(group.Traces[0], []byte("<user")))
		}
		f.WaitUntil("every replica is purged", f.isPurged)
		require.Equal(t, []int{2}, f.listUsers())
	})
}

func TestCopyWithoutContentDoesNotHideAnotherFromTheIndex(t *testing.T) {
	for erasedIndex := range 2 {
		t.Run(fmt.Sprint("copy ", erasedIndex), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := startFixture(t, 0)
				window := model.TraceKey{ID: newID(0), Start: f.next}
				copies := slices.Repeat([]storedCopy{{window, encodeSpan(window.ID, userCount)}}, 2)
				copies[erasedIndex].data = erasure.RemoveContent(copies[erasedIndex].data)
				f.storeCopies(copies...)
				f.storeBucket(1000, false)
				f.storeBucket(24, false)
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				recent := search.NewRecentTerms(func() int { return 0 })
				require.ErrorIs(t, search.RunIndexer(ctx, f.getLeader(), f, recent), context.DeadlineExceeded)
				f.requireErasure(userCount)
			})
		})
	}
}

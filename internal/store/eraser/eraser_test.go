package eraser_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/consensus/consensustest"
	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp/compact"
	"flowdedup/internal/otlp/erasure"
	"flowdedup/internal/otlp/filter"
	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/otlp/wire"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/eraser"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/store/registry/registrytest"
	"flowdedup/internal/store/search"
	"flowdedup/internal/testkit/simhost"
)

const bucket, userCount = registrytest.Bucket, 40

// storedTrace is a representative in shard 0.
type storedTrace struct {
	user     int
	links    []model.TraceID
	expected []byte
}

type fixture struct {
	registrytest.Cluster
	*rand.Rand
	t       *testing.T
	shards  map[model.NodeID]*registry.Shard
	erasers map[model.NodeID]*eraser.Service
	traces  map[model.TraceKey]*storedTrace
	// next is the start of the next bucket.
	next model.Time
	// beforeStep, unless nil, is called before each step of an eraser's reads.
	beforeStep atomic.Pointer[func()]
}

// stepContext calls fixture.beforeStep, because a read checks its context at each step.
type stepContext struct {
	context.Context
	f *fixture
}

func (c stepContext) Err() error {
	if beforeStep := c.f.beforeStep.Load(); beforeStep != nil {
		(*beforeStep)()
	}
	return c.Context.Err()
}

func startFixture(t *testing.T, seed uint64) *fixture {
	f := &fixture{
		Rand: rand.New(rand.NewPCG(seed, 0)), t: t, next: registrytest.Origin, traces: map[model.TraceKey]*storedTrace{},
		shards: map[model.NodeID]*registry.Shard{}, erasers: map[model.NodeID]*eraser.Service{},
	}
	f.Start(t, seed, func(instance *consensustest.Instance, service *registry.Service) {
		search.Serve(service)
		worker := eraser.New(service, registry.NewClient(instance.Transport, f), f, slog.New(slog.DiscardHandler))
		instance.Go(func(ctx context.Context) error { return worker.Run(stepContext{ctx, f}) })
		f.shards[instance.Process.Node], f.erasers[instance.Process.Node] = service.ListShards()[0], worker
	})
	return f
}

func (f *fixture) getLeader() *registry.Shard {
	isSettled := func(node *consensustest.Node) bool { return node.GetStatus(consensus.GetShardGroup(0)).IsSettled }
	f.WaitUntil("the preferred node leads", func() bool { return isSettled(f.Nodes[0]) })
	f.GetSummary(0) // The leader's snapshots then have every earlier command.
	return f.shards[f.Nodes[0].Node]
}

func formatUser(user int) string { return fmt.Sprintf("<user %d>", user) }

// putTrace writes a trace in one of the stored forms. The user is in its resource, which traces of one pack can share.
func (f *fixture) putTrace(w *registry.Writer, id model.TraceID, trace *storedTrace, form int) registry.Location {
	fields := otlptest.EncodeAttribute(1, "user", otlptest.EncodeString(1, formatUser(trace.user)))
	if form == 1 {
		fields = append(fields, otlptest.EncodeAttribute(1, "pod", otlptest.EncodeString(1, strings.Repeat("p", 600)))...)
	}
	resource := otlptest.EncodeResource("shop", fields)
	span := slices.Concat(otlptest.EncodeField(1, id[:]), otlptest.EncodeString(2, "12345678"),
		otlptest.EncodeAttribute(9, "body", otlptest.EncodeString(1, strings.Repeat("b", 1+f.IntN(300)))))
	trace.expected = otlptest.EncodeField(1, resource, otlptest.EncodeField(2, otlptest.EncodeField(2, span)))
	switch form {
	case 2:
		var builder compact.Builder
		builder.SetContext(resource, nil)
		builder.AddSpan(nil, nil, span)
		return w.PutCompactTrace(trace.links, id, []compact.Fragment{builder.Fragment})
	case 3: // Only the last part of a trace of 5 MiB has the user.
		name := otlptest.EncodeString(5, strings.Repeat("n", 1<<20))
		part := otlptest.EncodeRequest(otlptest.EncodeField(2, otlptest.EncodeField(1, id[:]), name))
		trace.expected = append(bytes.Repeat(part, 5), trace.expected...)
	}
	return w.PutTrace(trace.links, trace.expected)
}

// storeBucket stores count traces in one pack. With hasDeadBytes, a trace of each user is also
// in that pack without a reference, and in the pack of a rejected command.
func (f *fixture) storeBucket(count int, hasDeadBytes bool) {
	ctx, partitions, start, leader := f.t.Context(), []model.Partition{0, 1}, f.next, f.getLeader()
	f.next += bucket
	f.Time.Store(int64(f.next))
	report := &model.Report{Partitions: partitions, Range: model.TimeRange{From: start, To: f.next}}
	for range count {
		key := model.TraceKey{Start: start + model.Time(f.IntN(1000)), ID: otlptest.NewTraceID(uint64(len(f.traces) + 1))}
		f.traces[key] = &storedTrace{user: f.IntN(userCount), links: []model.TraceID{{1}, {2}}[:f.IntN(3)]}
		report.Claims = append(report.Claims, model.Claim{Fingerprint: model.Fingerprint(key.ID), Trace: key, TraceCount: 1})
	}
	_, err := f.Client.SubmitReport(ctx, 0, report)
	require.NoError(f.t, err)
	tasks, claims := f.listTasks(registry.IncompleteClaims)
	writer, rejected := leader.NewWriter(f.next, tasks...), leader.NewWriter(f.next, tasks...)
	deadIndex := []int{0, count}[f.IntN(2)]
	for index := 0; index <= count; index++ {
		for user := 0; user < userCount && hasDeadBytes && index == deadIndex; user++ {
			f.putTrace(writer, model.TraceID{9}, &storedTrace{user: user}, 2)
			f.putTrace(rejected, model.TraceID{9}, &storedTrace{user: user}, 0)
		}
		if index < count {
			key, form := claims[index].Trace, []int{f.IntN(3), 0}[(index+1)/count]
			if count > 1000 && index%1000 == 0 {
				form, f.traces[key].user = 3, index/1000
			}
			location := f.putTrace(writer, key.ID, f.traces[key], form)
			writer.PutRepresentative(registry.Representative{
				Record: claims[index].Record, Trace: registry.StoredTrace{TraceKey: key, Location: location},
				Shape: []byte("shape"),
			})
		}
	}
	require.NoError(f.t, writer.Commit(ctx, registry.Outcome{Finished: tasks}))
	require.ErrorContains(f.t, rejected.Commit(ctx, registry.Outcome{}), "already finished")
}

func (f *fixture) listTasks(queue registry.Queue) (ids []registry.TaskID, members []registry.Member) {
	require.NoError(f.t, f.getLeader().Read(func(snapshot *registry.Snapshot) {
		for _, task := range snapshot.ListTasks(queue, math.MaxInt64, math.MaxInt32) {
			ids, members = append(ids, task.ID), append(members, task.Members...)
		}
	}))
	return ids, members
}

// advanceCursor finishes all tasks, and lets more than a window and a lookback pass.
func (f *fixture) advanceCursor() {
	passed := model.TimeRange{From: f.next, To: f.next + 3*bucket}
	f.next = passed.To
	f.Time.Store(int64(f.next))
	_, err := f.Client.SubmitReport(f.t.Context(), 0, &model.Report{Partitions: []model.Partition{0, 1}, Range: passed})
	require.NoError(f.t, err)
	ids, _ := f.listTasks(registry.IncompleteRepresentatives)
	links := &registry.LinkUpdate{Version: f.GetSummary(0).LinkVersion, Activated: ids, Cursor: f.next}
	outcome := registry.Outcome{Links: links}
	for _, id := range ids {
		outcome.Finished = append(outcome.Finished, id.GetActivatedID())
	}
	require.NoError(f.t, f.getLeader().NewWriter(f.next).Commit(f.t.Context(), outcome))
}

// addErasure erases the traces of user, by a filter or by their IDs.
func (f *fixture) addErasure(user int, usesFilter bool) {
	added := &model.Erasure{Time: f.next}
	if usesFilter {
		added.Filter, _ = filter.Conceal(fmt.Sprintf("{ .user = %q }", formatUser(user)))
	}
	for key, trace := range f.traces {
		if trace.user == user {
			trace.expected = erasure.RemoveContent(trace.expected)
			if !usesFilter {
				added.TraceIDs = append(added.TraceIDs, key.ID)
			}
		}
	}
	f.EditState(func(current *state.State) {
		list := append(slices.Clone(current.Erasures.ListErasures()), added)
		added.Number, added.WrittenBefore = uint64(len(list)), f.next+1
		current.Erasures = &model.Erasures{List: list, LastNumber: added.Number}
	})
}

func listSpans(data []byte) (spans []string) {
	for iterator := wire.NewSpanIterator(data); iterator.ReadSpan(); {
		spans = append(spans, string(iterator.GetContext().Resource)+string(iterator.GetSpan()))
	}
	return spans
}

func (f *fixture) requireTraces() {
	groups := f.ReadGroups(registry.WithTraces)
	require.Len(f.t, groups, len(f.traces))
	var keys []model.TraceKey
	for _, group := range groups {
		keys = append(keys, group.Representative)
		var spans []string
		require.NoError(f.t, f.Client.VisitTraces(f.t.Context(), group.Record, func(trace stored.Trace) error {
			return trace.VisitStoredParts(1<<20, func(part []byte) error {
				spans = append(spans, listSpans(part)...)
				return nil
			})
		}))
		trace := f.traces[group.Representative]
		require.True(f.t, slices.Equal(listSpans(trace.expected), spans),
			"trace %s of user %d", group.Representative.ID, trace.user)
		require.Equal(f.t, "shape", string(group.Shape))
	}
	require.NoError(f.t, f.getLeader().Read(func(snapshot *registry.Snapshot) {
		var locations []registry.Location
		for _, placements := range snapshot.LookupWindows(keys) {
			locations = append(locations, placements.ListLocations()...)
		}
		for index, links := range snapshot.ListLinkTargets(locations, math.MaxInt) {
			require.True(f.t, slices.Equal(f.traces[keys[index]].links, links))
		}
	}))
}

// countFiles returns the number of the files that have user, after a power cut.
func (f *fixture) countFiles(user int) (count int) {
	for _, node := range f.Nodes[:registrytest.ReplicaCount] {
		disk := node.Machine.CloneSyncedFiles()
		names, err := disk.List("/raft/pebble")
		require.NoError(f.t, err)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return path.Ext(name) != ".rows" }) {
			file, err := disk.Open("/raft/pebble/" + name)
			require.NoError(f.t, err)
			content, err := io.ReadAll(file)
			require.NoError(f.t, err)
			_, _ = raftstore.VisitRows(slices.Clone(content), func(_, compressed []byte, _ int) { // A crash cuts the last.
				block, _ := s2.Decode(nil, compressed)
				content = append(content, block...)
			})
			count += min(bytes.Count(content, []byte(formatUser(user))), 1)
		}
	}
	return count
}

func (f *fixture) isPurged() bool {
	return !slices.ContainsFunc(f.Nodes, func(node *consensustest.Node) bool {
		progress, err := f.erasers[node.Node].ListProgress()
		return err != nil || progress[0].PurgedNumber < f.GetState().Erasures.LastNumber
	})
}

func TestErasuresSurvivePowerCutsAndLeaveNoUnusedBytes(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runErasures(startFixture(t, seed), int(seed%2)) })
		})
	}
}

// runErasures erases two users: filteredUser by a filter, and the other by IDs.
func runErasures(f *fixture, filteredUser int) {
	f.storeBucket(1024, false) // These fill one segment of the search index.
	for user := range 2 {
		f.storeBucket(1+f.IntN(5), true)
		f.storeBucket(1+f.IntN(50), false)
		require.Positive(f.t, f.countFiles(user))
		f.addErasure(user, user == filteredUser)
		// The index is built while the reads hide the user.
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
		recent := search.NewRecentTerms(func() int { return 0 })
		require.ErrorIs(f.t, search.RunIndexer(ctx, f.getLeader(), f, recent), context.DeadlineExceeded)
		cancel()
		f.requireTraces()
		f.advanceCursor()
		for _, node := range f.Nodes {
			node.Machine.SetLink(simhost.Link{Delay: 25 * time.Millisecond}) // The power cuts then hit every step.
		}
		for crashCount := 0; crashCount < 6 && !f.isPurged(); crashCount++ {
			time.Sleep(time.Duration(f.IntN(2500)) * time.Millisecond)
			node := f.Nodes[f.IntN(registrytest.ReplicaCount)]
			node.Crash()
			time.Sleep(time.Duration(f.IntN(2500)) * time.Millisecond)
			node.Start()
		}
		f.WaitUntil("every replica is purged", f.isPurged)
		require.Zero(f.t, f.countFiles(user))
		f.requireTraces()
	}
	query := search.Query{Filter: `{ .user = "<user 39>" }`, Before: model.TraceKey{Start: f.next}, Limit: 1}
	matches, err := search.ListMatches(f.t.Context(), f.Client, 0, query, func() {})
	require.NoError(f.t, err)
	require.Len(f.t, matches, 1)
}

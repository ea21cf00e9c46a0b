package search

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/consensus/consensustest"
	"flowdedup/internal/otlp/filter"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/store/registry/registrytest"
)

const origin, bucket = registrytest.Origin, registrytest.Bucket

// fixture stores representatives in shard 0.
type fixture struct {
	registrytest.Cluster
	t      testing.TB
	leader *registry.Shard
	traces map[model.TraceKey][]byte
	// terms has room for about half of a segment, so the indexer reads the other traces.
	terms TermCollector
}

func startFixture(t testing.TB) *fixture {
	f, shards := &fixture{t: t, traces: map[model.TraceKey][]byte{}}, map[model.NodeID]*registry.Shard{}
	f.Start(t, 1, func(instance *consensustest.Instance, service *registry.Service) {
		Serve(service)
		shards[instance.Process.Node] = service.ListShards()[0]
	})
	group := consensus.GetShardGroup(0)
	f.WaitUntil("the preferred node leads", func() bool { return f.Nodes[0].GetStatus(group).IsSettled })
	f.leader = shards[f.Nodes[0].Node]
	f.terms.Recent = NewRecentTerms(func() int { return segmentLength / 2 * traceOverhead })
	return f
}

// buildTrace has a unique payment, and one of 50 merchants. Trace 70 has over 4 MiB.
func (f *fixture) buildTrace(number int) []byte {
	traces := ptrace.NewTraces()
	spans := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
	for index := 0; number == 70 && index < 5; index++ {
		spans.AppendEmpty().SetName(strings.Repeat("x", 1<<20))
	}
	span := spans.AppendEmpty()
	span.SetName(fmt.Sprint("step", number%3))
	span.Attributes().PutStr("payment", fmt.Sprint("p", number))
	span.Attributes().PutInt("merchant", int64(number%50))
	data, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	require.NoError(f.t, err)
	return data
}

// storeBucket stores count traces, whose window starts are not in order, and seals the bucket at start.
func (f *fixture) storeBucket(start model.Time, count int) {
	ctx, partitions := f.t.Context(), []model.Partition{0, 1}
	f.Time.Store(int64(start + bucket))
	report := &model.Report{Partitions: partitions, Range: model.TimeRange{From: start, To: start + registrytest.Interval}}
	for number := len(f.traces); len(report.Claims) < count; number++ {
		trace := model.TraceKey{Start: start + model.Time(model.MixBits(uint64(number))%1000)}
		binary.BigEndian.PutUint64(trace.ID[8:], uint64(number)+1)
		f.traces[trace] = f.buildTrace(number)
		claim := model.Claim{Fingerprint: model.Fingerprint(trace.ID), IsComplete: true, Trace: trace, TraceCount: 1}
		report.Claims = append(report.Claims, claim)
	}
	rest := &model.Report{Partitions: partitions, Range: model.TimeRange{From: origin, To: start + bucket}}
	for _, next := range []*model.Report{report, rest} {
		_, err := f.Client.SubmitReport(ctx, 0, next)
		require.NoError(f.t, err)
	}
	ids, claims := f.listTasks(registry.CompleteClaims)
	writer := f.leader.NewWriter(start+bucket, ids...)
	for _, claim := range claims {
		trace := registry.StoredTrace{TraceKey: claim.Trace, Location: writer.PutTrace(nil, f.traces[claim.Trace])}
		if f.terms.HasRoom() {
			f.terms.AddTrace(claim.Trace, f.traces[claim.Trace])
		}
		writer.PutRepresentative(registry.Representative{Record: claim.Record, Trace: trace, IsComplete: true})
	}
	require.NoError(f.t, writer.Commit(ctx, registry.Outcome{Finished: ids}))
	ids, _ = f.listTasks(registry.CompleteRepresentatives)
	outcome := registry.Outcome{
		Links: &registry.LinkUpdate{Version: f.GetSummary(0).LinkVersion, Activated: ids, Cursor: start + bucket},
	}
	for _, id := range ids {
		outcome.Finished = append(outcome.Finished, id.GetActivatedID())
	}
	require.NoError(f.t, f.leader.NewWriter(start+bucket).Commit(ctx, outcome))
}

func (f *fixture) listTasks(queue registry.Queue) (ids []registry.TaskID, members []registry.Member) {
	f.GetSummary(0) // The leader's snapshots then have every earlier command.
	require.NoError(f.t, f.leader.Read(func(snapshot *registry.Snapshot) {
		for _, task := range snapshot.ListTasks(queue, 2*origin, 1<<30) {
			ids, members = append(ids, task.ID), append(members, task.Members...)
		}
	}))
	return ids, members
}

// runIndexer returns the number of segments once the indexer has caught up.
func (f *fixture) runIndexer() (segmentCount int) {
	ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Second)
	defer cancel()
	require.ErrorIs(f.t, RunIndexer(ctx, f.leader, f, f.terms.Recent), context.DeadlineExceeded)
	require.NoError(f.t, f.leader.Read(func(snapshot *registry.Snapshot) {
		segmentCount = len(snapshot.ListSearchSegments(math.MaxUint64, math.MaxInt))
	}))
	return segmentCount
}

// listMatches reads all pages of query.
func (f *fixture) listMatches(query Query) (all []model.TraceKey) {
	for {
		matches, err := ListMatches(f.t.Context(), f.Client, 0, query, func() {})
		require.NoError(f.t, err)
		all = append(all, matches...)
		if len(matches) < query.Limit {
			return all
		}
		query.Before = all[len(all)-1]
	}
}

func (f *fixture) requireMatches(starts model.TimeRange) {
	for _, text := range []string{
		`{}`, `{ span.payment = "p70" }`, `{ .payment = "p2900" || .payment = "p1030" }`, `{ .payment = "none" }`,
		`{ span.merchant = 7 && name = "step1" }`, `{ span.payment =~ "p1.*7" }`, `{ resource.merchant = 7.0 }`,
	} {
		parsed, err := filter.Parse(text)
		require.NoError(f.t, err)
		var expected []model.TraceKey
		set := filter.NewSet(parsed)
		for trace, data := range f.traces {
			if starts.Contains(trace.Start) && set.MatchTraces(data) != 0 {
				expected = append(expected, trace)
			}
		}
		slices.SortFunc(expected, CompareNewestFirst)
		query := Query{Filter: text, Limit: max(len(expected)/4, 1)}
		query.Oldest.Start, query.Before.Start = starts.From, starts.To
		require.Equal(f.t, expected, f.listMatches(query), text)
	}
}

func TestSearchAgreesWithAScanBeforeAndAfterIndexingAndExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, always := startFixture(t), model.TimeRange{To: math.MaxInt64}
		f.storeBucket(origin, 1500)
		require.Equal(t, 1, f.runIndexer())
		for index := range model.Time(3) {
			f.storeBucket(origin+(1+index)*bucket, 700)
		}
		f.requireMatches(always)
		require.Equal(t, 3, f.runIndexer())
		f.requireMatches(always)
		f.requireMatches(model.TimeRange{From: origin + 300, To: origin + 2*bucket + 500})

		require.NoError(t, f.leader.ExpireBuckets(t.Context(), origin+2*bucket))
		maps.DeleteFunc(f.traces, func(trace model.TraceKey, _ []byte) bool { return trace.Start < origin+2*bucket })
		require.Equal(t, 2, f.runIndexer())
		f.requireMatches(always)
	})
}

func TestTermsOfTracesThatAreNeverCommittedAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		for start := origin; f.terms.HasRoom(); start++ {
			f.terms.AddTrace(model.TraceKey{Start: start}, f.buildTrace(0))
		}
		for index := range model.Time(2) {
			f.storeBucket(origin+index*bucket, segmentLength)
			f.runIndexer()
		}
		require.True(t, f.terms.HasRoom())
		f.requireMatches(model.TimeRange{To: math.MaxInt64})
	})
}

func TestPagesSelectTheGroupsOfATermAndFewOthers(t *testing.T) {
	const termCount = 50_000
	builder := new(pageBuilder)
	for number := range uint64(termCount) {
		builder.addTerm(term(model.MixBits(number)), int(number%64))
	}
	pages, falseCount := builder.buildPages(), 0
	for number := range uint64(2 * termCount) {
		sought := term(model.MixBits(number))
		groups := findGroups(pages[selectPage(sought, len(pages))], sought)
		if number < termCount {
			require.NotZero(t, groups>>(number%64)&1)
		} else if groups != 0 {
			falseCount++
		}
	}
	require.Less(t, falseCount, termCount/200)

	for number := range uint64(maxEntryCount) {
		builder.addTerm(term(model.MixBits(number+termCount)), 3)
	}
	require.EqualValues(t, 1<<3, builder.unindexed)
}

func TestOverduePagesEndAfterOneTraceAndTogetherEvaluateEachOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		f.storeBucket(origin, segmentLength+60)
		require.Equal(t, 1, f.runIndexer())
		request := pageRequest{Query: Query{Filter: `{}`, Before: model.TraceKey{Start: math.MaxInt64}, Limit: math.MaxInt}}
		var matches []model.TraceKey
		for len(matches) == 0 || request.End > 0 {
			// Only the pages around the end of the segment are overdue.
			isOverdue := len(matches) < 100
			require.NoError(t, f.leader.ReadUnerased(t.Context(), func(snapshot *registry.Snapshot) {
				for isOverdue && !snapshot.IsPastDeadline() {
					time.Sleep(100 * time.Millisecond)
				}
				result := scanPage(snapshot, request)
				require.Equal(t, isOverdue, len(result.Matches) == 1)
				matches, request.End = append(matches, result.Matches...), result.End
			}))
		}
		require.ElementsMatch(t, slices.Collect(maps.Keys(f.traces)), matches)
	})
}

func TestFewAdditionsAreIndexedOnceTheirBucketHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		ctx, cancel := context.WithCancel(t.Context())
		go func() { _ = RunIndexer(ctx, f.leader, f, f.terms.Recent) }()
		for index, count := range []int{3, segmentLength + 5, 1, 40} {
			time.Sleep(time.Second)
			f.storeBucket(origin+model.Time(index)*bucket, count)
		}
		time.Sleep(time.Second)
		require.NoError(t, f.leader.Read(func(snapshot *registry.Snapshot) {
			require.EqualValues(t, len(f.traces), findFirstUnindexed(snapshot))
		}))
		cancel()
		f.storeBucket(origin+4*bucket, 7)
		f.requireMatches(model.TimeRange{To: math.MaxInt64})
	})
}

func TestLostBlockFailsOnlyTheSearchesOfItsRangeAndStopsNoIndexing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		f.terms.Recent = NewRecentTerms(func() int { return 0 })
		f.storeBucket(origin, 60)
		time.Sleep(time.Second)
		f.LoseBlocks(200, func() bool { return true })
		f.storeBucket(origin+bucket, 2*segmentLength)
		require.Equal(t, 2, f.runIndexer())
		f.requireMatches(model.TimeRange{From: origin + bucket, To: math.MaxInt64})

		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		query := Query{Filter: `{ span.payment = "p7" }`, Before: model.TraceKey{Start: math.MaxInt64}, Limit: 1}
		_, err := ListMatches(ctx, f.Client, 0, query, func() {})
		require.Error(t, err)
	})
}

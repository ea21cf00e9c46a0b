package materialize_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// makeTopic returns traceCount repeats, numbered from first, that open at offset. They are messages, each of which is
// in two overlapping batches of 100, and the consumers of those batches.
func makeTopic(first, traceCount int, offset model.Time) (traces []*trace) {
	for index := range traceCount {
		var messages []int
		for message := max(index-100, 0); index%50 == 49 && message < index; message++ {
			if message%50 != 49 {
				messages = append(messages, first+message)
			}
		}
		traces = append(traces, newTrace(first+index, offset, 0, messages...))
	}
	return traces
}

// findDistances returns the number of links from representative to each trace that is connected to it.
func findDistances(edges map[*trace][]*trace, representative *trace) map[model.TraceKey]int {
	distances := map[model.TraceKey]int{representative.TraceKey: 0}
	for queue := []*trace{representative}; len(queue) > 0; queue = queue[1:] {
		for _, next := range edges[queue[0]] {
			if _, isReached := distances[next.TraceKey]; !isReached {
				distances[next.TraceKey], queue = distances[queue[0].TraceKey]+1, append(queue, next)
			}
		}
	}
	return distances
}

// checkGuaranteedMembers checks each group of a pipeline whose traces are all within one lookback. It returns the
// number of members that are over two links away, in the groups that connect more than 1,000 traces.
func (f *fixture) checkGuaranteedMembers() (furtherCount int) {
	edges, groups := listEdges(f.pipeline.traces, func(_, _ *trace) bool { return true }), f.readGroups()
	for _, representative := range f.pipeline.traces {
		if representative.flow == 0 {
			continue
		}
		group, distances := groups[representative.TraceKey], findDistances(edges, representative)
		members := makeSet(group.Members)
		require.Equal(f.t, len(members) < len(distances), group.IsTruncated)
		for key, distance := range distances {
			isGuaranteed := distance <= 1 || len(distances) <= 1000 || distance == 2 && len(members) < 1000
			require.True(f.t, members[key] || !isGuaranteed, "a group of %d lacks distance %d", len(members), distance)
			if members[key] && distance > 2 && len(distances) > 1000 {
				furtherCount++
			}
		}
	}
	return furtherCount
}

func TestLargeGroupsTakeFurtherLinksOnlyFromTheBudget(t *testing.T) {
	for _, budget := range []int{1, 5000} {
		synctest.Test(t, func(t *testing.T) {
			const topicSize, flowCount = 10_000, 40
			traces := makeTopic(0, topicSize, 0)
			for flow := 1; flow <= flowCount; flow++ {
				traces[flow*233].flow = flow
			}
			p := newPipeline(1, traces)
			f := startFixture(t, 1, p)
			f.setLimits(100_000, budget)
			f.runUntil(bucket)
			furtherCount := f.checkGuaranteedMembers()
			require.LessOrEqual(t, furtherCount, budget)
			require.Greater(t, furtherCount, budget/2-1, "second links take the rest")
			require.EqualValues(t, flowCount, f.getTotals().TruncatedCount)
			require.LessOrEqual(t, p.fetchCount, flowCount*200+budget, "a measured trace is not fetched")
		})
	}
}

func TestSpentBudgetCutsOnlyGroupsOfOver1000Traces(t *testing.T) {
	for _, traceCount := range []int{1000, 1001} {
		synctest.Test(t, func(t *testing.T) {
			spending := makeTopic(10_000, 2000, 0)
			// The last trace has no consumer in a topic of 1,001.
			topic := makeTopic(0, traceCount, bucket-1)
			topic[traceCount-1].links = append(topic[traceCount-1].links, topic[traceCount-2].ID)
			topic[traceCount-1].links = slices.Compact(topic[traceCount-1].links)
			spending[0].flow, topic[0].flow = 2, 4
			f := startFixture(t, 1, newPipeline(1, append(spending, topic...)))
			f.setLimits(100_000, 1)
			f.runUntil(bucket)
			require.Equal(t, 1, f.checkGuaranteedMembers())
			require.Equal(t, traceCount > 1000, f.readGroups()[topic[0].TraceKey].IsTruncated)
		})
	}
}

func TestTruncatedGroupTakesLaterSecondLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Trace 0 is in the batches of 49 and 99. Each later trace is linked with one of those, or with message 1.
		traces := makeTopic(0, 2000, 0)
		traces[0].flow, traces[0].links = 2, []model.TraceID{makeID(5000)}
		traces[49].links, traces[1].links = append(traces[49].links, makeID(5001)), []model.TraceID{makeID(5002)}
		joined := []*trace{
			newTrace(5000, bucket, 0), newTrace(5001, bucket, 0), newTrace(5003, bucket, 0, 99),
			newTrace(5004, 2*bucket-1, 0, 5000),
		}
		excluded := []*trace{newTrace(5002, bucket, 0), newTrace(5005, bucket, 0, 1), newTrace(5006, bucket, 0, 5003)}
		f := startFixture(t, 1, newPipeline(1, slices.Concat(traces, joined, excluded)))
		f.setLimits(100_000, 1)
		f.runUntil(bucket)
		require.True(t, f.readGroups()[traces[0].TraceKey].IsTruncated)
		f.RestartReplicas()
		f.runUntil(2 * bucket)
		require.Equal(t, 1, f.checkGuaranteedMembers())
		members := f.readGroups()[traces[0].TraceKey].Members
		require.Subset(t, members, listKeys(joined...))
		for _, member := range listKeys(excluded...) {
			require.NotContains(t, members, member)
		}
		require.Equal(t, 1+3, f.GetSummary(0).Buckets[0].BudgetedCount, "the three later second links count too")
	})
}

func TestGroupOfAVersion5BucketKeepsItsFirst1000Members(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		traces := makeTopic(0, 2000, 0)
		traces[0].flow = 2
		f := startFixture(t, 1, newPipeline(1, traces))
		f.EditState(func(state *state.State) { state.Version6From = origin + 1 })
		f.setLimits(100_000, 1)
		f.runUntil(bucket)
		require.Equal(t, 1001, f.readGroups()[traces[0].TraceKey].MemberCount)
	})
}

// generateComponents returns random trees with further links, of sizes around 1,000, that open within one lookback.
func generateComponents(random *rand.Rand) (traces []*trace) {
	for _, size := range []int{30, 700, 1000, 1001, 1500, 2500} {
		first, hubCount := len(traces), 1+random.IntN(size)>>random.IntN(8)
		for index := range size {
			added := newTrace(first+index, model.Time(random.Int64N(int64(lookback))), 0)
			if random.IntN(size) < 5 {
				added.flow = first + index + 1
			}
			for range min(index, 1+random.IntN(8)/7) {
				source, target := added, traces[first+random.IntN(min(index, hubCount))]
				if random.IntN(2) == 0 {
					source, target = target, source
				}
				if !slices.Contains(source.links, target.ID) {
					source.links = append(source.links, target.ID)
				}
			}
			traces = append(traces, added)
		}
	}
	return traces
}

func TestRandomGroupsHaveTheirGuaranteedMembersWhateverTheBudget(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				p := newPipeline(seed, generateComponents(random))
				p.failureProbability = 0.002 * float64(seed%3)
				f := startFixture(t, seed, p)
				f.setLimits(100_000, 1+random.IntN(4000))
				for f.reported < origin+lookback {
					f.reportInterval()
					time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
					if random.IntN(5) == 0 {
						f.injectNodeFault(random)
					}
				}
				f.waitUntilIdle()
				f.checkGuaranteedMembers()
			})
		})
	}
}

package materialize_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/store/registry/registrytest"
)

var seedCount = flag.Uint64("seeds", 12, "number of seeds for TestGroupsCoverGuaranteedReach")

const randomDuration = 20 * bucket

// generateTraces returns a random link graph with reused trace IDs, late links and absent targets.
// Starts are multiples of half an interval, or next to one, so that ties and boundaries are common.
// Of the links between distant traces, one in farLinkOdds is kept.
func generateTraces(random *rand.Rand, farLinkOdds int) (traces []*trace) {
	const idCount = 90
	drawOffset := func(limit model.Time) model.Time {
		return model.Time(random.Int64N(int64(2*limit/interval)))*interval/2 + model.Time(random.IntN(5)/4)
	}
	for number := range idCount {
		for offset := drawOffset(randomDuration); offset < randomDuration; {
			t := newTrace(number, offset, 0)
			if random.IntN(3) == 0 {
				t.flow, t.isIncomplete = len(traces)+1, random.IntN(3) == 0
			}
			t.linkDelay = model.Time(random.IntN(2)) * (window - 1)
			traces, offset = append(traces, t), offset+window+lookback+1+drawOffset(lookback<<random.IntN(4))
		}
	}
	for linkCount := 0; linkCount < len(traces); {
		source, target := traces[random.IntN(len(traces))], traces[random.IntN(len(traces))]
		isFar := source.Start.Sub(target.Start).Abs() > (lookback + interval).Sub(0)
		if source.ID == target.ID || slices.Contains(source.links, target.ID) || (isFar && random.IntN(farLinkOdds) > 0) {
			continue
		}
		switch linkCount++; random.IntN(12) {
		case 0:
			source.lateLinks = append(source.lateLinks, target.ID)
		case 1:
			source.links = append(source.links, makeID(idCount+linkCount))
		default:
			source.links = append(source.links, target.ID)
		}
	}
	return traces
}

// listEdges joins each link with its target's latest window that opened at or before the source, and with the next one
// if that opens within a lookback of the source. It considers the windows that satisfy isKnown. traces is in order of
// start.
func listEdges(traces []*trace, isKnown func(source, target *trace) bool) map[*trace][]*trace {
	edges := map[*trace][]*trace{}
	for _, source := range traces {
		for _, id := range source.links {
			var latest, next *trace
			for _, target := range traces {
				switch {
				case target.ID != id || !isKnown(source, target):
				case target.Start <= source.Start:
					latest = target
				case next == nil && target.Start <= source.Start+lookback:
					next = target
				}
			}
			for _, target := range []*trace{latest, next} {
				if target != nil {
					edges[source], edges[target] = append(edges[source], target), append(edges[target], source)
				}
			}
		}
	}
	return edges
}

// findReach returns the ends of the paths from representative whose traces open before end, and at
// most maxAge before each earlier trace of the path.
func findReach(edges map[*trace][]*trace, representative *trace, maxAge, end model.Time) map[model.TraceKey]bool {
	type pathEnd struct {
		last   *trace
		newest model.Time
	}
	reach, isVisited := map[model.TraceKey]bool{}, map[pathEnd]bool{}
	var extendPath func(pathEnd)
	extendPath = func(path pathEnd) {
		if isVisited[path] || path.newest >= end || path.last.Start < path.newest-maxAge {
			return
		}
		reach[path.last.TraceKey], isVisited[path] = true, true
		for _, next := range edges[path.last] {
			extendPath(pathEnd{last: next, newest: max(path.newest, next.Start)})
		}
	}
	extendPath(pathEnd{last: representative, newest: representative.Start})
	return reach
}

// checkReach checks that each group has the guaranteed members whose paths opened before the
// cursor, and only members that links connect to it.
func (f *fixture) checkReach() (totals registry.Totals) {
	traces, cursor := f.pipeline.traces, f.getSealedTo()
	groups, isStored := f.readGroups(), map[model.TraceKey]bool{}
	for _, group := range groups {
		maps.Copy(isStored, makeSet(group.Members))
	}
	guaranteedEdges := listEdges(traces, func(_, _ *trace) bool { return true })
	// A dropped window is forgotten a lookback after it has closed, or later.
	allEdges := map[*trace][]*trace{}
	for maxAge := window + lookback; maxAge < randomDuration+lookback; maxAge += lookback {
		for t, neighbors := range listEdges(traces, func(source, target *trace) bool {
			return target.Start >= source.Start-maxAge || isStored[target.TraceKey]
		}) {
			allEdges[t] = append(allEdges[t], neighbors...)
		}
		// The archive can store a window after a link has found it forgotten.
		for t, neighbors := range listEdges(traces, func(source, target *trace) bool {
			return f.GetState().Archive != nil &&
				(target.Start >= source.Start-window-lookback || isStored[target.TraceKey] && target.Start < source.Start-maxAge)
		}) {
			allEdges[t] = append(allEdges[t], neighbors...)
		}
	}
	for _, t := range traces {
		if t.flow == 0 {
			continue
		}
		group := groups[t.TraceKey]
		members := makeSet(group.Members)
		for member := range findReach(guaranteedEdges, t, lookback, cursor) {
			require.True(f.t, members[member], "at %s the group of %v lacks %v", cursor, t.TraceKey, member)
		}
		require.Subset(f.t, findReach(allEdges, t, randomDuration, f.reported), members)
		require.False(f.t, group.Record != nil && group.IsTruncated)
		totals.Add(registry.Totals{
			TraceCount: 1, LinkedCount: uint64(max(len(members)-1, 0)), UnresolvedCount: int64(len(group.UnresolvedLinks)),
		})
	}
	return totals
}

func (f *fixture) injectNodeFault(random *rand.Rand) {
	f.World.Heal()
	switch node := f.Nodes[random.IntN(registrytest.ReplicaCount)]; random.IntN(3) {
	case 0:
		f.World.Isolate(node.Machine)
	case 1:
		node.Crash()
		node.Start()
	default:
		f.RestartReplicas()
	}
}

func TestGroupsCoverGuaranteedReach(t *testing.T) { testGuaranteedReach(t, origin) }

func TestGroupsCoverGuaranteedReachAcrossAnUpgrade(t *testing.T) {
	testGuaranteedReach(t, origin+randomDuration/2)
}

// testGuaranteedReach uses format version 5 for the reports before upgradeAt.
func testGuaranteedReach(t *testing.T, upgradeAt model.Time) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				p := newPipeline(seed, generateTraces(random, 4+8*int(seed%2)))
				p.failureProbability = 0.04 * float64(seed%3)
				f := startFixture(t, seed, p)
				for f.reported < origin+randomDuration {
					f.EditState(func(state *state.State) {
						if state.FormatVersion = model.FormatVersion5; f.reported >= upgradeAt {
							state.FormatVersion = model.FormatVersion6
						}
					})
					f.reportInterval()
					time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond)
					switch f.releaseData(); random.IntN(12) {
					case 0:
						f.injectNodeFault(random)
					case 1:
						f.checkReach()
					case 2, 3, 4:
						f.waitUntilIdle()
					}
				}
				f.waitUntilIdle()
				expected, actual := f.checkReach(), f.getTotals()
				require.Equal(t, expected.TraceCount, actual.CompleteCount+actual.IncompleteCount)
				actual.CompleteCount, actual.IncompleteCount = 0, 0
				require.Equal(t, expected, actual)
			})
		})
	}
}

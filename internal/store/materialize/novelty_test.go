package materialize_test

import (
	"cmp"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
	"flowdedup/test/knownissues"
)

// newFan returns a trace whose root has one child for each bit of children, which is also the number of its flow.
func newFan(number int, offset model.Time, children int) *trace {
	result := newTrace(number, offset, children)
	result.children = children
	return result
}

// verdict has the fields of a header that the novelty worker decides.
type verdict struct {
	novelty  registry.Novelty
	subsetOf model.Fingerprint
}

func (f *fixture) readVerdicts() map[model.TraceKey]verdict {
	verdicts := map[model.TraceKey]verdict{}
	for _, group := range f.ReadGroups(registry.WithTraces) {
		verdicts[group.Representative] = verdict{group.Novelty, group.SubsetOf}
	}
	return verdicts
}

// judgeByScan returns the verdict of each record of traces, which are results of newFan in order of start.
func judgeByScan(traces []*trace) map[model.TraceKey]verdict {
	verdicts, first, isClaimed := map[model.TraceKey]verdict{}, map[int]*trace{}, map[[2]int]bool{}
	for _, t := range traces {
		first[t.flow] = cmp.Or(first[t.flow], t)
		if claim := [2]int{t.flow, int(t.Start / bucket)}; !isClaimed[claim] {
			isClaimed[claim], verdicts[t.TraceKey] = true, verdict{novelty: registry.KnownFlow}
		}
	}
	for _, part := range first {
		result, size := verdict{novelty: registry.NewFlow}, bits.UintSize
		for _, whole := range first {
			wholeSize := bits.OnesCount(uint(whole.children))
			if whole != part && whole.Start <= part.Start && part.children&^whole.children == 0 &&
				cmp.Or(wholeSize-size, whole.getFingerprint().Compare(result.subsetOf)) < 0 {
				result, size = verdict{registry.SubsetFlow, whole.getFingerprint()}, wholeSize
			}
		}
		if !part.isIncomplete {
			verdicts[part.TraceKey] = result
		}
	}
	return verdicts
}

func generateFans(random *rand.Rand, end model.Time) (traces []*trace) {
	for offset := model.Time(0); offset < end; offset += model.Time(random.IntN(3) * 40) {
		added := newFan(len(traces), offset, 1+random.IntN(1<<9))
		if added.isIncomplete = added.flow%5 == 0; random.IntN(20) == 0 {
			newLargeTrace(added)
		}
		traces = append(traces, added)
	}
	return traces
}

func TestVerdictsAgreeWithAScanAndNeverChange(t *testing.T) {
	const end = 3 * bucket
	reporters := map[string]func(*fixture){
		"in order": (*fixture).reportInterval,
		"backlog":  func(f *fixture) { f.reportBacklog(int(end / interval)) },
		"slow shard": func(f *fixture) {
			f.shardDelay = 10 * time.Second
			f.reportInterval()
		},
		"restarts": func(f *fixture) {
			f.reportInterval()
			time.Sleep(time.Duration(f.reported/interval%5) * time.Second)
			f.releaseData()
			f.RestartReplicas()
		},
	}
	for name, report := range reporters {
		for seed, budget := range []int64{8 << 20, 10 << 10, 0} {
			t.Run(fmt.Sprint(name, " with a budget of ", budget), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					p := newPipeline(1, generateFans(rand.New(rand.NewPCG(uint64(seed), 1)), end))
					p.traceSize, p.shapeIndexBudget = 1<<30, budget
					f, expected := startFixture(t, 1, p), judgeByScan(p.traces)
					for f.reported < origin+end {
						report(f)
						for key, actual := range f.readVerdicts() {
							require.Contains(t, []verdict{expected[key], {novelty: registry.PendingFlow}}, actual)
						}
					}
					f.runUntil(end + bucket)
					require.Equal(t, expected, f.readVerdicts())
				})
			})
		}
	}
}

func TestVerdictAndSealingWaitForAnEarlierRecordOfAnotherShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		earlier, whole, torn := newFan(0, 0, 8), newLargeTrace(newFan(1, bucket, 7)), newFan(2, 2*bucket, 6)
		p := newPipeline(1, []*trace{earlier, whole, torn})
		p.traceSize, p.blockedID = 1<<30, whole.ID
		f := startFixture(t, 1, p)
		f.reportUntilDeadline(origin + 2*bucket)
		require.Equal(t, map[model.TraceKey]verdict{
			earlier.TraceKey: {novelty: registry.NewFlow}, torn.TraceKey: {novelty: registry.PendingFlow},
		}, f.readVerdicts())
		require.True(t, f.isSealed(origin))
		require.False(t, f.isSealed(origin+2*bucket))

		close(p.unblocked)
		f.waitUntilIdle()
		require.Equal(t, verdict{registry.SubsetFlow, whole.getFingerprint()}, f.readVerdicts()[torn.TraceKey])
		require.True(t, f.isSealed(origin+2*bucket))
	})
}

func TestLargeRecordOfAKnownFlowDelaysNoLaterVerdictOrBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, large, torn := newFan(0, 0, 7), newLargeTrace(newFan(1, bucket, 7)), newFan(2, 2*bucket, 6)
		p := newPipeline(1, []*trace{first, large, torn})
		p.traceSize, p.blockedID = 1<<30, large.ID
		f := startFixture(t, 1, p)
		f.reportUntilDeadline(origin + 2*bucket)
		require.Equal(t, verdict{registry.SubsetFlow, first.getFingerprint()}, f.readVerdicts()[torn.TraceKey])
		require.False(t, f.isSealed(origin+bucket))
		require.True(t, f.isSealed(origin+2*bucket))

		close(p.unblocked)
		f.waitUntilIdle()
		require.Equal(t, judgeByScan(p.traces), f.readVerdicts())
	})
}

func TestLargeRecordOfANeverSeenFlowDelaysNoUnrelatedVerdict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		large, unrelated := newLargeTrace(newFan(0, 0, 7)), newFan(1, bucket, 8)
		p := newPipeline(1, []*trace{large, unrelated})
		p.traceSize, p.blockedID = 1<<30, large.ID
		f := startFixture(t, 1, p)
		f.reportUntilDeadline(origin + bucket)
		var failure error
		if novelty := f.readVerdicts()[unrelated.TraceKey].novelty; novelty != registry.NewFlow {
			failure = fmt.Errorf("the later flow has novelty %d after its deadline", novelty)
		}
		knownissues.ExpectFailure(t, failure)
	})
}

func TestOnlyRetainedShapesContainAFlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const later = 40 * bucket
		recurring, ofExpired, ofRecurring := newFan(1, 0, 0b11100), newFan(3, later, 0b10000000), newFan(4, later, 0b100)
		f := startFixture(t, 1, newPipeline(1, []*trace{
			newFan(0, 0, 0b10000001), recurring, newFan(2, 3*bucket, 0b11100), ofExpired, ofRecurring,
			// These keep the index of shard 1 from being loaded again.
			newFan(5, 3*bucket, 0b100011), newFan(6, 3*bucket, 0b1000011),
		}))
		f.runUntil(6 * bucket)
		f.EditState(func(state *state.State) { state.Expiry.Horizon = origin + 2*bucket })
		time.Sleep(time.Minute)
		require.Equal(t, origin+2*bucket, f.GetSummary(1).ExpiredBefore)
		f.runUntil(later + bucket)
		verdicts := f.readVerdicts()
		require.Equal(t, verdict{novelty: registry.NewFlow}, verdicts[ofExpired.TraceKey])
		require.Equal(t, verdict{registry.SubsetFlow, recurring.getFingerprint()}, verdicts[ofRecurring.TraceKey])
	})
}

func TestFlowThatIsFirstSeenAtFormatVersion5IsJudgedInItsFirstRecordOfVersion6(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const upgrade = 2*bucket + interval
		marked := []*trace{newFan(0, 0, 7), newFan(1, 1, 6), newFan(2, 2*bucket, 7)}
		whole, part, torn := newFan(3, 3*bucket, 7), newFan(4, 3*bucket, 6), newFan(5, upgrade, 1)
		f := startFixture(t, 1, newPipeline(1, append(marked, whole, part, torn)))
		f.EditState(func(state *state.State) { state.FormatVersion = model.FormatVersion5 })
		f.runUntil(bucket)
		// An earlier release leaves such a task if it stops while a machine is silent.
		check := registry.Task{
			ID: registry.TaskID{Queue: registry.IncompleteClaims, Anchor: origin + 2*bucket - 1}, Action: registry.CheckFragment,
			Members: []registry.Member{{Record: registry.RecordKey{Bucket: origin, Fingerprint: part.getFingerprint()}}},
		}
		f.WaitUntil("the leader commits", func() bool {
			return slices.ContainsFunc(f.replicas, func(shard *registry.Shard) bool {
				return shard.NewWriter(0).Commit(t.Context(), registry.Outcome{Claims: []registry.Task{check}}) == nil
			})
		})
		f.EditState(func(state *state.State) {
			state.FormatVersion, state.Version6From = model.FormatVersion6, origin+upgrade
		})
		f.runUntil(5 * bucket)

		groups, verdicts := f.readGroups(), f.readVerdicts()
		for _, earlier := range marked {
			require.Equal(t, registry.Partial, groups[earlier.TraceKey].Mark)
			require.Zero(t, verdicts[earlier.TraceKey])
		}
		require.Equal(t, verdict{novelty: registry.NewFlow}, verdicts[whole.TraceKey])
		require.Equal(t, verdict{registry.SubsetFlow, whole.getFingerprint()}, verdicts[part.TraceKey])
		require.Equal(t, verdict{registry.SubsetFlow, whole.getFingerprint()}, verdicts[torn.TraceKey])
		require.True(t, f.isSealed(origin+3*bucket))
	})
}

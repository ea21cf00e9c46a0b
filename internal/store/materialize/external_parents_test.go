package materialize_test

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

func newOrphan(number int, offset model.Time, flow int, hasExternalParent bool) *trace {
	result := newTrace(number, offset, flow)
	result.isIncomplete, result.hasExternalParent = true, hasExternalParent
	return result
}

func TestRecordHasAnExternalParentIfAnyOfItsTracesHas(t *testing.T) {
	const flowCount, end = 60, 3 * bucket
	for name, report := range map[string]func(*fixture){
		"in order": func(f *fixture) { close(f.pipeline.unblocked) },
		"backlog": func(f *fixture) {
			close(f.pipeline.unblocked)
			f.reportBacklog(int(end / interval))
		},
		"large traces stored last": func(f *fixture) { f.reportBehindBlockedTrace(origin + end) },
		"restarts": func(f *fixture) {
			for close(f.pipeline.unblocked); f.reported < origin+end; f.RestartReplicas() {
				f.reportInterval()
				time.Sleep(20 * time.Millisecond)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				random, traces := rand.New(rand.NewPCG(1, 1)), []*trace{newLargeTrace(newOrphan(0, 0, 2, false))}
				hasParent, firstBuckets := map[registry.RecordKey]bool{}, map[model.Fingerprint]model.Time{}
				for offset := model.Time(50); offset < end; offset += 50 {
					added := newOrphan(len(traces), offset, 1+random.IntN(flowCount), random.IntN(3) == 0)
					if traces = append(traces, added); random.IntN(4) == 0 {
						newLargeTrace(added)
					}
					key := registry.RecordKey{Bucket: added.Start - offset%bucket, Fingerprint: added.getFingerprint()}
					hasParent[key] = hasParent[key] || added.hasExternalParent
					if hasParent[key] && firstBuckets[key.Fingerprint] == 0 {
						firstBuckets[key.Fingerprint] = key.Bucket
					}
				}
				p := newPipeline(1, traces)
				p.traceSize, p.blockedID = 1<<30, traces[0].ID
				f := startFixture(t, 1, p)
				report(f)
				f.runUntil(end + bucket)
				for _, group := range f.readGroups() {
					require.Equal(t, hasParent[group.Key], group.HasExternalParent, group.Key)
					if group.HasExternalParent {
						require.Equal(t, firstBuckets[group.Key.Fingerprint], group.FirstWhole, group.Key)
						require.Equal(t, group.FirstWhole == group.Key.Bucket, group.Novelty == registry.NewFlow, group.Key)
					}
					flow, err := f.Client.GetFlow(t.Context(), group.Key.Fingerprint)
					require.NoError(t, err)
					require.Equal(t, firstBuckets[flow.Fingerprint] != 0, flow.IsAnnounced)
					partialLength, _ := flow.PartialRuns.MeasureOverlap(f.GetState().Settings.GetBucket(group.Key.Bucket))
					require.Equal(t, group.HasExternalParent, partialLength == 0, group.Key)
				}
			})
		})
	}
}

func TestRepeatThatMayBeTornGivesItsRecordAnExternalParentAndAVerdict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fragment, torn := newOrphan(0, 0, 2, false), newOrphan(1, bucket-1, 2, true)
		f := startFixture(t, 1, newPipeline(1, []*trace{fragment, torn}))
		f.EditState(func(current *state.State) {
			current.Refusals = state.RefusalHistory{{From: torn.Start, To: torn.Start + 1}}
		})
		f.runUntil(2 * bucket)
		group := f.readGroups()[fragment.TraceKey]
		require.Equal(t, registry.Whole, group.Mark)
		require.True(t, group.HasExternalParent)
		require.Equal(t, registry.NewFlow, group.Novelty)
	})
}

package registry_test

import (
	"context"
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

// storeModel is the plain state that a shard must report.
type storeModel struct {
	*fixture
	records map[registry.RecordKey]*expectedRecord
	flows   map[model.Fingerprint]*registry.Flow
}

type expectedRecord struct {
	trace      model.TraceKey
	firstSeen  model.Time
	traceCount uint64
}

// storeRandomFlows reports and stores a random subset of 3,000 flows for the interval at start.
func (m *storeModel) storeRandomFlows(random *rand.Rand, start model.Time) {
	report, probability := makeReport(start, 3000, 0, 1), []float64{0.002, 0.02, 0.2}[random.IntN(3)]
	report.Claims = slices.DeleteFunc(report.Claims, func(model.Claim) bool { return random.Float64() > probability })
	for index := range report.Claims {
		claim := &report.Claims[index]
		claim.Trace.ID = makeID(random.Int())
		key := registry.RecordKey{Bucket: start - start%bucket, Fingerprint: claim.Fingerprint}
		if m.flows[key.Fingerprint] == nil {
			m.flows[key.Fingerprint] = &registry.Flow{Fingerprint: key.Fingerprint, IsAnnounced: true, FirstSeen: key.Bucket}
		}
		flow := m.flows[key.Fingerprint]
		if m.records[key] == nil {
			m.records[key] = &expectedRecord{trace: claim.Trace, firstSeen: flow.FirstSeen}
			if last := len(flow.Runs) - 1; last < 0 || flow.Runs[last].To < key.Bucket {
				flow.Runs = append(flow.Runs, model.TimeRange{From: key.Bucket})
			}
			flow.Runs[len(flow.Runs)-1].To = key.Bucket + bucket
		}
		m.records[key].traceCount++
	}
	m.submitReport(report)
	m.storeClaims([]byte("spans"))
}

func (m *storeModel) expireBuckets(before model.Time) {
	require.NoError(m.t, m.getLeader().ExpireBuckets(m.t.Context(), before))
	maps.DeleteFunc(m.records, func(key registry.RecordKey, _ *expectedRecord) bool { return key.Bucket < before })
	maps.DeleteFunc(m.flows, func(_ model.Fingerprint, flow *registry.Flow) bool {
		flow.Runs = slices.DeleteFunc(flow.Runs, func(run model.TimeRange) bool { return run.To <= before })
		if len(flow.Runs) > 0 {
			flow.Runs[0].From = max(flow.Runs[0].From, before)
		}
		return len(flow.Runs) == 0
	})
}

// requireEqualState reads every record by scan, by key and by trace ID, and every flow.
func (m *storeModel) requireEqualState() {
	keys := slices.SortedFunc(maps.Keys(m.records), registry.RecordKey.Compare)
	groups := m.ReadGroups(registry.HeaderOnly)
	records, err := m.Client.GetRecords(m.t.Context(), keys, registry.HeaderOnly)
	require.NoError(m.t, err)
	require.Len(m.t, groups, len(keys))
	var ids []model.TraceID
	for index, key := range keys {
		record := groups[index].Record
		require.Equal(m.t, record, records[index])
		actual := expectedRecord{record.Representative, record.FirstSeen, record.Counts.TraceCount}
		require.Equal(m.t, *m.records[key], actual)
		ids = append(ids, record.Representative.ID)
	}
	memberships, err := m.Client.FindTrace(m.t.Context(), append(ids, makeID(-2))...)
	require.NoError(m.t, err)
	require.Len(m.t, memberships, len(keys))
	for _, membership := range memberships {
		require.Equal(m.t, m.records[membership.Member.Record].trace, membership.Member.Trace)
	}
	var flows []registry.Flow
	require.NoError(m.t, m.Client.VisitFlows(m.t.Context(), 0, registrytest.CollectPages(&flows)))
	require.Len(m.t, flows, len(m.flows))
	for _, flow := range flows {
		require.Contains(m.t, []model.Time{0, flow.FirstSeen}, flow.FirstWhole, "a row of version 3 lacks the field")
		flow.FirstWhole = 0
		require.Equal(m.t, *m.flows[flow.Fingerprint], flow)
	}
}

// mergeSegments runs the merges for duration, and so may interrupt one.
func (m *storeModel) mergeSegments(duration time.Duration) {
	ctx, cancel := context.WithTimeout(m.t.Context(), duration)
	defer cancel()
	require.ErrorIs(m.t, m.getLeader().RunMerges(ctx), context.DeadlineExceeded)
}

func TestRowsOfVersion3AndSegmentsReadAsOneStore(t *testing.T) {
	const bucketCount, retainedCount = 12, 3
	for seed, upgradeAt := range []model.Time{origin, origin + 2*bucket + 2*interval} {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				m := &storeModel{startFixture(t), map[registry.RecordKey]*expectedRecord{}, map[model.Fingerprint]*registry.Flow{}}
				m.EditState(func(state *state.State) {
					state.FormatVersion, state.Version5From = model.FormatVersion3, 2*origin
				})
				for start := origin; start < origin+bucketCount*bucket; start += interval {
					if start == upgradeAt {
						require.Zero(t, m.countRows()["x"], "an old replica cannot read segments")
						m.EditState(func(state *state.State) { state.FormatVersion = model.FormatVersion5 })
					}
					m.storeRandomFlows(random, start)
					m.mergeSegments(time.Duration(1+random.IntN(20)) * time.Millisecond)
					if end := start + interval; end%bucket == 0 {
						m.sealBuckets(end)
						m.expireBuckets(end - retainedCount*bucket)
					} else if random.IntN(8) == 0 {
						m.requireEqualState()
						m.RestartReplicas()
					}
				}
				m.mergeSegments(time.Minute)
				m.requireEqualState()
				require.NoError(t, m.getLeader().Read(func(s *registry.Snapshot) { require.Less(t, s.CountSegments(), 16) }))
				require.Less(t, m.countRows()["x"], len(m.records)/10)

				m.sealBuckets(2 * origin)
				m.expireBuckets(2 * origin)
				require.Equal(t, map[string]int{"d": 2, "p": 1, "s": 1}, m.countRows(), "expiry leaves only fixed rows")
				m.WaitUntil("the files of the packs are removed", func() bool { return m.getPacksSize(0) == 0 })
			})
		})
	}
}

func (f *fixture) countRows() (counts map[string]int) {
	require.NoError(f.t, f.getLeader().Read(func(snapshot *registry.Snapshot) { counts = snapshot.CountRows() }))
	return counts
}

func TestUpdateOfVersion3IsRejectedAfterOneOfVersion4(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		stale := f.getLeader().NewWriter(origin)
		f.sealBuckets(origin + bucket)
		require.ErrorContains(t, stale.CommitVersion3(t.Context(), registry.Outcome{}), "has version 3, expected 4")
	})
}

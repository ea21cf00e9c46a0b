package registry

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// installSnapshot replaces the rows of r with those of source.
func (r *testReplica) installSnapshot(source *testReplica) {
	require.NoError(r.t, r.store.DeleteRange([]byte{0}, []byte{255}, pebble.NoSync))
	require.NoError(r.t, raftstore.NewReader(source.store, nil, nil).Scan([]byte{0}, []byte{255},
		func(rowKey, value []byte) (bool, error) { return true, r.store.Set(rowKey, value, pebble.NoSync) }))
	r.reloadRows()
}

// countsModel is what a shard must know after the reports that addReport has had.
type countsModel struct {
	counts  map[RecordKey]Counts
	winners map[RecordKey]model.TraceKey
}

func (m countsModel) addReport(report *model.Report) {
	for _, claim := range report.Claims {
		record := RecordKey{Bucket: replicaSettings.GetBucket(report.Range.From).From, Fingerprint: claim.Fingerprint}
		if m.counts[record].TraceCount == 0 {
			m.winners[record] = claim.Trace
		}
		added := Counts{TraceCount: claim.TraceCount, ErrorCount: claim.ErrorCount, Durations: claim.Durations}
		added.RootErrorCount = claim.RootErrorCount
		m.counts[record] = sumCounts(m.counts[record], added)
	}
}

func (m countsModel) requireEqualShard(t *testing.T, replica *testReplica) {
	snapshot := replica.newSnapshot(raftstore.NewReader(replica.store, nil, nil))
	keys := slices.SortedFunc(maps.Keys(m.counts), RecordKey.Compare)
	for index, record := range snapshot.getCounts(keys) {
		require.NotNil(t, record)
		if expected := m.counts[keys[index]]; !reflect.DeepEqual(expected, sumCounts(Counts{}, record.Counts)) {
			require.Equal(t, expected, record.Counts)
		}
	}
	winnerCount := 0
	for _, queue := range []Queue{CompleteClaims, IncompleteClaims} {
		for _, task := range snapshot.ListTasks(queue, noAnchor, 1<<30) {
			if task.Action != CheckExternalParent {
				winnerCount += len(task.Members)
				require.False(t, slices.ContainsFunc(task.Members, func(w Member) bool { return m.winners[w.Record] != w.Trace }))
			}
		}
	}
	require.Len(t, m.winners, winnerCount)
	require.NoError(t, snapshot.err)
}

func TestReplicasWriteEqualRowsAndExactCountsAcrossRestartsAndSnapshots(t *testing.T) {
	t.Parallel()
	seed := rand.Uint64()
	t.Log("seed", seed)
	source, expected := newReportSource(seed), countsModel{map[RecordKey]Counts{}, map[RecordKey]model.TraceKey{}}
	steady, interrupted := newTestReplica(t), newTestReplica(t)
	for index := range 24 {
		report := source.drawReport(40_000, 50_000)
		for position := range report.Claims {
			report.Claims[position].RootErrorCount = report.Claims[position].ErrorCount * uint64(position%2)
		}
		command := encodeReport(report, []int{0, 5 << 20, maxCountsLimit}[source.random.IntN(3)])
		expected.addReport(report)
		steady.applyCommand(command)
		switch source.random.IntN(6) {
		case 0:
			interrupted.installSnapshot(steady)
		case 1, 2:
			interrupted.restart()
			interrupted.applyCommand(command)
		default:
			interrupted.applyCommand(command)
		}
		require.Equal(t, steady.hashRows(), interrupted.hashRows(), "report %d", index)
		require.Equal(t, steady.counts.flows.dirty, interrupted.counts.flows.dirty)
		if index%8 == 7 {
			expected.requireEqualShard(t, steady)
			expected.requireEqualShard(t, interrupted)
		}
	}
}

// applyFlows applies the shard's next report, which has one trace of each of the flows from firstFlow on.
func (r *testReplica) applyFlows(firstFlow, flowCount, countsLimit int) {
	start := r.State.Progress.Reported
	report := &model.Report{Partitions: []model.Partition{0, 1}, Range: model.TimeRange{From: start, To: start + 1}}
	for flow := firstFlow; flow < firstFlow+flowCount; flow++ {
		report.Claims = append(report.Claims, model.Claim{
			Fingerprint: makeFingerprint(uint64(flow)), IsComplete: true, Trace: model.TraceKey{Start: start},
			TraceCount: 1, Durations: model.Histogram{{Index: 300, Count: 1}},
		})
	}
	r.applyCommand(encodeReport(report, countsLimit))
}

func TestFlowsWithinTheLimitStayCachedWhileTheJournalIsBounded(t *testing.T) {
	t.Parallel()
	const flowCount, reportSize = 125_000, 12_500
	replica, reportCount := newTestReplica(t), 0
	for ; replica.State.FoldCount < 2; reportCount++ {
		replica.applyFlows(reportCount*reportSize%flowCount, reportSize, maxCountsLimit)
		require.Equal(t, min(flowCount, (reportCount+1)*reportSize), replica.counts.flows.total.flowCount)
		require.Less(t, replica.counts.journalSize, journalSizeFactor*flowCount*(countsEntrySize+binBlockSize))
	}
	require.Greater(t, reportCount*reportSize, 2*5*flowCount, "claims for each entry that a fold writes")
	require.False(t, slices.ContainsFunc(replica.counts.flows.entries, func(e countsEntry) bool { return e.isLoaded }))

	replica.applyCommand(encodeReport(&model.Report{
		Partitions: []model.Partition{0, 1}, Range: replicaSettings.GetBucket(replicaSettings.Origin),
	}, maxCountsLimit))
	require.Zero(t, getMemorySize(&replica.counts.flows), "the bucket has ended")
}

func TestFloodOfFlowsStaysWithinTheMemoryShare(t *testing.T) {
	t.Parallel()
	const limit, reportSize = 6 << 20, 4000
	for _, claimsPerFlow := range []int{1, 2} {
		replica := newTestReplica(t)
		for index := 0; replica.State.FoldCount < 4; index++ {
			replica.applyFlows(index/claimsPerFlow*reportSize, reportSize, limit)
			require.Less(t, getMemorySize(&replica.counts.flows), countsMemoryFactor*limit)
		}
	}
}

func TestCountsLimitFitsTheReplicaWithTheLeastMemoryForEachShard(t *testing.T) {
	const share = countsMemoryDivisor * countsMemoryFactor
	current := &state.State{
		FormatVersion: model.FormatVersion6,
		Members: map[model.NodeID]*state.Member{
			"huge": {MemoryBudget: 1 << 50}, "large": {MemoryBudget: 6000 * share}, "small": {MemoryBudget: 1000 * share},
		},
		Shards: []state.Group{
			{Desired: []model.NodeID{"huge", "removed"}},
			{Desired: []model.NodeID{"huge", "large"}, Voters: []model.NodeID{"huge", "large"}},
			{Desired: []model.NodeID{"large"}, Voters: []model.NodeID{"small"}},
		},
	}
	for shard, expected := range []int{maxCountsLimit, 3000, 1000} {
		require.Equal(t, expected, getCountsLimit(current, model.Shard(shard)))
	}
	current.FormatVersion = model.FormatVersion5
	require.Zero(t, getCountsLimit(current, 0))
}

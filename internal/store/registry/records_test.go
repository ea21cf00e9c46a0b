package registry_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/store/registry/registrytest"
)

func TestRacingWritersCannotChangeARecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		f.submitReport(makeReport(origin, 1, 0, 1))
		member, expected := makeMember(0, origin), make([]byte, consensus.MaxCommandSize+1)
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected) // It cannot fail.
		ids, _ := f.listTasks(registry.CompleteClaims)
		stale := f.getLeader().NewWriter(origin, ids...)
		f.putRecord(stale, member, expected[1:3<<20])
		require.NoError(t, stale.Flush(t.Context()))
		require.Nil(t, f.getRecord(member.Record), "a partly written trace is not readable")
		f.storeClaims(expected)
		require.ErrorContains(t, stale.Commit(t.Context(), registry.Outcome{Finished: ids}), "already finished")

		// The read must succeed although the leader has just failed.
		f.Nodes[0].Crash()
		groups := f.ReadGroups(registry.WithTraces)
		require.Len(t, groups, 1)
		require.Equal(t, []model.TraceKey{member.Trace}, groups[0].Members)
		require.Equal(t, member.Record.Fingerprint[:], groups[0].Shape)
		require.Zero(t, bytes.Compare(expected, groups[0].Traces[0]))
		var representative []byte
		require.NoError(t, f.Client.VisitRepresentatives(t.Context(), []registry.RecordKey{member.Record},
			func(_ int, _ model.Time, trace stored.Trace) error {
				representative = f.ReadTrace(trace)
				return nil
			}))
		require.Zero(t, bytes.Compare(expected, representative))
		require.EqualValues(t, 1, f.GetSummary(0).Totals.CompleteCount)
	})
}

func TestListsOfAGrowingGroupAreConsistent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const linkCount = 17_000
		f, member := startFixture(t), makeMember(0, origin)
		growth, writer := registry.Growth{Record: member.Record}, f.getLeader().NewWriter(origin)
		var stored registry.StoredTraces
		var members []model.TraceKey
		var targets []model.TraceID
		expectedTraces := [][]byte{[]byte("consumer")}
		for number := 1; number <= linkCount; number++ {
			trace := makeMember(number, origin).Trace
			targets, members = append(targets, trace.ID), append(members, trace)
			expectedTraces = append(expectedTraces, bytes.Repeat(trace.ID[:], 10))
			if number%8000 == 1 { // These traces are read in parts.
				expectedTraces[number] = bytes.Repeat(trace.ID[:], 300_000)
			}
			location := writer.PutTrace(nil, expectedTraces[number])
			growth.Traces.AddIndex(len(stored))
			stored = append(stored, registry.StoredTrace{TraceKey: trace, Location: location})
		}
		f.submitReport(makeReport(origin, 1, 0, 1))
		f.storeClaims(expectedTraces[0], targets...)
		recordBeforeGrowth := f.getRecord(member.Record)
		outcome := registry.Outcome{Links: &registry.LinkUpdate{Traces: stored, Growths: []registry.Growth{growth}}}
		require.NoError(t, writer.Commit(t.Context(), outcome))
		require.ErrorContains(t, f.getLeader().NewWriter(origin).Commit(t.Context(), outcome), "link version is 0")

		records, err := f.Client.GetRecords(t.Context(), []registry.RecordKey{member.Record}, registry.WithTraces)
		require.NoError(t, err)
		require.Empty(t, records[0].Prefetched.Traces[1], "the size of a response does not depend on that of a trace")
		partCount := 0
		ctx := registry.WithProgress(t.Context(), func() { partCount++ })
		large, err := f.Client.GetTrace(ctx, registry.Member{Record: member.Record, Trace: members[0]})
		require.NoError(t, err)
		require.Equal(t, expectedTraces[1], f.ReadTrace(large))
		require.Equal(t, 2, partCount)

		before := f.ReadGroup(recordBeforeGrowth)
		require.Len(t, before.Members, 1)
		require.Equal(t, targets, before.UnresolvedLinks)
		for _, detail := range []registry.Detail{registry.HeaderOnly, registry.WithMembers, registry.WithTraces} {
			after := f.ReadGroups(detail)[0]
			require.Equal(t, members, after.Members[1:])
			require.Equal(t, expectedTraces, after.Traces)
			require.Empty(t, after.UnresolvedLinks)
		}
		require.Zero(t, f.GetSummary(0).Totals.UnresolvedCount)
		additions, err := f.Client.ListAdditions(t.Context(), 0, linkCount)
		require.NoError(t, err)
		last := registry.Member{Record: member.Record, Trace: members[linkCount-1]}
		require.Equal(t, []registry.Addition{{Sequence: linkCount, Member: last, StoredAt: origin}}, additions)
	})
}

func TestRetentionTrimsFlowsAndAdditions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flowCount = 5000
		f := startFixture(t)
		for index, count := range []int{flowCount, 1, 0, 1} {
			start := origin + model.Time(index)*bucket
			f.submitReport(makeReport(start, count, 0, 1))
			f.storeClaims([]byte("spans"))
			f.sealBuckets(start + bucket)
		}
		require.NoError(t, f.getLeader().ExpireBuckets(t.Context(), origin+2*bucket-1))
		var flows []registry.Flow
		require.NoError(t, f.Client.VisitFlows(t.Context(), 0, registrytest.CollectPages(&flows)))
		runs := registry.Runs{
			{From: origin + bucket, To: origin + 2*bucket}, {From: origin + 3*bucket, To: origin + 4*bucket},
		}
		require.Equal(t, []registry.Flow{
			{Fingerprint: makeID(0), IsAnnounced: true, FirstSeen: origin, FirstWhole: origin, Runs: runs},
		}, flows)
		require.Equal(t, 2, f.GetSummary(0).MemberCount)
		additions, err := f.Client.ListAdditions(t.Context(), 0, 0)
		require.NoError(t, err)
		require.Len(t, additions, 2)
		require.EqualValues(t, flowCount, additions[0].Sequence)
		for _, progress := range []registry.ExportProgress{
			{Cursor: 2, Ranges: registry.SequenceRanges{{From: 4, To: 6}}},
			{Ranges: registry.SequenceRanges{{From: 1, To: 2}, {From: 3, To: 4}}},
		} {
			require.False(t, f.GetSummary(0).HasExportProgress(progress))
			require.NoError(t, f.Client.RecordExportProgress(t.Context(), 0, progress))
			require.True(t, f.GetSummary(0).HasExportProgress(progress))
		}
		require.Equal(t, registry.SequenceRanges{{From: 3, To: 6}}, f.GetSummary(0).ExportedRanges)
		for _, sequence := range []uint64{flowCount + 1, 1} {
			require.NoError(t, f.Client.RecordExportProgress(t.Context(), 0, registry.ExportProgress{Cursor: sequence}))
			require.EqualValues(t, flowCount+1, f.GetSummary(0).ExportCursor)
		}

		require.NoError(t, f.getLeader().ExpireBuckets(t.Context(), 2*origin))
		require.Equal(t, origin+4*bucket, f.GetSummary(0).ExpiredBefore, "an unsealed bucket does not expire")
		flow, err := f.Client.GetFlow(t.Context(), makeID(0))
		require.NoError(t, err)
		require.Nil(t, flow)
	})
}

func TestBudgetReservationsAreIdempotent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		for _, step := range []struct {
			shard           model.Shard
			count, expected int
		}{{0, 60, 60}, {0, 60, 60}, {1, 50, 40}, {0, 70, 60}, {1, 10, 10}} {
			reservation := registry.Reservation{Bucket: origin, Shard: step.shard, Count: step.count, Limit: 100}
			grantedCount, err := f.Client.ReserveBudget(t.Context(), reservation)
			require.NoError(t, err)
			require.Equal(t, step.expected, grantedCount)
		}
	})
}

func TestRepresentativesAreReadAcrossBlocksAndPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flowCount = 100
		f, source := startFixture(t), rand.NewChaCha8([32]byte{})
		f.submitReport(makeReport(origin, flowCount, 0, 1))
		ids, claims := f.listTasks(registry.CompleteClaims)
		writer := f.getLeader().NewWriter(origin, ids...)
		keys, expected := make([]registry.RecordKey, flowCount), make([][]byte, flowCount)
		for position, index := range rand.New(source).Perm(flowCount) {
			data := make([]byte, 1+1000*index)
			_, _ = source.Read(data) // It cannot fail.
			f.putRecord(writer, claims[position], data, makeID(flowCount))
			keys[index], expected[index] = claims[position].Record, data
		}
		require.NoError(t, writer.Commit(t.Context(), registry.Outcome{Finished: ids}))

		actual := make([][]byte, flowCount)
		saveResult := func(index int, start model.Time, trace stored.Trace) error {
			require.Equal(t, origin, start)
			actual[index] = trace.Data
			return nil
		}
		require.NoError(t, f.Client.VisitRepresentatives(t.Context(), keys, saveResult))
		require.Equal(t, expected, actual)
		keys[1] = makeMember(flowCount, origin).Record
		require.ErrorIs(t, f.Client.VisitRepresentatives(t.Context(), keys, saveResult), registry.ErrExpired)
	})
}

func TestReadInPartsNeverMixesCopiesOfATrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, trace := startFixture(t), makeMember(0, origin).Trace
		storeCopy := func(flow int, start model.Time) []byte {
			report := makeReport(start, flow+1, 0, 1)
			report.Claims = report.Claims[flow:]
			f.submitReport(report)
			ids, claims := f.listTasks(registry.CompleteClaims)
			writer, data := f.getLeader().NewWriter(start, ids...), bytes.Repeat([]byte{byte(flow)}, 5<<20)
			f.putRecord(writer, registry.Member{Record: claims[0].Record, Trace: trace}, data)
			require.NoError(t, writer.Commit(t.Context(), registry.Outcome{Finished: ids}))
			return data
		}
		storeCopy(1, origin)
		record := f.getRecord(makeMember(1, origin).Record)
		var opened stored.Trace
		require.NoError(t, f.Client.VisitTraces(t.Context(), record, func(stored stored.Trace) error {
			opened = stored
			return nil
		}))
		firstPart, _, err := opened.ReadAt(0)
		require.NoError(t, err)

		expected := storeCopy(0, origin+interval)
		_, _, err = opened.ReadAt(len(firstPart))
		require.ErrorContains(t, err, "another copy of the trace")
		require.Zero(t, bytes.Compare(expected, f.ReadTrace(opened)), "a read from the start succeeds")
	})
}

func TestIntermittentFlowKeepsEveryRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		expected := registry.Flow{Fingerprint: makeID(0), IsAnnounced: true, FirstSeen: origin, FirstWhole: origin}
		for index := range model.Time(21) {
			start := origin + 2*index*bucket
			expected.Runs = append(expected.Runs, model.TimeRange{From: start, To: start + bucket})
			f.submitReport(makeReport(start, 1, 0, 1))
			if f.submitEmptyReport(start + 2*bucket); index%3 == 2 {
				f.storeClaims([]byte("spans"))
			}
		}
		var flows []registry.Flow
		require.NoError(t, f.Client.VisitFlows(t.Context(), 0, registrytest.CollectPages(&flows)))
		require.Equal(t, []registry.Flow{expected}, flows)
	})
}

func TestOnlyALargeReadOfAPeerIsSignalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		f.submitReport(makeReport(origin, 5000, 0, 1))
		f.storeClaims([]byte("spans"))
		require.NotNil(t, f.getRecord(makeMember(1, origin).Record))
		require.Empty(t, f.LargeReads)
		require.Len(t, f.ReadGroups(registry.WithTraces), 5000)
		require.Len(t, f.LargeReads, 1)
	})
}

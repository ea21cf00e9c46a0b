package registry_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/store/registry"
)

func TestUnfinishedPackIsDiscardedAndItsFilesKeepTheOtherPacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const traceCount, traceSize = 24, 1 << 20
		f, data := startFixture(t), make([]byte, traceSize)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It cannot fail.
		report := makeReport(origin, 2*traceCount, 0, 1)
		for index := range traceCount {
			report.Claims[index].IsComplete = false
		}
		f.submitReport(report)
		// Two queues write in turn, so that the later files have blocks of both.
		retainedIDs, retainedClaims := f.listTasks(registry.IncompleteClaims)
		abandonedIDs, abandonedClaims := f.listTasks(registry.CompleteClaims)
		retained := f.getLeader().NewWriter(origin, retainedIDs...)
		abandoned := f.getLeader().NewWriter(origin, abandonedIDs...)
		for index := range traceCount {
			f.putRecord(retained, retainedClaims[index], data)
			require.NoError(t, retained.Flush(t.Context()))
			f.putRecord(abandoned, abandonedClaims[index], data)
			require.NoError(t, abandoned.Flush(t.Context()))
		}
		// This replica learns of the discard from a snapshot.
		f.Nodes[2].Crash()
		for range 4 {
			abandoned.PutTrace(nil, data)
			require.NoError(t, abandoned.Flush(t.Context()))
		}
		successor := f.getLeader().NewWriter(origin, abandonedIDs...)
		for _, claim := range abandonedClaims {
			f.putRecord(successor, claim, data)
		}
		require.NoError(t, successor.Flush(t.Context()))
		require.ErrorContains(t, abandoned.Commit(t.Context(), registry.Outcome{Finished: abandonedIDs}), "another writer")
		require.NoError(t, successor.Commit(t.Context(), registry.Outcome{Finished: abandonedIDs}))
		require.NoError(t, retained.Commit(t.Context(), registry.Outcome{Finished: retainedIDs}))
		f.Nodes[2].Start()
		time.Sleep(30 * time.Second)

		groups := f.ReadGroups(registry.WithTraces)
		require.Len(t, groups, 2*traceCount)
		for _, group := range groups {
			require.Zero(t, bytes.Compare(data, group.Traces[0]))
		}
		for index, node := range f.Nodes[:3] {
			require.InDelta(t, 2*traceCount*traceSize, f.getPacksSize(index), traceSize, "node %d", index)
			require.Zero(t, node.GetInstance().Service.GetDamage())
		}
	})
}

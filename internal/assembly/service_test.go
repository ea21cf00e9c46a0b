package assembly

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

func runSeeds(t *testing.T, seedCount uint64, runTest func(t *testing.T, seed uint64)) {
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runTest(t, seed)
		})
	}
}

func getRestartCount(t *testing.T, service *Service) float64 {
	return getCounter(t, service, "restarts_total")
}

// getCounter returns the counter whose name ends with suffix.
func getCounter(t *testing.T, service *Service, suffix string) float64 {
	families, err := service.config.Metrics.(prometheus.Gatherer).Gather()
	require.NoError(t, err)
	for _, family := range families {
		if strings.HasSuffix(family.GetName(), suffix) {
			return family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	require.FailNow(t, "unknown counter", suffix)
	return 0
}

func TestReportsAndLookupsMatchTheModelWhilePartitionsMove(t *testing.T) {
	runSeeds(t, 40, func(t *testing.T, seed uint64) {
		runCluster(t, generateHistory(seed), func(_ *testing.T, c *testCluster) {
			random := rand.New(rand.NewPCG(seed, 1))
			c.losesReplies = seed%2 == 0
			c.startNode("a", defaultMaxOutputSize)
			c.startNode("b", 1)
			for now := c.history.settings.Origin; now < c.history.getEnd(); now += model.Time(random.IntN(4000)) {
				c.closeWindows(now)
				c.advanceCursor(pickElement(random, 0, 0, 10*time.Second))
				c.update(func(current *state.State) {
					current.Partitions[random.IntN(len(current.Partitions))] = pickElement(random,
						state.Assignment{Owner: "a"}, state.Assignment{Owner: "a", Successor: "b"},
						state.Assignment{Owner: "b"}, state.Assignment{Owner: "b", Successor: "a"})
				})
				c.checkLookups(model.TimeRange{From: getRetainedFrom(c.GetState()), To: now}, 1+random.IntN(40))
			}
			c.finish()
		})
	})
}

// collectReports runs h with the frontier advancing by stride. If movesPartitions is true, another
// node takes every partition over after each advance.
func collectReports(t *testing.T, h *history, stride time.Duration, movesPartitions bool) (reports [][]*model.Report) {
	runCluster(t, h, func(_ *testing.T, c *testCluster) {
		c.startNode("a", defaultMaxOutputSize)
		c.startNode("b", defaultMaxOutputSize)
		owners := []model.NodeID{"a", "b"}
		for now := h.settings.Origin; now < h.getEnd(); now = now.Add(stride) {
			c.closeWindows(now)
			c.advanceCursor(0)
			if movesPartitions {
				slices.Reverse(owners)
				c.assignAll(state.Assignment{Owner: owners[0]})
			}
		}
		c.finish()
		reports = c.applied
	})
	return reports
}

func TestReportsAreIdenticalForAnyBatchingAndTakeover(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		h := generateHistory(seed)
		expected := collectReports(t, h, time.Hour, false)
		require.Equal(t, expected, collectReports(t, h, h.settings.EpochLength, false))
		require.Equal(t, expected, collectReports(t, h, h.settings.EpochLength, true))
	})
}

func TestAcquiredPartitionJoinsTheOthersAfterItsReplay(t *testing.T) {
	runCluster(t, generateHistory(1), func(t *testing.T, c *testCluster) {
		c.update(func(state *state.State) { state.Partitions[2].Owner = "b" })
		service := c.startNode("a", defaultMaxOutputSize)
		c.closeWindows(c.history.settings.Origin.Add(30 * time.Second))
		c.update(func(state *state.State) { state.Partitions[2].Owner, c.reads = "a", nil })
		synctest.Wait()
		require.Equal(t, [][]model.Partition{{2}}, slices.CompactFunc(c.reads, slices.Equal))
		c.reads = nil
		c.finish()
		require.Equal(t, [][]model.Partition{{0, 1, 2, 3}}, slices.CompactFunc(c.reads, slices.Equal))
		expected := state.PartitionProgress{Partition: 2, Epoch: c.GetState().Frontier, Reported: c.cursors[0][2]}
		require.Equal(t, expected, service.GetStatus().Partitions[2])
	})
}

func TestAcquiredPartitionJoinsOthersThatAreBehindTheFrontier(t *testing.T) {
	runCluster(t, generateHistory(1), func(t *testing.T, c *testCluster) {
		c.update(func(state *state.State) { state.Partitions[2].Owner = "b" })
		c.startNode("a", defaultMaxOutputSize)
		c.update(func(state *state.State) { state.Frontier = state.Settings.GetEpoch(state.Settings.Origin) + 2 })
		synctest.Wait()
		c.update(func(state *state.State) {
			state.Partitions[2].Owner, state.Frontier, c.reads = "a", state.Frontier+4*maxStepLength, nil
		})
		synctest.Wait()
		require.Equal(t, [][]model.Partition{{2}, {0, 1, 2, 3}}, slices.CompactFunc(c.reads, slices.Equal))
		c.finish()
	})
}

func TestDownShardDelaysOthersOnlyAtTheOutputBound(t *testing.T) {
	for _, maxOutputSize := range []int{1, defaultMaxOutputSize} {
		runCluster(t, generateHistory(2), func(t *testing.T, c *testCluster) {
			c.downShards = []model.Shard{1}
			c.startNode("a", maxOutputSize)
			c.closeWindows(c.history.getEnd())
			require.Greater(t, slices.Min(c.cursors[0]), c.history.settings.Origin)
			require.Equal(t, maxOutputSize > 1, slices.Min(c.cursors[0]) >= c.history.getEnd())
			c.update(func(*state.State) { c.downShards = nil })
			c.finish()
		})
	}
}

func TestShardThatLostReportsGetsThemAgain(t *testing.T) {
	runCluster(t, generateHistory(3), func(_ *testing.T, c *testCluster) {
		c.startNode("a", defaultMaxOutputSize)
		c.closeWindows(c.history.settings.Origin.Add(20 * time.Second))
		cursors, applied := slices.Clone(c.cursors[0]), c.applied[0]
		c.closeWindows(c.history.settings.Origin.Add(30 * time.Second))
		c.advanceCursor(15 * time.Second)
		c.update(func(*state.State) { c.cursors[0], c.applied[0] = cursors, applied })
		c.finish()
	})
}

func TestOwnerBelowTheWatermarkReplays(t *testing.T) {
	runCluster(t, generateHistory(4), func(t *testing.T, c *testCluster) {
		c.assignAll(state.Assignment{Owner: "a", Successor: "b"})
		c.startNode("a", defaultMaxOutputSize)
		successor := c.startNode("b", defaultMaxOutputSize)
		synctest.Wait()
		successor.mutex.Lock()
		for _, p := range successor.partitions {
			p.isInStep = true
		}
		stalled := &step{Service: successor, partitions: successor.partitions}
		successor.mutex.Unlock()
		c.closeWindows(c.history.settings.Origin.Add(50 * time.Second))
		c.advanceCursor(0)
		c.assignAll(state.Assignment{Owner: "b"})
		stalled.publishResults(nil, 0)
		c.finish()
		require.Positive(t, getRestartCount(t, successor))
	})
}

func TestAssemblyContinuesInMemoryWhileWritesFail(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		runCluster(t, generateHistory(seed), func(t *testing.T, c *testCluster) {
			random := rand.New(rand.NewPCG(seed, 1))
			service := c.startNode("a", defaultMaxOutputSize)
			for now := c.history.settings.Origin; now < c.history.getEnd(); now = now.Add(2 * time.Second) {
				c.world.GetMachine("a").SetDiskCapacity(pickElement[int64](random, 1, 1, 5000, 1<<30))
				c.closeWindows(now)
				c.advanceCursor(0)
				c.checkLookups(model.TimeRange{From: getRetainedFrom(c.GetState()), To: now}, 10)
			}
			c.finish()
			require.Positive(t, getCounter(t, service, "checkpoint_errors_total"))
			require.Zero(t, getRestartCount(t, service))
		})
	})
}

func TestCorruptSegmentsWithoutACheckpointCauseAReplay(t *testing.T) {
	runCluster(t, generateHistory(5), func(t *testing.T, c *testCluster) {
		service := c.startNode("a", defaultMaxOutputSize)
		c.finish()
		c.corruptSegments("a")
		c.checkLookups(model.TimeRange{To: c.history.getEnd()}, 100)
		require.Positive(t, getRestartCount(t, service))
	})
}

func TestLookupsOutsideTheAssembledRangeGiveNoAnswer(t *testing.T) {
	runCluster(t, generateHistory(6), func(t *testing.T, c *testCluster) {
		c.startNode("a", defaultMaxOutputSize)
		now, ids := c.history.settings.Origin.Add(30*time.Second), []model.TraceID{newTraceID(1)}
		c.closeWindows(now)
		c.advanceCursor(0)
		c.closeWindows(now.Add(time.Second))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := c.client.LookupWindows(ctx, ids, model.TimeRange{From: getRetainedFrom(c.GetState()) - 1, To: now})
		require.ErrorIs(t, err, ErrReleased)
		readTo := c.history.settings.GetEpochStart(c.GetState().Frontier + 1)
		_, err = c.client.LookupWindows(ctx, ids, model.TimeRange{From: now, To: readTo.Add(-c.history.settings.Window) + 2})
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestLookupFollowsAnOwnerChange(t *testing.T) {
	runCluster(t, generateHistory(7), func(_ *testing.T, c *testCluster) {
		c.startNode("a", defaultMaxOutputSize)
		c.startNode("b", defaultMaxOutputSize)
		c.closeWindows(c.history.getEnd())
		c.world.Isolate(c.world.GetMachine("a"))
		time.AfterFunc(time.Second, func() { c.assignAll(state.Assignment{Owner: "b"}) })
		c.checkLookups(model.TimeRange{To: c.history.getEnd()}, 100)
	})
}

func TestExplainTraceListsClosedAndOpenWindows(t *testing.T) {
	h, id := newHistory(newTestSettings()), newTraceID(1)
	first, late, second := h.settings.Origin+5, h.settings.Origin+3000, h.settings.Origin+9000
	for _, arrival := range []model.Time{first, late, second, second + 1} {
		h.addRoot(id, arrival)
	}
	h.buildIndexes()
	runCluster(t, h, func(t *testing.T, c *testCluster) {
		c.startNode("a", defaultMaxOutputSize)
		c.update(func(state *state.State) { state.Frontier = h.settings.GetEpoch(second) })
		synctest.Wait()
		state, err := c.client.ExplainTrace(t.Context(), id)
		require.NoError(t, err)
		fingerprint := c.expected.windows[id][0].Fingerprint
		require.Equal(t, []WindowState{
			{Start: first, LastArrival: late, SpanCount: 1, Fingerprint: fingerprint, IsComplete: true},
			{Start: second, LastArrival: second + 1, SpanCount: 2, IsOpen: true},
		}, state.Windows)
		state, err = c.client.ExplainTrace(t.Context(), newTraceID(2))
		require.NoError(t, err)
		require.Empty(t, state.Windows)
		require.Equal(t, second.Add(time.Second), state.Known.To)
	})
}

func TestHubIsPagedAndItsMemoryIsReleased(t *testing.T) {
	h := newHistory(newTestSettings())
	for number := range 20_000 {
		h.addRoot(newTraceID(1+number), h.settings.Origin+model.Time(number/1_500), newTraceID(0))
	}
	h.buildIndexes()
	runCluster(t, h, func(t *testing.T, c *testCluster) {
		service := c.startNode("a", defaultMaxOutputSize)
		c.finish()
		c.closeWindows(c.GetTime())
		c.checkLookups(model.TimeRange{To: h.getEnd()}, 1000)
		require.True(t, service.GetStatus().IsFull)
		require.Greater(t, service.GetStatus().CheckpointBytes, int64(1<<20))
		for range 20 {
			c.advanceCursor(0)
			c.closeWindows(c.GetTime())
		}
		require.False(t, service.GetStatus().IsFull)
		require.Less(t, service.GetStatus().CheckpointBytes, int64(8<<10))
	})
}

func TestEmptyEpochsOfALongOutageAreSkipped(t *testing.T) {
	h := newHistory(newTestSettings())
	sealed := &state.Stream{ID: 1, IsSealed: true}
	// The second arrival of the trace equals the first one modulo 2^32.
	for _, arrival := range []model.Time{h.settings.Origin, h.settings.Origin + 1<<32} {
		h.addRoot(newTraceID(1), arrival, newTraceID(2))
		sealed.Extents = append(sealed.Extents, state.Extent{Epoch: h.settings.GetEpoch(arrival), Size: 1})
	}
	h.buildIndexes()
	runCluster(t, h, func(t *testing.T, c *testCluster) {
		c.update(func(current *state.State) { current.Streams = map[model.StreamID]*state.Stream{1: sealed} })
		c.startNode("a", defaultMaxOutputSize)
		for range 2 {
			c.closeWindows(h.getEnd())
			c.advanceCursor(0)
		}
		c.finish()
		c.checkLookups(model.TimeRange{From: getRetainedFrom(c.GetState()), To: h.getEnd()}, 10)
		require.Less(t, len(c.reads), 10)
		require.Less(t, c.submitCount, 10*h.settings.ShardCount)
	})
}

func TestEndlessTraceStaysLateBeyondTheRangeOfSlotTimes(t *testing.T) {
	const gap = 24 * time.Hour
	table, key, origin := activityTable{gap: uint32(gap.Milliseconds())}, tableKey{hash: 1}, newTestSettings().Origin
	for now := origin; now < origin+3<<32; now = now.Add(time.Hour) {
		table.releaseBefore(now.Add(-gap), gap/4)
		table.advanceTime(now)
		require.GreaterOrEqual(t, now.Sub(table.recordArrival(key, now)), min(gap, now.Sub(origin)))
		require.Len(t, table.listPeriods(key), 1)
	}
}

func TestLateSpansOfManyServicesAreCountedInLinearTime(t *testing.T) {
	const otherCount = 10
	h, id := newHistory(newTestSettings()), newTraceID(1)
	h.addRoot(id, h.settings.Origin)
	for number := range maxLateServices + otherCount {
		h.addRoot(id, h.settings.Origin.Add(h.settings.Window))
		h.deliveries[1+number].service = fmt.Sprint("pod-", number)
	}
	h.buildIndexes()
	runCluster(t, h, func(t *testing.T, c *testCluster) {
		c.startNode("a", defaultMaxOutputSize)
		c.closeWindows(h.getEnd())
		counts := map[string]uint64{}
		for _, report := range slices.Concat(c.applied...) {
			for _, late := range report.Late {
				counts[late.Service] += late.SpanCount
			}
		}
		require.Len(t, counts, maxLateServices+1)
		require.EqualValues(t, otherCount, counts[model.OtherServices])
		require.EqualValues(t, h.settings.ShardCount, c.listingCount.Load(), "one listing for each report")
	})
}

func TestLateSpansOfAConstantTraceIDAreNotRetained(t *testing.T) {
	const lateCount = 20_000
	settings := newTestSettings()
	settings.PartitionCount = 1
	h, arrival := newHistory(settings), settings.Origin.Add(settings.Window)
	h.addRoot(newTraceID(0), settings.Origin)
	for range lateCount {
		h.addRoot(newTraceID(0), arrival)
	}
	h.addRoot(newTraceID(1), arrival, newTraceID(2))
	h.buildIndexes()
	runCluster(t, h, func(t *testing.T, c *testCluster) {
		service := c.startNode("a", defaultMaxOutputSize)
		c.update(func(state *state.State) { state.Frontier = settings.GetEpoch(arrival) })
		synctest.Wait()
		require.Less(t, service.GetStatus().MemoryBytes, int64(lateCount))
		c.finish()
	})
}

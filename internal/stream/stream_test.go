package stream_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream"
)

func TestAppendsContinueOnTheStandbyWithoutDuplicates(t *testing.T) {
	faults := map[string]func(*testCluster){
		"crash":                 func(c *testCluster) { crashNodes(c.follower) },
		"lost acknowledgements": func(c *testCluster) { c.world.PartitionOneWay(c.follower.Machine, c.writer.Machine) },
		"disk error":            func(c *testCluster) { c.follower.SetDiskError(errors.New("injected")) },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(_ *testing.T, c *testCluster) {
				c.appendRequests()
				injectFault(c)
				c.appendRequests()
				c.requireAcknowledgedRequests(c.standby)
			})
		})
	}
}

func TestWriterSealsAStreamWhoseOpeningWasNotAnswered(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		unused, err := catalog{sharedState: c.metadata, process: c.writer.process}.OpenStream(t.Context(), c.follower.process)
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.True(t, c.metadata.GetState().Streams[unused.ID].IsSealed)
		require.Equal(t, unused.ID, c.metadata.GetState().LastStreamID)
	})
}

func TestFollowerServesTheStreamOfACrashedWriter(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		c.appendRequests()
		crashNodes(c.writer)
		c.requireAcknowledgedRequests(c.standby)
	})
}

func TestRolledBackHolderWaitsForTheOtherHolder(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.appendRequests()
		snapshot := c.writer.TakeSnapshot()
		c.appendRequests()
		crashNodes(c.writer, c.follower)
		c.writer.RestoreSnapshot(snapshot)
		c.startNode(c.writer)

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		epoch := c.metadata.GetState().Settings.GetEpoch(c.metadata.GetTime())
		_, err := c.standby.service.ReadIndexes(ctx, epoch-1, epoch-1, []model.Partition{0})
		require.ErrorIs(t, err, context.DeadlineExceeded)

		c.startNode(c.follower)
		c.requireAcknowledgedRequests(c.standby)
	})
}

func TestEmptiedHolderRestoresItsCopy(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		c.appendRequests()
		crashNodes(c.writer)
		c.writer.replaceDisk()
		c.startNode(c.writer)
		time.Sleep(settleTime)
		crashNodes(c.follower)
		c.requireAcknowledgedRequests(c.standby)
	})
}

func TestCopiesDamagedInDifferentBlocksRepairEachOther(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.appendRequests()
		time.Sleep(settleTime)
		c.writer.damageFiles(t, ".log", 30)
		c.writer.damageFiles(t, ".index", 30)
		c.follower.damageFiles(t, ".log", 4096+30)
		c.requireAcknowledgedRequests(c.standby)
		time.Sleep(settleTime)
		crashNodes(c.follower)
		c.requireAcknowledgedRequests(c.standby)
	})
}

func TestLossOfEveryCopyIsRecorded(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.appendRequests()
		crashNodes(c.writer)
		time.Sleep(settleTime)
		locations, _ := c.readLocations(c.standby)
		crashNodes(c.follower, c.standby) // The standby holds a copy of the tail.
		for _, node := range []*testNode{c.writer, c.follower, c.standby} {
			node.replaceDisk()
			c.startNode(node)
		}
		traces, err := c.standby.service.FetchTraces(t.Context(), locations, maxFetchSize)
		require.NoError(t, err)
		require.Len(t, traces, len(c.acknowledged))
		for _, trace := range traces {
			require.True(t, trace.IsLost)
		}
		require.NotEmpty(t, c.metadata.GetState().Losses)
	})
}

func TestBlocksBeforeALostBlockAreKept(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.appendRequests()
		locations, _ := c.readLocations(c.standby)
		c.writer.damageFiles(t, ".log", 4096+30)
		c.follower.damageFiles(t, ".log", 4096+30)
		traces, err := c.standby.service.FetchTraces(t.Context(), locations, maxFetchSize)
		require.NoError(t, err)
		for index, location := range locations {
			// Later blocks are readable until the epoch is truncated.
			if ordinal := location.Positions[0].Ordinal; ordinal <= 1 {
				require.Equal(t, ordinal == 1, traces[index].IsLost)
			}
		}
		remaining, _ := c.readLocations(c.standby)
		require.Subset(t, remaining, slices.DeleteFunc(locations, func(location stream.TraceLocation) bool {
			return location.Positions[0].Ordinal > 0
		}))
		require.NotEmpty(t, c.metadata.GetState().Losses)
	})
}

func TestWriterWithoutFollowerRefuses(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.world.Isolate(c.writer.Machine)
		time.Sleep(settleTime)
		require.ErrorIs(t, c.appendRequest(), stream.ErrRefused)
		c.world.Heal()
		time.Sleep(settleTime)
		c.appendRequests()
		c.requireAcknowledgedRequests(c.standby)
	})
}

func TestBatchScannedUnderOtherRulesIsNotSaved(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		var batch summary.Batch
		batch.Reset(model.EpochRules{Current: &model.IdentityRules{From: 1}})
		*batch.AddSpan(&model.TraceID{1}, 0) = summary.Span{ID: 1}
		batch.EndRun()
		_, err := c.appendPayload(otlp.Payload{}, &batch)
		require.ErrorIs(t, err, stream.ErrStaleRules)
	})
}

func TestLogsAreReleasedBeforeIndexes(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.appendRequests()
		settings, end := c.metadata.GetState().Settings, c.metadata.GetTime()
		advanceCursor := func(periodCount int) {
			time.Sleep(settleTime)
			c.metadata.updateState(func(state *state.State) {
				state.Cursor = end.Add(time.Duration(periodCount)*(settings.Window+settings.Lookback) + settings.EpochLength)
			})
			time.Sleep(settleTime)
		}

		advanceCursor(1)
		require.NotEmpty(t, c.follower.ListFiles())
		for _, file := range c.follower.ListFiles() {
			require.True(t, strings.HasSuffix(file.Path, ".index"), file.Path)
		}

		advanceCursor(2)
		require.Empty(t, c.follower.ListFiles())
		require.Zero(t, c.follower.service.GetStatus().StoredBytes)
		epoch := settings.GetEpoch(end)
		_, err := c.standby.service.ReadIndexes(t.Context(), epoch, epoch, []model.Partition{0})
		require.ErrorIs(t, err, stream.ErrReleased)
	})
}

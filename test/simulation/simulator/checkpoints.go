//go:build simulation

package main

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"flowdedup/internal/assembly/checkpoint"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

// One in checkpointSampleInterval registered checkpoints is checked against the disks.
const checkpointSampleInterval = 4

// checkCheckpoint fails if newer has given up the checkpoint of older, of which one copy always survives, or has
// registered one that two machines have not synced.
func (c *cluster) checkCheckpoint(older, newer *state.State) error {
	if newer.CheckpointTime < older.CheckpointTime &&
		newer.Settings.GetEpoch(older.CheckpointTime) >= newer.GetIndexWatermark() {
		return fmt.Errorf("the checkpoint at %s was discarded while takeovers needed it", older.CheckpointTime)
	}
	if newer.CheckpointTime <= older.CheckpointTime || rand.N(checkpointSampleInterval) != 0 {
		return nil
	}
	partition, copyCount := model.Partition(rand.N(newer.Settings.PartitionCount)), 0
	for _, s := range c.servers {
		// The leader may have registered the checkpoint on a report from before a loss of data.
		mayHaveLostData := s.isDamaged || time.Since(s.lastDataLoss) < maxFaultDuration
		if slices.Contains(newer.Checkpoints[partition].Holders, s.id) &&
			(mayHaveLostData || s.hasSyncedSegments(partition, newer.GetCheckpointVersion())) {
			copyCount++
		}
	}
	if copyCount < 2 {
		return fmt.Errorf("the checkpoint of partition %d at %s is synced on %d machines",
			partition, newer.CheckpointTime, copyCount)
	}
	return nil
}

func (s *server) hasSyncedSegments(partition model.Partition, required state.CheckpointVersion) bool {
	logger := slog.New(slog.DiscardHandler)
	peers := transport.New(s.cluster.clientNetwork, logger)
	defer peers.Close()
	store, err := checkpoint.Open(checkpoint.Config{
		Disk: s.CloneSyncedFiles(), Directory: dataDirectory + "/checkpoints", Transport: peers, Logger: logger,
	})
	if err != nil {
		failRun("open the synced checkpoints of %s: %v", s.id, err)
	}
	return slices.ContainsFunc(store.ListRanges(partition), func(synced model.TimeRange) bool {
		return synced.From <= required.From && synced.To >= required.To
	})
}

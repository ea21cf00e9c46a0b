package control

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// standbyChoice caches the best standby for a partition's owner among the candidates with the hash poolHash.
type standbyChoice struct {
	owner, standby model.NodeID
	poolHash       uint64
}

func discardCheckpoints(state *state.State, version state.CheckpointVersion) {
	if version != state.GetCheckpointVersion() || state.CheckpointTime == 0 {
		return
	}
	watermark := state.GetIndexWatermark()
	if watermark > max(state.GetReplayWatermark(), state.Settings.GetEpoch(state.Settings.Origin)) {
		addLoss(state, watermark, state.Settings.GetEpoch(state.Time))
	}
}

// removeCheckpointCopies removes node from every partition's copies.
func removeCheckpointCopies(current *state.State, node model.NodeID) {
	for index := range current.Checkpoints {
		copies := &current.Checkpoints[index]
		if copies.Standby == node {
			copies.Standby = ""
		}
		if slices.Contains(copies.Holders, node) {
			copies.Holders = append([]model.NodeID(nil), state.ExcludeNode(copies.Holders, node)...)
		}
	}
}

// maintainCheckpoints places the standbys, and registers the newest checkpoint that owners and standbys have synced.
func (c *Controller) maintainCheckpoints(current *state.State, now time.Duration) {
	if current.Partitions[0].Owner == "" {
		return
	}
	c.placeStandbys(current, now)
	synced := model.TimeRange{To: current.Settings.GetCheckpointInterval(current.Reported).From}
	for index, copies := range current.Checkpoints {
		partition, owner := model.Partition(index), current.Partitions[index].Owner
		first := c.nodes.findSyncedRange(current, owner, partition)
		second := c.nodes.findSyncedRange(current, copies.Standby, partition)
		if copies.Standby == owner {
			second = state.CheckpointRange{}
		}
		synced = model.TimeRange{From: max(synced.From, first.From, second.From), To: min(synced.To, first.To, second.To)}
	}
	oldest := max(current.CheckpointTime, current.Settings.Origin,
		current.Settings.GetEpochStart(current.GetIndexWatermark()))
	if synced.To > oldest && synced.From <= current.GetCheckpointStart(synced.To) {
		current.CheckpointTime = synced.To
	}
	if current.CheckpointTime != 0 {
		c.updateHolders(current)
	}
}

// findSyncedRange returns the range that node last reported for partition, or a zero one if node is not live.
func (o observedNodes) findSyncedRange(
	current *state.State, node model.NodeID, partition model.Partition,
) state.CheckpointRange {
	if observed := o[node]; observed != nil && current.IsLive(node) {
		ranges := observed.status.Checkpoints
		index, isFound := slices.BinarySearchFunc(ranges, partition,
			func(synced state.CheckpointRange, target model.Partition) int {
				return cmp.Compare(synced.Partition, target)
			})
		if isFound {
			return ranges[index]
		}
	}
	return state.CheckpointRange{}
}

// listCompleteCopies returns the live nodes that have reported all of partition's registered checkpoint.
func (o observedNodes) listCompleteCopies(state *state.State, partition model.Partition) []model.NodeID {
	required := state.GetCheckpointVersion()
	return slices.DeleteFunc(state.ListCheckpointSources(partition), func(node model.NodeID) bool {
		synced := o.findSyncedRange(state, node, partition)
		return synced.From > required.From || synced.To < required.To
	})
}

// updateHolders drops a holder only once the owner and the standby are complete. Until then even an incomplete one may
// have the only copy of a segment.
func (c *Controller) updateHolders(current *state.State) {
	for index := range current.Checkpoints {
		copies, owner := &current.Checkpoints[index], current.Partitions[index].Owner
		complete := c.nodes.listCompleteCopies(current, model.Partition(index))
		if owner != copies.Standby && slices.Contains(complete, owner) && slices.Contains(complete, copies.Standby) {
			copies.Holders = state.SortNodes([]model.NodeID{owner, copies.Standby})
		} else {
			copies.Holders = slices.Compact(state.SortNodes(slices.Concat(copies.Holders, complete)))
		}
	}
}

// placeStandbys spreads the standbys of each owner's partitions over the other workers by rendezvous hashing, so that
// all of them share a takeover. It waits for a holder that may return, as placeCopies does.
func (c *Controller) placeStandbys(current *state.State, now time.Duration) {
	pool, poolHash := newHolderPool(current), uint64(0)
	for _, member := range pool.candidates {
		poolHash += xxh3.HashStringSeed(member.Zone+"/"+member.Machine, member.hash+uint64(member.reservationCost))
	}
	if c.standbys == nil {
		c.standbys = make([]standbyChoice, len(current.Partitions))
	}
	mayReturn := func(node model.NodeID) bool {
		return !current.IsLive(node) && !c.nodes.isDeparting(current.Members[node], now)
	}
	for index, assignment := range current.Partitions {
		copies, choice, owner := &current.Checkpoints[index], &c.standbys[index], current.Members[assignment.Owner]
		if owner == nil || slices.ContainsFunc(copies.Holders, mayReturn) {
			continue
		}
		if choice.owner != assignment.Owner || choice.poolHash != poolHash {
			*choice = standbyChoice{owner: assignment.Owner, poolHash: poolHash}
			if best := pool.chooseCandidate(uint64(index), []*state.Member{owner}); best != nil {
				choice.standby = best.Process.Node
			}
		}
		copies.Standby = choice.standby
	}
}

// describeCheckpoints counts the checkpoints that lack a copy, and describes those that an owner waits for.
func (c *Controller) describeCheckpoints(current *state.State) (degradedCount int, obstacles []string) {
	for index := 0; index < len(current.Checkpoints) && current.CheckpointTime != 0; index++ {
		partition := model.Partition(index)
		completeCount := len(c.nodes.listCompleteCopies(current, partition))
		if completeCount < state.StreamCopyCount {
			degradedCount++
		}
		downNodes := slices.DeleteFunc(slices.Clone(current.Checkpoints[index].Holders), current.IsLive)
		_, hasStarted := c.nodes.findProgress(current.Partitions[index].Owner, partition)
		if completeCount == 0 && len(downNodes) > 0 && !hasStarted {
			obstacles = append(obstacles, fmt.Sprintf(
				"checkpoints have no complete copy outside down nodes %q: restart them or declare them lost", downNodes))
		}
	}
	return degradedCount, obstacles
}

package metadata

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/model"
)

// MaxSuccessorLag is the time for which segments and runs outlive the checkpoint, which advances while a successor
// starts from it.
const MaxSuccessorLag = 30 * time.Second

// CheckpointCatalog is the part of the metadata that package checkpoint uses.
type CheckpointCatalog interface {
	View
	// DiscardCheckpoints records that no node has all of some partition's checkpoint. Its owner then replays the indexes
	// that remain, and State.Losses covers the windows that it cannot classify. It has no effect
	// unless version is current.
	DiscardCheckpoints(ctx context.Context, version CheckpointVersion) error
}

// CheckpointCopies names the nodes that keep the checkpoint of one partition.
type CheckpointCopies struct {
	// Standby keeps the copy beside the owner's. It equals the owner while a holder is briefly down.
	Standby model.NodeID `cbor:"1,keyasint,omitempty"`
	// Holders lists the nodes that have reported the checkpoint at State.CheckpointTime as synced.
	Holders []model.NodeID `cbor:"2,keyasint,omitempty"`
}

// CheckpointRange is a range of time for which a node has synced all checkpoint segments of a partition.
type CheckpointRange struct {
	_         struct{} `cbor:",toarray"`
	Partition model.Partition
	From, To  model.Time
}

// CheckpointVersion is the range of time of which the metadata requires every partition's segments.
type CheckpointVersion model.TimeRange

// standbyChoice caches the best standby for a partition's owner among the candidates with the hash poolHash.
type standbyChoice struct {
	owner, standby model.NodeID
	poolHash       uint64
}

// DiscardCheckpoints implements CheckpointCatalog.
func (s *Service) DiscardCheckpoints(ctx context.Context, version CheckpointVersion) error {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	_, err := s.executeOperation(ctx, operation{DiscardCheckpoints: &version})
	return err
}

// GetCheckpointStart returns the oldest time whose segments a takeover from the checkpoint at time reads: those of the
// windows that lookups can name, and of those whose last span can make a span at time late.
func (s *State) GetCheckpointStart(time model.Time) model.Time {
	gap := s.Settings.Window + s.Settings.Lookback
	return max(min(s.Cursor, time).Add(-gap-s.Settings.Window), s.Settings.Origin)
}

// GetCheckpointWatermark returns the time before which no segment is needed.
func (s *State) GetCheckpointWatermark() model.Time {
	// Without a checkpoint, the next one can have any time from which the indexes remain.
	return s.GetCheckpointStart(max(s.CheckpointTime, s.Settings.GetEpochStart(s.GetIndexWatermark())))
}

// GetCheckpointVersion returns the range that the holders of a checkpoint have.
func (s *State) GetCheckpointVersion() CheckpointVersion {
	return CheckpointVersion{From: s.GetCheckpointWatermark(), To: s.CheckpointTime}
}

// ListCheckpointSources returns the holders of partition's checkpoint, and the live nodes that may have parts of it.
func (s *State) ListCheckpointSources(partition model.Partition) (sources []model.NodeID) {
	assignment, copies := s.Partitions[partition], s.Checkpoints[partition]
	for _, node := range slices.Concat(
		[]model.NodeID{assignment.Owner}, copies.Holders, []model.NodeID{copies.Standby, assignment.Successor}) {
		if (s.IsLive(node) || slices.Contains(copies.Holders, node)) && !slices.Contains(sources, node) {
			sources = append(sources, node)
		}
	}
	return sources
}

func (s *State) discardCheckpoints(version CheckpointVersion) {
	if version != s.GetCheckpointVersion() || s.CheckpointTime == 0 {
		return
	}
	watermark := s.GetIndexWatermark()
	if watermark > max(s.getReplayWatermark(), s.Settings.GetEpoch(s.Settings.Origin)) {
		s.addLoss(watermark, s.Settings.GetEpoch(s.Time))
	}
}

func (s *State) clearCheckpoints() {
	s.CheckpointTime = 0
	for index := range s.Checkpoints {
		s.Checkpoints[index].Holders = nil
	}
}

// removeCheckpointCopies removes node from every partition's copies.
func (s *State) removeCheckpointCopies(node model.NodeID) {
	for index := range s.Checkpoints {
		copies := &s.Checkpoints[index]
		if copies.Standby == node {
			copies.Standby = ""
		}
		if slices.Contains(copies.Holders, node) {
			copies.Holders = append([]model.NodeID(nil), excludeNode(copies.Holders, node)...)
		}
	}
}

// maintainCheckpoints places the standbys, and registers the newest checkpoint that owners and standbys have synced.
func (c *controller) maintainCheckpoints(state *State, now time.Duration) {
	if state.Partitions[0].Owner == "" {
		return
	}
	c.placeStandbys(state, now)
	synced := model.TimeRange{To: state.Settings.GetCheckpointInterval(state.Reported).From}
	for index, copies := range state.Checkpoints {
		partition, owner := model.Partition(index), state.Partitions[index].Owner
		first, second := c.findSyncedRange(state, owner, partition), c.findSyncedRange(state, copies.Standby, partition)
		if copies.Standby == owner {
			second = CheckpointRange{}
		}
		synced = model.TimeRange{From: max(synced.From, first.From, second.From), To: min(synced.To, first.To, second.To)}
	}
	oldest := max(state.CheckpointTime, state.Settings.Origin, state.Settings.GetEpochStart(state.GetIndexWatermark()))
	if synced.To > oldest && synced.From <= state.GetCheckpointStart(synced.To) {
		state.CheckpointTime = synced.To
	}
	if state.CheckpointTime != 0 {
		c.updateHolders(state)
	}
}

// findSyncedRange returns the range that node last reported for partition, or a zero one if node is not live.
func (c *controller) findSyncedRange(state *State, node model.NodeID, partition model.Partition) CheckpointRange {
	if observed := c.nodes[node]; observed != nil && state.IsLive(node) {
		ranges := observed.status.Checkpoints
		index, isFound := slices.BinarySearchFunc(ranges, partition,
			func(synced CheckpointRange, target model.Partition) int { return cmp.Compare(synced.Partition, target) })
		if isFound {
			return ranges[index]
		}
	}
	return CheckpointRange{}
}

// listCompleteCopies returns the live nodes that have reported all of partition's registered checkpoint.
func (c *controller) listCompleteCopies(state *State, partition model.Partition) []model.NodeID {
	required := state.GetCheckpointVersion()
	return slices.DeleteFunc(state.ListCheckpointSources(partition), func(node model.NodeID) bool {
		synced := c.findSyncedRange(state, node, partition)
		return synced.From > required.From || synced.To < required.To
	})
}

// updateHolders drops a holder only once the owner and the standby are complete. Until then even an incomplete one may
// have the only copy of a segment.
func (c *controller) updateHolders(state *State) {
	for index := range state.Checkpoints {
		copies, owner := &state.Checkpoints[index], state.Partitions[index].Owner
		complete := c.listCompleteCopies(state, model.Partition(index))
		if owner != copies.Standby && slices.Contains(complete, owner) && slices.Contains(complete, copies.Standby) {
			copies.Holders = sortNodes([]model.NodeID{owner, copies.Standby})
		} else {
			copies.Holders = slices.Compact(sortNodes(slices.Concat(copies.Holders, complete)))
		}
	}
}

// placeStandbys spreads the standbys of each owner's partitions over the other workers by rendezvous hashing, so that
// all of them share a takeover. It waits for a holder that may return, as placeCopies does.
func (c *controller) placeStandbys(state *State, now time.Duration) {
	pool, poolHash := newHolderPool(state), uint64(0)
	for _, member := range pool.candidates {
		poolHash += xxh3.HashStringSeed(member.Zone+"/"+member.Machine, member.hash+uint64(member.reservationCost))
	}
	if c.standbys == nil {
		c.standbys = make([]standbyChoice, len(state.Partitions))
	}
	mayReturn := func(node model.NodeID) bool { return !state.IsLive(node) && !c.isDeparting(state.Members[node], now) }
	for index, assignment := range state.Partitions {
		copies, choice, owner := &state.Checkpoints[index], &c.standbys[index], state.Members[assignment.Owner]
		if owner == nil || slices.ContainsFunc(copies.Holders, mayReturn) {
			continue
		}
		if choice.owner != assignment.Owner || choice.poolHash != poolHash {
			*choice = standbyChoice{owner: assignment.Owner, poolHash: poolHash}
			if best := pool.chooseCandidate(uint64(index), []*Member{owner}); best != nil {
				choice.standby = best.Process.Node
			}
		}
		copies.Standby = choice.standby
	}
}

// describeCheckpoints counts the checkpoints that lack a copy, and describes those that an owner waits for.
func (c *controller) describeCheckpoints(state *State) (degradedCount int, obstacles []string) {
	for index := 0; index < len(state.Checkpoints) && state.CheckpointTime != 0; index++ {
		partition := model.Partition(index)
		completeCount := len(c.listCompleteCopies(state, partition))
		if completeCount < streamCopyCount {
			degradedCount++
		}
		downNodes := slices.DeleteFunc(slices.Clone(state.Checkpoints[index].Holders), state.IsLive)
		_, hasStarted := c.findProgress(state.Partitions[index].Owner, partition)
		if completeCount == 0 && len(downNodes) > 0 && !hasStarted {
			obstacles = append(obstacles, fmt.Sprintf(
				"checkpoints have no complete copy outside down nodes %q: restart them or declare them lost", downNodes))
		}
	}
	return degradedCount, obstacles
}

package state

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/model"
)

const (
	// RelayClusterSize is the member count from which relays save more calls than they add.
	RelayClusterSize = 128
	// relayFanOut is the highest number of partition bands, and the highest mean size of a writer group.
	relayFanOut = 32
	// RelayChoiceCount is the number of relays that a reader asks for a cell before it asks the holders.
	RelayChoiceCount = 2
	// maxRelayDraws ends the search for relays when few members are eligible.
	maxRelayDraws = 16
	// Readers of one phase report at the same time, so that a shard commits their reports together.
	readerPhaseCount = 3
)

// RelayGrid divides the summaries of an epoch into cells, by their stream's writer and their partition.
type RelayGrid struct {
	state                *State
	groupCount, bandSize int
	// members is in ascending order.
	members []model.NodeID
}

// RelayCell selects the streams of one group of writers, and the band of partitions in [From, To).
type RelayCell struct {
	_                 struct{} `cbor:",toarray"`
	Group, GroupCount uint64
	From, To          model.Partition
}

// NewRelayGrid returns the grid for state, or nil if the cluster is too small to need relays.
func NewRelayGrid(state *State) *RelayGrid {
	if len(state.Members) < RelayClusterSize {
		return nil
	}
	// With a power of two, few changes of the member count change the cells.
	groupCount := 1 << bits.Len(uint((len(state.Members)-1)/relayFanOut))
	bandCount := Clamp(2*groupCount, relayFanOut/2, relayFanOut)
	bandSize := (state.Settings.PartitionCount + bandCount - 1) / bandCount
	return &RelayGrid{state, groupCount, bandSize, slices.Sorted(maps.Keys(state.Members))}
}

// ListCells returns the cell of each writer group in the band of partition.
func (g *RelayGrid) ListCells(partition model.Partition) []RelayCell {
	from := int(partition) / g.bandSize * g.bandSize
	cells := make([]RelayCell, g.groupCount)
	for group := range cells {
		cells[group] = RelayCell{
			Group: uint64(group), GroupCount: uint64(g.groupCount),
			From: model.Partition(from), To: model.Partition(min(from+g.bandSize, g.state.Settings.PartitionCount)),
		}
	}
	return cells
}

// ListRelays returns up to RelayChoiceCount nodes that relay cell, most preferred first. The first choices are evenly
// spaced among all members, so a failure changes only the failed node's cells.
func (g *RelayGrid) ListRelays(cell RelayCell) (relays []model.NodeID) {
	memberCount, partitionCount := uint64(len(g.members)), uint64(g.state.Settings.PartitionCount)
	position := (cell.Group*partitionCount + uint64(cell.From)) * memberCount / (cell.GroupCount * partitionCount)
	for draw := 0; draw < maxRelayDraws && len(relays) < RelayChoiceCount; draw++ {
		node := g.members[position%memberCount]
		leadsShard := slices.ContainsFunc(g.state.Shards, func(group Group) bool { return group.Leader == node })
		if g.state.IsWorker(g.state.Members[node]) && !leadsShard && !slices.Contains(relays, node) {
			relays = append(relays, node)
		}
		position = model.MixBits(position + 1)
	}
	return relays
}

// GetRelayReadTime returns when reader asks for cell in the step that ends with last. The times cover the first
// half of a step, so that the calls and the reports that follow them do not delay appends on all nodes at once.
func (s *State) GetRelayReadTime(cell RelayCell, last model.Epoch, reader model.NodeID) model.Time {
	quarter := uint64(s.GetFrontierStep()) * uint64(s.Settings.EpochLength) / 4
	phase := xxh3.HashString(string(reader)) % readerPhaseCount
	delay := quarter*cell.Group/cell.GroupCount + quarter*phase/readerPhaseCount
	return s.Settings.GetEpochStart(last + FrontierDelay).Add(time.Duration(delay))
}

// HasStream reports whether the writer of stream is in the cell's group.
func (c RelayCell) HasStream(stream *Stream) bool {
	return xxh3.HashString(string(stream.Writer.Node))&(c.GroupCount-1) == c.Group
}

// HasPartition reports whether partition is in the cell's band.
func (c RelayCell) HasPartition(partition model.Partition) bool {
	return c.From <= partition && partition < c.To
}

package registry

import (
	"context"
	"fmt"
	"math"
	"slices"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/erasure"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
)

// Headers and lists are immutable, so the location that they have for a trace never changes. An erasure copies the
// traces of a pack to a replacement, and the relocation table then maps each original location to its copy.

const (
	// erasurePackQueue is the Writer.packQueue of replacements. No task has it.
	erasurePackQueue Queue = math.MaxInt8 - 1
	// The number of a replacement is at most maxReplacementNumber, and that of another pack almost never.
	maxReplacementNumber = 1<<40 - 1
)

// ErasureState is the progress of the erasures in one shard.
type ErasureState struct {
	// Version counts the commands of the erasures.
	Version uint64
	// FrozenBefore is the time before which no pack gets a further reference, unless it is a replacement.
	FrozenBefore model.Time
	// Number is that of the latest erasure whose spans no referenced pack has.
	Number uint64
}

// erasureUpdate is the body of an eraseCommand.
type erasureUpdate struct {
	// State has the expected Version, and the new values of the other fields.
	State         ErasureState
	FinishedPacks *unfinishedPacks
	// Rows has relocations, in the encoding of an update's rows. Replaced has the key prefixes of their former packs.
	Rows, Replaced []byte
}

func (m *machine) applyErasure(body erasureUpdate) commandResult {
	if version := m.State.Erasure.Version; body.State.Version != version {
		return commandResult{Rejection: fmt.Sprintf("erasure version is %d, expected %d", body.State.Version, version)}
	}
	if !m.finishPacks(body.FinishedPacks) {
		return commandResult{Rejection: "another writer of replacements has started"}
	}
	m.putRows(body.Rows)
	for prefix := range slices.Chunk(body.Replaced, packPrefixSize) {
		m.batch.DiscardAttachedRows(prefix)
	}
	m.State.Erasure = body.State
	m.State.Erasure.Version++
	return commandResult{}
}

// checkPackTime returns the rejection of a command that refers to a pack of packTime, or "".
func (m *machine) checkPackTime(packTime model.Time) string {
	if packTime < m.State.Erasure.FrozenBefore {
		return fmt.Sprintf("the pack of %s precedes %s, before which an erasure deletes unused packs",
			packTime, m.State.Erasure.FrozenBefore)
	}
	return ""
}

// checkLinkedPacks is checkPackTime for the traces of links, which may be nil.
func (m *machine) checkLinkedPacks(links *LinkUpdate) (rejection string) {
	if links != nil && m.State.Erasure.FrozenBefore != 0 {
		for index := 0; index < len(links.Traces) && rejection == ""; index++ {
			rejection = m.checkPackTime(links.Traces[index].Location.pack.time)
		}
	}
	return rejection
}

// getRelocationBlock returns the block in which l starts. The relocations of a block share a row.
func (l Location) getRelocationBlock() blockID { return blockID{l.pack, l.offset / blockSize} }

func (id blockID) getRelocationKey() key {
	return newKey(relocationTable).addTime(id.pack.time).addInteger(id.pack.number).addInteger(uint64(id.index))
}

// resolveLocations returns the present location of each of locations.
func (s *packSnapshot) resolveLocations(locations []Location) []Location {
	if s.State.Erasure.Version == 0 {
		return locations
	}
	var blocks []blockID
	indexesByBlock := map[blockID][]int{}
	for index, location := range locations {
		if block := location.getRelocationBlock(); location.pack.time < s.State.Erasure.FrozenBefore {
			if indexesByBlock[block] == nil {
				blocks = append(blocks, block)
			}
			indexesByBlock[block] = append(indexesByBlock[block], index)
		}
	}
	resolved := slices.Clone(locations)
	s.visitRows(len(blocks), func(index int) key { return blocks[index].getRelocationKey() }, func(index int, row []byte) {
		relocations := decoder{data: row}
		for relocations.hasMore() {
			offset, isErased := relocations.readFlaggedTime(0)
			copied := relocations.readLocation()
			for _, position := range indexesByBlock[blocks[index]] {
				if original := &locations[position]; original.offset == int(offset) {
					resolved[position] = copied
					resolved[position].start, resolved[position].isErased = original.start, isErased
				}
			}
		}
		s.recordError(relocations.err)
	})
	return resolved
}

// UpdateErasure commits next, whose Version must be the present one. It then increments that.
func (s *Shard) UpdateErasure(ctx context.Context, next *ErasureState) error {
	w, err := s.newReplacementWriter(ctx, 0)
	if err != nil {
		return err
	}
	return w.commitErasure(ctx, next, erasureUpdate{})
}

// newReplacementWriter registers the packs at once, because no purge deletes a replacement that was never finished.
func (s *Shard) newReplacementWriter(ctx context.Context, packTime model.Time) (*Writer, error) {
	w := s.NewWriter(packTime)
	w.packQueue = erasurePackQueue
	w.traces.block.pack.number &= maxReplacementNumber - 1
	w.entries.block.pack = w.traces.block.pack.getEntryPack()
	return w, w.registerPacks(ctx, true)
}

func (w *Writer) commitErasure(ctx context.Context, state *ErasureState, body erasureUpdate) error {
	w.traces.finishBlock()
	w.entries.finishBlock()
	body.State, body.FinishedPacks = *state, w.registered
	err := w.shard.proposeWithBlocks(ctx, w.blocks, encodeCommand(eraseCommand, body))
	if err == nil {
		state.Version++
	}
	return err
}

// ReplacePack copies traces, without what erasures select, to a new pack, and discards the one that had them. traces
// has every referenced location of one frozen pack, in ascending order of offset. state is as for UpdateErasure.
func (s *Shard) ReplacePack(ctx context.Context, state *ErasureState, traces []Location, erasures *erasure.Set) error {
	w, err := s.newReplacementWriter(ctx, traces[0].pack.time)
	if err != nil {
		return err
	}
	var present, copies []Location
	err = s.Read(func(snapshot *Snapshot) {
		if traces[0].pack.time >= snapshot.State.ExpiredBefore.Add(-s.machine.settings.Lookback) {
			present = snapshot.resolveLocations(traces)
		}
	})
	// No snapshot is open during a proposal, which may wait for the disk space that only the end of a read frees.
	for err == nil && len(copies) < len(present) {
		if next := present[len(copies)]; next.size > maxInlineTraceSize {
			copies = append(copies, Location{})
			copies[len(copies)-1], err = w.copyLargeTrace(ctx, next, erasures)
		} else {
			err = s.ReadUnerased(ctx, func(snapshot *Snapshot) {
				copies = append(copies, w.copyTraces(snapshot, present[len(copies):], erasures)...)
			})
		}
		if err == nil {
			err = w.Flush(ctx)
		}
	}
	if err != nil || present == nil { // The pack has expired.
		return err
	}
	replaced := slices.Concat(present[0].pack.getPrefix(), present[0].pack.getEntryPack().getPrefix())
	return w.commitErasure(ctx, state, erasureUpdate{Rows: encodeRelocations(traces, copies), Replaced: replaced})
}

func encodeRelocations(originals, copies []Location) (rows []byte) {
	var row key
	for index, original := range originals {
		row = appendLocation(appendFlaggedTime(row, 0, model.Time(original.offset), copies[index].isErased), copies[index])
		block := original.getRelocationBlock()
		if index+1 == len(originals) || originals[index+1].getRelocationBlock() != block {
			rowKey := block.getRelocationKey()
			rows = append(append(appendVarints(rows, uint64(len(rowKey)), uint64(len(row))), rowKey...), row...)
			row = row[:0]
		}
	}
	return rows
}

// copyTraces copies a prefix of traces, up to the first large one, and returns the new locations.
func (w *Writer) copyTraces(s *Snapshot, traces []Location, erasures *erasure.Set) (copies []Location) {
	count := 0
	for size := 0; count < len(traces) && size < maxPageSize && traces[count].size <= maxInlineTraceSize; count++ {
		size += traces[count].size
	}
	links := s.ListLinkTargets(traces[:count], math.MaxInt)
	var expander otlp.Expander
	for index, content := range s.readStoredData(traces[:count], 0, math.MaxInt) {
		isErased := s.eraseContent(&expander, erasures, traces[index].start, &content)
		if content.fragments != nil {
			copies = append(copies, w.PutCompactTrace(links[index], content.id, content.fragments))
		} else {
			copies = append(copies, w.PutTrace(links[index], content.data))
		}
		copies[index].isErased = isErased || traces[index].isErased
	}
	return copies
}

// copyLargeTrace copies the trace at location, byte for byte unless erasures select it.
func (w *Writer) copyLargeTrace(ctx context.Context, location Location, erasures *erasure.Set) (Location, error) {
	var copied Location
	trace := stored.Trace{ReadAt: func(offset int) (data []byte, totalSize int, err error) {
		err = w.shard.ReadUnerased(ctx, func(s *Snapshot) { data, totalSize = s.readPart(location, offset) })
		return data, totalSize, err
	}}
	isErased, err := erasures.SelectsTrace(location.start, trace)
	if err == nil {
		err = w.shard.Read(func(s *Snapshot) {
			copied = w.PutTrace(s.ListLinkTargets([]Location{location}, math.MaxInt)[0], nil)
		})
	}
	if err == nil && isErased {
		err = trace.VisitStoredParts(maxRowsSize, func(part []byte) error {
			return w.ExtendTrace(ctx, &copied, erasure.RemoveContent(part))
		})
	}
	for err == nil && !isErased && copied.size < location.size {
		var data []byte
		data, _, err = trace.ReadAt(copied.size)
		if err == nil {
			err = w.ExtendTrace(ctx, &copied, data)
		}
	}
	copied.isErased = isErased || location.isErased
	return copied, err
}

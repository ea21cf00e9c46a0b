package registry

import (
	"context"
	"math"
	"slices"
	"time"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/platform/model"
)

// This file has what package eraser needs to find the packs to replace, and the packs that nothing uses.

const (
	// referencePageSize is the number of locations after which a scan takes a new snapshot.
	referencePageSize = 16 << 10
	// unerasedPageTime is the time after which a page of ReadUnerased takes no further items.
	unerasedPageTime = time.Second
)

// PackID identifies a pack. It is comparable.
type PackID = packID

// GetPack returns the pack of l.
func (l Location) GetPack() PackID { return l.pack }

// GetTime returns a time at or after the start of each trace in the pack.
func (id packID) GetTime() model.Time { return id.time }

// CompareOffsets orders the locations of one pack.
func (l Location) CompareOffsets(other Location) int { return l.offset - other.offset }

// Extent is a range of offsets in a pack.
type Extent struct{ Start, End int }

// ListExtents returns the bytes that each of the present locations takes in its pack.
func (s *packSnapshot) ListExtents(present []Location) []Extent {
	var read packRead
	extents, references := make([]Extent, len(present)), make([]decoder, len(present))
	for index, location := range present {
		extents[index] = Extent{location.offset, location.getReferencesOffset() + location.referencesSize}
		if !location.isCompact {
			extents[index].End += location.size
			references[index].data = make([]byte, location.referencesSize)
			read.addRange(location.pack, location.getReferencesOffset(), references[index].data)
		}
	}
	s.copyRanges(read)
	for index := range references {
		for references[index].hasMore() {
			extents[index].End -= references[index].readReference().size
		}
		s.recordError(references[index].err)
	}
	return extents
}

// ReadUnerased is Read with a snapshot that shows the traces as they are stored, and fails once ctx has ended.
func (s *Shard) ReadUnerased(ctx context.Context, read func(*Snapshot)) error {
	return s.Read(func(snapshot *Snapshot) {
		snapshot.reader.SetContext(ctx)
		snapshot.erasures, snapshot.pageDeadline = nil, time.Now().Add(unerasedPageTime)
		read(snapshot)
	})
}

// ListLocations returns the location of each copy of each window.
func (p Placements) ListLocations() (locations []Location) {
	for index := range p {
		locations = append(locations, p[index].location)
	}
	return locations
}

// HasBytesAt reports whether pack, which has at least offset bytes, has more.
func (s *packSnapshot) HasBytesAt(pack PackID, offset int) (hasBytes bool) {
	blockKey := blockID{pack, offset / blockSize}.getKey()
	s.recordError(s.reader.VisitAttachedRows([][]byte{blockKey}, func(_ int, compressed []byte) {
		hasBytes = int((&decoder{data: compressed}).readVarint()) > offset%blockSize // An S2 block starts with its size.
	}))
	return hasBytes
}

// References is a page of the locations that the rows of a shard have.
type References struct {
	// Traces and LateParts are original locations, and Present has where they are now, in that order.
	Traces, LateParts, Present []Location
	// LateWindows has the window of each of LateParts.
	LateWindows []model.TraceKey
	// OtherPacks has the packs of shapes and of the search index.
	OtherPacks []PackID
}

// VisitReferences passes every location in the rows of the shard to visit, at least once. The pages have different
// snapshots, so the result is complete only for frozen packs.
func (s *Shard) VisitReferences(ctx context.Context, visit func(*Snapshot, *References)) error {
	for _, t := range []table{headerTable, listTable, indexTable, pinnedLateTable, searchTable} {
		for lower := newKey(t); lower != nil; {
			var page References
			err := s.ReadUnerased(ctx, func(snapshot *Snapshot) {
				lower = snapshot.listReferences(lower, &page)
				page.Present = snapshot.resolveLocations(slices.Concat(page.Traces, page.LateParts))
				visit(snapshot, &page)
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// listReferences fills page from the rows of one table from lower on, and returns the key at which to continue, or nil.
func (s *Snapshot) listReferences(lower key, page *References) (next key) {
	t := table(lower[0])
	addRow := func(rowKey, value *decoder) bool {
		if len(page.Traces)+len(page.LateParts)+len(page.OtherPacks) >= referencePageSize {
			next = append(newKey(t), rowKey.data...)
			return false
		}
		s.addReferences(t, rowKey, value, page)
		return true
	}
	if t != headerTable {
		s.scanRows(lower, newKey(t).getEnd(), addRow)
		return next
	}
	bucket := s.findHeaderBucket((&decoder{data: lower[1:]}).readTime())
	if bucket == math.MaxInt64 {
		return nil
	}
	start, end := newKey(t).addTime(bucket), newKey(t).addTime(bucket+1)
	s.scanTable(key(max(string(start), string(lower))), end, addRow)
	if next == nil {
		return end
	}
	return next
}

// findHeaderBucket returns the first bucket from the given one on that may have headers, or math.MaxInt64.
func (s *Snapshot) findHeaderBucket(from model.Time) model.Time {
	bucket := model.Time(math.MaxInt64)
	for _, t := range []table{manifestTable, headerTable} {
		s.scanRows(newKey(t).addTime(from), newKey(t).getEnd(), func(rowKey, _ *decoder) bool {
			bucket = min(bucket, rowKey.readTime())
			return false
		})
	}
	return bucket
}

func (s *Snapshot) addReferences(t table, rowKey, value *decoder, page *References) {
	switch t {
	case headerTable:
		header := value.readHeader()
		page.Traces = append(page.Traces, header.location)
		page.OtherPacks = append(page.OtherPacks, header.shapeLocation.pack)
	case listTable:
		page.Traces = append(page.Traces, Placements(s.decodeList(0, 0, value.data)).ListLocations()...)
	case indexTable:
		rowKey.readID()
		for record := rowKey.readRecord(); value.hasMore() && record.Bucket >= s.State.ExpiredBefore; {
			var p placement
			value.readVersion3Placement(&p)
			page.Traces = append(page.Traces, p.location)
		}
	case pinnedLateTable:
		_, location := value.readLatePart()
		_, window := rowKey.readLateKey()
		page.LateParts, page.LateWindows = append(page.LateParts, location), append(page.LateWindows, window)
	case searchTable:
		var segment SearchSegment
		s.decodeValue(value.data, &segment)
		page.OtherPacks = append(page.OtherPacks, segment.getPageID(0).pack)
	}
}

// GetErasureState returns the applied state of this node's replica. No task can refer to a pack from before
// freezableTo, which is zero unless the replica leads. It does not block.
func (s *Shard) GetErasureState() (_ ErasureState, freezableTo model.Time) {
	state, _ := s.machine.watchState()
	if s.group.GetStatus().IsLeader {
		freezableTo = state.Progress.Cursor.Add(-s.machine.settings.Window - s.machine.settings.Lookback)
	}
	return state.Erasure, freezableTo
}

// GetRowVersion is consensus.Group.GetRowVersion.
func (s *Shard) GetRowVersion() consensus.RowVersion { return s.group.GetRowVersion() }

// HasPacks reports whether this node's disk has a file with packs of the shard.
func (s *Shard) HasPacks() (bool, error) { return s.group.HasRowFiles() }

// PurgePacks removes from this node's files all that is not part of a pack in use: replaced and expired packs, and the
// frozen ones to which nothing refers. It returns the ErasureState.Number of a state that it has followed.
func (s *Shard) PurgePacks(ctx context.Context, version consensus.RowVersion) (erasureNumber uint64, _ error) {
	var state ErasureState
	if err := s.Read(func(snapshot *Snapshot) { state = snapshot.State.Erasure }); err != nil {
		return 0, err
	}
	// A replacement that is not among these may be finished, and get its references, after the scan has passed them.
	isFinished, err := s.listReplacements(ctx)
	if err != nil {
		return 0, err
	}
	isUsed := map[packID]bool{}
	err = s.VisitReferences(ctx, func(_ *Snapshot, page *References) {
		for _, location := range page.Present {
			isUsed[location.pack], isUsed[location.pack.getEntryPack()] = true, true
		}
		for _, pack := range page.OtherPacks {
			isUsed[pack] = true
		}
	})
	if err != nil {
		return 0, err
	}
	return state.Number, s.group.PurgeRows(ctx, version, func(blockKey []byte) bool {
		fields := decoder{data: blockKey[1:]}
		pack := packID{time: fields.readTime(), number: fields.readInteger()}
		isFrozen := pack.time < state.FrozenBefore && (pack.number > maxReplacementNumber || isFinished[pack])
		return table(blockKey[0]) == blockTable && isFrozen && !isUsed[pack]
	})
}

// listReplacements returns the set of the packs to which the relocations lead, with their entry packs.
func (s *Shard) listReplacements(ctx context.Context) (map[packID]bool, error) {
	packs := map[packID]bool{}
	return packs, s.ReadUnerased(ctx, func(snapshot *Snapshot) {
		snapshot.scanPrefix(newKey(relocationTable), func(_, relocations *decoder) bool {
			relocations.readFlaggedTime(0)
			pack := relocations.readLocation().pack // One command writes the whole row.
			packs[pack], packs[pack.getEntryPack()] = true, true
			return true
		})
	})
}

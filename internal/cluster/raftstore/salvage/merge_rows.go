package salvage

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/cluster/raftstore/rows"

	"google.golang.org/protobuf/encoding/protowire"
)

// maxRowKeyCount bounds scanRequest.RowKeys, so that failed lookups cannot exceed scanTimeout.
const maxRowKeyCount = 8 << 10

// mergeAttachedRows gives the store a location for every attached row of the result, whose log is tail, and adds the
// locations to m.replays. A missing row gets a placeholder, which repairRows replaces.
func (m *Merge) mergeAttachedRows(ctx context.Context, sources []*Source, tail []byte) error {
	if m.Group == raftstore.MetadataGroup {
		return nil
	}
	addRows := func(locations []byte) error { return m.addPlaceholders(ctx, locations) }
	err := m.mergeRange(ctx, []*Source{m.Local}, raftstore.RowKeyTag, addRows)
	if errors.Is(err, errNoIntactCopy) {
		if err = m.mergeRange(ctx, sources, raftstore.RowKeyTag, addRows); err == nil {
			err = m.mergeRecentRows(ctx, tail)
		}
	}
	if err != nil {
		return err
	}
	for _, replay := range m.replays {
		if replay.RowLocations, err = m.locateRows(replay.Entries); err != nil {
			return err
		}
	}
	return nil
}

// mergeRecentRows adds the rows of m.replays and tail that mergeRange has omitted, because a source is known to have
// only the rows of the entries that it has applied.
func (m *Merge) mergeRecentRows(ctx context.Context, tail []byte) error {
	missing, logs := map[string]uint64{}, [][]byte{tail}
	for _, replay := range m.replays {
		logs = append(logs, replay.Entries)
	}
	for _, entries := range logs {
		if err := m.visitEntryRows(entries, func(key, location []byte, entryIndex uint64) {
			if location == nil {
				missing[string(key)] = entryIndex
			}
		}); err != nil {
			return err
		}
	}
	for part := range slices.Chunk(slices.Sorted(maps.Keys(missing)), maxRowKeyCount) {
		entryIndexes := map[string]uint64{}
		for _, key := range part {
			entryIndexes[key] = missing[key]
		}
		if err := m.fetchRowLocations(ctx, entryIndexes); err != nil {
			return err
		}
	}
	return nil
}

// fetchRowLocations adds a placeholder for each key of missing, unless its row has been deleted. The values of missing
// are the indexes of the rows' entries. Without a readable location, the files of two sources must agree on the value.
func (m *Merge) fetchRowLocations(ctx context.Context, missing map[string]uint64) error {
	var found raftstore.AttachedRows
	var deletedKeys []string
	addLocation := func(key, location []byte) {
		found.AddRow(key, location)
		delete(missing, string(key))
	}
	if err := m.requestRowLocations(ctx, missing, false, func(source *Source, key, location []byte) {
		if len(location) > 0 {
			addLocation(key, location)
		} else if source == m.Local || source.Applied.Index >= missing[string(key)] {
			deletedKeys = append(deletedKeys, string(key))
		}
	}); err != nil {
		return err
	}
	for _, key := range deletedKeys {
		delete(missing, key)
	}
	isReported := map[[2]string]bool{}
	if err := m.requestRowLocations(ctx, missing, true, func(_ *Source, key, location []byte) {
		row := [2]string{string(key), string(location)}
		if isReported[row] {
			addLocation(key, location)
		}
		isReported[row] = true
	}); err != nil {
		return err
	}
	if len(missing) > 0 {
		return fmt.Errorf("%w of the locations of %d rows", errNoIntactCopy, len(missing))
	}
	return m.addPlaceholders(ctx, found.GetBytes())
}

// requestRowLocations asks each quarantined source for the keys of missing, from which visit may delete.
func (m *Merge) requestRowLocations(
	ctx context.Context, missing map[string]uint64, usesRowFiles bool,
	visit func(source *Source, key, location []byte),
) error {
	for _, source := range m.Sources {
		if !source.IsQuarantined || len(missing) == 0 {
			continue
		}
		request := scanRequest{Tag: raftstore.RowKeyTag, UsesRowFiles: usesRowFiles}
		for _, key := range slices.Sorted(maps.Keys(missing)) {
			request.RowKeys = append(request.RowKeys, []byte(key))
		}
		response, err := m.scanSource(ctx, source, request)
		if err != nil {
			return err
		}
		if _, err := raftstore.VisitRows(response.Rows, func(key, location []byte, _ int) {
			if _, isMissing := missing[string(key)]; isMissing {
				visit(source, key, location)
			}
		}); err != nil {
			return err
		}
	}
	return nil
}

func (m *Merge) addPlaceholders(ctx context.Context, locations []byte) error {
	var missing []raftstore.RowDigest
	var failure error
	_, err := raftstore.VisitRows(locations, func(key, location []byte, _ int) {
		_, err := m.Rows.GetRowLocation(key)
		if errors.Is(err, rows.ErrRowDeleted) {
			var digest raftstore.RowDigest
			digest, err = raftstore.NewRowDigest(key, location)
			missing = append(missing, digest)
		}
		failure = errors.Join(failure, err)
	})
	if err = errors.Join(err, failure); err != nil || len(missing) == 0 {
		return err
	}
	return m.Target.WriteBatch(ctx, func(batch *raftstore.Batch) {
		for _, digest := range missing {
			m.Files.AppendPlaceholder(batch, digest)
		}
	})
}

// locateRows returns the keys and locations of the attached rows of entries, except the deleted ones.
func (m *Merge) locateRows(entries []byte) (locations []byte, err error) {
	err = m.visitEntryRows(entries, func(key, location []byte, _ uint64) {
		if location != nil {
			locations = protowire.AppendBytes(protowire.AppendBytes(locations, key), location)
		}
	})
	return locations, err
}

// visitEntryRows calls visit for each attached row of entries, a result of readEntries. location is nil if the store
// has none.
func (m *Merge) visitEntryRows(entries []byte, visit func(key, location []byte, entryIndex uint64)) error {
	var failure error
	_, err := raftstore.VisitRows(entries, func(key, value []byte, _ int) {
		entry, err := raftstore.DecodeEntry(key, value)
		if err == nil && raftstore.GetKind(entry) == raftstore.AttachedEntry {
			_, _, err = raftstore.SplitEntry(raftstore.GetPayload(entry), func(key, _ []byte) {
				if location, err := m.Rows.GetRowLocation(key); err == nil || errors.Is(err, rows.ErrRowDeleted) {
					visit(key, location, entry.GetIndex())
				} else if failure == nil {
					failure = fmt.Errorf("locate row %x: %w", key, err)
				}
			})
		}
		failure = errors.Join(failure, err)
	})
	return errors.Join(err, failure)
}

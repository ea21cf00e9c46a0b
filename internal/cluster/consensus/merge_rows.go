package consensus

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// mergeAttachedRows gives the store a location for every attached row of the result, whose log is tail, and adds the
// locations to m.replays. A missing row gets a placeholder, which repairRows replaces.
func (m *replicaMerge) mergeAttachedRows(ctx context.Context, sources probeResults, tail []byte) error {
	if m.group.id == MetadataGroup {
		return nil
	}
	addRows := func(locations []byte) error { return m.addPlaceholders(ctx, locations) }
	err := m.mergeRange(ctx, probeResults{m.local}, rowKeyTag, addRows)
	isLocalDamaged := errors.Is(err, errNoIntactCopy)
	if isLocalDamaged {
		err = m.mergeRange(ctx, sources, rowKeyTag, addRows)
	}
	if err != nil {
		return err
	}
	// Another source is known to have only the rows of the entries that it has applied.
	for _, replay := range m.replays {
		if replay.RowLocations, err = m.locateRows(replay.Entries, isLocalDamaged); err != nil {
			return err
		}
	}
	_, err = m.locateRows(tail, isLocalDamaged)
	return err
}

func (m *replicaMerge) addPlaceholders(ctx context.Context, locations []byte) error {
	var missing []rowDigest
	var failure error
	_, err := visitRows(locations, func(key, location []byte, _ int) {
		_, err := m.group.getRowLocation(key)
		if errors.Is(err, errRowDeleted) {
			var digest rowDigest
			digest, err = newRowDigest(key, location)
			missing = append(missing, digest)
		}
		failure = errors.Join(failure, err)
	})
	if err = errors.Join(err, failure); err != nil || len(missing) == 0 {
		return err
	}
	return m.writeBatch(ctx, func(batch *Batch) {
		for _, digest := range missing {
			m.group.appendPlaceholder(batch, digest)
		}
	})
}

// locateRows returns the keys and locations of the attached rows of entries, a result of readEntries.
func (m *replicaMerge) locateRows(entries []byte, isEachRequired bool) (locations []byte, err error) {
	var keys [][]byte
	var failure error
	_, err = visitRows(entries, func(key, value []byte, _ int) {
		entry, err := decodeEntry(key, value)
		if entry.GetType() == attachedEntryType {
			_, _, err = splitEntry(entry.Data, func(key, _ []byte) { keys = append(keys, key) })
		}
		failure = errors.Join(failure, err)
	})
	for _, key := range keys {
		if location, err := m.group.getRowLocation(key); err == nil {
			locations = protowire.AppendBytes(protowire.AppendBytes(locations, key), location)
		} else if isEachRequired || !errors.Is(err, errRowDeleted) {
			return nil, fmt.Errorf("locate row %x: %w", key, err)
		}
	}
	return locations, errors.Join(err, failure)
}

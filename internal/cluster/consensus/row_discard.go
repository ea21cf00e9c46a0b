package consensus

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// A file is rewritten if at least 1/discardedShareDivisor of it is discarded.
	discardedShareDivisor = 16
	// moveBatchSize is the size of the rows that one write moves.
	moveBatchSize = 1 << 20
)

var errNoSpaceToMoveRows = errors.New("the node has no disk space for the file's other rows")

// DiscardAttachedRows deletes the attached rows whose keys start with prefix, which no command has read or will read.
// Their space is freed some time after the commit.
func (b *Batch) DiscardAttachedRows(prefix []byte) {
	b.DeleteEach(prefix, GetPrefixEnd(prefix))
	b.discardedPrefixes = append(b.discardedPrefixes, slices.Clone(prefix))
}

// writeDiscardedPrefixes adds discardedPrefixes to the state, for the replicas that restart or install a snapshot. It
// removes those that DeleteAttachedRows has passed.
func (b *Batch) writeDiscardedPrefixes(group GroupID, generation uint32) {
	list := Batch{Reader: Reader{source: b.writes, prefix: makeDiscardedRowsPrefix(group, generation)}, writes: b.writes}
	for _, prefix := range b.discardedPrefixes {
		list.Set(prefix, nil)
	}
	if b.deletedRowsEnd != nil {
		list.DeleteEach(nil, b.deletedRowsEnd)
	}
	b.recordError(list.err)
}

// resumeRowDiscards queues the prefixes that writeDiscardedPrefixes has stored in generation.
func (g *Group) resumeRowDiscards(generation uint32) error {
	var prefixes [][]byte
	list := Reader{source: g.service.store.database, prefix: makeDiscardedRowsPrefix(g.id, generation)}
	err := list.Scan(nil, nil, func(prefix, _ []byte) (bool, error) {
		prefixes = append(prefixes, slices.Clone(prefix))
		return true, nil
	})
	if len(prefixes) > 0 {
		g.rowDiscards.pushItems(prefixes...)
	}
	return err
}

// locatedRow is the key of an attached row, and its encoded rowLocation.
type locatedRow struct{ key, location []byte }

// fileRows lists rows of one file, whose keys and values have size bytes.
type fileRows struct {
	rows []locatedRow
	size int64
}

// runWrite calls write on the log writer, and waits until its batch is durable.
func (s *Service) runWrite(write func(*Batch)) error {
	_, err := callEventLoop(s.lifetime, s, func(reply func(struct{}, error)) {
		s.writes.pushItems(logWrite{write: write, onDurable: func() { reply(struct{}{}, nil) }})
	})
	return err
}

// discardRows deletes the rows with prefixes. The next load of the state repeats what fails.
func (g *Group) discardRows(prefixes [][]byte) {
	if err := g.rewriteRowFiles(prefixes); err != nil && g.service.lifetime.Err() == nil {
		g.service.config.Logger.Warn("cannot free the space of discarded blocks", "group", g.id, "error", err)
	}
}

func (g *Group) rewriteRowFiles(prefixes [][]byte) error {
	discarded, err := g.listRowsByFile(prefixes, func([]byte, uint64) bool { return true })
	if err != nil || len(discarded) == 0 {
		return err
	}
	// After this write, no row is added to the selected files.
	isSelected := map[uint64]bool{}
	if err := g.service.runWrite(func(batch *Batch) {
		batch.recordError(g.rowFiles.finishOutput())
		for _, file := range g.rowFiles.files {
			isSelected[file.Number] = discardedShareDivisor*discarded[file.Number].size >= file.Size
		}
	}); err != nil {
		return err
	}
	retained, err := g.listRowsByFile([][]byte{nil}, func(key []byte, fileNumber uint64) bool {
		return isSelected[fileNumber] &&
			!slices.ContainsFunc(prefixes, func(prefix []byte) bool { return bytes.HasPrefix(key, prefix) })
	})
	if err != nil {
		return err
	}
	// The files that need the least space come first.
	for _, number := range slices.SortedFunc(maps.Keys(discarded), func(a, b uint64) int {
		return cmp.Or(cmp.Compare(retained[a].size, retained[b].size), cmp.Compare(a, b))
	}) {
		fileError := g.moveRows(retained[number])
		if fileError == nil {
			fileError = g.deleteFileRows(number, discarded[number].rows, isSelected[number])
		}
		err = cmp.Or(err, fileError)
	}
	return err
}

// listRowsByFile returns the rows that have one of prefixes and satisfy isSelected, by file number.
func (g *Group) listRowsByFile(
	prefixes [][]byte, isSelected func(key []byte, fileNumber uint64) bool,
) (map[uint64]fileRows, error) {
	files := map[uint64]fileRows{}
	addRow := func(key, encoded []byte) (bool, error) {
		location, err := decodeRowLocation(encoded)
		if file := files[location.fileNumber]; isSelected(key, location.fileNumber) {
			file.rows = append(file.rows, locatedRow{slices.Clone(key), slices.Clone(encoded)})
			file.size += int64(len(key) + location.size)
			files[location.fileNumber] = file
		}
		return true, err
	}
	return files, g.service.store.readSnapshot(func(source pebble.Reader) (err error) {
		locations := g.newReader(source, 0).getRowLocations()
		locations.SetContext(g.service.lifetime)
		for _, prefix := range prefixes {
			err = cmp.Or(err, locations.Scan(prefix, GetPrefixEnd(prefix), addRow))
		}
		return err
	})
}

// moveRows appends the rows of file to the newest file.
func (g *Group) moveRows(file fileRows) error {
	values := rowReader{files: g.rowFiles}
	defer values.close()
	for remaining := file.rows; len(remaining) > 0; {
		if file.size > moveBatchSize && g.service.store.space.getOwnSpace().IsExhausted {
			return errNoSpaceToMoveRows
		}
		var copies []AttachedRows
		for size := 0; size < moveBatchSize && len(copies) < len(remaining); {
			row := remaining[len(copies)]
			value, err := values.readValue(row.location)
			if err != nil {
				return err
			}
			copies, size = append(copies, AttachedRows{}), size+len(value)
			copies[len(copies)-1].AddRow(row.key, value)
		}
		moved := remaining[:len(copies)]
		remaining = remaining[len(copies):]
		if err := g.service.runWrite(func(batch *Batch) {
			for index, row := range moved {
				g.moveRow(batch, row.key, row.location, copies[index])
			}
		}); err != nil {
			return err
		}
	}
	return nil
}

// deleteFileRows deletes rows, and the file with number if they are its last.
func (g *Group) deleteFileRows(number uint64, rows []locatedRow, areLast bool) error {
	var obsolete []rowFile
	err := g.service.runWrite(func(batch *Batch) {
		for _, row := range rows {
			batch.Delete(append(makeGroupKey(rowKeyTag, g.id), row.key...))
		}
		obsolete = g.rowFiles.deleteFiles(batch, func(file rowFile) bool { return areLast && file.Number == number })
	})
	if err == nil {
		g.fileRemovals.pushItems(obsolete...)
	}
	return err
}

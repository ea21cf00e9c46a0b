package rows

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/platform/notify"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// A file is rewritten if at least 1/discardedShareDivisor of it is discarded.
	discardedShareDivisor = 16
	// moveBatchSize is the size of the rows that one write moves.
	moveBatchSize = 1 << 20
)

var errNoSpaceToMoveRows = errors.New("the node has no disk space for the file's other rows")

// locatedRow is the key of an attached row, and its encoded raftstore.RowLocation.
type locatedRow struct{ key, location []byte }

// fileRows lists rows of one file, whose keys and values have size bytes.
type fileRows struct {
	rows []locatedRow
	size int64
}

// runWrite calls write on the log writer, and waits until its batch is durable.
func (s *Service) runWrite(write func(*raftstore.Batch)) error {
	isDurable := make(chan struct{})
	s.config.QueueWrite(write, func() { close(isDurable) })
	return notify.Wait(s.lifetime, isDurable)
}

// discardRows deletes the rows with prefixes. The next load of the state repeats what fails.
func (g *Group) discardRows(prefixes [][]byte) {
	if err := g.rewriteRowFiles(prefixes); err != nil && g.service.lifetime.Err() == nil {
		g.service.config.Logger.Warn("cannot free the space of discarded blocks", "group", g.config.ID, "error", err)
	}
}

func (g *Group) rewriteRowFiles(prefixes [][]byte) error {
	if err := g.rewriting.Acquire(g.service.lifetime, 1); err != nil {
		return err
	}
	defer g.rewriting.Release(1)
	discarded, err := g.listRowsByFile(prefixes, func([]byte, uint64) bool { return true })
	if err != nil || len(discarded) == 0 {
		return err
	}
	// After this write, no row is added to the selected files.
	isSelected := map[uint64]bool{}
	if err := g.service.runWrite(func(batch *raftstore.Batch) {
		for number, size := range g.files.FinishFiles(batch) {
			isSelected[number] = discardedShareDivisor*discarded[number].size >= size
		}
	}); err != nil {
		return err
	}
	isDiscarded := newPrefixMatcher(prefixes)
	retained, err := g.listRowsByFile([][]byte{nil}, func(key []byte, fileNumber uint64) bool {
		return isSelected[fileNumber] && !isDiscarded(key)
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

// newPrefixMatcher returns a test for the keys that have one of prefixes, none of which starts with another.
func newPrefixMatcher(prefixes [][]byte) func(key []byte) bool {
	prefixes = slices.SortedFunc(slices.Values(prefixes), bytes.Compare)
	return func(key []byte) bool {
		index, isEqual := slices.BinarySearchFunc(prefixes, key, bytes.Compare)
		return isEqual || index > 0 && bytes.HasPrefix(key, prefixes[index-1])
	}
}

// listRowsByFile returns the rows that have one of prefixes and satisfy isSelected, by file number.
func (g *Group) listRowsByFile(
	prefixes [][]byte, isSelected func(key []byte, fileNumber uint64) bool,
) (map[uint64]fileRows, error) {
	files := map[uint64]fileRows{}
	addRow := func(key, encoded []byte) (bool, error) {
		location, err := raftstore.DecodeRowLocation(encoded)
		if file := files[location.FileNumber]; isSelected(key, location.FileNumber) {
			file.rows = append(file.rows, locatedRow{slices.Clone(key), slices.Clone(encoded)})
			file.size += int64(len(key) + location.Size)
			files[location.FileNumber] = file
		}
		return true, err
	}
	return files, g.service.config.Store.ReadSnapshot(func(source pebble.Reader) (err error) {
		locations := g.NewLocationReader(source)
		locations.SetContext(g.service.lifetime)
		for _, prefix := range prefixes {
			err = cmp.Or(err, locations.Scan(prefix, raftstore.GetPrefixEnd(prefix), addRow))
		}
		return err
	})
}

// moveRows appends the rows of file to the newest file.
func (g *Group) moveRows(file fileRows) error {
	values := g.files.NewRowReader()
	defer values.Close()
	for remaining := file.rows; len(remaining) > 0; {
		if file.size > moveBatchSize && g.service.config.Store.IsExhausted() {
			return errNoSpaceToMoveRows
		}
		var copies []raftstore.AttachedRows
		for size := 0; size < moveBatchSize && len(copies) < len(remaining); {
			row := remaining[len(copies)]
			value, err := values.ReadValue(row.location)
			if errors.Is(err, raftstore.ErrRowUnreadable) {
				value, err = g.RecoverRow(g.service.lifetime, row.key, row.location, err)
			}
			if err != nil {
				return err
			}
			g.service.config.Gate.WaitForTransfer(g.service.lifetime, int64(len(value)))
			copies, size = append(copies, raftstore.AttachedRows{}), size+len(value)
			copies[len(copies)-1].AddRow(row.key, value)
		}
		moved := remaining[:len(copies)]
		remaining = remaining[len(copies):]
		if err := g.service.runWrite(func(batch *raftstore.Batch) {
			for index, row := range moved {
				g.files.MoveRow(batch, row.key, row.location, copies[index])
			}
		}); err != nil {
			return err
		}
	}
	return nil
}

// deleteFileRows deletes rows, and the file with number if they are its last.
func (g *Group) deleteFileRows(number uint64, rows []locatedRow, areLast bool) error {
	var obsolete []raftstore.RowFile
	err := g.service.runWrite(func(batch *raftstore.Batch) {
		for _, row := range rows {
			batch.Delete(append(raftstore.MakeGroupKey(raftstore.RowKeyTag, g.config.ID), row.key...))
		}
		if areLast {
			obsolete = g.files.DeleteFile(batch, number)
		}
	})
	if err == nil {
		g.fileRemovals.PushItems(obsolete...)
	}
	return err
}

// QueueRowDeletion deletes the attached rows in files that are below upper, which is unbounded if nil.
func (g *Group) QueueRowDeletion(upper []byte) {
	var obsolete []raftstore.RowFile
	g.service.config.QueueWrite(
		func(batch *raftstore.Batch) { obsolete = g.files.DeleteRows(batch, upper) },
		func() { g.fileRemovals.PushItems(obsolete...) },
	)
}

// QueueRowDiscards deletes the attached rows with prefixes, and frees their space.
func (g *Group) QueueRowDiscards(prefixes [][]byte) { g.discards.PushItems(prefixes...) }

package rows

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/platform/host"
)

const removalPollInterval = 100 * time.Millisecond

// PurgeRows deletes the rows that satisfy isUnused or have one of discardedPrefixes. It returns once every file that
// existed at the call is removed or has no other bytes than the remaining rows. So no deleted, repeated or damaged row
// is left, and nothing that a crash has added.
func (g *Group) PurgeRows(ctx context.Context, discardedPrefixes [][]byte, isUnused func(key []byte) bool) error {
	if err := g.rewriting.Acquire(ctx, 1); err != nil {
		return err
	}
	defer g.rewriting.Release(1)
	isDiscarded := newPrefixMatcher(discardedPrefixes)
	isRetained := func(key []byte) bool { return !isDiscarded(key) && !isUnused(key) }
	// A file that is listed now and is not among the finished ones has been deleted, and waits for its removal.
	obsolete, err := g.files.ListFileNumbers()
	if err != nil {
		return err
	}
	var finished map[uint64]int64
	if err := g.service.runWrite(func(batch *raftstore.Batch) { finished = g.files.FinishFiles(batch) }); err != nil {
		return err
	}
	retainedSizes, err := g.measureRows(isRetained)
	if err != nil {
		return err
	}
	obsolete = slices.DeleteFunc(obsolete, func(number uint64) bool { return finished[number] != 0 })
	replaced := slices.DeleteFunc(slices.Sorted(maps.Keys(finished)), func(number uint64) bool {
		size, err := g.files.MeasureFile(number)
		return err == nil && size == retainedSizes[number]
	})
	if err := g.replaceFiles(replaced, isRetained); err != nil {
		return err
	}
	return g.waitForRemoval(ctx, append(obsolete, replaced...))
}

func (g *Group) waitForRemoval(ctx context.Context, numbers []uint64) error {
	for len(numbers) > 0 {
		if _, err := g.files.MeasureFile(numbers[0]); errors.Is(err, fs.ErrNotExist) {
			numbers = numbers[1:]
		} else if err := cmp.Or(err, host.Sleep(ctx, removalPollInterval)); err != nil {
			return err
		}
	}
	return g.files.SyncRemovals()
}

// measureRows returns the bytes that the rows which satisfy isSelected take in each file.
func (g *Group) measureRows(isSelected func(key []byte) bool) (map[uint64]int64, error) {
	sizes := map[uint64]int64{}
	return sizes, g.service.config.Store.ReadSnapshot(func(source pebble.Reader) error {
		locations := g.NewLocationReader(source)
		locations.SetContext(g.service.lifetime)
		return locations.Scan(nil, nil, func(key, encoded []byte) (bool, error) {
			location, err := raftstore.DecodeRowLocation(encoded)
			if isSelected(key) {
				sizes[location.FileNumber] += int64(protowire.SizeBytes(len(key)) + protowire.SizeBytes(location.Size))
			}
			return true, err
		})
	})
}

// replaceFiles moves the rows that satisfy isRetained out of the finished files with numbers, and deletes those files.
func (g *Group) replaceFiles(numbers []uint64, isRetained func(key []byte) bool) error {
	// Each scan reads all locations of the group, and has the rows of its files in memory.
	const filesPerScan = 128
	for batch := range slices.Chunk(numbers, filesPerScan) {
		files, err := g.listRowsByFile([][]byte{nil}, func(_ []byte, number uint64) bool {
			_, isSelected := slices.BinarySearch(batch, number)
			return isSelected
		})
		for index := 0; index < len(batch) && err == nil; index++ {
			var retained, unused fileRows
			for _, row := range files[batch[index]].rows {
				if isRetained(row.key) {
					retained.rows, retained.size = append(retained.rows, row), files[batch[index]].size
				} else {
					unused.rows = append(unused.rows, row)
				}
			}
			if err = g.moveRows(retained); err == nil {
				err = g.deleteFileRows(batch[index], unused.rows, true)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

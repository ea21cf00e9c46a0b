package raftstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"flowdedup/internal/platform/priority"
)

// maxSeeksPerIterator limits the time for which an iterator pins flushed memtables, which displace the block cache.
const maxSeeksPerIterator = 512

// Reader is a consistent view of one group's keys.
type Reader struct {
	// source is nil in an empty Reader.
	source pebble.Reader
	prefix []byte
	// RowFiles, generation and recoverRow are set in the readers of a state machine.
	rowFiles   *RowFiles
	generation uint32
	recoverRow RowRecovery
	// readRow, unless nil, replaces RowReader.ReadValue.
	readRow RowRead
	// hasMissingRow is set once VisitAttachedRows has not found a key or a value.
	hasMissingRow bool
	// gate, unless nil, makes scans and writes background work.
	gate *priority.Gate
	// ctx, unless nil, ends scans.
	ctx context.Context
}

// NewReader returns the view of the keys with prefix in source. gate may be nil.
func NewReader(source pebble.Reader, prefix []byte, gate *priority.Gate) *Reader {
	return &Reader{source: source, prefix: prefix, gate: gate}
}

// SetContext makes the methods that read many keys fail once ctx has ended.
func (r *Reader) SetContext(ctx context.Context) { r.ctx = ctx }

// UseReadGate gives r the priority of a user's read. It must be called at most once.
func (r *Reader) UseReadGate() { r.gate = r.gate.GetReadGate() }

// BeginStep precedes each seek or step of an iterator, and each step of long work on what has been read.
func (r *Reader) BeginStep() error {
	r.gate.YieldToRequests()
	if r.ctx == nil {
		return nil
	}
	return r.ctx.Err()
}

// Get returns a copy of the value of key, or nil if key is absent. An empty value is not nil.
func (r *Reader) Get(key []byte) ([]byte, error) {
	if r.source == nil {
		return nil, nil
	}
	value, closer, err := r.source.Get(slices.Concat(r.prefix, key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return append([]byte{}, value...), closer.Close()
}

// HasKey reports whether key exists.
func (r *Reader) HasKey(key []byte) (bool, error) {
	// An iterator would open a table in every level, whereas Get stops at the newest write of key.
	value, err := r.Get(key)
	return value != nil, err
}

// VisitValues calls visit with the index and the value of each of keys that exists, in key order.
// The value is valid only during the call. It shares iterators, where Get opens each table for every key.
func (r *Reader) VisitValues(keys [][]byte, visit func(index int, value []byte)) error {
	if r.source == nil || len(keys) == 0 {
		return nil
	}
	for part := range slices.Chunk(sortIndexes(keys), maxSeeksPerIterator) {
		if err := r.seekValues(keys, part, visit); err != nil {
			return err
		}
	}
	return nil
}

// seekValues is VisitValues for the keys at the indexes in order, which are sorted.
func (r *Reader) seekValues(keys [][]byte, order []int, visit func(index int, value []byte)) (err error) {
	iterator, err := r.source.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for _, index := range order {
		if err := r.BeginStep(); err != nil {
			return err
		}
		if iterator.SeekPrefixGE(slices.Concat(r.prefix, keys[index])) {
			value, err := iterator.ValueAndErr()
			if err != nil {
				return err
			}
			visit(index, value)
		} else if err := iterator.Error(); err != nil {
			return err
		}
	}
	return nil
}

// VisitPrefixes calls visit for the keys that start with each of prefixes that is not nil, until it returns false for
// that prefix. The arguments are valid only during the call. If there are few keys between the lowest prefix and the
// highest, it needs far fewer seeks than VisitValues.
func (r *Reader) VisitPrefixes(prefixes [][]byte, visit func(index int, key, value []byte) bool) error {
	present := slices.DeleteFunc(slices.Clone(prefixes), func(prefix []byte) bool { return prefix == nil })
	if len(present) == 0 {
		return nil
	}
	lowest, highest := slices.MinFunc(present, bytes.Compare), slices.MaxFunc(present, bytes.Compare)
	return r.useIterator(lowest, GetPrefixEnd(highest), func(i *pebble.Iterator) error {
		var order []int
		isValid := i.First()
		if isValid {
			order = sortIndexes(prefixes)
		}
		for position, index := range order {
			prefix := prefixes[index]
			isRepeated := position > 0 && bytes.Equal(prefix, prefixes[order[position-1]])
			if isRepeated || isValid && bytes.Compare(i.Key()[len(r.prefix):], prefix) < 0 {
				if err := cmp.Or(i.Error(), r.BeginStep()); err != nil {
					return err
				}
				isValid = i.SeekGE(slices.Concat(r.prefix, prefix))
			}
			for ; isValid && bytes.HasPrefix(i.Key()[len(r.prefix):], prefix); isValid = i.Next() {
				if value, err := i.ValueAndErr(); err != nil {
					return err
				} else if !visit(index, i.Key()[len(r.prefix):], value) {
					break
				}
			}
		}
		return nil
	})
}

// sortIndexes returns the indexes of the keys that are not nil, in order of key.
func sortIndexes(keys [][]byte) []int {
	order := make([]int, 0, len(keys))
	for index, key := range keys {
		if key != nil {
			order = append(order, index)
		}
	}
	slices.SortFunc(order, func(a, b int) int { return bytes.Compare(keys[a], keys[b]) })
	return order
}

// UseSeeker calls use with a function that returns the first key in [lower, upper) that is at least its argument, or
// nil, and its value. These are valid until the next call, and the function until use returns.
func (r *Reader) UseSeeker(
	lower, upper []byte, use func(seek func(target []byte) (key, value []byte, err error)) error,
) error {
	return r.useIterator(lower, upper, func(i *pebble.Iterator) error {
		return use(func(target []byte) (key, value []byte, err error) {
			if err := r.BeginStep(); err != nil || !i.SeekGE(slices.Concat(r.prefix, target)) {
				return nil, nil, cmp.Or(err, i.Error())
			}
			value, err = i.ValueAndErr()
			return i.Key()[len(r.prefix):], value, err
		})
	})
}

// useIterator calls use with an iterator over [lower, upper), unless r or that range is empty.
func (r *Reader) useIterator(lower, upper []byte, use func(*pebble.Iterator) error) (err error) {
	if r.source == nil || (upper != nil && bytes.Compare(lower, upper) >= 0) {
		return nil
	}
	lower, upper = r.getBounds(lower, upper)
	iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	return use(iterator)
}

// Scan calls visit for each key in [lower, upper) in ascending order, until visit returns false or
// an error. A nil upper is unbounded. The arguments of visit are valid only during the call.
func (r *Reader) Scan(lower, upper []byte, visit func(key, value []byte) (bool, error)) error {
	return r.visitRange(lower, upper, (*pebble.Iterator).First, (*pebble.Iterator).Next, visit)
}

// ScanReverse is Scan in descending order.
func (r *Reader) ScanReverse(lower, upper []byte, visit func(key, value []byte) (bool, error)) error {
	return r.visitRange(lower, upper, (*pebble.Iterator).Last, (*pebble.Iterator).Prev, visit)
}

func (r *Reader) visitRange(
	lower, upper []byte, start, advance func(*pebble.Iterator) bool, visit func(key, value []byte) (bool, error),
) error {
	return r.useIterator(lower, upper, func(iterator *pebble.Iterator) error {
		for isValid := start(iterator); isValid; isValid = advance(iterator) {
			if err := r.BeginStep(); err != nil {
				return err
			}
			value, err := iterator.ValueAndErr()
			if err != nil {
				return err
			}
			if shouldContinue, err := visit(iterator.Key()[len(r.prefix):], value); err != nil || !shouldContinue {
				return err
			}
		}
		return nil
	})
}

func (r *Reader) getBounds(lower, upper []byte) (storeLower, storeUpper []byte) {
	if upper == nil {
		return slices.Concat(r.prefix, lower), GetPrefixEnd(r.prefix)
	}
	return slices.Concat(r.prefix, lower), slices.Concat(r.prefix, upper)
}

// GetPrefixEnd returns the lowest key above all keys that start with prefix, or nil if there is none.
func GetPrefixEnd(prefix []byte) []byte {
	for index, value := range slices.Backward(prefix) {
		if value != 0xff {
			return append(slices.Clone(prefix[:index]), value+1)
		}
	}
	return nil
}

// Batch collects writes to one group's keys. Its Reader observes them. All methods copy their arguments.
type Batch struct {
	Reader
	writes *pebble.Batch
	// err is the first write error, which fails the commit.
	err              error
	hasRangeDeletion bool
	// deletedRowsEnd is the last argument upper of DeleteAttachedRows.
	deletedRowsEnd []byte
	// discardedPrefixes holds the arguments of DiscardAttachedRows.
	discardedPrefixes [][]byte
	// unsyncedFiles and hasNewRowFile are the work of SyncRowFiles.
	unsyncedFiles []*RowFiles
	hasNewRowFile bool
}

// NewBatch returns a batch of whole keys.
func NewBatch(writes *pebble.Batch) *Batch { return &Batch{writes: writes} }

// GetError returns the first write error.
func (b *Batch) GetError() error { return b.err }

func (b *Batch) recordError(err error) { b.err = cmp.Or(b.err, err) }

// Set stores value under key.
func (b *Batch) Set(key, value []byte) { b.SetParts(key, nil, value) }

// SetParts stores the concatenation of header and body under key.
func (b *Batch) SetParts(key, header, body []byte) {
	b.gate.YieldToRequests()
	operation := b.writes.SetDeferred(len(b.prefix)+len(key), len(header)+len(body))
	copy(operation.Key[copy(operation.Key, b.prefix):], key)
	copy(operation.Value[copy(operation.Value, header):], body)
	b.recordError(operation.Finish())
}

// Delete removes key.
func (b *Batch) Delete(key []byte) {
	b.recordError(b.writes.Delete(slices.Concat(b.prefix, key), nil))
}

// DeleteEach removes the keys in [lower, upper) one by one, without reading their values. It is for frequent deletions
// of few keys, because each range that DeleteRange has removed slows the reads of the memtable.
func (b *Batch) DeleteEach(lower, upper []byte) {
	var keys [][]byte
	b.recordError(b.useIterator(lower, upper, func(iterator *pebble.Iterator) error {
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			keys = append(keys, slices.Clone(iterator.Key()))
		}
		return nil
	}))
	for _, key := range keys {
		b.recordError(b.writes.Delete(key, nil))
	}
}

// DeleteRange removes the keys in [lower, upper). A nil upper is unbounded.
func (b *Batch) DeleteRange(lower, upper []byte) {
	lower, upper = b.getBounds(lower, upper)
	if bytes.Compare(lower, upper) < 0 {
		b.recordError(b.writes.DeleteRange(lower, upper, nil))
		b.hasRangeDeletion = true
	}
}

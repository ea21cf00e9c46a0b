package segment

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// Iterator visits the distinct keys of a table in ascending order.
type Iterator struct {
	// Key and Values are valid until the next call of Advance. Values has the value in each segment that has Key, the
	// newest first.
	Key    []byte
	Values [][]byte
	// Err is the error that ended the iteration.
	Err error

	from, maxPrefix []byte
	// cursors has those that have not ended, the newest first, and current those that are at Key.
	cursors, current []*cursor
}

// cursor is a position in one segment.
type cursor struct {
	id                 []byte
	page               rowReader
	key, value, unread []byte
	// leadingBits is the start of key, which decides most comparisons.
	leadingBits uint64
}

// NewIterator returns an Iterator that is before the first key of at least from.
func (t Table) NewIterator(from []byte) *Iterator {
	i := &Iterator{from: from, maxPrefix: getMaxPrefix(t.PrefixSize)}
	for _, segment := range slices.Backward(t.Segments) {
		i.cursors = append(i.cursors, &cursor{id: segment.ID, page: rowReader{store: t.Store, kind: pageRow}})
	}
	i.current = slices.Clone(i.cursors)
	return i
}

// Advance moves to the next key. It returns false at the end and after an error.
func (i *Iterator) Advance() bool {
	for _, c := range i.current {
		hasEntry := i.advanceCursor(c)
		for hasEntry && i.Key == nil && bytes.Compare(c.key, i.from) < 0 {
			hasEntry = i.advanceCursor(c)
		}
		if !hasEntry {
			i.cursors = slices.DeleteFunc(i.cursors, func(other *cursor) bool { return other == c })
		}
	}
	if i.current, i.Values = i.current[:0], i.Values[:0]; i.Err != nil || len(i.cursors) == 0 {
		return false
	}
	lowestBits := i.cursors[0].leadingBits
	for _, c := range i.cursors {
		lowestBits = min(lowestBits, c.leadingBits)
	}
	for _, c := range i.cursors {
		if c.leadingBits != lowestBits {
			continue
		}
		order := -1
		if len(i.current) > 0 {
			order = bytes.Compare(c.key, i.Key)
		}
		if order < 0 {
			i.Key, i.current, i.Values = c.key, i.current[:0], i.Values[:0]
		}
		if order <= 0 {
			i.current, i.Values = append(i.current, c), append(i.Values, c.value)
		}
	}
	return true
}

func (i *Iterator) advanceCursor(c *cursor) (hasEntry bool) {
	if len(c.unread) == 0 {
		if i.Err != nil || bytes.Equal(c.page.bound, i.maxPrefix) {
			return false
		}
		from := i.from[:min(len(i.from), len(i.maxPrefix))]
		if len(c.page.bound) > 0 {
			from = append(slices.Clip(c.page.bound), 0)
		}
		if i.Err = c.page.loadRow(c.id, from); i.Err != nil {
			return false
		}
		c.unread = c.page.data
	}
	if c.key, c.value, c.unread = cutEntry(c.unread); len(c.key) < len(i.maxPrefix) {
		i.Err = ErrDamaged
	}
	c.leadingBits = getLeadingBits(c.key)
	return i.Err == nil
}

// getLeadingBits returns the first 8 bytes of key, padded with zeros.
func getLeadingBits(key []byte) uint64 {
	if len(key) < 8 {
		key = append(slices.Clip(key), make([]byte, 8)...)
	}
	return binary.BigEndian.Uint64(key)
}

// Package segment encodes immutable sorted maps as a few large rows of a key-value store.
//
// A row costs every replica an insertion, a flush and several compactions, whatever its size. A segment holds a batch
// of entries in pages, so these costs are paid for each page. A table is a list of segments, which SelectMerge keeps
// short. The package does no I/O of its own. docs/formats/registry.md describes the rows.
//
// The first Table.PrefixSize bytes of a key are its prefix, by which it is looked up. The entries of one prefix are
// in one page of a segment.
package segment

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"
)

// ErrDamaged means that a row of a segment is missing or malformed.
var ErrDamaged = errors.New("a row of a segment is missing or malformed")

// rowKind follows Segment.ID in the key of a row. The highest prefix that the row covers ends the key.
type rowKind byte

const (
	filterRow rowKind = iota
	pageRow
)

// Segment describes the rows that one Builder has emitted.
type Segment struct {
	_ struct{} `cbor:",toarray"`
	// ID starts the key of each row. It must not be a prefix of another row's key.
	ID         []byte
	EntryCount int
	// Size is the size of the pages before compression, in bytes.
	Size int
	// HasFilter is false for a single page.
	HasFilter bool
}

// Store returns the first row whose key is at least key, or a nil rowKey. The results are valid until the next call.
type Store func(key []byte) (rowKey, value []byte, err error)

// Table is a list of segments, the oldest first.
type Table struct {
	Store      Store
	PrefixSize int
	Segments   []Segment
}

// getMaxPrefix returns the bound of a segment's last page and last filter.
func getMaxPrefix(size int) []byte { return bytes.Repeat([]byte{0xff}, size) }

// rowReader holds the filter or the page that covers the last requested prefix.
type rowReader struct {
	store Store
	kind  rowKind
	// bound is the highest prefix that data covers. It is empty if no row is loaded.
	bound, data, key []byte
}

func (r *rowReader) coversPrefix(prefix []byte) bool {
	return len(r.bound) > 0 && bytes.Compare(prefix, r.bound) <= 0
}

// loadRow reads the first row of segment id whose bound is at least from.
func (r *rowReader) loadRow(id, from []byte) error {
	r.key = append(append(append(r.key[:0], id...), byte(r.kind)), from...)
	rowKey, value, err := r.store(r.key)
	if err != nil {
		return err
	}
	bound, isFound := bytes.CutPrefix(rowKey, r.key[:len(id)+1])
	if !isFound {
		return fmt.Errorf("segment %x has no row from %x on: %w", id, from, ErrDamaged)
	}
	if r.bound = append(r.bound[:0], bound...); r.kind == filterRow {
		r.data = append(r.data[:0], value...)
		return nil
	}
	// A page exceeds pageSize by its last entries.
	if r.data, err = s2.Decode(slices.Grow(r.data[:0], pageSize+pageSize/8), value); err != nil {
		return fmt.Errorf("segment %x: %w: %w", id, ErrDamaged, err)
	}
	return nil
}

// cutEntry returns the first entry of page. key is nil if page is empty or malformed.
func cutEntry(page []byte) (key, value, rest []byte) {
	key, keySize := protowire.ConsumeBytes(page)
	value, valueSize := protowire.ConsumeBytes(page[max(keySize, 0):])
	if valueSize < 0 {
		return nil, nil, page
	}
	return key, value, page[keySize+valueSize:]
}

const (
	// tierBits is the binary logarithm of the ratio between the sizes of successive tiers, and of the number of
	// segments that are merged together.
	tierBits = 3
	// minTierSize is the size below which segments are in the lowest tier.
	minTierSize = 8 << 10
)

func (s Segment) getTier() int { return (bits.Len(uint(s.Size/minTierSize)) + tierBits - 1) / tierBits }

// SelectMerge returns adjacent segments to replace with one, or nil. A segment counts in the highest tier of itself
// and the newer ones, and the newest full tier is selected. So a table has a logarithmic number of segments, and each
// entry is rewritten a logarithmic number of times.
func SelectMerge(segments []Segment) []Segment {
	tier, end := 0, len(segments)
	for index, current := range slices.Backward(segments) {
		if current.getTier() > tier {
			tier, end = current.getTier(), index+1
		}
		if end-index == 1<<tierBits {
			return segments[index:end]
		}
	}
	return nil
}

package segment

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/bloom"
	"flowdedup/internal/platform/hashsort"
)

// probe is a prefix of a lookup that no segment has answered yet.
type probe struct {
	prefix []byte
	hash   uint64
	index  int
}

// EntryVisitor receives an entry, valid during the call, that has the prefix with index. It returns true if the
// entries of older segments are not needed for that prefix.
type EntryVisitor func(index int, key, value []byte) (isFinal bool)

// Lookup calls visit for the entries of count prefixes, from the newest segment to the oldest. It reads each row at
// most once, and no page for most prefixes that a segment lacks. getPrefix returns nil for a prefix to omit.
func (t Table) Lookup(count int, getPrefix func(index int) []byte, visit EntryVisitor) error {
	probes := make([]probe, 0, count)
	for index := range count {
		if prefix := getPrefix(index); prefix != nil {
			probes = append(probes, probe{prefix: prefix, hash: xxh3.Hash(prefix), index: index})
		}
	}
	hashsort.Sort(probes, func(p *probe) uint64 { return getLeadingBits(p.prefix) },
		func(a, b probe) int { return bytes.Compare(a.prefix, b.prefix) })
	s := search{filter: rowReader{store: t.Store, kind: filterRow}, page: rowReader{store: t.Store, kind: pageRow}}
	for _, s.segment = range slices.Backward(t.Segments) {
		s.filter.bound, s.page.bound = s.filter.bound[:0], s.page.bound[:0]
		remaining := probes[:0]
		for _, p := range probes {
			if isFinal, err := s.visitEntries(p, visit); err != nil {
				return err
			} else if !isFinal {
				remaining = append(remaining, p)
			}
		}
		probes = remaining
	}
	return nil
}

// search looks up ascending prefixes in one segment.
type search struct {
	segment      Segment
	filter, page rowReader
	// unread is the rest of page, from the first entry whose prefix is not below the previous probe.
	unread []byte
}

func (s *search) visitEntries(p probe, visit EntryVisitor) (isFinal bool, err error) {
	if s.segment.HasFilter {
		if !s.filter.coversPrefix(p.prefix) {
			err = s.filter.loadRow(s.segment.ID, p.prefix)
		}
		if err != nil || !bloom.Filter(s.filter.data).MayContain(p.hash) {
			return false, err
		}
	}
	if !s.page.coversPrefix(p.prefix) {
		if err := s.page.loadRow(s.segment.ID, p.prefix); err != nil {
			return false, err
		}
		s.unread = s.page.data
	}
	for entries := s.unread; len(entries) > 0; {
		key, value, rest := cutEntry(entries)
		if len(key) < len(p.prefix) {
			return false, ErrDamaged
		}
		order := bytes.Compare(key[:len(p.prefix)], p.prefix)
		if entries = rest; order > 0 {
			break
		} else if order < 0 {
			s.unread = rest
		} else if visit(p.index, key, value) {
			isFinal = true
		}
	}
	return isFinal, nil
}

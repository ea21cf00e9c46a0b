package counters

import (
	"cmp"

	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/platform/hashsort"
	"flowdedup/internal/platform/model"
)

// pageTableSize is the part of a table's size that one Page covers. Its entries take about a third of that.
const pageTableSize = 4 << 20

// Entry is a series and the sum of its counters.
type Entry struct {
	traffic.Series
	Totals
}

// Entries has the result of traffic.AppendSeries, and the totals, of each of some series.
type Entries []byte

// Page has the entries in a range of traffic.Key.GetHash, so a read can continue on another replica.
type Page struct {
	Operations, Edges Entries
	// Next is the start of the next page's range, or zero.
	Next uint64
	// The caller of ReadPage sets the other fields. CountedTo is the window start before which all spans are
	// reported, and LossTime the last time at which Shard may have lost counts.
	Shard               model.Shard
	CountedTo, LossTime model.Time
}

// keyedNumber is the number of a named counter.
type keyedNumber struct {
	key    traffic.Key
	number int
}

// ReadPage returns the page whose range starts at from. It fails if the counters lack a row before rowEnd.
func (s *Store) ReadPage(from, rowEnd uint64) (page Page, isCurrent bool) {
	const hashCount, typicalEntrySize = 1 << traffic.KeyHashBits, 64
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.table == nil || s.rowEnd < rowEnd {
		return Page{}, false
	}
	pageCount := s.size/pageTableSize + 1
	to := from + hashCount/uint64(pageCount) + 1
	selected := make([]keyedNumber, 0, s.getNamedCount()/pageCount)
	for number := range s.getNamedCount() {
		if key := s.getDescription(number).key; from <= key.GetHash() && key.GetHash() < to {
			selected = append(selected, keyedNumber{key, number})
		}
	}
	// The order of the additions is fixed, so that a rounded sum never decreases.
	hashsort.Sort(selected, func(item *keyedNumber) uint64 { return item.key.GetHash() }, func(a, b keyedNumber) int {
		return cmp.Or(cmp.Compare(a.key.GetHash(), b.key.GetHash()), a.number-b.number)
	})
	page.Operations = make([]byte, 0, typicalEntrySize*len(selected))
	var totals Totals
	for index, item := range selected {
		s.addTotalsOf(item.number, &totals)
		if index == len(selected)-1 || selected[index+1].key != item.key {
			entries := page.GetEntries(item.key.GetKind() == traffic.Edge)
			*entries, totals = appendTotals(append(*entries, s.getName(item.number)...), &totals), Totals{}
		}
	}
	if to < hashCount {
		page.Next = to
	}
	return page, true
}

// GetEntries returns the address of p.Edges or p.Operations.
func (p *Page) GetEntries(areEdges bool) *Entries {
	if areEdges {
		return &p.Edges
	}
	return &p.Operations
}

// VisitEntries decodes all entries of p.
func (p *Page) VisitEntries(visit func(*Entry) error) error {
	if err := p.Operations.VisitEach(visit); err != nil {
		return err
	}
	return p.Edges.VisitEach(visit)
}

// VisitEach decodes e. visit may keep the strings of an entry, which share one copy of e.
func (e Entries) VisitEach(visit func(*Entry) error) error {
	var entry Entry
	fields, text := traffic.Decoder{Data: e}, string(e)
	for len(fields.Data) > 0 {
		series, size, err := traffic.ParseSeries(text[len(text)-len(fields.Data):])
		entry.Series, fields.Data = series, fields.Data[size:]
		readTotals(&fields, &entry.Totals)
		if err := cmp.Or(err, fields.Err); err != nil {
			return err
		}
		if err := visit(&entry); err != nil {
			return err
		}
	}
	return nil
}

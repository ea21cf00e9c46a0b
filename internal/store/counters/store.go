package counters

import (
	"encoding/binary"
	"math"
	"sync"

	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/platform/model"
)

const (
	// The reports are replaced by a checkpoint once they have minJournalSize bytes, and journalSizeFactor times the size
	// of the table. That bounds the replay after a restart, and the part of a checkpoint's cost that falls on each count.
	minJournalSize    = 1 << 20
	journalSizeFactor = 2
	// pageTableSize is the part of a table's size that one Page covers. Its entries take about a third of that.
	pageTableSize = 4 << 20
)

// Rows is the durable form of a Store. Its rows have consecutive numbers, which are never used again.
type Rows interface {
	// GetEnd returns the number of the next row.
	GetEnd() uint64
	// AppendRow stores the concatenation of header and body.
	AppendRow(header, body []byte)
	// DeleteRows removes the newest count rows.
	DeleteRows(count int)
	// ScanRows visits the rows in order.
	ScanRows(visit func(row []byte))
}

// contents is the state that follows from a sequence of rows.
type contents struct {
	*table
	rowCount, journalSize int
	// oldest is at or before the time of the names of every series that can expire.
	oldest model.Time
}

func newContents() contents { return contents{table: newTable(), oldest: math.MaxInt64} }

func (c *contents) addRow(row []byte) error {
	oldest, err := c.applyRow(row)
	c.rowCount, c.oldest = c.rowCount+1, min(c.oldest, oldest)
	if err == nil && row[0] == reportRow {
		c.journalSize += len(row)
	}
	return err
}

// Store has the counters of one replica. Load comes first. Only ReadPage may be called concurrently with other methods.
type Store struct {
	mutex sync.RWMutex
	contents
	// rowEnd is the result of Rows.GetEnd that contents corresponds to.
	rowEnd uint64
}

// Load replaces the counters with those of rows.
func (s *Store) Load(rows Rows) (err error) {
	loaded := newContents()
	rows.ScanRows(func(row []byte) {
		if err == nil {
			err = loaded.addRow(row)
		}
	})
	s.replaceContents(loaded, rows)
	return err
}

func (s *Store) replaceContents(replacement contents, rows Rows) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.contents, s.rowEnd = replacement, rows.GetEnd()
}

// AddReport adds the report of the interval that begins at start. New series overflow once the table takes about
// sizeLimit bytes of memory.
func (s *Store) AddReport(rows Rows, report *model.TrafficReport, start model.Time, sizeLimit int) error {
	header := []byte{reportRow}
	for _, field := range [...]uint64{uint64(start), uint64(sizeLimit), uint64(len(report.Series))} {
		header = binary.AppendUvarint(header, field)
	}
	header = append(header, report.Series...)
	rows.AppendRow(header, report.Counts)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.rowEnd, s.rowCount, s.oldest = rows.GetEnd(), s.rowCount+1, min(s.oldest, start)
	s.journalSize += len(header) + len(report.Counts)
	return s.addReport(report, start, sizeLimit)
}

// CompactRows replaces all rows with a checkpoint without the idle series, if that is due. No later report starts
// before reported.
func (s *Store) CompactRows(rows Rows, reported model.Time) error {
	oldest := reported.Add(-lifetime)
	if s.journalSize < max(minJournalSize, journalSizeFactor*s.size) && s.oldest >= oldest.Add(-traffic.NameLifetime) {
		return nil
	}
	rows.DeleteRows(s.rowCount)
	checkpoint := s.encodeCheckpoint(oldest)
	for _, row := range checkpoint {
		rows.AppendRow(nil, row)
	}
	// A checkpoint that omits nothing decodes to a table that behaves like the present one.
	if oldestName := s.findOldestName(); oldestName >= oldest {
		s.replaceContents(contents{table: s.table, rowCount: len(checkpoint), oldest: oldestName}, rows)
		return nil
	}
	compacted := newContents()
	for _, row := range checkpoint {
		if err := compacted.addRow(row); err != nil {
			return err
		}
	}
	s.replaceContents(compacted, rows)
	return nil
}

// Page has the entries in a range of traffic.Key.GetNameHash, so a read can continue on another replica.
type Page struct {
	Entries []byte
	// Next is the start of the next page's range, or zero.
	Next uint64
	// The caller of ReadPage sets the other fields. CountedTo is the window start before which the entries have all
	// spans, and LossTime the last time at which Shard may have lost counts.
	Shard               model.Shard
	CountedTo, LossTime model.Time
}

// ReadPage returns the page whose range starts at from. It fails if the counters lack a row before rowEnd.
func (s *Store) ReadPage(from, rowEnd uint64) (page Page, isCurrent bool) {
	const hashCount = 1 << traffic.NameHashBits
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.table == nil || s.rowEnd < rowEnd {
		return Page{}, false
	}
	to := from + hashCount/uint64(s.size/pageTableSize+1) + 1
	for index := range int32(len(s.series)) {
		if hash := s.getOwnBinding(index).key.GetNameHash(); from <= hash && hash < to {
			page.Entries = s.appendEntry(page.Entries, index)
		}
	}
	if to < hashCount {
		page.Next = to
	}
	return page, true
}

// VisitEntries decodes p.Entries. visit may keep the strings of an entry, which share one copy of the page.
func (p *Page) VisitEntries(visit func(*Entry) error) error {
	var entry Entry
	fields := decoder{data: p.Entries, text: string(p.Entries)}
	for len(fields.data) > 0 {
		fields.readEntry(&entry)
		if fields.err == nil {
			fields.err = visit(&entry)
		}
		if fields.err != nil {
			return fields.err
		}
	}
	return nil
}

package counters

import (
	"sync"

	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// The reports are replaced by a checkpoint once they have minJournalSize bytes, and journalSizeFactor times the size of
// the table. That bounds the replay after a restart, and the part of a checkpoint's cost that falls on each count.
const (
	minJournalSize    = 1 << 20
	journalSizeFactor = 2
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
}

func (c *contents) addRow(row []byte) error {
	err := c.applyRow(row)
	c.rowCount++
	if err == nil && row[0] == reportRow {
		c.journalSize += len(row)
	}
	return err
}

// Store has the counters of one replica. Load comes first. The methods that take Rows must not be called concurrently.
type Store struct {
	mutex sync.RWMutex
	contents
	// rowEnd is the result of Rows.GetEnd that contents corresponds to.
	rowEnd uint64
}

// Load replaces the counters with those of rows.
func (s *Store) Load(rows Rows) (err error) {
	loaded := contents{table: newTable()}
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

// AddReport adds the report of the interval that begins at start, unless the reply IsStale. New series overflow once
// the table takes about sizeLimit bytes of memory.
func (s *Store) AddReport(
	rows Rows, report *model.TrafficReport, start model.Time, sizeLimit int,
) (*model.TrafficNumbers, error) {
	if !s.hasNumbering(report.Numbering) {
		return &model.TrafficNumbers{Numbering: s.numbering, IsStale: true}, nil
	}
	header := encodeReportHeader(report, start, sizeLimit)
	rows.AppendRow(header, report.Counts)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.rowEnd, s.rowCount = rows.GetEnd(), s.rowCount+1
	s.journalSize += len(header) + len(report.Counts)
	numbers, err := s.addReport(report, start, sizeLimit)
	return &model.TrafficNumbers{Numbering: s.numbering, Numbers: numbers}, err
}

// AddNames ignores names unless they belong to the first unnamed counters.
func (s *Store) AddNames(rows Rows, names *Names) error {
	if !s.isNext(names) {
		return nil
	}
	fitted, err := s.fitNames(names.Series)
	if err != nil {
		return err
	}
	rows.AppendRow([]byte{namesRow}, fitted)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.rowEnd, s.rowCount = rows.GetEnd(), s.rowCount+1
	return s.addNames(fitted)
}

// GetUnnamedFrom returns the start of the oldest interval that has declared an unnamed counter, or zero. The logs must
// retain the examples from then on. It must not be called concurrently with a change.
func (s *Store) GetUnnamedFrom() model.Time { return s.unnamedFrom }

// CompactRows replaces all rows with a checkpoint without the idle counters, if that is due. The start of the oldest
// interval that can still be reported has advanced from previous to reported.
func (s *Store) CompactRows(rows Rows, previous, reported model.Time) error {
	var omitted expiry
	if getPeriod(previous) != getPeriod(reported) {
		omitted = s.findExpiry(getPeriod(reported))
	}
	if s.journalSize < max(minJournalSize, journalSizeFactor*s.size) && len(omitted.isOmitted) == 0 {
		return nil
	}
	rows.DeleteRows(s.rowCount)
	checkpoint := s.encodeCheckpoint(omitted)
	for _, row := range checkpoint {
		rows.AppendRow(nil, row)
	}
	// A checkpoint that omits nothing decodes to a table that behaves like the present one.
	compacted := contents{table: s.table, rowCount: len(checkpoint)}
	if len(omitted.isOmitted) > 0 {
		compacted.table = newTable()
		for _, row := range checkpoint {
			if err := compacted.applyRow(row); err != nil {
				return err
			}
		}
	}
	s.replaceContents(compacted, rows)
	return nil
}

// ListUnnamed returns the counters that wait for names.
func (s *Store) ListUnnamed() *UnnamedList {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.listUnnamed()
}

// AnswerQuery omits the counters that could expire before the table of the querying node, which
// reports intervals from reported on.
func (s *Store) AnswerQuery(query *model.TrafficQuery, reported model.Time) *model.TrafficNumbers {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	reply := &model.TrafficNumbers{Numbering: s.numbering, Numbers: make([]uint32, len(query.Hashes))}
	reply.IsStale = !s.hasNumbering(query.Numbering)
	for index, hash := range query.Hashes {
		number, isKnown := s.numbers[hash]
		if isKnown && getPeriod(reported)-s.getCounter(int(number)).usedIn < lifetimePeriodCount/2 {
			reply.Numbers[index] = uint32(number + 1)
		}
	}
	for _, hash := range query.Services {
		if name, isNamed := s.findServiceName(summary.ServiceHash(hash)); isNamed {
			reply.ServiceNames = append(reply.ServiceNames, name)
		}
	}
	return reply
}

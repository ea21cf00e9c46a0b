package counters

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"

	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/platform/model"
)

// The first byte of a row is its type. Fixed-size integers are little-endian, and the others are varints.
//
//	report:   interval start | size limit | count of the numbering | size of the declarations | declarations | counts
//	counters: size limit | for each one, a declaration | its anchor, or 0 if it is named | its period (2) | totals
//	names:    a result of fitNames
//
//	totals: seconds (float64) | a bit for each bin that is not zero | their counts
const (
	reportRow byte = iota + 1
	countersRow
	namesRow

	maxCheckpointRowSize = 256 << 10
	// roundingMargin exceeds the relative error of a sum of counters, so that another order of additions never lowers it.
	roundingMargin = 1e-11
)

var errMalformed = errors.New("the traffic counters are truncated or malformed")

func appendTotals(data []byte, totals *Totals) []byte {
	var mask uint64
	for bin, count := range &totals.Bins {
		mask |= min(count, 1) << bin
	}
	data = binary.AppendUvarint(binary.LittleEndian.AppendUint64(data, math.Float64bits(totals.Seconds)), mask)
	for ; mask != 0; mask &= mask - 1 {
		data = binary.AppendUvarint(data, totals.Bins[bits.TrailingZeros64(mask)])
	}
	return data
}

func readTotals(fields *traffic.Decoder, totals *Totals) {
	*totals = Totals{Seconds: math.Float64frombits(fields.ReadFixed())}
	for mask := fields.ReadVarint() % (1 << traffic.MaxBinCount); mask != 0; mask &= mask - 1 {
		totals.Bins[bits.TrailingZeros64(mask)] = fields.ReadVarint()
	}
}

// encodeReportHeader returns the part of a report's row that precedes its counts.
func encodeReportHeader(report *model.TrafficReport, start model.Time, sizeLimit int) []byte {
	header := []byte{reportRow}
	for _, field := range [...]int{int(start), sizeLimit, report.Numbering.Count, len(report.Declarations)} {
		header = binary.AppendUvarint(header, uint64(field))
	}
	return append(header, report.Declarations...)
}

func (t *table) applyRow(row []byte) error {
	fields := traffic.Decoder{Data: row}
	switch fields.ReadBytes(1)[0] {
	case reportRow:
		start, sizeLimit := model.Time(fields.ReadVarint()), int(fields.ReadVarint())
		report := model.TrafficReport{Numbering: model.TrafficNumbering{Count: int(fields.ReadVarint())}}
		report.Declarations = fields.ReadBytes(fields.ReadVarint())
		report.Counts = fields.Data
		_, err := t.addReport(&report, start, sizeLimit)
		return errors.Join(fields.Err, err)
	case countersRow:
		t.sizeLimit = int(fields.ReadVarint())
		for len(fields.Data) > 0 {
			t.readCounter(&fields)
		}
		return fields.Err
	case namesRow:
		return t.addNames(fields.Data)
	}
	return errMalformed
}

func (t *table) readCounter(fields *traffic.Decoder) {
	declaration := fields.ReadDeclaration()
	number := t.addCounter(&declaration, model.Time(fields.ReadVarint()))
	target := t.getCounter(number)
	target.usedIn = period(binary.LittleEndian.Uint16(fields.ReadBytes(2)))
	var totals Totals
	readTotals(fields, &totals)
	target.seconds = totals.Seconds
	for bin, count := range &totals.Bins {
		t.addToBin(number, &target.bins[bin], bin, count)
	}
}

// expiry has the counters that a checkpoint omits.
type expiry struct {
	isOmitted map[int]bool
	// heirs has, for a series that has both idle and used counters, the totals of the idle ones.
	heirs map[traffic.Key]*Totals
}

// findExpiry selects the counters that are idle in the period now. A series of model.OtherServices keeps one
// counter, because readers sum those of all shards.
func (t *table) findExpiry(now period) expiry {
	result := expiry{isOmitted: map[int]bool{}, heirs: map[traffic.Key]*Totals{}}
	isKept := map[traffic.Key]bool{}
	for number := range t.getNamedCount() {
		if now-t.getCounter(number).usedIn >= lifetimePeriodCount {
			key := t.getDescription(number).key
			if !isKept[key] && t.getSeries(number).Service == model.OtherServices {
				isKept[key] = true
				continue
			}
			if result.heirs[key] == nil {
				result.heirs[key] = new(Totals)
			}
			t.addTotalsOf(number, result.heirs[key])
			result.isOmitted[number] = true
		}
	}
	for number := range t.getNamedCount() {
		if inherited := result.heirs[t.getDescription(number).key]; inherited != nil {
			inherited.Seconds += roundingMargin * t.getCounter(number).seconds
		}
	}
	return result
}

// encodeCheckpoint returns the rows of a table without the counters of omitted. It consumes omitted.heirs.
func (t *table) encodeCheckpoint(omitted expiry) [][]byte {
	counterRows := rowList{header: binary.AppendUvarint([]byte{countersRow}, uint64(t.sizeLimit))}
	nameRows, namedCount := rowList{header: []byte{namesRow}}, t.getNamedCount()
	for number := range t.numbering.Count {
		if omitted.isOmitted[number] {
			continue
		}
		var totals Totals
		var pending pendingName
		source := t.getDescription(number)
		if number >= namedCount {
			pending = t.pending[number-namedCount]
		} else {
			row := nameRows.getOpenRow()
			*row = append(append(*row, encodeFlag(source.isDetached)), t.getName(number)...)
		}
		if inherited := omitted.heirs[source.key]; inherited != nil {
			totals = *inherited
			delete(omitted.heirs, source.key)
		}
		t.addTotalsOf(number, &totals)
		row := counterRows.getOpenRow()
		*row = traffic.AppendDeclaration(*row, &traffic.Declaration{ID: source.id, Example: pending.example})
		*row = binary.AppendUvarint(*row, uint64(pending.anchor))
		*row = appendTotals(binary.LittleEndian.AppendUint16(*row, uint16(t.getCounter(number).usedIn)), &totals)
	}
	return slices.Concat(counterRows.rows, nameRows.rows)
}

// rowList has rows of one type.
type rowList struct {
	header []byte
	rows   [][]byte
}

// getOpenRow returns the row to which the next counter belongs.
func (l *rowList) getOpenRow() *[]byte {
	if len(l.rows) == 0 || len(l.rows[len(l.rows)-1]) >= maxCheckpointRowSize {
		l.rows = append(l.rows, slices.Clone(l.header))
	}
	return &l.rows[len(l.rows)-1]
}

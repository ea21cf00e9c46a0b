package counters

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"

	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/platform/model"
)

// The first byte of a row is its type. Fixed-size integers are little-endian, and the others are varints.
//
//	report:  interval start | size limit | size of the series | model.TrafficReport.Series | model.TrafficReport.Counts
//	series:  for each one, the time of its names | entry
//	aliases: for each one, the time of its names | its key (8) | the key of its series (8)
//
//	entry: traffic.AppendSeries | seconds (float64) | a bit for each bin that is not zero | their counts
const (
	reportRow byte = iota + 1
	seriesRow
	aliasRow
)

var errMalformed = errors.New("the traffic counters are truncated or malformed")

// decoder returns zero values after an error.
type decoder struct {
	data []byte
	// text is a copy of the initial data, if that has entries.
	text string
	err  error
}

func (d *decoder) readBytes(size uint64) []byte {
	if uint64(len(d.data)) < size {
		d.data, d.err = nil, errMalformed
		return make([]byte, 8)
	}
	field := d.data[:size]
	d.data = d.data[size:]
	return field
}

func (d *decoder) readFixed() uint64 { return binary.LittleEndian.Uint64(d.readBytes(8)) }

func (d *decoder) readVarint() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.data, d.err = nil, errMalformed
		return 0
	}
	d.data = d.data[size:]
	return value
}

// Entry is a series and its counters. An edge has one entry, with the class zero, for failed and other calls.
type Entry struct {
	traffic.Series
	Totals
}

func (d *decoder) readEntry(entry *Entry) {
	series, size, err := traffic.ParseSeries(d.text[len(d.text)-len(d.data):])
	if err != nil {
		d.data, d.err = nil, err
	}
	d.data = d.data[size:]
	*entry = Entry{Series: series, Totals: Totals{Seconds: math.Float64frombits(d.readFixed())}}
	for mask := d.readVarint() % (1 << traffic.MaxBinCount); mask != 0; mask &= mask - 1 {
		entry.Bins[bits.TrailingZeros64(mask)] = d.readVarint()
	}
}

func (t *table) appendEntry(data []byte, series int32) []byte {
	totals, mask := t.getTotals(series), uint64(0)
	for bin, count := range &totals.Bins {
		mask |= min(count, 1) << bin
	}
	data = binary.LittleEndian.AppendUint64(append(data, t.getName(series)...), math.Float64bits(totals.Seconds))
	data = binary.AppendUvarint(data, mask)
	for ; mask != 0; mask &= mask - 1 {
		data = binary.AppendUvarint(data, totals.Bins[bits.TrailingZeros64(mask)])
	}
	return data
}

// applyRow returns the oldest time of names in row.
func (t *table) applyRow(row []byte) (oldest model.Time, err error) {
	fields := decoder{data: row}
	rowType := fields.readBytes(1)[0]
	if rowType == reportRow {
		now, sizeLimit := model.Time(fields.readVarint()), int(fields.readVarint())
		report := model.TrafficReport{Series: fields.readBytes(fields.readVarint())}
		report.Counts = fields.data
		return now, errors.Join(fields.err, t.addReport(&report, now, sizeLimit))
	}
	fields.text, oldest = string(row), math.MaxInt64
	var entry Entry
	for len(fields.data) > 0 {
		namedAt := model.Time(fields.readVarint())
		if rowType == aliasRow {
			t.addBinding(binding{traffic.Key(fields.readFixed()), namedAt, t.findSlot(traffic.Key(fields.readFixed())).series})
		} else {
			fields.readEntry(&entry)
			index := t.addSeries(entry.GetKey(), &entry.Series, namedAt)
			*t.getTotals(index) = entry.Totals
		}
		if !t.isPermanent(&t.bindings[len(t.bindings)-1]) {
			oldest = min(oldest, namedAt)
		}
	}
	return oldest, fields.err
}

// isPermanent reports whether b belongs to a series of model.OtherServices. Readers sum those of all shards, and the
// sum would decrease if one expired.
func (t *table) isPermanent(b *binding) bool {
	series, _, _ := traffic.ParseSeries(t.getName(b.series))
	return series.Service == model.OtherServices && b == t.getOwnBinding(b.series)
}

// findOldestName returns the oldest time of names among the bindings that can expire.
func (t *table) findOldestName() model.Time {
	oldest := model.Time(math.MaxInt64)
	for index := range t.bindings {
		if source := &t.bindings[index]; source.namedAt < oldest && !t.isPermanent(source) {
			oldest = source.namedAt
		}
	}
	return oldest
}

// encodeCheckpoint returns the rows of a table without the bindings that were last named before the time oldest.
func (t *table) encodeCheckpoint(oldest model.Time) (rows [][]byte) {
	const maxRowSize = 256 << 10
	for _, rowType := range [...]byte{seriesRow, aliasRow} {
		row := []byte{rowType}
		for index := range t.bindings {
			source := &t.bindings[index]
			own := t.getOwnBinding(source.series)
			if (source == own) != (rowType == seriesRow) || source.namedAt < oldest && !t.isPermanent(source) {
				continue
			}
			row = binary.AppendUvarint(row, uint64(source.namedAt))
			if source == own {
				row = t.appendEntry(row, source.series)
			} else {
				row = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(row, uint64(source.key)), uint64(own.key))
			}
			if len(row) >= maxRowSize {
				rows, row = append(rows, row), []byte{rowType}
			}
		}
		if len(row) > 1 {
			rows = append(rows, row)
		}
	}
	return rows
}

// Package counters has one shard's cumulative traffic counters: the sums of the reports of package traffic.
//
// The counters are in memory. Their durable form is a sequence of rows: a checkpoint, and then one row for each later
// report or list of names. The state is a pure function of those rows, so it is equal on all replicas and after a
// restart.
//
// Each traffic.ID has a counter, whose number is its index. A new one is unnamed, and hidden from reads, until the
// leader has read its example. Counters with equal names are one series. An ID for which the table has no room gets the
// number of its service's overflow counter or, without room for that, of model.OtherServices. Names for which it has no
// room are replaced in the same order. So the totals are exact.
package counters

import (
	"math"
	"math/bits"
	"strings"
	"time"

	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

const (
	// A counter expires at the start of the lifetimePeriodCount-th period after that of its last spans.
	periodLength        = 20 * time.Minute
	lifetimePeriodCount = 4

	// These estimates of memory, in bytes, decide which series overflow, so they are part of the format.
	counterSize = 120
	serviceSize = 32
	// reservedNameSize is added for an unnamed counter. It exceeds the size of the names of model.OtherServices.
	reservedNameSize = 48

	pageLength = 256
)

// Totals is the cumulative form of traffic.Counts.
type Totals struct {
	Seconds float64
	Bins    [traffic.MaxBinCount]uint64
}

// GetFailedCount returns the failed calls of an edge.
func (t *Totals) GetFailedCount() uint64 { return t.Bins[traffic.FailedBin] }

// AddTotals adds other to t.
func (t *Totals) AddTotals(other *Totals) {
	t.Seconds += other.Seconds
	for bin, count := range &other.Bins {
		t.Bins[bin] += count
	}
}

// period counts periodLength since the Unix epoch, and wraps around.
type period int16

func getPeriod(t model.Time) period { return period(int64(t) / periodLength.Milliseconds()) }

// counter has what a report changes.
type counter struct {
	seconds float64
	// bins has the lowest 16 bits of the counts, and table.carries the rest.
	bins   [traffic.MaxBinCount]uint16
	usedIn period
}

// description has the other fields of a counter. key and nameEnd are zero while it is unnamed.
type description struct {
	id  traffic.ID
	key traffic.Key
	// nameEnd is the end of its result of traffic.AppendSeries in table.names.
	nameEnd uint32
	// isDetached is true if the example was lost. The ID then gets another counter.
	isDetached, hasCarries bool
}

// page has consecutive counters. Growing one array of them would copy most of the table each time.
type page struct {
	counters     [pageLength]counter
	descriptions [pageLength]description
}

// service has the number of a service's counters, and one more than the number of one that has its name, or zero.
type service struct{ counterCount, namedNumber int32 }

// pendingName belongs to an unnamed counter. anchor is the start of the interval that has declared it.
type pendingName struct {
	example traffic.Example
	anchor  model.Time
}

// table only grows. It has no pointer for each counter, which the garbage collector would follow.
type table struct {
	numbering model.TrafficNumbering
	pages     []*page
	// numbers has the counter of each traffic.ID.GetHash.
	numbers  map[uint64]int32
	carries  map[int32]*[traffic.MaxBinCount]uint64
	services map[summary.ServiceHash]service
	names    strings.Builder
	// pending belongs to the last counters. unnamedFrom is its lowest anchor, or zero.
	pending     []pendingName
	unnamedFrom model.Time
	// size is the sum of the estimates of memory, and sizeLimit that of the last report.
	size, sizeLimit int
}

func newTable() *table {
	return &table{
		numbers: map[uint64]int32{}, carries: map[int32]*[traffic.MaxBinCount]uint64{},
		services: map[summary.ServiceHash]service{},
	}
}

func (t *table) getCounter(number int) *counter {
	return &t.pages[uint(number)/pageLength].counters[uint(number)%pageLength]
}

func (t *table) getDescription(number int) *description {
	return &t.pages[uint(number)/pageLength].descriptions[uint(number)%pageLength]
}

func (t *table) getNamedCount() int { return t.numbering.Count - len(t.pending) }

// getDigestTerm returns the part of model.TrafficNumbering.Digest that a counter contributes.
func (t *table) getDigestTerm(number int) uint64 {
	source := t.getDescription(number)
	if source.isDetached {
		return 0
	}
	high, low := bits.Mul64(source.id.GetHash(), uint64(2*number+1)*0x9e3779b97f4a7c15)
	return high ^ low
}

// hasNumbering reports whether the numbers that were valid under earlier still are.
func (t *table) hasNumbering(earlier model.TrafficNumbering) bool {
	if earlier.Count <= 0 || earlier.Count > t.numbering.Count {
		return earlier.Count == 0
	}
	for number := earlier.Count; number < t.numbering.Count; number++ {
		earlier.Digest += t.getDigestTerm(number)
	}
	return earlier.Digest == t.numbering.Digest
}

// addCounter returns the number of a new, unnamed counter.
func (t *table) addCounter(declaration *traffic.Declaration, anchor model.Time) int {
	number, owner := t.numbering.Count, t.services[declaration.Service]
	if number%pageLength == 0 {
		t.pages = append(t.pages, new(page))
	}
	if owner.counterCount == 0 {
		t.size += serviceSize
	}
	owner.counterCount++
	t.getDescription(number).id, t.getCounter(number).usedIn = declaration.ID, getPeriod(anchor)
	t.services[declaration.Service], t.numbers[declaration.GetHash()] = owner, int32(number)
	t.numbering = model.TrafficNumbering{Count: number + 1, Digest: t.numbering.Digest + t.getDigestTerm(number)}
	t.pending = append(t.pending, pendingName{declaration.Example, anchor})
	t.size += counterSize + reservedNameSize
	t.holdAnchor(anchor)
	return number
}

func (t *table) holdAnchor(anchor model.Time) {
	if t.unnamedFrom == 0 || anchor < t.unnamedFrom {
		t.unnamedFrom = anchor
	}
}

// getOwnSizeLimit returns the size up to which a series gets its own name. The rest is for overflow counters.
func (t *table) getOwnSizeLimit() int { return t.sizeLimit - t.sizeLimit/4 }

// findOrAddCounter returns the number of the counter that gets the counts of declaration. isFinal is false if a
// declaration with an example may get another number.
func (t *table) findOrAddCounter(declaration traffic.Declaration, anchor model.Time) (number int, isFinal bool) {
	if found, isKnown := t.numbers[declaration.GetHash()]; isKnown {
		return int(found), true
	}
	hasExample := declaration.Example.Position.Stream != 0
	switch {
	case declaration.Service == traffic.OtherServices:
		return t.addCounter(&declaration, anchor), true
	case t.size >= t.sizeLimit:
		declaration.Subject, declaration.Service = traffic.OverflowSubject, traffic.OtherServices
	case declaration.Subject == traffic.OverflowSubject, hasExample && t.size < t.getOwnSizeLimit() &&
		t.services[declaration.Service].counterCount < traffic.MaxServiceIDs:
		return t.addCounter(&declaration, anchor), true
	default:
		declaration.Subject = traffic.OverflowSubject
	}
	number, _ = t.findOrAddCounter(declaration, anchor)
	return number, hasExample
}

// addReport takes the start of the report's interval, and returns model.TrafficNumbers.Numbers.
func (t *table) addReport(report *model.TrafficReport, start model.Time, sizeLimit int) (replies []uint32, _ error) {
	t.sizeLimit = sizeLimit
	var declared []int
	fields := traffic.Decoder{Data: report.Declarations}
	for len(fields.Data) > 0 {
		declaration := fields.ReadDeclaration()
		if fields.Err != nil {
			return nil, fields.Err
		}
		number, isFinal := t.findOrAddCounter(declaration, start)
		declared, replies = append(declared, number), append(replies, 0)
		if isFinal {
			replies[len(replies)-1] = uint32(number + 1)
		}
	}
	numberedCount, now := min(report.Numbering.Count, t.numbering.Count), getPeriod(start)
	numberCount := numberedCount + len(declared)
	return replies, traffic.VisitCounts(report.Counts, numberCount, func(number int, added *traffic.Counts) {
		if number >= numberedCount {
			number = declared[number-numberedCount]
		}
		target := t.getCounter(number)
		target.seconds += added.Seconds
		if now-target.usedIn > 0 {
			target.usedIn = now
		}
		for mask := added.BinMask; mask != 0; mask &= mask - 1 {
			bin := bits.TrailingZeros16(mask)
			t.addToBin(number, &target.bins[bin], bin, uint64(added.Bins[bin]))
		}
	})
}

// addToBin takes the address of the element bin of the counter's bins.
func (t *table) addToBin(number int, lowBits *uint16, bin int, count uint64) {
	count += uint64(*lowBits)
	*lowBits = uint16(count)
	if count > math.MaxUint16 {
		t.addCarry(number, bin, count)
	}
}

func (t *table) addCarry(number, bin int, count uint64) {
	if target := t.getDescription(number); !target.hasCarries {
		target.hasCarries, t.carries[int32(number)] = true, new([traffic.MaxBinCount]uint64)
	}
	t.carries[int32(number)][bin] += count &^ math.MaxUint16
}

// addTotalsOf adds the counter number to totals.
func (t *table) addTotalsOf(number int, totals *Totals) {
	source := t.getCounter(number)
	totals.Seconds += source.seconds
	for bin, count := range &source.bins {
		totals.Bins[bin] += uint64(count)
	}
	if t.getDescription(number).hasCarries {
		totals.AddTotals(&Totals{Bins: *t.carries[int32(number)]})
	}
}

// Package counters has one shard's cumulative traffic counters: the sums of the reports of package traffic.
//
// The counters are in memory. Their durable form is a sequence of rows: a checkpoint, and then one row for each later
// report. The state is a pure function of those rows, so it is equal on all replicas and after a restart.
//
// A report names a series only every traffic.NameLifetime, and otherwise has its key. A series for which the table has
// no room becomes an alias of its service's overflow series. If there is no room for that either, its counts go to
// the overflow series of model.OtherServices, whose kind and class the key tells. So the totals are always exact.
package counters

import (
	"math/bits"
	"math/rand/v2"
	"strings"
	"time"

	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/prefetch"
)

const (
	// lifetime is the time for which a series outlasts its newest names. It has then been idle for an hour.
	lifetime = time.Hour + traffic.NameLifetime
	// maxServiceSeries bounds the series of one service, apart from its overflow series.
	maxServiceSeries = 1 << 14

	// These estimates of memory, in bytes, decide which series overflow, so they are part of the format.
	aliasSize   = 64
	seriesSize  = aliasSize + 160
	serviceSize = 64

	totalsPageLength = 256
	// batchSize is the number of additions whose cache misses overlap.
	batchSize = 32
	// failedBin is the element of Totals.Bins in which an edge counts its failed calls. No duration has it.
	failedBin = traffic.MaxBinCount - 1
)

// Totals is the cumulative form of traffic.Counts.
type Totals struct {
	Seconds float64
	Bins    [traffic.MaxBinCount]uint64
}

// GetFailedCount returns the failed calls of an edge.
func (t *Totals) GetFailedCount() uint64 { return t.Bins[failedBin] }

// AddTotals adds other to t.
func (t *Totals) AddTotals(other *Totals) {
	t.Seconds += other.Seconds
	for bin, count := range &other.Bins {
		t.Bins[bin] += count
	}
}

// normalizeKey gives the failed and the other calls of an edge one series, so that they expire together.
func normalizeKey(key traffic.Key) traffic.Key {
	if key.GetKind() == traffic.Edge {
		return key.ClearClass()
	}
	return key
}

// binding assigns a key to a series: its own, or as an alias an overflow series.
type binding struct {
	key     traffic.Key
	namedAt model.Time
	series  int32
}

// slot repeats a binding, so that an addition reads nothing else. It is empty if bindingNumber is zero.
type slot struct {
	key    traffic.Key
	series int32
	// bindingNumber is one more than the index of the binding.
	bindingNumber int32
}

// seriesEntry has the indexes of a series' own binding, and of its result of traffic.AppendSeries in table.names.
type seriesEntry struct{ binding, nameOffset int32 }

type addition struct {
	key    traffic.Key
	series int32
	counts traffic.Counts
}

// table only grows. It has no pointer for each series, which the garbage collector would follow.
type table struct {
	// slots is a hash table with linear probing, at most half full. seed keeps clients from choosing long probe sequences.
	slots    []slot
	seed     uint64
	bindings []binding
	// totalsPages has the Totals of series. Growing one array of them would copy most of the table each time.
	series        []seriesEntry
	totalsPages   []*[totalsPageLength]Totals
	names         strings.Builder
	serviceCounts map[string]int
	// size is the sum of the estimates of memory.
	size  int
	batch [batchSize]addition
}

func newTable() *table {
	return &table{slots: make([]slot, 16), seed: rand.Uint64() | 1, serviceCounts: map[string]int{}}
}

func (t *table) getHome(key traffic.Key) uint64 {
	return uint64(key) * t.seed >> bits.LeadingZeros64(uint64(len(t.slots)-1))
}

// findSlot returns the slot that has key, or the empty one in which it belongs.
func (t *table) findSlot(key traffic.Key) *slot {
	for index := t.getHome(key); ; index = (index + 1) & uint64(len(t.slots)-1) {
		if found := &t.slots[index]; found.key == key || found.bindingNumber == 0 {
			return found
		}
	}
}

func (t *table) addBinding(added binding) {
	t.bindings, t.size = append(t.bindings, added), t.size+aliasSize
	first := len(t.bindings) - 1
	if 2*len(t.bindings) > len(t.slots) {
		t.slots, first = make([]slot, 2*len(t.slots)), 0
	}
	for offset, inserted := range t.bindings[first:] {
		*t.findSlot(inserted.key) = slot{inserted.key, inserted.series, int32(first + offset + 1)}
	}
}

// addSeries returns the index of series, whose key has no binding yet.
func (t *table) addSeries(key traffic.Key, series *traffic.Series, namedAt model.Time) int32 {
	index, name := int32(len(t.series)), traffic.AppendSeries(make([]byte, 0, 128), series)
	t.series = append(t.series, seriesEntry{binding: int32(len(t.bindings)), nameOffset: int32(t.names.Len())})
	if index%totalsPageLength == 0 {
		t.totalsPages = append(t.totalsPages, new([totalsPageLength]Totals))
	}
	t.names.Write(name)
	t.size += seriesSize - aliasSize + len(name)
	t.addBinding(binding{key, namedAt, index})
	count := t.serviceCounts[series.Service]
	if count == 0 {
		t.size += serviceSize + len(series.Service)
	}
	t.serviceCounts[strings.Clone(series.Service)] = count + 1
	return index
}

func (t *table) getTotals(series int32) *Totals {
	return &t.totalsPages[series/totalsPageLength][series%totalsPageLength]
}

func (t *table) getName(series int32) string {
	end := t.names.Len()
	if int(series)+1 < len(t.series) {
		end = int(t.series[series+1].nameOffset)
	}
	return t.names.String()[t.series[series].nameOffset:end]
}

// nameSeries binds the key of series, or renews its binding. The last quarter of sizeLimit is for overflow series and
// aliases. It returns the index of the series that gets the counts, or false if there is no room for the binding.
func (t *table) nameSeries(series traffic.Series, now model.Time, sizeLimit int) (index int32, isBound bool) {
	if series.Kind == traffic.Edge {
		series.Class = 0
	}
	key := series.GetKey()
	if found := t.findSlot(key); found.bindingNumber != 0 {
		for _, renewed := range [...]*binding{&t.bindings[found.bindingNumber-1], t.getOwnBinding(found.series)} {
			renewed.namedAt = max(renewed.namedAt, now)
		}
		return found.series, true
	}
	if t.size >= sizeLimit {
		return 0, false
	}
	if series.Name == traffic.OverflowName ||
		t.size < sizeLimit-sizeLimit/4 && t.serviceCounts[series.Service] < maxServiceSeries {
		return t.addSeries(key, &series, now), true
	}
	series.Name = traffic.OverflowName
	index, _ = t.nameSeries(series, now, sizeLimit)
	t.addBinding(binding{key, now, index})
	return index, true
}

func (t *table) getOwnBinding(series int32) *binding { return &t.bindings[t.series[series].binding] }

// findSeries returns the index of the series that gets the counts of key.
func (t *table) findSeries(key traffic.Key, now model.Time) int32 {
	if found := t.findSlot(key); found.bindingNumber != 0 {
		return found.series
	}
	other := traffic.Series{
		Kind: key.GetKind(), Class: key.GetClass(), Service: model.OtherServices, Name: traffic.OverflowName,
	}
	index, _ := t.nameSeries(other, now, t.size+1)
	return index
}

// addReport takes the start of the report's interval.
func (t *table) addReport(report *model.TrafficReport, now model.Time, sizeLimit int) error {
	err := traffic.VisitSeries(report.Series, func(series traffic.Series) { t.nameSeries(series, now, sizeLimit) })
	if err != nil {
		return err
	}
	count := 0
	err = traffic.VisitCounts(report.Counts, func(key traffic.Key, counts *traffic.Counts) {
		prefetch.LoadValue(&t.slots[t.getHome(normalizeKey(key))])
		t.batch[count].key, t.batch[count].counts = key, *counts
		count++
		if count == batchSize {
			t.addBatch(t.batch[:], now)
			count = 0
		}
	})
	t.addBatch(t.batch[:count], now)
	return err
}

func (t *table) addBatch(batch []addition, now model.Time) {
	for index := range batch {
		batch[index].series = t.findSeries(normalizeKey(batch[index].key), now)
		prefetch.LoadValue(t.getTotals(batch[index].series))
	}
	for index := range batch {
		added := &batch[index]
		totals, callCount := t.getTotals(added.series), uint64(0)
		totals.Seconds += added.counts.Seconds
		for mask := added.counts.BinMask; mask != 0; mask &= mask - 1 {
			bin := bits.TrailingZeros16(mask)
			totals.Bins[bin] += uint64(added.counts.Bins[bin])
			callCount += uint64(added.counts.Bins[bin])
		}
		if added.key != normalizeKey(added.key) {
			totals.Bins[failedBin] += callCount
		}
	}
}

package traffic

import (
	"fmt"
	"slices"
	"sync"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/prefetch"
)

// minQueryLength is the number of series whose declarations cost as much as a call that asks for their numbers.
const minQueryLength = 64

// countsBuffers holds *[]Counts whose capacity is zeroed.
var countsBuffers = sync.Pool{New: func() any { return new([]Counts) }}

// Combiner builds the traffic of a node's reports to one shard. It is not safe for concurrent use.
type Combiner struct {
	Shard model.Shard
	// numbering is that of the numbers in tables.
	numbering model.TrafficNumbering
	tables    []*numberedTable
}

// numberedTable is a Combiner's part of a Table.
type numberedTable struct {
	*Table
	// numbers has one more than the shard's number of each entry, or zero.
	numbers []uint32
	batches [][]sample
	// awaited has the indexes of the entries whose numbers the next reply has.
	awaited []uint32
}

func (c *Combiner) getTable(table *Table) *numberedTable {
	index := slices.IndexFunc(c.tables, func(known *numberedTable) bool { return known.Table == table })
	if index < 0 {
		index, c.tables = len(c.tables), append(c.tables, &numberedTable{Table: table})
	}
	return c.tables[index]
}

// listUnnumbered returns the indexes of the entries of shard that have no number.
func (t *numberedTable) listUnnumbered(shard model.Shard) (indexes []uint32) {
	t.mutex.RLock()
	t.numbers = append(t.numbers, make([]uint32, len(t.shards[shard].entries)-len(t.numbers))...)
	t.mutex.RUnlock()
	for index, number := range t.numbers {
		if number == 0 {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes
}

// BeginReport discards the samples, and the numbers of all tables but current that the last report has not used.
func (c *Combiner) BeginReport(current *Table) {
	isUnused := func(table *numberedTable) bool { return table.Table != current && len(table.batches) == 0 }
	c.tables = slices.DeleteFunc(c.tables, isUnused)
	for _, table := range c.tables {
		table.batches, table.awaited = nil, nil
	}
}

// BuildQuery follows BeginReport. It asks for the numbers that other nodes have obtained for the series of table, which
// then need no declaration. It returns nil if that saves nothing.
func (c *Combiner) BuildQuery(table *Table) *model.TrafficQuery {
	source := c.getTable(table)
	indexes := source.listUnnumbered(c.Shard)
	if len(indexes) < minQueryLength {
		return nil
	}
	query := &model.TrafficQuery{Numbering: c.numbering, Hashes: make([]uint64, len(indexes))}
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	for position, index := range indexes {
		query.Hashes[position] = table.shards[c.Shard].entries[index].GetHash()
	}
	source.awaited = indexes
	return query
}

// SetNumbers takes the reply to the last result of BuildQuery or BuildReport.
func (c *Combiner) SetNumbers(reply *model.TrafficNumbers) error {
	c.numbering = reply.Numbering
	remaining := reply.Numbers
	for _, table := range c.tables {
		if reply.IsStale {
			clear(table.numbers)
		}
		if len(table.awaited) > 0 && len(reply.Numbers) > 0 {
			if len(remaining) < len(table.awaited) {
				return fmt.Errorf("the reply has only %d numbers of traffic series", len(reply.Numbers))
			}
			for position, index := range table.awaited {
				table.numbers[index] = remaining[position]
			}
			remaining = remaining[len(table.awaited):]
			table.setKnown(c.Shard, table.awaited, table.numbers)
		}
		table.awaited = nil
	}
	return nil
}

// AddSamples adds the shard's part of sources.
func (c *Combiner) AddSamples(sources []Samples) {
	for index := range sources {
		source := &sources[index]
		if batch := source.samples[source.shardStarts[c.Shard]:source.shardStarts[c.Shard+1]]; len(batch) > 0 {
			table := c.getTable(source.table)
			table.batches = append(table.batches, batch)
		}
	}
}

// BuildReport sums the samples. It calls yield to share the processor.
func (c *Combiner) BuildReport(yield func()) model.TrafficReport {
	// totals has the numbered series, and then the unnumbered ones of each table.
	buffer := countsBuffers.Get().(*[]Counts)
	defer countsBuffers.Put(buffer)
	numberedCount := c.numbering.Count
	totals := slices.Grow((*buffer)[:0], numberedCount)[:numberedCount]
	report := model.TrafficReport{Numbering: c.numbering}
	for _, table := range c.tables {
		yield()
		indexes, first := table.listUnnumbered(c.Shard), len(totals)
		totals = slices.Grow(totals, len(indexes))[:first+len(indexes)]
		for offset, index := range indexes {
			table.numbers[index] = uint32(first + offset + 1)
		}
		table.sumSamples(totals, yield)
		report.Declarations = table.appendDeclarations(report.Declarations, c.Shard, indexes, totals[first:])
	}
	*buffer, report.Counts = totals, moveCounts(totals, numberedCount)
	return report
}

func (t *numberedTable) sumSamples(totals []Counts, yield func()) {
	const batchesPerYield = 64
	for position, samples := range t.batches {
		if position%batchesPerYield == batchesPerYield-1 {
			yield()
		}
		next := t.batches[min(position+1, len(t.batches)-1)]
		prefetch.LoadBytes(next, 8*min(len(next), 128))
		for _, added := range samples {
			counts, bin := &totals[t.numbers[added.getIndex()]-1], added.fields>>countBits&(1<<binBits-1)
			counts.Seconds += float64(added.seconds)
			counts.Bins[bin] += added.fields & maxSampleCount
			counts.BinMask |= 1 << bin
		}
	}
	clear(t.batches)
}

// appendDeclarations declares those of the entries at indexes whose element of totals has spans. It clears the numbers
// of all.
func (t *numberedTable) appendDeclarations(data []byte, shard model.Shard, indexes []uint32, totals []Counts) []byte {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	source := &t.shards[shard]
	t.awaited = nil
	for offset, index := range indexes {
		t.numbers[index] = 0
		if totals[offset].BinMask == 0 {
			continue
		}
		declaration := Declaration{ID: source.entries[index].ID}
		if number := source.entries[index].exampleNumber; number != 0 {
			declaration.Example = source.examples[number-1].Example
		}
		data, t.awaited = AppendDeclaration(data, &declaration), append(t.awaited, index)
	}
	return data
}

// moveCounts encodes totals, and zeroes them. Those from numberedCount on that have spans get consecutive numbers.
func moveCounts(totals []Counts, numberedCount int) (data []byte) {
	const typicalCountsSize = 5
	data = make([]byte, 0, typicalCountsSize*len(totals))
	skippedCount := 0
	for index := range totals {
		if totals[index].BinMask != 0 {
			data = AppendCounts(data, skippedCount, &totals[index])
			totals[index], skippedCount = Counts{}, 0
		} else if index < numberedCount {
			skippedCount++
		}
	}
	return data
}

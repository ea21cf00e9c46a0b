package traffic

import (
	"context"
	"slices"
	"sync"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/prefetch"
)

// NameLifetime is the time, between the starts of reports, after which a node sends the names of a series again. A
// shard may forget a series that has had no counts for longer.
const NameLifetime = 10 * time.Minute

// countsBuffers holds *[]Counts whose capacity is zeroed.
var countsBuffers = sync.Pool{New: func() any { return new([]Counts) }}

// Combiner builds the traffic of one report. One goroutine at a time may use those of a shard.
type Combiner struct {
	Shard model.Shard
	// From is the start of the report's interval.
	From model.Time
	// batches has the samples of each table. sentEntries has the indexes of its entries whose names are in the report.
	batches     map[*Table][][]sample
	sentEntries map[*Table][]uint32
	// neededReads has the highest Samples.neededRead of each table.
	neededReads map[*Table]int64
}

// AddSamples adds the shard's part of source.
func (c *Combiner) AddSamples(source *Samples) {
	if batch := source.samples[source.shardStarts[c.Shard]:source.shardStarts[c.Shard+1]]; len(batch) > 0 {
		if c.batches == nil {
			c.batches, c.sentEntries, c.neededReads = map[*Table][][]sample{}, map[*Table][]uint32{}, map[*Table]int64{}
		}
		c.batches[source.table] = append(c.batches[source.table], batch)
		c.neededReads[source.table] = max(c.neededReads[source.table], source.neededRead)
	}
}

// BuildReport sums the samples, after reading the names that their tables lack. It calls yield to share the processor.
func (c *Combiner) BuildReport(ctx context.Context, read NameReader, yield func()) (model.TrafficReport, error) {
	var report model.TrafficReport
	defer clear(c.batches)
	for table, batches := range c.batches {
		if err := table.readNames(ctx, read, c.neededReads[table]); err != nil {
			return model.TrafficReport{}, err
		}
		table.mutex.RLock()
		entryCount := len(table.shards[c.Shard])
		table.mutex.RUnlock()
		buffer := countsBuffers.Get().(*[]Counts)
		*buffer = slices.Grow((*buffer)[:0], entryCount)[:entryCount]
		for _, batch := range batches {
			yield()
			sumSamples(*buffer, batch)
		}
		c.moveCounts(&report, table, *buffer)
		countsBuffers.Put(buffer)
	}
	return report, nil
}

func sumSamples(totals []Counts, samples []sample) {
	for index, added := range samples {
		prefetch.LoadValue(&totals[samples[min(index+prefetch.Distance, len(samples)-1)].getIndex()])
		counts, bin := &totals[added.getIndex()], added.fields>>countBits&(1<<binBits-1)
		counts.Seconds += float64(added.seconds)
		counts.Bins[bin] += added.fields & maxSampleCount
		counts.BinMask |= 1 << bin
	}
}

// moveCounts appends totals to report, and zeroes them.
func (c *Combiner) moveCounts(report *model.TrafficReport, table *Table, totals []Counts) {
	const typicalCountsSize = countsHeaderSize + 3
	report.Counts = slices.Grow(report.Counts, typicalCountsSize*len(totals))
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	for index := range totals {
		if totals[index].BinMask == 0 {
			continue
		}
		// Only this shard's reports use the fields key and sentAt.
		source := &table.shards[c.Shard][index]
		key := source.key
		if key == 0 || c.From.Sub(source.sentAt) >= NameLifetime {
			series, isFinal := table.describeEntry(source)
			series.dropPartialCharacters()
			start := len(report.Series)
			report.Series = AppendSeries(report.Series, &series)
			key = hashSeries(report.Series[start:])
			if isFinal {
				source.key, c.sentEntries[table] = key, append(c.sentEntries[table], uint32(index))
			}
		}
		report.Counts, totals[index] = AppendCounts(report.Counts, key, &totals[index]), Counts{}
	}
}

// ConfirmNames records that the shard has applied the result of BuildReport, so later reports omit its names.
func (c *Combiner) ConfirmNames() {
	for table, indexes := range c.sentEntries {
		table.mutex.RLock()
		for _, index := range indexes {
			table.shards[c.Shard][index].sentAt = c.From
		}
		table.mutex.RUnlock()
	}
}

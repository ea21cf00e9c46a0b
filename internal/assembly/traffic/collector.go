package traffic

import (
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/prefetch"
)

const (
	// lookupBatchSize is the number of lookups whose cache misses overlap.
	lookupBatchSize  = 128
	recentSampleBits = 10

	binBits        = 4
	countBits      = 8
	maxSampleCount = 1<<countBits - 1
)

// sample is some spans in one bin of a series.
type sample struct {
	// fields has the series' index in its shard, the bin and the number of spans, from the highest bits down.
	fields  uint32
	seconds float32
}

func (s sample) getIndex() uint32 { return s.fields >> (binBits + countBits) }

// Samples holds spans in the order of their shards. It is immutable.
type Samples struct {
	table   *Table
	samples []sample
	// shardStarts has the index of each shard's first sample, and then the end.
	shardStarts []int32
}

// GetMemorySize returns the bytes that s references, without the table.
func (s *Samples) GetMemorySize() int { return 8*len(s.samples) + 4*len(s.shardStarts) }

// lookup is a span whose series has not been looked up.
type lookup struct {
	id       seriesID
	hash     uint64
	duration model.SpanDuration
	origin   int32
}

// Collector turns spans into Samples. It keeps its buffers, and is not safe for concurrent use.
type Collector struct {
	table  *Table
	locate func(origin int32) Example

	lookups     [lookupBatchSize]lookup
	lookupCount int
	samples     []sample
	// shards has the shard of each of samples.
	shards []uint16
	// recent is a direct-mapped table from a series and a bin to the index of its last sample. It may be stale.
	recent [1 << recentSampleBits]uint32
}

// Begin sets the table for the following spans. locate gets their origins, until the next TakeSamples.
func (c *Collector) Begin(table *Table, locate func(origin int32) Example) {
	c.table, c.locate = table, locate
}

// AddSpan counts span in a series of kind Operation or LateOperation.
func (c *Collector) AddSpan(kind Kind, span *summary.Span, origin int32) {
	added := c.addLookup()
	added.id = seriesID{subject: span.Label, service: span.Service, kind: kind, class: span.Class}
	added.duration, added.origin = span.Duration, origin
}

// AddEdge counts a call. Both spans must be passed to AddSpan too.
func (c *Collector) AddEdge(client, server *summary.Span) {
	added := c.addLookup()
	added.id = seriesID{subject: uint64(client.Service), service: server.Service, kind: Edge}
	if client.HasError() || server.HasError() {
		added.id.class = summary.NewClass(0, summary.ErrorStatus)
	}
	added.duration = server.Duration
}

func (c *Collector) addLookup() *lookup {
	if c.lookupCount == lookupBatchSize {
		c.flushLookups()
	}
	c.lookupCount++
	return &c.lookups[c.lookupCount-1]
}

func (c *Collector) flushLookups() {
	table, lookups, missCount := c.table, c.lookups[:c.lookupCount], 0
	table.mutex.RLock()
	for index := range lookups {
		lookups[index].hash = lookups[index].id.getHash()
		prefetch.LoadValue(&table.slots[table.getHome(lookups[index].hash)])
	}
	for index := range lookups {
		if found := table.findSlot(lookups[index].hash); found.hash != 0 && !found.needsExample {
			c.addSample(found, &lookups[index])
		} else {
			lookups[missCount] = lookups[index]
			missCount++
		}
	}
	table.mutex.RUnlock()
	if c.lookupCount = 0; missCount > 0 {
		c.addMisses(lookups[:missCount])
	}
}

// addMisses keeps the newest example of a series. The logs retain that as long as any of its samples is unreported.
func (c *Collector) addMisses(misses []lookup) {
	table := c.table
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for index := range misses {
		found := table.findOrAddSeries(misses[index].id)
		c.addSample(found, &misses[index])
		if found.needsExample {
			example := c.locate(misses[index].origin)
			if known, isKnown := table.examples[found.hash]; !isKnown || example.Position.Epoch > known.Position.Epoch {
				table.examples[found.hash] = example
			}
		}
	}
}

func (c *Collector) addSample(series *slot, source *lookup) {
	nanoseconds, count := source.duration.GetNanoseconds(), uint32(len(c.samples))
	fields := (series.index<<binBits | uint32(findBin(nanoseconds, source.id.kind == Edge))) << countBits
	samples, shards := append(c.samples, sample{fields: fields}), append(c.shards, series.shard)
	// The spans go to the new sample unless a recent one has room. A branch on that would be unpredictable.
	recent := &c.recent[(fields+uint32(series.shard))*0x9e3779b1>>(32-recentSampleBits)]
	index := min(*recent, count)
	if (samples[index].fields+1^fields)>>countBits|uint32(shards[index]^series.shard)|
		(samples[index].fields^fields)>>countBits != 0 {
		index = count
	}
	samples[index].fields++
	samples[index].seconds += float32(float64(nanoseconds) * 1e-9)
	count = max(count, index+1)
	*recent, c.samples, c.shards = index, samples[:count], shards[:count]
}

// TakeSamples removes and returns the spans that have been added. It returns nil if there are none.
func (c *Collector) TakeSamples() *Samples {
	if c.lookupCount == 0 {
		return nil
	}
	c.flushLookups()
	starts := make([]int32, len(c.table.shards)+2)
	for _, shard := range c.shards {
		starts[shard+2]++
	}
	for index := range starts[1:] {
		starts[index+1] += starts[index]
	}
	sorted := make([]sample, len(c.samples))
	for index, shard := range c.shards {
		sorted[starts[shard+1]] = c.samples[index]
		starts[shard+1]++
	}
	c.samples, c.shards = c.samples[:0], c.shards[:0]
	return &Samples{table: c.table, samples: sorted, shardStarts: starts[:len(starts)-1]}
}

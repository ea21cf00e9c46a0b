package traffic

import (
	"math"
	"slices"

	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/prefetch"
)

const (
	// lookupBatchSize is the number of lookups that share a lock.
	lookupBatchSize  = 64
	recentSampleBits = 8

	indexBits      = 20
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

// openSample is a sample that a Collector may extend.
type openSample struct {
	// key has the shard, the index and the bin, from the highest bits down.
	key, count uint32
	seconds    float32
}

func (s openSample) getShard() uint32 { return s.key >> (indexBits + binBits) }

// Samples holds spans in the order of their shards. It is immutable.
type Samples struct {
	table   *Table
	samples []sample
	// shardStarts has the index of each shard's first sample, and then the end.
	shardStarts []int32
	// neededRead is the number of the table's read after which the series have their names.
	neededRead int64
}

// GetMemorySize returns the bytes that s references, without the table.
func (s *Samples) GetMemorySize() int { return 8*len(s.samples) + 4*len(s.shardStarts) }

// lookup is a span and, after flushLookups, its series.
type lookup struct {
	id       seriesID
	hash     uint64
	duration model.SpanDuration
	origin   int32
	reference
	isMiss bool
}

// Collector turns spans into Samples. It keeps its buffers, and is not safe for concurrent use.
type Collector struct {
	table  *Table
	locate func(origin int32) Example

	// slots is table.slots as of the last lookups. It is only prefetched.
	slots       []slot
	lookups     [lookupBatchSize]lookup
	lookupCount int
	samples     []openSample
	neededRead  int64
	// recent is a direct-mapped cache of the samples that are not in samples yet. It combines frequent spans.
	recent [1 << recentSampleBits]openSample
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
	c.startLookup(added)
}

// AddEdge counts a call. Both spans must be passed to AddSpan too.
func (c *Collector) AddEdge(client, server *summary.Span) {
	added := c.addLookup()
	added.id = seriesID{subject: uint64(client.Service), service: server.Service, kind: Edge}
	if client.HasError() || server.HasError() {
		added.id.class = summary.NewClass(0, summary.ErrorStatus)
	}
	added.duration = server.Duration
	c.startLookup(added)
}

func (c *Collector) addLookup() *lookup {
	if c.lookupCount == lookupBatchSize {
		c.flushLookups()
	}
	c.lookupCount++
	return &c.lookups[c.lookupCount-1]
}

// startLookup lets the cache miss overlap with the caller's work.
func (c *Collector) startLookup(added *lookup) {
	added.hash = added.id.getHash()
	if len(c.slots) > 0 {
		prefetch.LoadValue(&c.slots[added.hash*c.table.seed>>32&uint64(len(c.slots)-1)].hash)
	}
}

func (c *Collector) flushLookups() {
	table, lookups, hasMisses := c.table, c.lookups[:c.lookupCount], false
	table.mutex.RLock()
	for index := range lookups {
		found := table.findSlot(lookups[index].hash)
		lookups[index].reference, lookups[index].isMiss = found.reference, !found.isNamed
		hasMisses = hasMisses || !found.isNamed
	}
	c.slots, c.lookupCount = table.slots, 0
	table.mutex.RUnlock()
	if hasMisses {
		c.resolveMisses(lookups)
	}
	c.addSamples(lookups)
}

// resolveMisses keeps the newest example of a series. The logs retain that as long as any of its samples is unreported.
func (c *Collector) resolveMisses(lookups []lookup) {
	table := c.table
	table.mutex.Lock()
	defer table.mutex.Unlock()
	c.neededRead = table.startedRead + 1
	for index := range lookups {
		if !lookups[index].isMiss {
			continue
		}
		found := table.findOrAddSeries(lookups[index].id)
		if lookups[index].reference = found.reference; !found.isNamed {
			example := c.locate(lookups[index].origin)
			example.setSeries(&table.shards[found.shard][found.index].seriesID)
			if known, isKnown := table.examples[found.hash]; !isKnown || example.Position.Epoch > known.Position.Epoch {
				table.examples[found.hash] = example
			}
		}
	}
}

func (c *Collector) addSamples(lookups []lookup) {
	count := len(c.samples)
	samples := slices.Grow(c.samples, len(lookups))[:count+len(lookups)]
	for index := range lookups {
		source := &lookups[index]
		nanoseconds := source.duration.GetNanoseconds()
		key := uint32(source.shard)<<(indexBits+binBits) | source.index<<binBits | findBin(nanoseconds, source.id.kind)
		recent := &c.recent[key*0x9e3779b1>>(32-recentSampleBits)]
		// isEvicted is all ones if the recent sample has another key or no room. A branch would be unpredictable.
		isEvicted := uint32(-uint64(recent.key^key|(recent.count+1)>>countBits) >> 32)
		samples[count] = *recent
		count += int(-recent.count & isEvicted >> 31)
		seconds := math.Float32frombits(math.Float32bits(recent.seconds) &^ isEvicted)
		*recent = openSample{key, recent.count&^isEvicted + 1, seconds + float32(nanoseconds)*1e-9}
	}
	c.samples = samples[:count]
}

// TakeSamples removes and returns the spans that have been added. It returns nil if there are none.
func (c *Collector) TakeSamples() *Samples {
	if c.lookupCount == 0 {
		return nil
	}
	c.flushLookups()
	for index, open := range &c.recent {
		if open.count > 0 {
			c.samples, c.recent[index] = append(c.samples, open), openSample{}
		}
	}
	starts := make([]int32, len(c.table.shards)+2)
	for _, open := range c.samples {
		starts[open.getShard()+2]++
	}
	for index := range starts[1:] {
		starts[index+1] += starts[index]
	}
	sorted := make([]sample, len(c.samples))
	for _, open := range c.samples {
		end := &starts[open.getShard()+1]
		sorted[*end] = sample{fields: open.key<<countBits | open.count, seconds: open.seconds}
		*end++
	}
	taken := &Samples{table: c.table, samples: sorted, shardStarts: starts[:len(starts)-1], neededRead: c.neededRead}
	c.samples, c.neededRead = c.samples[:0], 0
	return taken
}

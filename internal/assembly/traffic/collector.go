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
}

// GetMemorySize returns the bytes that s references, without the table. It is zero only for the zero value.
func (s *Samples) GetMemorySize() int { return 8*len(s.samples) + 4*len(s.shardStarts) }

// lookup is a span whose series has not been found yet.
type lookup struct {
	id       ID
	hash     uint64
	duration model.SpanDuration
	origin   int32
	// minBin is zero or FailedBin.
	minBin uint32
}

// Collector turns spans into Samples. It keeps its buffers, and is not safe for concurrent use.
type Collector struct {
	table  *Table
	epoch  model.Epoch
	locate func(origin int32) Example

	// slots is table.slots as of the last lookups. It is only prefetched.
	slots       []slot
	lookups     [lookupBatchSize]lookup
	lookupCount int
	// found is parallel to lookups.
	found   [lookupBatchSize]slot
	samples []openSample
	// recent is a direct-mapped cache of the samples that are not in samples yet. It combines frequent spans.
	recent [1 << recentSampleBits]openSample
}

// Begin must follow TakeSamples, or be the first call. The logs must retain epoch until the spans are named. locate
// returns the example for the origin of a span, and is called up to the next TakeSamples.
func (c *Collector) Begin(table *Table, epoch model.Epoch, locate func(origin int32) Example) {
	if table != c.table {
		c.slots = nil
	}
	c.table, c.epoch, c.locate = table, epoch, locate
}

// AddSpan counts span in a series of kind Operation or LateOperation.
func (c *Collector) AddSpan(kind Kind, span *summary.Span, origin int32) {
	added := c.addLookup()
	added.id = ID{Subject: span.Label, Service: span.Service, Kind: kind, Class: span.Class}
	added.duration, added.origin, added.minBin = span.Duration, origin, 0
	c.startLookup(added)
}

// AddEdge counts a call. server must be passed to AddSpan too.
func (c *Collector) AddEdge(client, server *summary.Span, clientOrigin int32) {
	added := c.addLookup()
	added.id = ID{Subject: uint64(client.Service), Service: server.Service, Kind: Edge}
	added.duration, added.origin, added.minBin = server.Duration, clientOrigin, 0
	c.startLookup(added)
	if client.HasError() || server.HasError() {
		failure := *added
		failure.duration, failure.minBin = model.NewSpanDuration(model.NoDuration), FailedBin
		*c.addLookup() = failure
	}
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
	added.hash = added.id.GetHash()
	if len(c.slots) > 0 {
		prefetch.LoadValue(&c.slots[added.hash*c.table.seed>>32&uint64(len(c.slots)-1)].hash)
	}
}

func (c *Collector) flushLookups() {
	table, lookups, needsUpdate := c.table, c.lookups[:c.lookupCount], false
	table.mutex.RLock()
	for index := range lookups {
		c.found[index] = *table.findSlot(lookups[index].hash)
		needsUpdate = needsUpdate || c.found[index].needsExample(c.epoch)
	}
	c.slots, c.lookupCount = table.slots, 0
	table.mutex.RUnlock()
	if needsUpdate {
		c.addUnknownSeries(lookups)
	}
	c.addSamples(lookups)
}

func (c *Collector) addUnknownSeries(lookups []lookup) {
	table := c.table
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for index := range lookups {
		if !c.found[index].needsExample(c.epoch) {
			continue
		}
		found := table.findOrAddSeries(lookups[index].id)
		if found.needsExample(c.epoch) {
			table.setExample(found, c.locate(lookups[index].origin))
		}
		c.found[index] = *found
	}
}

func (c *Collector) addSamples(lookups []lookup) {
	count := len(c.samples)
	samples := slices.Grow(c.samples, len(lookups))[:count+len(lookups)]
	for index := range lookups {
		source, found := &lookups[index], &c.found[index]
		nanoseconds := source.duration.GetNanoseconds()
		bin := max(findBin(nanoseconds, source.id.Kind), source.minBin)
		key := uint32(found.shard)<<(indexBits+binBits) | found.index<<binBits | bin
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

// TakeSamples removes and returns the spans that have been added. It returns the zero value if there are none.
func (c *Collector) TakeSamples() Samples {
	if c.lookupCount == 0 {
		return Samples{}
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
	taken := Samples{table: c.table, samples: sorted, shardStarts: starts[:len(starts)-1]}
	c.samples = c.samples[:0]
	return taken
}

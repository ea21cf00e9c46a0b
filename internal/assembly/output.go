package assembly

import (
	"math"
	"time"
	"unsafe"

	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

const (
	// lateServiceSize estimates the memory of a lateService with its histogram, samples and map entry.
	lateServiceSize = 512
	// maxLateServices bounds the services whose late spans one partition counts separately in one interval.
	maxLateServices = 64 << 10
	// otherServicesHash stands for the further services. It is above the hash of every name.
	otherServicesHash = summary.ServiceHash(math.MaxUint64)
)

// decision is what a report needs of one closed trace.
type decision struct {
	fingerprint                     model.Fingerprint
	trace                           model.TraceKey
	duration                        model.DurationCode
	isComplete, hasError            bool
	hasExternalParent, hasRootError bool
}

// decisionBatch holds decisions in the order of their shards.
type decisionBatch struct {
	decisions []decision
	// shardEnds holds the index after each shard's last decision.
	shardEnds []int32
}

// lateService counts the late spans of one service. count.Service is empty.
type lateService struct {
	count model.LateCount
	// index has the service's name.
	index indexKey
}

// indexKey identifies the index of one epoch of a stream.
type indexKey struct {
	stream model.StreamID
	epoch  model.Epoch
}

// intervalOutput is what one partition found in one report interval. It is immutable once the
// engine has returned it.
type intervalOutput struct {
	interval  model.TimeRange
	batches   []decisionBatch
	late      map[summary.ServiceHash]*lateService
	matches   []model.Match
	traffic   []traffic.Samples
	spanCount uint64
	// memorySize estimates the bytes that the value references.
	memorySize int
}

func newIntervalOutput(interval model.TimeRange) *intervalOutput {
	return &intervalOutput{interval: interval, memorySize: int(unsafe.Sizeof(intervalOutput{}))}
}

func (o *intervalOutput) addMatch(match model.Match) {
	capacity := cap(o.matches)
	o.matches = append(o.matches, match)
	o.memorySize += (cap(o.matches) - capacity) * int(unsafe.Sizeof(match))
}

// addTraffic takes the samples of collector.
func (o *intervalOutput) addTraffic(collector *traffic.Collector) {
	if samples := collector.TakeSamples(); samples.GetMemorySize() > 0 {
		o.traffic, o.memorySize = append(o.traffic, samples), o.memorySize+samples.GetMemorySize()
	}
}

// addDecisions copies decisions.
func (o *intervalOutput) addDecisions(decisions []decision, shardCount int) {
	batch := decisionBatch{decisions: make([]decision, len(decisions)), shardEnds: make([]int32, shardCount)}
	for index := range decisions {
		batch.shardEnds[decisions[index].fingerprint.GetShard(shardCount)]++
	}
	convertCountsToOffsets(batch.shardEnds)
	for index := range decisions {
		end := &batch.shardEnds[decisions[index].fingerprint.GetShard(shardCount)]
		batch.decisions[*end] = decisions[index]
		*end++
	}
	o.batches = append(o.batches, batch)
	o.memorySize += len(decisions)*int(unsafe.Sizeof(decision{})) + 4*shardCount
}

// addLateSpans counts the spans of one run of id, which is in index.
func (o *intervalOutput) addLateSpans(id *model.TraceID, spans []summary.Span, lateness time.Duration, index indexKey) {
	hash := spans[0].Service
	service := o.late[hash]
	if service == nil && len(o.late) >= maxLateServices {
		hash, service = otherServicesHash, o.late[otherServicesHash]
	}
	if service == nil {
		if o.late == nil {
			o.late = map[summary.ServiceHash]*lateService{}
		}
		service = &lateService{index: index}
		o.late[hash] = service
		o.memorySize += lateServiceSize
	}
	spanCount := uint64(len(spans))
	service.count.Merge(&model.LateCount{
		SpanCount:      spanCount,
		ErrorCount:     uint64(countErrors(spans)),
		Lateness:       model.Histogram{{Index: model.GetBinIndex(lateness), Count: spanCount}},
		MaxLateness:    lateness,
		SampleTraceIDs: []model.TraceID{*id},
	})
}

func countErrors(spans []summary.Span) (errorCount int) {
	for index := range spans {
		errorCount += convertToInt(spans[index].HasError())
	}
	return errorCount
}

func (b *decisionBatch) getDecisions(shard model.Shard) []decision {
	if shard == 0 {
		return b.decisions[:b.shardEnds[0]]
	}
	return b.decisions[b.shardEnds[shard-1]:b.shardEnds[shard]]
}

// getOutputSize returns the memory that outputs reference.
func getOutputSize(outputs []*intervalOutput) (size int) {
	for _, output := range outputs {
		size += output.memorySize
	}
	return size
}

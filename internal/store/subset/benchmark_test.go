package subset

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/shape"
)

// The benchmarks measure one shard's part of a cluster with retainedCount shapes, of which the last candidateCount are
// never-seen flows. Every shard searches for all of those.
const (
	retainedCount  = 2_000_000
	candidateCount = 400_000
	// searchSize is the number of candidates in one peer call.
	searchSize = 2560
	// maxChunkSize is the limit on a chunk at a budget of 128 MiB or more.
	maxChunkSize = 18 << 20
)

// drawLabel returns one of 20 operations of one of 20,000 services, which have Zipf popularity.
func drawLabel(random *rand.Rand) shape.Label {
	service := int(math.Exp(random.Float64() * math.Log(20_000)))
	return shape.Label{Service: "service-" + strconv.Itoa(service), Name: "operation-" + strconv.Itoa(random.IntN(20))}
}

// drawBaseFlow returns the labels of the flow number, the root first. There are 25 on average, with a heavy tail.
func drawBaseFlow(number uint64) []shape.Label {
	random := rand.New(rand.NewPCG(number, 1))
	labels := make([]shape.Label, min(4+int(math.Exp(random.NormFloat64()+2.55)), 300))
	for index := range labels {
		labels[index] = drawLabel(random)
	}
	return labels
}

// dropLabels keeps the root, and each other label with the probability keptShare.
func dropLabels(random *rand.Rand, labels []shape.Label, keptShare float64) []shape.Label {
	isDropped := func(shape.Label) bool { return random.Float64() > keptShare }
	return labels[:1+len(slices.DeleteFunc(labels[1:], isDropped))]
}

// workloads has functions that return the labels of the shape number.
var workloads = []struct {
	name       string
	drawLabels func(random *rand.Rand, number int) []shape.Label
}{
	{"variants", func(random *rand.Rand, _ int) []shape.Label {
		return append(dropLabels(random, drawBaseFlow(random.Uint64N(200_000)), 0.95), drawLabel(random))
	}},
	{"subflows", func(random *rand.Rand, _ int) []shape.Label {
		return dropLabels(random, drawBaseFlow(random.Uint64N(200_000)), 0.9)
	}},
	{"overload", func(random *rand.Rand, _ int) []shape.Label {
		base := rand.New(rand.NewPCG(random.Uint64N(20), 2))
		labels := make([]shape.Label, 40)
		for index := range labels {
			labels[index] = drawLabel(base)
		}
		return dropLabels(random, labels, 0.6)
	}},
	{"flood", func(_ *rand.Rand, number int) []shape.Label {
		return append(drawBaseFlow(0)[:3], shape.Label{Service: "flood", Name: strconv.Itoa(number)})
	}},
}

func buildShape(labels []shape.Label) *shape.Shape {
	flow := &shape.Shape{Labels: labels, SpanCount: len(labels)}
	for index := range labels {
		flow.Nodes = append(flow.Nodes, shape.Node{Label: index, Parent: min(index-1, 0)})
	}
	return flow
}

// benchmarkInput is what one shard stores and receives.
type benchmarkInput struct {
	encodedShapes [][]byte
	containers    []Container
	candidates    []Candidate
}

func generateInput(drawLabels func(*rand.Rand, int) []shape.Label, shardCount int) (input benchmarkInput) {
	for number := range retainedCount {
		isStored, isCandidate := number%shardCount == 0, number >= retainedCount-candidateCount
		if !isStored && !isCandidate {
			continue
		}
		var fingerprint model.Fingerprint
		binary.BigEndian.PutUint64(fingerprint[:], model.MixBits(uint64(number)))
		flow, start := buildShape(drawLabels(rand.New(rand.NewPCG(uint64(number), 3)), number)), model.Time(number)
		if isStored {
			container, _ := NewContainer(fingerprint, model.TimeRange{From: start, To: retainedCount}, flow)
			input.containers = append(input.containers, container)
			input.encodedShapes = append(input.encodedShapes, flow.AppendEncoding(nil))
		}
		if isCandidate {
			candidate := NewCandidate(fingerprint, start, flow, flow.CountKeys(), new(model.IdentityRules))
			input.candidates = append(input.candidates, candidate)
		}
	}
	return input
}

// runShards calls measure for each workload and number of shards.
func runShards(b *testing.B, measure func(*testing.B, benchmarkInput)) {
	for _, workload := range workloads {
		for _, shardCount := range []int{16, 64} {
			b.Run(fmt.Sprintf("%s/%d", workload.name, shardCount), func(b *testing.B) {
				measure(b, generateInput(workload.drawLabels, shardCount))
			})
		}
	}
}

// buildIndex adds containers in batches of 1,024, as a running shard does.
func buildIndex(containers []Container) (index Index) {
	for batch := range slices.Chunk(containers, 1024) {
		index = index.AddContainers(slices.Clone(batch), maxChunkSize, func() {})
	}
	return index
}

func BenchmarkFindMatches(b *testing.B) {
	runShards(b, func(b *testing.B, input benchmarkInput) {
		start := time.Now()
		index := buildIndex(input.containers)
		buildTime, foundCount := time.Since(start), 0
		for b.Loop() {
			foundCount = 0
			for candidates := range slices.Chunk(input.candidates, searchSize) {
				matches, _ := index.FindMatches(b.Context(), candidates, func() {})
				foundCount += len(slices.DeleteFunc(matches, func(match Match) bool { return !match.IsFound() }))
			}
		}
		b.ReportMetric(buildTime.Seconds(), "build-s")
		b.ReportMetric(float64(index.GetMemorySize())/float64(len(input.containers)), "B/shape")
		b.ReportMetric(float64(foundCount), "found")
	})
}

package frame

import (
	"cmp"
	"context"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/mask"
	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/otlp/template"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/loadgen"
)

// epochSpanCount is the spans of one log of a node at 200,000 spans/s.
const epochSpanCount = 200_000

// benchmarkLoad is the interleaved traffic of one node's hosts. The requests from firstMeasured on are measured.
type benchmarkLoad struct {
	node          *testNode
	agents        []*testAgent
	requests      [][]byte
	hosts         []int
	spanCounts    []int
	firstMeasured int
}

func generateLoad(b *testing.B, config loadgen.Config) *benchmarkLoad {
	load := &benchmarkLoad{node: newTestNode(newDefaultRules(), 0)}
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	var mutex sync.Mutex
	spanCount := 0
	config.Endpoints, config.Rate, config.Seed, config.Encoder = []string{"127.0.0.1:0"}, 500_000, 1, loadgen.EncoderGo
	config.Hosts, config.Services = cmp.Or(config.Hosts, 100), cmp.Or(config.Services, 100)
	config.Flows = cmp.Or(config.Flows, 3000)
	config.Sender = loadgen.SenderFunc(func(_ context.Context, host int, body []byte) loadgen.Response {
		var batch summary.Batch
		_, _ = load.node.scanner.Scan(body, load.node.rules, &batch)
		mutex.Lock()
		defer mutex.Unlock()
		if spanCount >= 6*epochSpanCount {
			cancel()
			return loadgen.Response{Outcome: loadgen.OutcomeAcknowledged}
		}
		load.requests = append(load.requests, append(make([]byte, 0, len(body)+template.Padding), body...))
		load.hosts, load.spanCounts = append(load.hosts, host), append(load.spanCounts, batch.SpanCount)
		spanCount += batch.SpanCount
		return loadgen.Response{Outcome: loadgen.OutcomeAcknowledged}
	})
	generator, err := loadgen.New(config)
	require.NoError(b, err)
	require.NoError(b, generator.Run(ctx))
	load.agents, load.firstMeasured = make([]*testAgent, config.Hosts), len(load.requests)*2/3
	load.startNode(load.node.rules)
	return load
}

// prefixNames gives each service its own span names, which the generator's services share.
func (l *benchmarkLoad) prefixNames(b *testing.B) {
	for index, request := range l.requests {
		var traces tracepb.TracesData
		require.NoError(b, proto.Unmarshal(request, &traces))
		for _, resource := range traces.ResourceSpans {
			for _, span := range resource.ScopeSpans[0].Spans {
				span.Name = resource.Resource.Attributes[0].Value.GetStringValue() + span.Name
			}
		}
		var err error
		l.requests[index], err = proto.Marshal(&traces)
		require.NoError(b, err)
	}
}

// startNode replaces the node and the agents.
func (l *benchmarkLoad) startNode(rules model.EpochRules) {
	l.node = newTestNode(rules, 0)
	masker := mask.New(mask.Config{})
	for index := range l.agents {
		l.agents[index] = l.node.newAgent(masker)
	}
}

// measurePerSpan processes each request once, so it includes what is still learned. process returns the bytes that were
// sent, and what is logged.
func (l *benchmarkLoad) measurePerSpan(b *testing.B, process func(index int) (sentSize int, logged otlp.Payload)) {
	var start time.Time
	var spanCount, epochEnd, sentSize, recordSize, definitionSize int
	defined := map[*otlp.Dictionary]*columns.EntrySet{}
	missing := map[*otlp.Dictionary][]columns.EntryID{}
	for index := range l.requests {
		if index == l.firstMeasured {
			start, spanCount, epochEnd, sentSize, recordSize, definitionSize = time.Now(), 0, 0, 0, 0, 0
		}
		if spanCount >= epochEnd {
			clear(defined)
			epochEnd += epochSpanCount
		}
		size, payload := process(index)
		sentSize, recordSize, spanCount = sentSize+size, recordSize+len(payload.Data), spanCount+l.spanCounts[index]
		if dictionary := payload.Dictionary; dictionary != nil {
			if defined[dictionary] == nil {
				defined[dictionary] = new(columns.EntrySet)
			}
			missing[dictionary] = defined[dictionary].AppendMissing(missing[dictionary], payload.Data)
			bufferpool.Put(payload.Data)
		}
		// An epoch has 20 blocks.
		if spanCount%(epochSpanCount/20) < l.spanCounts[index] {
			for dictionary, ids := range missing {
				definitions := dictionary.EncodeDefinitions(ids)
				definitionSize += len(definitions)
				bufferpool.Put(definitions)
			}
			clear(missing)
		}
	}
	for unit, total := range map[string]int{
		"ns": int(time.Since(start)), "sent-B": sentSize, "record-B": recordSize, "definition-B": definitionSize,
	} {
		b.ReportMetric(float64(total)/float64(spanCount), unit+"/span")
	}
	b.ReportMetric(0, "ns/op")
}

// measureFrames takes the time of the node alone.
func (l *benchmarkLoad) measureFrames(b *testing.B) {
	var frames [][]byte
	for index, request := range l.requests {
		agent := l.agents[l.hosts[index]]
		frame := agent.encodeFrame(b, request)
		frames = append(frames, joinMessage(agent.session.BuildMessage(frame)))
		requireSummarized(b, agent, frame)
	}
	input := Input{Rules: l.node.rules, Batch: new(summary.Batch), Allocator: otlp.PoolAllocator{}}
	l.measurePerSpan(b, func(index int) (int, otlp.Payload) {
		input.Frame, input.Quota = frames[index], l.agents[l.hosts[index]].quota
		decoder, err := l.node.OpenFrame(input)
		if err != nil {
			b.Fatal(err)
		}
		defer decoder.Close()
		if _, isValid := decoder.Summarize(); !isValid {
			b.Fatal("the frame needs a scan")
		}
		payload, _ := decoder.BuildPayload()
		return len(input.Frame), payload
	})
}

// measureScan copies each request, as its decompression would, so that it is in the processor's cache.
func (l *benchmarkLoad) measureScan(b *testing.B) {
	var batch summary.Batch
	dictionary, request := new(otlp.Dictionaries).GetDictionary(l.node.rules), make([]byte, MaxRequestSize)
	l.measurePerSpan(b, func(index int) (int, otlp.Payload) {
		request = append(request[:0], l.requests[index]...)
		output := bufferpool.Get(2 * len(request))
		_, record, err := l.node.scanner.ScanAndEncode(request, l.node.rules, &batch, dictionary, output)
		if err != nil {
			b.Fatal(err)
		}
		return len(request), otlp.Payload{Data: record, Dictionary: dictionary}
	})
}

// measureAgent follows measureFrames, in which the node has confirmed the definitions.
func (l *benchmarkLoad) measureAgent(b *testing.B) {
	var batch summary.Batch
	var request []byte
	l.measurePerSpan(b, func(index int) (int, otlp.Payload) {
		agent := l.agents[l.hosts[index]]
		request = append(request[:0], l.requests[index]...)
		result, err := agent.EncodeRequest(request, &batch)
		if err != nil {
			b.Fatal(err)
		}
		return len(agent.session.BuildMessage(result.Frame).Record), otlp.Payload{}
	})
}

// BenchmarkFrames needs -benchtime 1x.
func BenchmarkFrames(b *testing.B) {
	const directory = "../../../../shared/data/"
	captures := []string{directory + "astronomy-oteltraces.zst", directory + "elastic-otel-demo.jsonl"}
	for _, variant := range []struct {
		name   string
		config loadgen.Config
	}{
		{"generated-512", loadgen.Config{BatchSize: 512}},
		{"generated-32", loadgen.Config{BatchSize: 32}},
		{"target", loadgen.Config{Profile: loadgen.ProfileTarget, Hosts: 400, Services: 200}},
		{"fleet", loadgen.Config{Profile: loadgen.ProfileTarget, Hosts: 400, Services: 20_000, Flows: 100_000}},
		{"names", loadgen.Config{Profile: loadgen.ProfileTarget, Hosts: 400, Services: 1200, Flows: 100_000}},
		{"captured-512", loadgen.Config{BatchSize: 512, Profile: loadgen.ProfileCapture, Captures: captures}},
		{"captured-32", loadgen.Config{BatchSize: 32, Profile: loadgen.ProfileCapture, Captures: captures}},
	} {
		b.Run(variant.name, func(b *testing.B) {
			for _, path := range variant.config.Captures {
				if _, err := os.Stat(path); err != nil {
					b.Skipf("a capture is absent: %v", err)
				}
			}
			load := generateLoad(b, variant.config)
			if variant.name == "names" {
				load.prefixNames(b)
			}
			b.Run("node-frame", load.measureFrames)
			b.Run("node-scan", load.measureScan)
			b.Run("agent", load.measureAgent)
			load.startNode(otlptest.AddBenchmarkKeepRules(load.node.rules))
			b.Run("node-frame-rules", load.measureFrames)
			b.Run("node-scan-rules", load.measureScan)
		})
	}
}

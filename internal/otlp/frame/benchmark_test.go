package frame

import (
	"bytes"
	"context"
	"math"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/mask"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/otlp/template"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/testkit/loadgen"
)

// benchmarkLoad is the interleaved traffic of one node's hosts.
type benchmarkLoad struct {
	node      *testNode
	agents    []*testAgent
	requests  [][]byte
	hosts     []int
	spanCount int
}

func generateLoad(b *testing.B, config loadgen.Config) *benchmarkLoad {
	const hostCount, spanCount = 100, 600_000
	load := &benchmarkLoad{node: newTestNode(newDefaultRules(), 0)}
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	var mutex sync.Mutex
	config.Endpoints, config.Rate, config.Seed, config.Hosts = []string{"127.0.0.1:0"}, 500_000, 1, hostCount
	config.Encoder, config.Services, config.Flows = loadgen.EncoderGo, hostCount, 3000
	config.Sender = loadgen.SenderFunc(func(_ context.Context, host int, body []byte) loadgen.Response {
		mutex.Lock()
		defer mutex.Unlock()
		load.requests = append(load.requests, append(make([]byte, 0, len(body)+template.Padding), body...))
		load.hosts = append(load.hosts, host)
		if len(load.requests)*config.BatchSize >= spanCount {
			cancel()
		}
		return loadgen.Response{Outcome: loadgen.OutcomeAcknowledged}
	})
	generator, err := loadgen.New(config)
	require.NoError(b, err)
	require.NoError(b, generator.Run(ctx))
	masker := mask.New(mask.Config{})
	for range hostCount {
		load.agents = append(load.agents, load.node.newAgent(masker))
	}
	for index, request := range load.requests {
		agent := load.agents[load.hosts[index]]
		var batch summary.Batch
		result, err := agent.EncodeRequest(request, &batch)
		require.NoError(b, err)
		requireSummarized(b, agent, result.Frame)
		load.spanCount += batch.SpanCount
	}
	return load
}

// measurePerSpan also reports the fastest pass, which other load on the machine affects less.
func (l *benchmarkLoad) measurePerSpan(b *testing.B, messages [][]byte, process func(index int) error) {
	fastestPass := time.Duration(math.MaxInt64)
	for b.Loop() {
		start := time.Now()
		for index := range l.requests {
			if err := process(index); err != nil {
				b.Fatal(err)
			}
		}
		fastestPass = min(fastestPass, time.Since(start))
	}
	b.ReportMetric(float64(fastestPass.Nanoseconds())/float64(l.spanCount), "min-ns/span")
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*l.spanCount), "ns/span")
	b.ReportMetric(float64(len(bytes.Join(messages, nil)))/float64(l.spanCount), "B/span")
}

func (l *benchmarkLoad) measureFrames(b *testing.B) {
	var frames [][]byte
	for index, request := range l.requests {
		agent := l.agents[l.hosts[index]]
		frame := agent.encodeFrame(b, request)
		frames = append(frames, joinMessage(agent.session.BuildMessage(frame)))
		requireSummarized(b, agent, frame)
	}
	input := Input{
		Rules: l.node.rules, Batch: new(summary.Batch), Quota: l.node.NewQuota(), Allocator: otlp.PoolAllocator{},
	}
	l.measurePerSpan(b, frames, func(index int) error {
		input.Frame = frames[index]
		decoder, err := l.node.OpenFrame(input)
		if err != nil {
			return err
		}
		defer decoder.Close()
		if _, isValid := decoder.Summarize(); !isValid {
			b.Fatal("the frame needs a scan")
		}
		payload, err := decoder.BuildPayload()
		bufferpool.Put(payload.Data)
		return err
	})
}

func (l *benchmarkLoad) measureZstd(b *testing.B) {
	compressor, err := zstd.NewWriter(nil)
	require.NoError(b, err)
	var payloads [][]byte
	for _, request := range l.requests {
		payloads = append(payloads, compressor.EncodeAll(request, nil))
	}
	var batch summary.Batch
	dictionary, output := l.node.dictionaries.GetDictionary(l.node.rules), make([]byte, MaxRequestSize)
	l.measurePerSpan(b, payloads, func(index int) error {
		request, release, err := otlp.Decompress(otlp.Zstd, payloads[index])
		if err == nil {
			_, _, err = l.node.scanner.ScanAndEncode(request, l.node.rules, &batch, dictionary, output)
		}
		release()
		return err
	})
}

func (l *benchmarkLoad) measureAgent(b *testing.B) {
	var batch summary.Batch
	l.measurePerSpan(b, l.requests, func(index int) error {
		agent := l.agents[l.hosts[index]]
		result, err := agent.EncodeRequest(l.requests[index], &batch)
		if err == nil {
			agent.session.BuildMessage(result.Frame)
		}
		return err
	})
}

// measureSeparateMasking is the alternative to the check of the record in measureAgent.
func (l *benchmarkLoad) measureSeparateMasking(b *testing.B) {
	masker := mask.New(mask.Config{})
	l.measurePerSpan(b, l.requests, func(index int) error {
		_, err := masker.MaskRequest(l.requests[index])
		return err
	})
}

func BenchmarkFrames(b *testing.B) {
	const directory = "../../../../shared/data/"
	captures := []string{directory + "astronomy-oteltraces.zst", directory + "elastic-otel-demo.jsonl"}
	for _, variant := range []struct {
		name   string
		config loadgen.Config
	}{
		{"generated-512", loadgen.Config{BatchSize: 512}},
		{"generated-32", loadgen.Config{BatchSize: 32}},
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
			b.Run("node-frame", load.measureFrames)
			b.Run("node-zstd", load.measureZstd)
			b.Run("agent", load.measureAgent)
			b.Run("MaskRequest", load.measureSeparateMasking)
		})
	}
}

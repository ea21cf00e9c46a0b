package assembly

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"flowdedup/internal/assembly/checkpoint"
	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream"
	"flowdedup/internal/testkit/simhost"
)

// loadPeriod is the number of epochs after which a periodicLoad repeats with new trace IDs.
const loadPeriod = 8

// loadConfig describes the input of one node. The runs of a trace arrive within spreadMilliseconds.
type loadConfig struct {
	partitionCount, tracesPerSecond, streamCount, spreadMilliseconds int
	lookback                                                         time.Duration
}

// getPeakConfig returns a node's share of 6,000,000 spans per second on 32 nodes.
func getPeakConfig() loadConfig { return loadConfig{8, 3500, 32, 5000, 5 * time.Minute} }

// periodicLoad is an endless input for one partition. It has about 6.7 spans per trace and 2.8 per run,
// and 40,000 flows with Zipf popularity.
type periodicLoad struct {
	settings model.Settings
	// In the trace ID of each run, byte 1 is the number of periods since its trace began.
	template, current [loadPeriod][]stream.Slice
	spansPerEpoch     float64
}

func newPeriodicLoad(config loadConfig) *periodicLoad {
	random := rand.New(rand.NewPCG(1, 2))
	flows := rand.NewZipf(random, 1.1, 20, 40_000)
	h := newHistory(model.Settings{
		Window: 30 * time.Second, Lookback: config.lookback, Bucket: 10 * time.Minute, EpochLength: time.Second,
		ReportInterval: 5 * time.Second, PartitionCount: 1, ShardCount: 16,
	})
	load := &periodicLoad{settings: h.settings}
	for number := range config.tracesPerSecond * loadPeriod {
		flow, idFactor := rand.New(rand.NewPCG(flows.Uint64(), 3)), random.Uint64()|1
		spans := make([]summary.Span, 1+flow.IntN(25)/2)
		for index := range spans {
			parent := uint64(min(index, 1+flow.IntN(index+1)))
			spans[index] = summary.Span{ID: uint64(index+1) * idFactor, ParentID: parent * idFactor, Label: flow.Uint64()}
			spans[index].Class = summary.Class(summary.ServerKind + index%2)
		}
		load.spansPerEpoch += float64(len(spans)) / loadPeriod
		for start := random.IntN(1000 * loadPeriod); len(spans) > 0; {
			count, arrival := min(len(spans), pickElement(flow, 1, 2, 4, 6)), start+random.IntN(config.spreadMilliseconds)
			added := delivery{id: newTraceID(number), arrival: model.Time(arrival % (1000 * loadPeriod)), spans: spans[:count]}
			added.service, added.duration = fmt.Sprint(spans[0].Label%1400), time.Duration(1e7*random.ExpFloat64())
			added.id[1] = byte(arrival / (1000 * loadPeriod))
			added.position.Stream = model.StreamID(1 + random.IntN(config.streamCount))
			h.deliveries, spans = append(h.deliveries, added), spans[count:]
		}
	}
	for _, epochs := range []*[loadPeriod][]stream.Slice{&load.template, &load.current} {
		h.buildIndexes()
		for epoch := range epochs {
			epochs[epoch] = h.indexes[model.Epoch(epoch)][0]
		}
	}
	return load
}

// getInput returns the runs of epoch, which are valid until the next call.
func (l *periodicLoad) getInput(epoch model.Epoch) epochInput {
	sources := l.current[epoch%loadPeriod]
	for index, source := range sources {
		copy(source.Runs, l.template[epoch%loadPeriod][index].Runs)
		for _, run := range (summary.Section{Runs: source.Runs, Layout: summary.SingleLabel}).IterateRuns() {
			binary.LittleEndian.PutUint64(run, uint64(epoch/loadPeriod)-uint64(run[1]))
		}
	}
	return epochInput{epoch: epoch, rules: model.EpochRules{Current: &model.IdentityRules{}}, slices: sources}
}

// startStore returns a checkpoint store that has no peer and releases nothing.
func startStore(t testing.TB, settings model.Settings, disk vfs.FS, directory string) *checkpoint.Store {
	logger := slog.New(slog.DiscardHandler)
	peers := transport.New(simhost.NewWorld(1).GetMachine("a").Start().Network, logger)
	store, err := checkpoint.Open(checkpoint.Config{
		Disk: disk, Directory: directory, Catalog: &testCluster{state: &state.State{Settings: settings}},
		Transport: peers, CheckSpace: func() error { return nil }, Logger: logger,
	})
	require.NoError(t, err)
	var tasks sync.WaitGroup
	tasks.Go(func() { store.Run(t.Context()) })
	t.Cleanup(tasks.Wait)
	t.Cleanup(peers.Close)
	return store
}

// benchmarkNode runs engines and combines their reports on one goroutine.
type benchmarkNode struct {
	load       *periodicLoad
	partitions []*partition
	work       workspace
	reporters  []*reporter
	elapsed    time.Duration
}

func newBenchmarkNode(b *testing.B, config loadConfig) *benchmarkNode {
	node := &benchmarkNode{load: newPeriodicLoad(config)}
	node.work = *newTestWorkspace(node.load.settings)
	store := startStore(b, node.load.settings, vfs.Default, b.TempDir())
	for id := range config.partitionCount {
		e := newEngine(engineConfig{
			settings: node.load.settings, hashSeed: uint64(id), partition: model.Partition(id), store: store,
		})
		node.partitions = append(node.partitions, &partition{id: model.Partition(id), engine: e})
	}
	source := &testCluster{state: &state.State{Settings: node.load.settings}}
	for shard := range model.Shard(node.load.settings.ShardCount) {
		service := &Service{settings: node.load.settings, config: Config{View: source}}
		node.reporters = append(node.reporters, newReporter(service, shard, nil))
	}
	return node
}

// runEpoch processes the next epoch, with the cursor 10 seconds behind the closed windows.
func (n *benchmarkNode) runEpoch(b *testing.B) {
	input, started := n.load.getInput(n.partitions[0].engine.nextEpoch), getCPUTime(b)
	plan := reportPlan{partitions: n.partitions, timeRange: model.TimeRange{From: n.partitions[0].engine.getReadTo()}}
	for _, p := range n.partitions {
		cursor := p.engine.getClosedTo().Add(-10 * time.Second)
		p.engine.releaseBefore(cursor.Add(-getTraceGap(n.load.settings)))
		p.engine.processEpoch(input, &n.work)
		outputs, _ := p.engine.takeOutputs()
		plan.outputs = append(plan.outputs, outputs...)
	}
	for shard := 0; shard < n.load.settings.ShardCount && len(plan.outputs) > 0; shard++ {
		r := n.reporters[shard]
		r.traffic.BeginReport(n.work.series)
		report, _ := r.buildReport(plan)
		reply := model.TrafficNumbers{Numbering: report.Traffic.Numbering}
		for fields := (traffic.Decoder{Data: report.Traffic.Declarations}); len(fields.Data) > 0; fields.ReadDeclaration() {
			reply.Numbering.Count++
			reply.Numbers = append(reply.Numbers, uint32(reply.Numbering.Count))
		}
		require.NoError(b, r.traffic.SetNumbers(&reply))
	}
	n.elapsed += getCPUTime(b) - started
}

func (n *benchmarkNode) getSpanRate() float64 {
	return n.load.spansPerEpoch * float64(len(n.partitions))
}

// BenchmarkSteadyState times one epoch of a node's share of 6,000,000 spans per second on 32 nodes,
// of 200,000 on 5 nodes, and of 1,000,000 on 3 nodes with the settings of ./bench.
func BenchmarkSteadyState(b *testing.B) {
	for _, test := range []loadConfig{
		getPeakConfig(), {51, 117, 5, 5000, 5 * time.Minute}, {85, 585, 3, 300, 5 * time.Second},
	} {
		b.Run(fmt.Sprintf("partitions=%d/traces=%d", test.partitionCount, test.tracesPerSecond), func(b *testing.B) {
			node := newBenchmarkNode(b, test)
			initialHeapSize := measureHeapSize()
			for range 100 + int(1.5*test.lookback.Seconds()) {
				node.runEpoch(b)
			}
			for node.elapsed = 0; b.Loop(); {
				node.runEpoch(b)
			}
			inFlightCount := node.getSpanRate() * node.load.settings.Window.Seconds()
			b.ReportMetric((measureHeapSize()-initialHeapSize)/inFlightCount, "B/in-flight-span")
			b.ReportMetric(float64(node.elapsed)/float64(b.N)/node.getSpanRate(), "ns/span")
			b.ReportMetric(node.load.spansPerEpoch/float64(test.tracesPerSecond), "spans/trace")
			tableSize := test.partitionCount * node.partitions[0].engine.traces.getMemorySize()
			b.ReportMetric(float64(tableSize)/inFlightCount, "table-B/in-flight-span")
		})
	}
}

// BenchmarkTakeover times the takeover of one of 256 partitions at 6,000,000 spans per second, until it has closed the
// windows of 10 seconds after the cursor. It excludes the reading of indexes.
func BenchmarkTakeover(b *testing.B) {
	const cursor = model.Time(1_000_000)
	for _, lookback := range []time.Duration{30 * time.Second, 5 * time.Minute} {
		config := getPeakConfig()
		config.partitionCount, config.lookback = 1, lookback
		node := newBenchmarkNode(b, config)
		for node.partitions[0].engine.getClosedTo() < cursor {
			node.runEpoch(b)
		}
		store, state := node.partitions[0].engine.store, &state.State{Settings: node.load.settings, Cursor: cursor}
		state.AdvanceIndexWatermark()
		b.Logf("checkpoint size: %.1f bytes a span", float64(store.GetStatus().StoredBytes+store.GetStatus().UnwrittenBytes)/
			node.getSpanRate()/cursor.Sub(0).Seconds())
		for name, source := range map[string]*checkpoint.Store{"checkpoint": store, "replay": nil} {
			b.Run(fmt.Sprintf("lookback=%s/%s", lookback, name), func(b *testing.B) {
				for node.elapsed = 0; b.Loop(); {
					p := newPartition(0, state, cursor, cmp.Or(source, startStore(b, state.Settings, vfs.Default, b.TempDir())))
					node.partitions[0], node.elapsed = p, node.elapsed-getCPUTime(b)
					require.NoError(b, p.engine.restoreTables(func() {}))
					for node.elapsed += getCPUTime(b); p.engine.getClosedTo() < cursor.Add(10*time.Second); {
						node.runEpoch(b)
					}
				}
				b.ReportMetric(float64(node.elapsed)/float64(b.N), "ns/op")
			})
		}
	}
}

// getCPUTime returns the process's CPU time, which includes the garbage collector and file writes.
func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func measureHeapSize() float64 {
	// The second collection empties the sync.Pool values.
	runtime.GC()
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapInuse)
}

// BenchmarkClaims times one shard's report of a node of 48, at 3,000,000 traces per second and 400,000 flows.
func BenchmarkClaims(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	flows, output := rand.NewZipf(random, 1.01, 1, 25_000), &intervalOutput{}
	for range 100 {
		decisions := make([]decision, 200)
		for index := range decisions {
			decisions[index].fingerprint = xxh3.HashString128(fmt.Sprint(flows.Uint64())).Bytes()
			decisions[index].duration = model.EncodeDuration(time.Duration(1e7 * (1 + random.ExpFloat64())))
		}
		output.addDecisions(decisions, 1)
	}
	source := &testCluster{state: &state.State{}}
	combiner := reporter{Service: &Service{settings: model.Settings{ShardCount: 1}, config: Config{View: source}}}
	plan, claimCount := reportPlan{partitions: []*partition{{}}, outputs: []*intervalOutput{output}}, 0
	for b.Loop() {
		report, _ := combiner.buildReport(plan)
		claimCount += len(report.Claims)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(claimCount), "ns/claim")
}

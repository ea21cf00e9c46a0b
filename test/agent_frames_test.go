//go:build long

package test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"flowdedup/internal/ingest/agentapi"
	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/credential"
	"flowdedup/internal/query/api"
	"flowdedup/internal/testkit/agentfleet"
	"flowdedup/internal/testkit/loadgen"
	"flowdedup/internal/testkit/verify"
	"flowdedup/test/harness"
)

func sumIngestMetric(cluster *harness.Cluster, name string, labels ...string) (sum float64) {
	for _, node := range cluster.Nodes {
		sum += node.SumMetric("flowdedup_ingest_"+name, labels...)
	}
	return sum
}

func TestFramesOfManyAgentsSurviveFaultsOfNodes(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{NodeCount: 4, IsCPUIntensive: true})
	load := cluster.StartLoad(func(config *loadgen.Config, _ *verify.Config) {
		config.Rate, config.Hosts, config.BatchSize, config.Encoder = 4000, 24, 32, loadgen.EncoderGo
		config.Protocol, config.Compression = loadgen.ProtocolGRPC, "none"
		fleet := agentfleet.Fleet{IsEnabled: true}
		require.NoError(t, fleet.Configure(config, new(credential.ClientFlags)))
	})
	waitForFrames := func(node *harness.Node) {
		countFrames := func() float64 { return node.SumMetric("flowdedup_ingest_frames_total", `"summarized"`) }
		before := countFrames()
		harness.WaitUntil(t, func(context.Context) error {
			if count := countFrames() - before; count < 30 {
				return fmt.Errorf("%s has received %v frames", node.ID, count)
			}
			return nil
		})
	}
	nodes := cluster.Nodes
	waitForFrames(nodes[3])
	nodes[0].Kill()
	waitForFrames(nodes[3])
	nodes[0].Start()
	nodes[0].WaitUntilReady()
	nodes[1].Pause()
	waitForFrames(nodes[3])
	nodes[1].Resume()
	nodes[1].WaitUntilReady()
	waitForFrames(nodes[3])
	load.VerifyHistory()
	require.Zero(t, sumIngestMetric(cluster, "frames_total", `"rebuilt"`))
	require.Zero(t, sumIngestMetric(cluster, "requests_total", `"malformed"`))
}

// postRepeatedSpans sends spans that make the agent use templates, and returns the answer.
func postRepeatedSpans(agent *harness.Agent, firstTrace int, services ...string) harness.Answer {
	var spans []harness.Span
	for index := range 8 * len(services) {
		spans = append(spans, harness.Span{
			Trace: harness.NewTraceID(firstTrace + index), Service: services[index%len(services)], Name: "pay",
			Attributes: map[string]any{"tenant": fmt.Sprint(index % 2), "card": testCardNumber},
		})
	}
	return agent.PostJSON(harness.BuildTraces(spans...))
}

func TestFramesFollowLimitsAndAChangeOfTagKeys(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	start, node := cluster.WaitUntilTime(time.Now()), cluster.Nodes[0]
	setLimitOnAllNodes(t, cluster, api.ServiceLimit{Service: "batch", Mode: "fixed", SpansPerSecond: new(0.0)})
	agent := harness.StartAgent(t, "--endpoint="+node.OTLPGRPC, "--client-timeout=2s")
	agent.WaitForMetric(2, "connection")
	require.Contains(t, postRepeatedSpans(agent, 100, "batch").Body, `service \"batch\" is limited`)
	require.Regexp(t, `"rejectedSpans": *"8".*batch`, postRepeatedSpans(agent, 200, "batch", "mixed").Body)
	require.InDelta(t, 1, sumIngestMetric(cluster, "frames_total", `"rebuilt"`), 0)
	require.Equal(t, http.StatusOK, postRepeatedSpans(agent, 300, "before").StatusCode)

	harness.RunCommand(t, "config", "set", "--api", node.API, "--tag-keys=tenant")
	harness.WaitUntil(t, func(context.Context) error {
		if answer := postRepeatedSpans(agent, 400, "during"); answer.StatusCode != http.StatusOK {
			t.Error(answer.Body)
		}
		if sumIngestMetric(cluster, "requests_total", `"stale_frame"`) == 0 {
			return errors.New("the node still uses the dictionary of the earlier tag keys")
		}
		return nil
	})
	require.Equal(t, http.StatusOK, postRepeatedSpans(agent, 500, "after").StatusCode)

	flowCounts := map[string]int{}
	for _, record := range cluster.ReadSealedRecords(start, cluster.WaitUntilTime(time.Now())) {
		flowCounts[record.RootService]++
		require.NotContains(t, string(record.Traces), testCardNumber)
	}
	delete(flowCounts, "during")
	require.Equal(t, map[string]int{"mixed": 1, "before": 1, "after": 2}, flowCounts)
	require.Zero(t, sumIngestMetric(cluster, "in_flight_bytes"))
}

func TestEndlessTemplatesGetAnErrorAndLoseNoSpan(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Flags: []string{"--memory-budget=1GiB"}})
	start := cluster.WaitUntilTime(time.Now())
	agent := harness.StartAgent(t, "--endpoint="+cluster.Nodes[0].OTLPGRPC)
	agent.WaitForMetric(2, "connection")
	const requestCount, keyCount, repeatCount = 10, 100, 4
	for request := range requestCount {
		var spans []harness.Span
		for index := range keyCount * repeatCount {
			key := fmt.Sprint(strings.Repeat("key", 300), request, ".", index/repeatCount)
			spans = append(spans, harness.Span{
				Trace: harness.NewTraceID(request*keyCount*repeatCount + index), Name: "pay", Attributes: map[string]any{key: 1},
			})
		}
		answer := agent.PostJSON(harness.BuildTraces(spans...))
		require.Equal(t, []any{http.StatusOK, "{}"}, []any{answer.StatusCode, answer.Body})
	}
	log := localcluster.ReadLogTail(agent.LogFile, 100)
	require.Regexp(t, `ERROR.*a node refuses templates.*its quota of \d+ bytes`, log)

	var traceCount int
	for _, record := range cluster.ReadSealedRecords(start, cluster.WaitUntilTime(time.Now())) {
		traceCount += int(record.OccurrenceCount)
	}
	require.Equal(t, requestCount*keyCount*repeatCount, traceCount)
}

// passThroughCodec sends a []byte and receives into a *[]byte.
type passThroughCodec struct{}

func (passThroughCodec) Name() string { return "proto" }

func (passThroughCodec) Marshal(message any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(message.([]byte))}, nil
}

func (passThroughCodec) Unmarshal(data mem.BufferSlice, message any) error {
	*message.(*[]byte) = data.Materialize()
	return nil
}

// snappyCompressor lets a proxy read an agent's OTLP requests. gRPC then also compresses the responses.
type snappyCompressor struct{}

func init() { encoding.RegisterCompressor(snappyCompressor{}) }

func (snappyCompressor) Name() string { return "snappy" }

func (snappyCompressor) Compress(output io.Writer) (io.WriteCloser, error) {
	return s2.NewWriter(output, s2.WriterSnappyCompat()), nil
}

func (snappyCompressor) Decompress(input io.Reader) (io.Reader, error) {
	return s2.NewReader(input), nil
}

func dialWithoutCodec(t *testing.T, address string) *grpc.ClientConn {
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(passThroughCodec{})))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// startProxy passes each call to the next node, after editFrame, and hides the nodes' addresses.
func startProxy(t *testing.T, cluster *harness.Cluster, editFrame func([]byte)) (address string) {
	var backends []*grpc.ClientConn
	for _, node := range cluster.Nodes {
		backends = append(backends, dialWithoutCodec(t, node.OTLPGRPC))
	}
	var callCount atomic.Int64
	forwardCall := func(_ any, stream grpc.ServerStream) error {
		var request, response []byte
		var header metadata.MD
		if err := stream.RecvMsg(&request); err != nil {
			return err
		}
		method, _ := grpc.MethodFromServerStream(stream)
		backend := backends[0]
		if method == agentapi.FrameMethod {
			editFrame(request)
			backend = backends[int(callCount.Add(1))%len(backends)]
		}
		if err := backend.Invoke(stream.Context(), method, request, &response, grpc.Header(&header)); err != nil {
			return err
		}
		var topology agentapi.Topology
		if method == agentapi.TopologyMethod && codec.Decode(response, &topology) == nil {
			topology.Nodes = nil
			response = codec.Encode(topology)
		}
		_ = stream.SetHeader(header) // It fails only after the first message.
		return stream.SendMsg(response)
	}
	server := grpc.NewServer(grpc.ForceServerCodecV2(passThroughCodec{}), grpc.UnknownServiceHandler(forwardCall))
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", harness.ReservePorts(t, 1)))
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func TestAgentFallsBackToOTLPBehindAProxyAndAfterAMalformedFrame(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	start, expected := cluster.WaitUntilTime(time.Now()), map[string]uint64{}
	for index, editFrame := range []func([]byte){func([]byte) {}, func(frame []byte) { frame[0] = 99 }} {
		agent := harness.StartAgent(t, "--endpoint="+startProxy(t, cluster, editFrame))
		require.Equal(t, http.StatusOK, agent.PostJSON(buildServiceTraces(index, "connect")).StatusCode)
		for number := range 20 {
			service := fmt.Sprint("service ", index, " ", number)
			answer := postRepeatedSpans(agent, 1000*(1+index)+10*number, service)
			require.Equal(t, http.StatusOK, answer.StatusCode, answer.Body)
			require.Empty(t, answer.Header.Get(agentapi.AttemptsHeader))
			expected[service] = 8
		}
		invalid := agent.PostJSON(harness.BuildTraces(
			harness.Span{Trace: harness.NewTraceID(10 + index), Service: "connect"}, harness.Span{Service: "connect"}))
		require.Contains(t, invalid.Body, "partialSuccess")
	}
	// Each of an agent's two connections has to find out.
	require.InDelta(t, 3, sumIngestMetric(cluster, "frames_total"), 1)
	require.InDelta(t, 1.5, sumIngestMetric(cluster, "requests_total", `"malformed"`), 0.5)

	var response []byte
	err := dialWithoutCodec(t, cluster.Nodes[0].OTLPGRPC).Invoke(
		t.Context(), agentapi.FrameMethod, []byte("\x01"+strings.Repeat("\xff", 40)), &response)
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	require.ErrorContains(t, err, "malformed frame: its request has 4294967295 bytes, above the limit of 4194304")

	counts := map[string]uint64{}
	for _, record := range cluster.ReadSealedRecords(start, cluster.WaitUntilTime(time.Now())) {
		counts[record.RootService] += record.OccurrenceCount
	}
	delete(counts, "connect")
	require.Equal(t, expected, counts)
}

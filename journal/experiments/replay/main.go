//go:build ignore

// Replay saturates one node with few client cores. It records uncompressed requests of `flowdedup gen`, and sends them
// again and again with new trace IDs. It verifies nothing.
package main

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/protowire"
)

var (
	binaryPath      = flag.String("binary", "flowdedup", "binary whose gen makes the requests")
	endpoint        = flag.String("endpoint", "", "OTLP/gRPC address")
	batchSize       = flag.String("batch-size", "512", "spans a request")
	spanRate        = flag.Float64("rate", 1e6, "spans a second")
	duration        = flag.Duration("duration", 10*time.Second, "time of the load")
	connectionCount = flag.Int("connections", 2000, "connections")
	maxOpenCount    = flag.Int("concurrency", 6000, "unanswered requests beyond which none is sent")
)

type request struct {
	data      []byte
	idOffsets []int
}

// findTraceIDs follows path, which has field numbers, from the message at offset.
func (r *request) findTraceIDs(offset, end int, path []protowire.Number) {
	for offset < end {
		number, wireType, size := protowire.ConsumeField(r.data[offset:end])
		if number == path[0] && wireType == protowire.BytesType {
			value, _ := protowire.ConsumeBytes(r.data[offset+1 : end])
			if start := offset + size - len(value); len(path) == 1 {
				r.idOffsets = append(r.idOffsets, start)
			} else {
				r.findTraceIDs(start, offset+size, path[1:])
			}
		}
		offset += size
	}
}

func recordRequests() (requests []*request, spanCount int) {
	var mutex sync.Mutex
	sink := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, received *http.Request) {
		recorded := new(request)
		recorded.data, _ = io.ReadAll(received.Body)
		recorded.findTraceIDs(0, len(recorded.data), []protowire.Number{1, 2, 2, 1})
		writer.Header().Set("Flowdedup-Arrival-Ms", fmt.Sprint(time.Now().UnixMilli()))
		writer.Header().Set("Content-Type", "application/x-protobuf")
		mutex.Lock()
		defer mutex.Unlock()
		requests, spanCount = append(requests, recorded), spanCount+len(recorded.idOffsets)
	}))
	defer sink.Close()
	output, err := exec.Command(*binaryPath, "gen", "--endpoint", strings.TrimPrefix(sink.URL, "http://"),
		"--protocol", "http", "--rate", "100000", "--duration", "2s", "--window", "5s", "--lookback", "5s", "--hosts", "20",
		"--flows", "2000", "--once-only=0", "--encoder", "collector", "--batch-size", *batchSize).CombinedOutput()
	if len(requests) == 0 {
		log.Fatalf("gen sent no request: %v: %s", err, output)
	}
	return requests, spanCount
}

type rawCodec struct{}

func (rawCodec) Marshal(message any) ([]byte, error) { return *message.(*[]byte), nil }
func (rawCodec) Unmarshal([]byte, any) error         { return nil }
func (rawCodec) Name() string                        { return "proto" }

var (
	buffers                   = sync.Pool{New: func() any { return new([]byte) }}
	acknowledged, failedCount atomic.Int64
	latencyMutex              sync.Mutex
	latencies                 = hdrhistogram.New(1, 100_000, 2)
)

func sendRequest(client *grpc.ClientConn, recorded *request, mask uint64) {
	buffer, start := buffers.Get().(*[]byte), time.Now()
	*buffer = append((*buffer)[:0], recorded.data...)
	for _, offset := range recorded.idOffsets {
		id := (*buffer)[offset+8:]
		binary.LittleEndian.PutUint64(id, binary.LittleEndian.Uint64(id)^mask)
	}
	const method = "/opentelemetry.proto.collector.trace.v1.TraceService/Export"
	if client.Invoke(context.Background(), method, buffer, nil, grpc.ForceCodec(rawCodec{})) != nil {
		failedCount.Add(1)
		return
	}
	buffers.Put(buffer)
	acknowledged.Add(int64(len(recorded.idOffsets)))
	latencyMutex.Lock()
	defer latencyMutex.Unlock()
	_ = latencies.RecordValue(time.Since(start).Milliseconds())
}

func printProgress() {
	for range time.Tick(time.Second) {
		latencyMutex.Lock()
		fmt.Printf("%.2fM %d/%dms f%d; ", float64(acknowledged.Swap(0))/1e6,
			latencies.ValueAtPercentile(50), latencies.ValueAtPercentile(99), failedCount.Swap(0))
		latencies.Reset()
		latencyMutex.Unlock()
	}
}

func main() {
	flag.Parse()
	requests, _ := recordRequests()
	clients := make([]*grpc.ClientConn, *connectionCount)
	for index := range clients {
		client, err := grpc.NewClient(*endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithStaticStreamWindowSize(1<<20), grpc.WithWriteBufferSize(256<<10), grpc.WithReadBufferSize(1<<10))
		if err != nil {
			log.Fatal(err)
		}
		client.Connect()
		clients[index] = client
	}
	time.Sleep(time.Second)
	go printProgress()
	defer fmt.Println()
	slots, start, dueSpanCount, mask := make(chan struct{}, *maxOpenCount), time.Now(), 0, uint64(0)
	for index := 0; time.Since(start) < *duration; index++ {
		recorded := requests[index%len(requests)]
		if index%len(requests) == 0 {
			mask = rand.Uint64()
		}
		dueSpanCount += len(recorded.idOffsets)
		time.Sleep(time.Until(start.Add(time.Duration(float64(dueSpanCount) / *spanRate * float64(time.Second)))))
		slots <- struct{}{}
		go func(mask uint64) {
			sendRequest(clients[index%len(clients)], recorded, mask)
			<-slots
		}(mask)
	}
}

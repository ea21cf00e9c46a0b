// Command receivers measures the CPU time of OTLP receivers that scan each request and simulate its append.
// Drive it with `flowdedup gen`. See journal/grpc-receiver.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"runtime/pprof"
	"sync/atomic"
	"syscall"
	"time"

	"flowdedup/internal/host"
	"flowdedup/internal/ingest"
	"flowdedup/internal/model"
	"flowdedup/internal/otlp"
	"flowdedup/internal/stream"
	"flowdedup/internal/summary"
)

const commitInterval = 2 * time.Millisecond

// appender acknowledges all waiting requests once per commitInterval, like a group commit.
type appender struct {
	rules                   model.EpochRules
	requestCount, spanCount atomic.Int64
}

func (a *appender) GetRules() model.EpochRules { return a.rules }

func (a *appender) Append(_ context.Context, _ otlp.Compression, _ []byte, batch *summary.Batch) (model.Time, error) {
	time.Sleep(time.Until(time.Now().Truncate(commitInterval).Add(commitInterval)))
	a.requestCount.Add(1)
	a.spanCount.Add(int64(batch.SpanCount))
	return model.Time(time.Now().UnixMilli()), nil
}

func (a *appender) StartAppend(_ otlp.Compression, _ []byte, batch *summary.Batch) (stream.CommitWaiter, error) {
	counted := &summary.Batch{SpanCount: batch.SpanCount}
	return func(ctx context.Context) (model.Time, error) { return a.Append(ctx, otlp.None, nil, counted) }, nil
}

func serve(kind string, listener net.Listener, appender *appender) error {
	config := ingest.Config{Appender: appender, ReadBatcher: host.NewReadBatcher()}
	switch kind {
	case "grpc-go":
		return serveWithGRPCGo(listener, appender)
	case "net-http":
		return serveWithNetHTTP(listener, appender)
	case "product-http":
		config.HTTPListener = listener
	case "product-refusing":
		config.GRPCListener, config.Admit = listener, func() error {
			appender.requestCount.Add(1)
			return os.ErrPermission
		}
	default:
		config.GRPCListener = listener
	}
	return ingest.New(config).Run(context.Background())
}

func getUsage() (cpuNanoseconds float64, peakMegabytes int64) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return float64(usage.Utime.Nano() + usage.Stime.Nano()), usage.Maxrss >> 10
}

func main() {
	kind := flag.String("kind", "product", "product, product-http, product-refusing, grpc-go or net-http")
	address := flag.String("listen", "127.0.0.1:12000", "listen address")
	duration := flag.Duration("duration", 5*time.Second, "length of the warm-up, and of the measurement")
	profilePath := flag.String("profile", "", "file for a CPU profile")
	flag.Parse()
	listener, err := net.Listen("tcp", *address)
	if err != nil {
		log.Fatal(err)
	}
	appender := &appender{rules: model.EpochRules{Current: &model.IdentityRules{TagKeys: model.GetDefaultTagKeys()}}}
	go func() { log.Fatal(serve(*kind, listener, appender)) }()
	time.Sleep(*duration)
	if profile, err := os.Create(*profilePath); err == nil && pprof.StartCPUProfile(profile) == nil {
		defer pprof.StopCPUProfile()
	}
	appender.requestCount.Store(0)
	appender.spanCount.Store(0)
	start, _ := getUsage()
	time.Sleep(*duration)
	end, peakMegabytes := getUsage()
	requests, spans := float64(appender.requestCount.Load()), float64(appender.spanCount.Load())
	fmt.Printf("%s: %.0f requests/s of %.0f spans, %.1f us/request, %.0f ns/span, peak RSS %d MB\n",
		*kind, requests/duration.Seconds(), spans/requests, (end-start)/requests/1000, (end-start)/spans, peakMegabytes)
}

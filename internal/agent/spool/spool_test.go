package spool

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/testkit/simhost"
)

const (
	testDirectory = "/var/spool"
	testMaxSize   = 1 << 20
)

// fixture is a spool on a simulated disk.
type fixture struct {
	*Spool
	t       *testing.T
	machine *simhost.Machine
}

func runWithSpool(t *testing.T, seed uint64, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, machine: simhost.NewWorld(seed).GetMachine("host")}
		f.openSpool()
		test(t, f)
	})
}

func (f *fixture) openSpool() {
	opened, err := Open(Config{
		Host: f.machine.Start(), Directory: testDirectory, MaxSize: testMaxSize, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(f.t, err)
	f.Spool = opened
}

// buildRequest has one span for each of names. A name is "SERVICE/SPAN".
func buildRequest(names ...string) []byte {
	var request tracepb.TracesData
	for _, name := range names {
		service, _, _ := strings.Cut(name, "/")
		value := &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: service}}
		request.ResourceSpans = append(request.ResourceSpans, &tracepb.ResourceSpans{
			Resource:   &resourcepb.Resource{Attributes: []*commonpb.KeyValue{{Key: "service.name", Value: value}}},
			ScopeSpans: []*tracepb.ScopeSpans{{Spans: []*tracepb.Span{{Name: name}}}},
		})
	}
	encoded, _ := proto.Marshal(&request)
	return encoded
}

func (f *fixture) addSpans(names ...string) error {
	return f.AddRequest(f.t.Context(), buildRequest(names...), 0)
}

// replayFor returns the spans that were delivered in duration. The cluster defers the spans with blockedPrefix.
func (f *fixture) replayFor(duration time.Duration, blockedPrefix string) (delivered []string) {
	var mutex sync.Mutex
	ctx, cancel := context.WithTimeout(f.t.Context(), duration)
	defer cancel()
	f.Replay(ctx, func(ctx context.Context, request []byte, _ string) (ReplayOutcome, error) {
		var decoded tracepb.TracesData
		if proto.Unmarshal(request, &decoded) != nil || host.Sleep(ctx, 50*time.Millisecond) != nil {
			return Deferred, nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, resource := range decoded.GetResourceSpans() {
			name := resource.GetScopeSpans()[0].GetSpans()[0].GetName()
			if blockedPrefix != "" && strings.HasPrefix(name, blockedPrefix) {
				return Deferred, nil
			}
			delivered = append(delivered, name)
		}
		return Delivered, nil
	})
	return delivered
}

// fillSpool adds requests of service until one is refused, and returns the accepted spans and the refusal.
func (f *fixture) fillSpool(service string) (added []string, err error) {
	for err == nil {
		name := fmt.Sprint(service, "/", len(added))
		err = f.addSpans(name)
		if err == nil {
			added = append(added, name)
		}
	}
	return added, err
}

func TestPowerLossKeepsEveryAddedRequest(t *testing.T) {
	for seed := range uint64(30) {
		runWithSpool(t, seed, func(t *testing.T, f *fixture) {
			f.machine.SetSyncLatency(simhost.Latency{Min: time.Millisecond, Max: 5 * time.Millisecond})
			random := rand.New(rand.NewPCG(seed, 0))
			var expected []string
			for run := range 3 {
				crashed := make(chan struct{})
				crashTime := time.Now().Add(time.Duration(20e6 + random.Int64N(100e6)))
				time.AfterFunc(time.Until(crashTime), func() {
					f.machine.Crash()
					close(crashed)
				})
				for number := 0; time.Now().Before(crashTime); number++ {
					names := []string{fmt.Sprint("a/", run, ".", number), fmt.Sprint("b/", run, ".", number)}
					if f.addSpans(names...) == nil && time.Now().Before(crashTime) {
						expected = append(expected, names...)
					}
				}
				<-crashed
				f.openSpool()
			}
			require.NotEmpty(t, expected)
			require.Subset(t, f.replayFor(time.Minute, ""), expected)
			for _, file := range f.machine.ListFiles() {
				require.Equal(t, testDirectory+"/"+lockFileName, file.Path)
			}
		})
	}
}

func TestFullDiskRefusesWholeRequestsAndLosesNone(t *testing.T) {
	runWithSpool(t, 1, func(t *testing.T, f *fixture) {
		f.machine.SetDiskCapacity(2000)
		var expected []string
		for number := range 50 {
			names := []string{fmt.Sprint("a/", number), fmt.Sprint("b/", number), fmt.Sprint("c/", number)}
			if err := f.addSpans(names...); err == nil {
				expected = append(expected, names...)
			} else {
				require.ErrorIs(t, err, syscall.ENOSPC)
				require.NotErrorIs(t, err, ErrNotRemoved)
			}
		}
		require.InDelta(t, 50, len(expected), 45)
		require.Empty(t, f.replayFor(time.Millisecond, ""))
		f.machine.SetDiskCapacity(1)
		f.machine.Crash()
		f.openSpool()
		require.ElementsMatch(t, expected, f.replayFor(time.Minute, ""))
		f.machine.SetDiskCapacity(2000)
		require.NoError(t, f.addSpans("a/last"))
	})
}

func TestFullSpoolRefusesItsLargestServiceWhichDelaysNoOther(t *testing.T) {
	runWithSpool(t, 1, func(t *testing.T, f *fixture) {
		flood, err := f.fillSpool("flood")
		require.ErrorContains(t, err, `full for service "flood"`)
		require.Greater(t, len(flood)*blockSize, testMaxSize*8/10)
		require.Error(t, f.addSpans("shop/refused", "flood/refused"))
		shop, _ := f.fillSpool("shop")
		require.Greater(t, len(shop), 20)
		require.NoError(t, f.addSpans("rare/0"))
		require.LessOrEqual(t, f.space.GetUsedBytes(), int64(testMaxSize))

		require.ElementsMatch(t, append(shop, "rare/0"), f.replayFor(time.Second, "flood/"))
		require.Equal(t, []bool{true, false}, []bool{f.IsBlocked("flood"), f.IsBlocked("shop")})
		require.ElementsMatch(t, flood, f.replayFor(10*time.Second, ""))
		require.Zero(t, f.space.GetUsedBytes())
	})
}

func TestDamagedFileIsKeptUntilItIsDroppedAndDelaysNoOther(t *testing.T) {
	runWithSpool(t, 1, func(t *testing.T, f *fixture) {
		for _, name := range []string{"a/damaged", "a/intact", "b/intact"} {
			require.NoError(t, f.addSpans(name))
		}
		require.NoError(t, f.machine.FlipBit(f.machine.ListFiles()[0].Path, 40))
		require.ElementsMatch(t, []string{"a/intact", "b/intact"}, f.replayFor(time.Minute, ""))
		require.False(t, f.IsBlocked("a"))

		disk := f.config.Host.Disk
		_, err := DropService(disk, testDirectory, "b")
		require.ErrorContains(t, err, `no requests of service "b"`)
		dropped, err := DropService(disk, testDirectory, "a")
		require.NoError(t, err)
		require.Equal(t, 1, dropped.RequestCount)
		require.Empty(t, f.replayFor(2*time.Second, ""))
		require.Zero(t, f.space.GetUsedBytes())
	})
}

func TestDamagedFilesDelayNoOtherFileOfTheirService(t *testing.T) {
	runWithSpool(t, 1, func(t *testing.T, f *fixture) {
		const damagedCount = 30
		for range damagedCount {
			require.NoError(t, f.addSpans("a/damaged"))
		}
		for _, file := range f.machine.ListFiles() {
			require.NoError(t, f.machine.FlipBit(file.Path, 40))
		}
		for _, name := range []string{"a/first", "a/second"} {
			require.NoError(t, f.addSpans(name))
			require.Equal(t, []string{name}, f.replayFor(retryDelay/4, ""))
		}
		require.Len(t, f.machine.ListFiles(), damagedCount)
	})
}

func TestCrashAtAnyOperationKeepsAllOrNoneOfARequest(t *testing.T) {
	names := []string{"a/1", "b/1", "c/1", "/1", otlp.UnknownService + "/1"}
	for seed := range uint64(8) {
		for crashIndex, isAdded := 0, false; !isAdded; crashIndex++ {
			runWithSpool(t, seed, func(t *testing.T, f *fixture) {
				require.NoError(t, f.addSpans("a/earlier"))
				operationCount := 0
				f.config.Host.Disk = errorfs.Wrap(f.config.Host.Disk, errorfs.InjectorFunc(func(errorfs.Op) error {
					if operationCount == crashIndex {
						f.machine.Crash()
					}
					operationCount++
					return nil
				}))
				require.NoError(t, f.addSpans(names...))
				isAdded = operationCount <= crashIndex
				if isAdded {
					f.machine.Crash()
				}
				f.openSpool()
				delivered, expected := f.replayFor(time.Minute, ""), []string{"a/earlier"}
				if isAdded || len(delivered) > 1 {
					expected = append(expected, names...)
				}
				require.ElementsMatch(t, expected, delivered, "seed %d, operation %d", seed, crashIndex)
				require.Empty(t, f.machine.ListFiles())
			})
		}
	}
}

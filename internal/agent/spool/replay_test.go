package spool

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"flowdedup/internal/ingest/agentapi"
)

const (
	testPassDuration = 20 * time.Second
	testProxyLimit   = 4 << 10
)

// replayModel is a cluster behind a proxy that limits the size of requests.
type replayModel struct {
	t     *testing.T
	start time.Time

	mutex sync.Mutex
	// deliveryCounts has an element for each span that fits the proxy, by name.
	deliveryCounts map[string]int
	random         *rand.Rand
}

func (m *replayModel) getStep(_ time.Duration, pass int) (agentapi.ReplayStep, error) {
	delay := time.Until(m.start.Add(time.Duration(pass) * testPassDuration))
	return agentapi.ReplayStep{Header: agentapi.ReplayInStep, Delay: max(delay, 0)}, nil
}

// buildRandomRequest has spans of random traces, of which some exceed testProxyLimit.
func (m *replayModel) buildRandomRequest() (request []byte, oversizedCount int) {
	var decoded tracepb.TracesData
	require.NoError(m.t, proto.Unmarshal(buildRequest(fmt.Sprint(m.random.IntN(3), "/")), &decoded))
	scope := decoded.GetResourceSpans()[0].GetScopeSpans()[0]
	scope.Spans = nil
	for range 1 + m.random.IntN(12) {
		span := &tracepb.Span{TraceId: fmt.Appendf(nil, "%016d", m.random.IntN(50)), Name: fmt.Sprint(m.random.Uint64())}
		if m.random.IntN(40) == 0 {
			span.TraceState = strings.Repeat("x", testProxyLimit)
			oversizedCount++
		} else {
			span.TraceState, m.deliveryCounts[span.GetName()] = strings.Repeat("x", m.random.IntN(testProxyLimit/2)), 0
		}
		scope.Spans = append(scope.Spans, span)
	}
	request, _ = proto.Marshal(&decoded)
	return request, oversizedCount
}

func (m *replayModel) deliverRequest(_ context.Context, request []byte, _ string) (ReplayOutcome, error) {
	time.Sleep(time.Millisecond)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(request) > testProxyLimit {
		return Failed, errors.New("the request is too large")
	} else if m.random.IntN(30) == 0 {
		return Deferred, nil
	}
	var decoded tracepb.TracesData
	if err := proto.Unmarshal(request, &decoded); err != nil {
		return Failed, err
	}
	assert.NotNil(m.t, decoded.GetResourceSpans()[0].GetResource())
	for _, span := range decoded.GetResourceSpans()[0].GetScopeSpans()[0].GetSpans() {
		m.deliveryCounts[span.GetName()]++
		assert.GreaterOrEqual(m.t, int(time.Since(m.start)/testPassDuration), agentapi.GetReplayPass(span.GetTraceId()))
	}
	return Delivered, nil
}

func (m *replayModel) replayFor(f *fixture, duration time.Duration) {
	ctx, cancel := context.WithTimeout(m.t.Context(), duration)
	defer cancel()
	f.config.GetReplayStep = m.getStep
	f.Replay(ctx, m.deliverRequest)
}

// Only a power loss may repeat a span.
func TestReplayDeliversEachSpanThatFitsOnceAndNeverBeforeItsPass(t *testing.T) {
	for seed := range uint64(30) {
		runWithSpool(t, seed, func(t *testing.T, f *fixture) {
			m := &replayModel{t: t, start: time.Now(), deliveryCounts: map[string]int{}, random: rand.New(rand.NewPCG(seed, 0))}
			failedCount, fault := 0, []string{"restart", "power loss", "full disk"}[seed%3]
			for range 20 {
				request, oversizedCount := m.buildRandomRequest()
				require.NoError(t, f.AddRequest(t.Context(), request, 0))
				failedCount += min(oversizedCount, 1)
			}
			if fault == "full disk" {
				f.machine.SetDiskCapacity(1)
			}
			for fault != "full disk" && time.Since(m.start) < 3*testPassDuration {
				m.replayFor(f, time.Duration(m.random.Int64N(int64(testPassDuration))))
				if fault == "power loss" {
					f.machine.Crash()
				} else {
					f.machine.Kill()
				}
				f.openSpool()
			}
			m.replayFor(f, 4*testPassDuration)
			for name, count := range m.deliveryCounts {
				require.True(t, count == 1 || count > 1 && fault == "power loss", "seed %d: %d of span %s", seed, count, name)
			}
			require.Len(t, f.machine.ListFiles(), failedCount, "seed %d", seed)
			require.EqualValues(t, failedCount, f.entryCount.Load())
			require.EqualValues(t, failedCount, f.failedCount.Load())
		})
	}
}

func TestFailingDiskLeavesAllOrNoneOfARefusedRequest(t *testing.T) {
	names := []string{"a/1", "b/1", "c/1"}
	for seed := range uint64(1500) {
		runWithSpool(t, seed, func(t *testing.T, f *fixture) {
			random := rand.New(rand.NewPCG(seed, 0))
			healthyCount := random.IntN(20)
			f.config.Host.Disk = errorfs.Wrap(f.config.Host.Disk, errorfs.InjectorFunc(func(errorfs.Op) error {
				if healthyCount--; healthyCount < 0 && random.IntN(2) == 0 {
					return syscall.EIO
				}
				return nil
			}))
			err := f.addSpans(names...)
			f.machine.Kill()
			f.openSpool()
			delivered, expected := f.replayFor(time.Second, ""), []string(nil)
			if err == nil || errors.Is(err, ErrNotRemoved) && len(delivered) > 0 {
				expected = names
			}
			require.ElementsMatch(t, expected, delivered, "seed %d: %v", seed, err)
		})
	}
}

func TestPostponedFileStaysAndDoesNotBlockItsService(t *testing.T) {
	runWithSpool(t, 1, func(t *testing.T, f *fixture) {
		require.NoError(t, f.addSpans("a/1"))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		f.Replay(ctx, func(context.Context, []byte, string) (ReplayOutcome, error) { return Postponed, nil })
		require.False(t, f.IsBlocked("a"))
		require.Equal(t, []string{"a/1"}, f.replayFor(2*retryDelay, ""))
	})
}

func TestHungDiskEndsTheBlockOfAService(t *testing.T) {
	runWithSpool(t, 1, func(t *testing.T, f *fixture) {
		require.NoError(t, f.addSpans("a/1"))
		var replay sync.WaitGroup
		replay.Go(func() { f.replayFor(time.Minute, "a/") })
		time.Sleep(10 * time.Second)
		assert.True(t, f.IsBlocked("a"))
		f.machine.SetDiskHung(true)
		time.Sleep(10 * time.Second)
		assert.False(t, f.IsBlocked("a"))
		f.machine.SetDiskHung(false)
		replay.Wait()
	})
}

// The link serves the calls in order, and the cluster adds a latency of its own.
func TestWindowFillsAnyLinkWithoutALongQueue(t *testing.T) {
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			bytesPerSecond, pieceSize := 200e3*math.Exp2(5*random.Float64()), 16<<(10+random.IntN(3))
			clusterLatency := time.Duration(random.Int64N(int64(800 * time.Millisecond)))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var mutex sync.Mutex
			var callers sync.WaitGroup
			window, idleAt, maxQueueDelay, sentBytes := newCongestionWindow(), time.Now(), time.Duration(0), 0
			for range 512 {
				callers.Go(func() {
					for ctx.Err() == nil {
						_, _ = window.runCall(ctx, pieceSize, func() (ReplayOutcome, error) {
							mutex.Lock()
							delay := max(time.Until(idleAt), 0) + time.Duration(float64(pieceSize)/bytesPerSecond*1e9)
							idleAt, maxQueueDelay, sentBytes = time.Now().Add(delay), max(maxQueueDelay, delay), sentBytes+pieceSize
							mutex.Unlock()
							time.Sleep(delay + clusterLatency)
							return Delivered, nil
						})
					}
				})
			}
			callers.Wait()
			require.Less(t, maxQueueDelay, time.Second, "seed %d", seed)
			require.Greater(t, float64(sentBytes), 0.75*60*bytesPerSecond, "seed %d", seed)
		})
	}
}

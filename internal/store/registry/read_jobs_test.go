package registry_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/consensus/consensustest"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// progressTimeout is that of the HTTP API.
const progressTimeout = 8 * time.Second

// slowRead takes StepCount steps of StepTime each.
type slowRead struct {
	Number, StepCount int
	StepTime          time.Duration
	FailsAtEnd        bool
}

type slowReadFixture struct {
	*fixture
	read                     registry.Read[slowRead, int]
	startCount, runningCount atomic.Int64
}

func startSlowReadFixture(t *testing.T) *slowReadFixture {
	f := &slowReadFixture{fixture: &fixture{t: t, shards: map[model.NodeID]*registry.Shard{}}}
	f.read = registry.NewRead("test.ReadSlowly", func(snapshot *registry.Snapshot, argument slowRead) int {
		f.startCount.Add(1)
		f.runningCount.Add(1)
		defer f.runningCount.Add(-1)
		for step := 0; step < argument.StepCount && snapshot.BeginStep(); step++ {
			time.Sleep(argument.StepTime)
		}
		if argument.FailsAtEnd {
			snapshot.RecordError(assert.AnError)
		}
		return argument.Number
	})
	f.Start(t, 1, func(instance *consensustest.Instance, service *registry.Service) {
		f.shards[instance.Process.Node] = service.ListShards()[0]
		f.read.Serve(service)
	})
	f.getLeader()
	return f
}

// callRead gives up after progressTimeout without progress.
func (f *slowReadFixture) callRead(ctx context.Context, argument slowRead) (int, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(progressTimeout, cancel)
	defer timer.Stop()
	return f.read.Call(registry.WithProgress(ctx, func() { timer.Reset(progressTimeout) }), f.Client, 0, argument)
}

func TestEachOfManySlowReadsRunsOnceAndSucceeds(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const readCount = 30
				f, random := startSlowReadFixture(t), rand.New(rand.NewPCG(seed, 0))
				var reads sync.WaitGroup
				for number := range readCount {
					argument := slowRead{Number: number, StepCount: 1 << random.IntN(7), StepTime: 300 * time.Millisecond}
					reads.Go(func() {
						result, err := f.callRead(t.Context(), argument)
						if assert.NoError(t, err) {
							assert.Equal(t, number, result)
						}
					})
				}
				reads.Wait()
				require.EqualValues(t, readCount, f.startCount.Load())
				require.Zero(t, f.ReadPool.GetReservedSize())
			})
		})
	}
}

func TestSlowReadStopsWhenItsCallerCancelsOrCrashes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, endless := startSlowReadFixture(t), slowRead{StepCount: 1 << 30, StepTime: 100 * time.Millisecond}
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(5500*time.Millisecond, cancel)
		_, err := f.callRead(ctx, endless)
		require.ErrorIs(t, err, context.Canceled)
		time.Sleep(500 * time.Millisecond)
		require.Zero(t, f.runningCount.Load())

		time.AfterFunc(5500*time.Millisecond, f.Nodes[len(f.Nodes)-1].Crash)
		_, err = f.callRead(t.Context(), endless)
		require.Error(t, err)
		require.Zero(t, f.runningCount.Load())
		require.Zero(t, f.ReadPool.GetReservedSize())
		require.EqualValues(t, 2, f.startCount.Load())
	})
}

func TestReadThatHangsOrKeepsFailingMakesNoProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startSlowReadFixture(t)
		for _, argument := range []slowRead{
			{StepCount: 20, StepTime: 100 * time.Millisecond, FailsAtEnd: true}, {StepCount: 1, StepTime: 20 * time.Second},
		} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			_, err := f.callRead(ctx, argument)
			cancel()
			require.ErrorIs(t, err, context.Canceled)
		}
		time.Sleep(20 * time.Second)
	})
}

func TestSlowReadContinuesOnTheNextLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startSlowReadFixture(t)
		time.AfterFunc(5*time.Second, f.Nodes[0].Crash)
		result, err := f.callRead(t.Context(), slowRead{Number: 7, StepCount: 100, StepTime: 200 * time.Millisecond})
		require.NoError(t, err)
		require.Equal(t, 7, result)
	})
}

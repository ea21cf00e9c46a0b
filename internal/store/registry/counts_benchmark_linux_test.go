package registry

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"flowdedup/internal/platform/model"
)

// drawClaims returns the claims of one node's traces in an interval. Durations are log-normal around a flow's median.
func drawClaims(random *rand.Rand, start model.Time, drawFlow func() uint64) []model.Claim {
	const traceCount = 8192
	claims := map[uint64]model.Claim{}
	for range traceCount {
		flow := drawFlow()
		claim := claims[flow]
		claim.Fingerprint = xxh3.Hash128Seed(nil, flow).Bytes()
		claim.Trace = model.TraceKey{Start: start, ID: xxh3.Hash128Seed(nil, random.Uint64()).Bytes()}
		claim.IsComplete = true
		claim.TraceCount++
		median := float64(1+flow%500) * float64(time.Millisecond)
		claim.Durations.Add(model.GetBinIndex(time.Duration(median*math.Exp(0.7*random.NormFloat64()))), 1)
		claims[flow] = claim
	}
	return slices.SortedFunc(maps.Values(claims),
		func(a, b model.Claim) int { return a.Fingerprint.Compare(b.Fingerprint) })
}

func getThreadTime(b *testing.B) int64 {
	var now unix.Timespec
	require.NoError(b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now))
	return now.Nano()
}

// measureReports applies b.N reports to one bucket. It times their application and commit, and a restart.
func measureReports(b *testing.B, random *rand.Rand, drawFlow func() uint64) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	replica, start := newTestReplica(b), replicaSettings.Origin
	var cpuTime, claimCount int64
	// Clearing this stands for the node's other work, which evicts the table from the core's cache.
	otherData := make([]byte, 4<<20)
	for ; b.Loop(); start++ {
		report := &model.Report{
			Partitions: []model.Partition{0, 1}, Range: model.TimeRange{From: start, To: start + 1},
			Claims: drawClaims(random, start, drawFlow),
		}
		command := encodeReport(report, maxCountsLimit)
		clear(otherData)
		cpuTime -= getThreadTime(b)
		replica.applyCommand(command)
		cpuTime += getThreadTime(b)
		claimCount += int64(len(report.Claims))
	}
	b.ReportMetric(float64(cpuTime)/float64(claimCount), "cpu-ns/claim")
	b.ReportMetric(float64(replica.State.FoldCount), "folds")
	started := getThreadTime(b)
	replica.restart()
	b.ReportMetric(float64(getThreadTime(b)-started)/1e6, "cpu-ms/restart")
}

// BenchmarkApplyReport needs a fixed count of iterations, such as -benchtime 600x.
func BenchmarkApplyReport(b *testing.B) {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	for _, flowCount := range []uint64{2500, 25_000, 125_000} {
		b.Run(fmt.Sprint("uniform/", flowCount), func(b *testing.B) {
			measureReports(b, random, func() uint64 { return random.Uint64N(flowCount) })
		})
		b.Run(fmt.Sprint("skewed/", flowCount), func(b *testing.B) {
			measureReports(b, random, rand.NewZipf(random, 1.01, 1, flowCount-1).Uint64)
		})
	}
	b.Run("unique", func(b *testing.B) { measureReports(b, random, random.Uint64) })
}

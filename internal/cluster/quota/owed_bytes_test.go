package quota

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

// owedModel stores each second's records a window later.
type owedModel struct {
	policy Policy
	input  Input
	// pending has the bytes that each undecided second will store, oldest first.
	pending []float64
}

func newOwedModel() *owedModel {
	const start = model.Time(1_700_000_000_000)
	settings := model.Settings{Window: 30 * time.Second, Bucket: 10 * time.Minute, Lookback: 5 * time.Minute}
	return &owedModel{input: Input{Time: start, Cursor: start, CompleteCursor: start, Settings: settings}}
}

// runSecond accepts offered, of which storedBytes will be stored, and returns the estimated and the true owed bytes.
func (m *owedModel) runSecond(offered Usage, storedBytes float64) (estimate, owed float64) {
	m.input.Time, m.pending = m.input.Time.Add(time.Second), append(m.pending, storedBytes)
	if len(m.pending) > int(m.input.Settings.Window.Seconds()) {
		offered[StoredBytes], m.pending = m.pending[0], m.pending[1:]
		m.input.Cursor, m.input.CompleteCursor = m.input.Cursor.Add(time.Second), m.input.Cursor.Add(time.Second)
	}
	m.input.Report = &Report{Total: offered}
	m.input.Snapshot = m.policy.UpdateLimits(m.input, map[string]*Limit{})
	m.input.OwedBytes = m.policy.GetOwedBytes(m.input)
	for _, size := range m.pending {
		owed += size
	}
	return float64(m.input.OwedBytes), owed
}

// runSteadySecond stores 12 MB in the first 10 s of each bucket, and 12 MB in the rest.
func (m *owedModel) runSteadySecond(bytes float64) (estimate, owed float64) {
	if m.input.Time.Sub(m.input.Settings.GetBucket(m.input.Time).From) < 10*time.Second {
		return m.runSecond(Usage{Spans: bytes / 100, Bytes: bytes}, 1.2e6)
	}
	return m.runSecond(Usage{Spans: bytes / 100, Bytes: bytes}, 2e4)
}

func TestOwedBytesOfSteadyLoadCoverABucketStartThroughSurgesAndLeaderChanges(t *testing.T) {
	const rate = 1e8
	for seed := range uint64(20) {
		random, cluster := rand.New(rand.NewPCG(seed, 0)), newOwedModel()
		for range 700 {
			cluster.runSteadySecond(rate)
		}
		for second := range 1800 {
			bytes := rate * (0.8 + 0.4*random.Float64())
			if second%600 > 560 {
				bytes *= 4
			}
			if second > 1200 && random.IntN(100) == 0 {
				cluster.policy = Policy{}
			}
			estimate, owed := cluster.runSteadySecond(bytes)
			require.Less(t, estimate, rate, "seed %d, second %d", seed, second) // The worst case is 30 times that.
			if second <= 1200 {
				require.GreaterOrEqual(t, estimate, owed, "seed %d, second %d", seed, second)
			}
		}
	}
}

func TestOwedBytesCoverBurstsOfNewFlows(t *testing.T) {
	for name, test := range map[string]struct {
		steadyRate float64
		burst      Usage
	}{
		"new cluster":     {0, Usage{Spans: 1e6, Bytes: 1e8}},
		"low load before": {1e4, Usage{Spans: 1e6, Bytes: 1e8}},
		"new labels":      {1e8, Usage{Spans: 1e6, Bytes: 1e8, NovelBytes: 1e7}},
	} {
		cluster := newOwedModel()
		for range 700 {
			cluster.runSecond(Usage{Spans: test.steadyRate / 100, Bytes: test.steadyRate}, 0)
		}
		for second := range 100 {
			if second == 15 {
				cluster.policy = Policy{}
			}
			offered, storedBytes := test.burst, 5e7
			if second >= 10 {
				offered, storedBytes = Usage{}, 0
			}
			estimate, owed := cluster.runSecond(offered, storedBytes)
			require.GreaterOrEqual(t, estimate, owed, "%s, second %d", name, second)
		}
		require.Zero(t, cluster.input.OwedBytes, name)
	}
}

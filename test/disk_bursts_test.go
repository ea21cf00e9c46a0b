//go:build long

package test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/knownissues"
)

const (
	burstDiskSize  = 192 << 20
	burstTraceSize = 32 << 10
)

// burstSender sends incompressible traces, and remembers the flows of the acknowledged ones.
type burstSender struct {
	*fullDiskCluster
	random *rand.ChaCha8
	// flows has the flow numbers of each bucket's start.
	flows                    map[time.Time]map[int]bool
	traceCount, refusalCount int
	// reservationCount counts the refusals that only the estimate of the owed bytes has caused.
	reservationCount int
	lastArrival      time.Time
}

func newBurstSender(c *fullDiskCluster, seed int) *burstSender {
	return &burstSender{
		fullDiskCluster: c, random: rand.NewChaCha8([32]byte{byte(seed)}), flows: map[time.Time]map[int]bool{},
	}
}

// sendTraces offers percent of burstDiskSize within duration. The flows are those of getFlow, and have either their own
// names or only their own combinations of two span names.
func (s *burstSender) sendTraces(percent int, duration time.Duration, hasOwnNames bool, getFlow func() int) {
	const requestTraceCount = 8
	requestCount := burstDiskSize / 100 * percent / burstTraceSize / requestTraceCount
	for request := range requestCount {
		var spans []harness.Span
		var flows []int
		for range requestTraceCount {
			flow, value := getFlow(), make([]byte, burstTraceSize)
			_, _ = s.random.Read(value) // It returns no errors.
			s.traceCount++
			root := harness.Span{Trace: harness.NewTraceID(s.traceCount), Attributes: map[string]any{"value": value}}
			child := harness.Span{Trace: root.Trace, ID: 2, Parent: 1, Name: fmt.Sprint("child ", flow%64)}
			if root.Name = fmt.Sprint("root ", flow/64); hasOwnNames {
				root.Name = fmt.Sprint("flow ", flow)
			}
			spans, flows = append(spans, root, child), append(flows, flow)
		}
		if arrival, err := s.TrySendSpansTo(request%len(s.Machines), spans...); err != nil {
			require.ErrorContains(s.t, err, "request refused")
			s.refusalCount++
			s.reservationCount += strings.Count(err.Error(), "until its acknowledged spans are stored")
		} else {
			s.recordFlows(arrival, flows)
		}
		time.Sleep(duration / time.Duration(requestCount))
	}
}

func (s *burstSender) recordFlows(arrival time.Time, flows []int) {
	start := arrival.Truncate(s.bucket).UTC()
	if s.lastArrival = arrival; s.flows[start] == nil {
		s.flows[start] = map[int]bool{}
	}
	for _, flow := range flows {
		s.flows[start][flow] = true
	}
}

func getRepeatedFlow() int { return 0 }

// requireRecovery requires that every acknowledged flow is stored, and that the nodes accept spans again.
func (s *burstSender) requireRecovery() {
	time.Sleep(3 * s.bucket)
	flowCounts, expected := map[time.Time]int{}, map[time.Time]int{}
	for _, bucket := range s.WaitUntilSealed(s.lastArrival) {
		flowCounts[bucket.Start.UTC()] = int(bucket.FlowCount)
	}
	for start, flows := range s.flows {
		expected[start] = len(flows)
	}
	require.Equal(s.t, expected, flowCounts)
	s.WaitUntilReady()
}

func (s *burstSender) keepEverything() {
	request := api.KeepRuleRequest{Name: "all", Where: "{ duration >= 0s }", MaxPerSecond: new(1_000_000)}
	_, err := s.Client.AddKeepRule(s.t.Context(), request)
	require.NoError(s.t, err)
}

// The records take under 40% of the disk. On a file system of that size, only the estimate of the owed bytes prevents a
// deadlock. A budget also allows flows that it cannot foresee.
func TestRandomBurstsNeverBlockStoring(t *testing.T) {
	for seed := range 4 {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			capacity, budget := int64(burstDiskSize), int64(1<<30)
			if seed%2 == 1 {
				capacity, budget = 0, burstDiskSize
			}
			runInVirtualTime(t, capacity, budget, func(c *fullDiskCluster) {
				s := newBurstSender(c, seed)
				random, flowCount := rand.New(s.random), 0
				drawDuration := func() time.Duration { return time.Duration(5+random.IntN(5)) * time.Second }
				getNewFlow := func() int { flowCount++; return flowCount }
				if seed >= 2 {
					s.sendTraces(60, 4*drawDuration(), false, func() int { return random.IntN(64) * 65 })
					s.requireRecovery()
					flowCount = 1 << 12 * (1 - seed%2)
				}
				s.sendTraces(20+random.IntN(8), drawDuration(), seed != 1 && seed != 3, getNewFlow)
				s.sendTraces(110, drawDuration(), true, getRepeatedFlow)
				require.Positive(c.t, s.refusalCount)
				require.True(c.t, seed > 1 || s.reservationCount > 0)
				s.requireRecovery()
			})
		})
	}
}

func TestSteadyLoadMayFillTwoThirdsOfTheDiskWithLogs(t *testing.T) {
	runInVirtualTime(t, 0, burstDiskSize, func(c *fullDiskCluster) {
		s, maxUsedBytes := newBurstSender(c, 0), int64(0)
		for range 12 {
			s.sendTraces(14, 10*time.Second, true, getRepeatedFlow)
			maxUsedBytes = max(maxUsedBytes, c.getUsedBytes(0))
		}
		require.Zero(c.t, s.reservationCount) // Just before a release, the logs alone can reach the limit of 80%.
		require.Greater(c.t, maxUsedBytes, int64(burstDiskSize*2/3))
	})
}

func TestBurstOfOneFlowThatFitsIsNotRefused(t *testing.T) {
	runInVirtualTime(t, 0, burstDiskSize, func(c *fullDiskCluster) {
		s := newBurstSender(c, 0)
		s.sendTraces(2, time.Minute, true, getRepeatedFlow)
		s.sendTraces(85, 5*time.Second, true, getRepeatedFlow)
		require.Equal(c.t, s.reservationCount, s.refusalCount)
		var err error
		if s.refusalCount > 0 {
			err = fmt.Errorf("%d requests were refused for the estimated records of a known flow", s.refusalCount)
		}
		knownissues.ExpectFailure(c.t, err)
	})
}

// The budget is the default for the file system, and the records fit in the store's half of it.
func TestUnforeseenRecordsAreStoredUnderTheDefaultDiskBudget(t *testing.T) {
	runInVirtualTime(t, burstDiskSize, burstDiskSize/10*9, func(c *fullDiskCluster) {
		s, flowCount := newBurstSender(c, 0), 0
		random := rand.New(s.random)
		s.sendTraces(55, 70*time.Second, false, func() int { return random.IntN(64) * 65 })
		s.sendTraces(33, 3*time.Second, false, func() int { flowCount++; return flowCount })
		s.sendTraces(110, 5*time.Second, false, getRepeatedFlow)
		time.Sleep(5 * time.Minute)
		_, err := c.TrySendSpansTo(0, harness.Span{Trace: harness.NewTraceID(s.traceCount + 1), Name: "probe"})
		if err != nil {
			require.ErrorContains(c.t, err, "storing waits for disk space")
		}
		knownissues.ExpectFailure(c.t, err)
	})
}

func TestSmallMatchesAreKeptBesideLargeLogs(t *testing.T) {
	runInVirtualTime(t, 0, burstDiskSize, func(c *fullDiskCluster) {
		s := newBurstSender(c, 0)
		_, err := c.Client.AddKeepRule(c.t.Context(), api.KeepRuleRequest{Name: "payments", Where: `{ name = "pay" }`})
		require.NoError(c.t, err)
		for range 16 {
			s.sendTraces(12, 10*time.Second, true, getRepeatedFlow)
			s.traceCount++
			// A refused match counts in neither Kept nor OverLimit.
			_, _ = c.TrySendSpansTo(0, harness.Span{Trace: harness.NewTraceID(s.traceCount), Name: "pay"})
		}
		list, err := c.Client.ListKeepRules(c.t.Context())
		require.NoError(c.t, err)
		if rule := list.Rules[0]; rule.OverLimit > 0 {
			err = fmt.Errorf("%d matches of one small span are over the limit, and %d are kept", rule.OverLimit, rule.Kept)
		}
		knownissues.ExpectFailure(c.t, err)
	})
}

func TestKeepRuleCausesNoRefusal(t *testing.T) {
	for _, percentPerStep := range []int{6, 9, 11} {
		t.Run(fmt.Sprint(percentPerStep), func(t *testing.T) {
			runInVirtualTime(t, 0, burstDiskSize, func(c *fullDiskCluster) {
				s := newBurstSender(c, 0)
				for step := range 20 {
					if step == 8 {
						s.keepEverything()
					}
					s.sendTraces(percentPerStep, 10*time.Second, true, getRepeatedFlow)
				}
				require.Zero(c.t, s.refusalCount)
				s.requireRecovery()
				list, err := c.Client.ListKeepRules(c.t.Context())
				require.NoError(c.t, err)
				// At the highest load, the logs peak at over 60% of the budget and leave no room for kept traces.
				require.True(c.t, list.Rules[0].Kept > 0 || percentPerStep == 11)
				require.Positive(c.t, list.Rules[0].OverLimit)
			})
		})
	}
}

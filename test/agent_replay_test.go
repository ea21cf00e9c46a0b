//go:build long

package test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/agent"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/simhost"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

var replayAgentCount = flag.Int("replay-agents", 6, "number of agents that spool during a stop of the cluster")

// sendSpreadTraces sends traces of three spans for duration. The first agent has every root, and the others favor low
// indexes, so the backlogs are uneven. Each span waits for up to 2 s, as in an SDK's batch.
func sendSpreadTraces(t *testing.T, agents []*simulatedAgent, duration time.Duration) (traceCount int) {
	random := rand.New(rand.NewPCG(1, 2))
	var requests sync.WaitGroup
	for start := time.Now(); time.Since(start) < duration; traceCount++ {
		for index := range 3 {
			sender := agents[min(index, 1)*random.IntN(1+random.IntN(len(agents)))]
			span := harness.Span{
				Trace: harness.NewTraceID(traceCount), ID: uint64(index + 1), Parent: uint64(index),
				Name: fmt.Sprint("level ", index),
			}
			delay := time.Duration(random.Int64N(int64(2 * time.Second)))
			requests.Go(func() {
				time.Sleep(delay)
				answer, _ := sender.postSpans(span)
				assert.Equal(t, http.StatusOK, answer.StatusCode, answer.Body)
			})
		}
		time.Sleep(2 * time.Second / time.Duration(len(agents)))
	}
	requests.Wait()
	return traceCount
}

func TestTracesThatAgentsSpoolInAnOutageArriveWhole(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := simcluster.New(t, model.Settings{
			Window: 10 * time.Second, Bucket: time.Minute, Lookback: 10 * time.Second, ShardCount: 2,
		})
		c.StartNodes()
		c.WaitUntilReady()
		var agents []*simulatedAgent
		for index := range *replayAgentCount {
			config := agent.Config{SpoolDirectory: "/spool", SpoolSize: 1 << 30}
			agents = append(agents, startAgentOnMachine(t, c, fmt.Sprint("agent", index), config))
		}
		// Without a schedule, this agent would need several windows for its backlog.
		agents[0].machine.SetLink(simhost.Link{Delay: 250 * time.Millisecond})
		var outage sync.WaitGroup
		outage.Go(func() {
			time.Sleep(3 * time.Second)
			c.StopNodes()
			time.Sleep(3 * time.Minute)
			c.StartNodes()
		})
		traceCount := sendSpreadTraces(t, agents, 3*time.Minute+10*time.Second)
		outage.Wait()
		time.Sleep(7 * time.Minute)

		wholeCount := 0
		for _, bucket := range c.WaitUntilSealed(time.Now()) {
			for record, err := range c.Client.ListRepresentatives(t.Context(), bucket.Start, nil) {
				require.NoError(t, err)
				if record.SpanCount == 3 {
					wholeCount += int(record.OccurrenceCount)
				}
			}
		}
		t.Logf("%d of %d traces are whole", wholeCount, traceCount)
		require.GreaterOrEqual(t, wholeCount, traceCount*95/100)
	})
}

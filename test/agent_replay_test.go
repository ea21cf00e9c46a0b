//go:build long

package test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/agent"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/testkit/simhost"
	"flowdedup/test/harness"
	"flowdedup/test/knownissues"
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

// checkSpooledTraces fails unless 95% of the traces around the 3 minutes of runOutage are whole.
func checkSpooledTraces(t *testing.T, runOutage func(c *simcluster.Cluster, agents []*simhost.Machine)) error {
	c := simcluster.New(t, model.Settings{
		Window: 10 * time.Second, Bucket: time.Minute, Lookback: 10 * time.Second, ShardCount: 2,
	})
	c.StartNodes()
	c.WaitUntilReady()
	var agents []*simulatedAgent
	var machines []*simhost.Machine
	for index := range *replayAgentCount {
		agents = append(agents, startSpoolingAgent(t, c, fmt.Sprint("agent", index)))
		machines = append(machines, agents[index].machine)
	}
	// Without a schedule, this agent would need several windows for its backlog.
	agents[0].machine.SetLink(simhost.Link{Delay: 250 * time.Millisecond})
	var outage sync.WaitGroup
	outage.Go(func() {
		time.Sleep(3 * time.Second)
		runOutage(c, machines)
	})
	traceCount := sendSpreadTraces(t, agents, 3*time.Minute+10*time.Second)
	outage.Wait()
	time.Sleep(7 * time.Minute)

	wholeCount := 0
	for _, record := range listAllRecords(t, c) {
		if record.SpanCount == 3 {
			wholeCount += int(record.OccurrenceCount)
		}
	}
	t.Logf("%d of %d traces are whole", wholeCount, traceCount)
	if wholeCount < traceCount*95/100 {
		return fmt.Errorf("%d of %d traces are whole", wholeCount, traceCount)
	}
	return nil
}

func TestTracesThatAgentsSpoolInAnOutageArriveWhole(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, checkSpooledTraces(t, func(c *simcluster.Cluster, _ []*simhost.Machine) {
			c.StopNodes()
			time.Sleep(3 * time.Minute)
			c.StartNodes()
		}))
	})
}

func TestTracesThatAgentsSpoolWhileTheyAreCutOffArriveWhole(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		knownissues.ExpectFailure(t, checkSpooledTraces(t, func(c *simcluster.Cluster, agents []*simhost.Machine) {
			partitionMachines(c, c.Machines, agents)
			time.Sleep(3 * time.Minute)
			c.World.Heal()
			// That is several times the usual traffic of the busiest agent.
			agents[0].SetLink(simhost.Link{BytesPerSecond: 4 << 10, Destinations: c.Machines})
		}))
	})
}

// The outage is several times the lookback. Each source is a flow of its own, and each target a repeat.
func TestLinksThatAnAgentSpoolsInALongOutageAreResolved(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		a := startSpoolingAgent(t, c, "agent")
		c.StopNodes()
		for number := 0; number < 180; number += 2 {
			target := harness.Span{Trace: harness.NewTraceID(number), Name: "publish"}
			answer, _ := a.postSpans(target,
				harness.Span{Trace: harness.NewTraceID(number + 1), Name: fmt.Sprint(number), Links: []model.TraceID{target.Trace}})
			require.Equal(t, http.StatusOK, answer.StatusCode, answer.Body)
			time.Sleep(500 * time.Millisecond)
		}
		c.StartNodes()
		time.Sleep(3 * time.Minute)
		var failure error
		for _, record := range listAllRecords(t, c) {
			if len(record.UnresolvedLinks) > 0 {
				failure = fmt.Errorf("trace %s has an unresolved link", record.TraceID)
			}
		}
		knownissues.ExpectFailure(t, failure)
	})
}

func startSpoolingAgent(t *testing.T, c *simcluster.Cluster, name string) *simulatedAgent {
	return startAgentOnMachine(t, c, name, agent.Config{SpoolDirectory: "/spool", SpoolSize: 1 << 30})
}

func listAllRecords(t *testing.T, c *simcluster.Cluster) (records []*api.Record) {
	for _, bucket := range c.WaitUntilSealed(time.Now()) {
		for record, err := range c.Client.ListRepresentatives(t.Context(), bucket.Start, nil) {
			require.NoError(t, err)
			records = append(records, record)
		}
	}
	return records
}

// Each trace is a flow of its own, whose root ends on another host nine tenths of a window after its child.
func TestReplayKeepsSlowTracesWholeAndMarksThoseThatItTears(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const window, outage = 10 * time.Second, 4 * time.Minute
		c := simcluster.New(t, model.Settings{Window: window, Bucket: time.Minute, Lookback: window, ShardCount: 2})
		c.StartNodes()
		c.WaitUntilReady()
		agents := []*simulatedAgent{startSpoolingAgent(t, c, "first"), startSpoolingAgent(t, c, "second")}
		var tasks sync.WaitGroup
		tasks.Go(func() {
			time.Sleep(window)
			c.StopNodes()
			time.Sleep(outage)
			c.StartNodes()
		})
		traceCount := int((outage + 3*window).Seconds())
		for number := range traceCount {
			tasks.Go(func() {
				for index, sender := range agents {
					tasks.Go(func() {
						answer, _ := sender.postSpans(harness.Span{
							Trace: harness.NewTraceID(number), ID: uint64(2 - index), Parent: uint64(1 - index), Name: fmt.Sprint(number),
						})
						assert.Equal(t, http.StatusOK, answer.StatusCode, answer.Body)
					})
					time.Sleep(window * 9 / 10)
				}
			})
			time.Sleep(time.Second)
		}
		tasks.Wait()
		time.Sleep(2*outage + time.Minute)
		wholeCount, unmarkedCount := 0, 0
		for _, record := range listAllRecords(t, c) {
			require.True(t, record.SpanCount == 2 || record.MayBePartial, "trace %s is torn, and not marked", record.TraceID)
			wholeCount += record.SpanCount / 2
			if !record.MayBePartial {
				unmarkedCount++
			}
		}
		t.Logf("%d of %d traces are whole, and %d are not marked", wholeCount, traceCount, unmarkedCount)
		require.GreaterOrEqual(t, wholeCount, traceCount-int(2*window.Seconds()))
		require.Greater(t, unmarkedCount, traceCount/4)
	})
}

// The second agent is down for three windows in the middle of the first pass, far from the marks of the outage's ends.
func TestTracesThatARestartingAgentTearsInAReplayAreMarked(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const window, outage = 10 * time.Second, 4 * time.Minute
		c := simcluster.New(t, model.Settings{Window: window, Bucket: time.Minute, Lookback: window, ShardCount: 2})
		c.StartNodes()
		c.WaitUntilReady()
		agents := []*simulatedAgent{startSpoolingAgent(t, c, "first"), startSpoolingAgent(t, c, "second")}
		c.StopNodes()
		for number, start := 0, time.Now(); time.Since(start) < outage; number++ {
			for index, sender := range agents {
				answer, _ := sender.postSpans(harness.Span{
					Trace: harness.NewTraceID(number), ID: uint64(index + 1), Parent: uint64(index), Name: fmt.Sprint(number),
				})
				require.Equal(t, http.StatusOK, answer.StatusCode, answer.Body)
			}
			time.Sleep(time.Second)
		}
		c.StartNodes()
		time.Sleep(2 * time.Minute)
		agents[1].stop()
		agents[1].machine.Kill()
		time.Sleep(3 * window)
		agents[1].start()
		time.Sleep(time.Minute)
		var failure error
		for _, record := range listAllRecords(t, c) {
			if record.SpanCount < 2 && !record.MayBePartial {
				failure = fmt.Errorf("trace %s is torn, and not marked", record.TraceID)
			}
		}
		knownissues.ExpectFailure(t, failure)
	})
}

func TestReplayAfterARestoreTakesTwiceTheOutage(t *testing.T) {
	checkReplayAfterRestore(t, 0)
}

func TestReplayAfterARestoreTakesTwiceTheOutageForAgentsThatWereIdle(t *testing.T) {
	checkReplayAfterRestore(t, 10*time.Minute)
}

// checkReplayAfterRestore stops the cluster idleDuration after the last request.
func checkReplayAfterRestore(t *testing.T, idleDuration time.Duration) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		const outage = 30 * time.Second
		agents := []*simulatedAgent{startSpoolingAgent(t, c, "first"), startSpoolingAgent(t, c, "second")}
		var backups []simhost.Snapshot
		for _, machine := range c.Machines {
			backups = append(backups, machine.TakeSnapshot())
		}
		time.Sleep(3 * time.Minute)
		agents[0].postSpan("shop", 0, 0)
		time.Sleep(idleDuration)
		c.StopNodes()
		// An agent that starts in the outage learns its length from the other.
		agents[1].stop()
		agents[1].machine.Kill()
		agents[1].start()
		number := 0
		for start := time.Now(); time.Since(start) < outage; time.Sleep(time.Second) {
			number++
			for index, sender := range agents {
				answer, _ := sender.postSpans(harness.Span{
					Trace: harness.NewTraceID(number), ID: uint64(index + 1), Parent: uint64(index), Name: fmt.Sprint(number),
				})
				require.Equal(t, "true", answer.Header.Get("flowdedup-spooled"))
			}
		}
		for index, backup := range backups {
			c.Machines[index].Crash()
			c.Machines[index].RestoreSnapshot(backup)
			c.Hosts[index] = c.Machines[index].Start()
			c.RestoreDirectory(index, "restored")
		}
		c.StartNodes()
		time.Sleep(2*outage + 45*time.Second)
		records := listAllRecords(t, c)
		require.Len(t, records, number)
		for _, record := range records {
			require.Equal(t, 2, record.SpanCount)
		}
	})
}

func TestSpooledRequestsThatAreTooLargeForTheLinkDelayNoOther(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		a, random := startSpoolingAgent(t, c, "agent"), rand.NewChaCha8([32]byte{})
		a.machine.SetLink(simhost.Link{BytesPerSecond: 400 << 10, Destinations: c.Machines})
		// The first request can be divided, and the others cannot.
		for number, spanCount := range []int{20, 1, 1} {
			spans := make([]harness.Span, spanCount)
			for index := range spans {
				body := make([]byte, 800<<10/spanCount)
				_, _ = random.Read(body)
				spans[index] = harness.Span{
					Trace: harness.NewTraceID(100*number + index + 100), Service: "shop", Name: fmt.Sprint("large ", number, index),
					Attributes: map[string]any{"body": body},
				}
			}
			answer, _ := a.postSpans(spans...)
			require.Equal(t, "true", answer.Header.Get("flowdedup-spooled"))
		}
		time.Sleep(30 * time.Second)
		for number := range 60 {
			answer, _ := a.postSpan("shop", number, 0)
			require.NotEmpty(t, answer.Header.Get("flowdedup-arrival-ms"), answer.Body)
			time.Sleep(time.Second)
		}
		require.Equal(t, 20, strings.Count(strings.Join(listStoredNames(c), ""), "large"))
		answer, err := a.client.Get("http://agent:4318/metrics")
		require.NoError(t, err)
		defer answer.Body.Close()
		require.Contains(t, harness.ReadAnswer(answer).Body, "flowdedup_agent_spool_failed_files 2")
	})
}

func TestServiceThatFillsTheSpoolBlocksNoOtherServiceOfARequest(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		limitService(t, c, "batch")
		a := startSimulatedAgent(t, c, agent.Config{SpoolDirectory: "/spool", SpoolSize: 64 << 10})
		for answer, _ := a.postSpan("batch", 0, 0); answer.StatusCode == http.StatusOK; time.Sleep(time.Second) {
			answer, _ = a.postSpan("batch", 0, 0)
		}
		answer, _ := a.postSpans(harness.Span{Trace: harness.NewTraceID(1), Service: "batch", Name: "limited"},
			harness.Span{Trace: harness.NewTraceID(2), Service: "shop", Name: "healthy"})
		require.Equal(t, http.StatusOK, answer.StatusCode, answer.Body)
		require.Equal(t, []string{"healthy"}, listStoredNames(c))
	})
}

// The live load is a third of the link.
func TestSpoolDrainsOverASlowLinkWhileNewRequestsReachTheCluster(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const window = 10 * time.Second
		c := simcluster.New(t, model.Settings{Window: window, Bucket: time.Minute, Lookback: window, ShardCount: 2})
		c.StartNodes()
		c.WaitUntilReady()
		a, random := startSpoolingAgent(t, c, "agent"), rand.NewChaCha8([32]byte{})
		a.machine.SetLink(simhost.Link{BytesPerSecond: 300 << 10, Destinations: c.Machines})
		partitionMachines(c, c.Machines, []*simhost.Machine{a.machine})
		var requests sync.WaitGroup
		for number := range 300 {
			if number == 120 {
				c.World.Heal()
			}
			body := make([]byte, 50<<10)
			_, _ = random.Read(body)
			requests.Go(func() {
				answer, _ := a.postSpans(harness.Span{
					Trace: harness.NewTraceID(number), Service: fmt.Sprint("shop", number%4), Attributes: map[string]any{"body": body},
				})
				assert.Equal(t, http.StatusOK, answer.StatusCode, answer.Body)
				assert.True(t, number < 150 || answer.Header.Get("flowdedup-spooled") == "", "request %d is spooled", number)
			})
			time.Sleep(500 * time.Millisecond)
		}
		requests.Wait()
		require.Empty(t, a.machine.ListFiles())
	})
}

func TestAgentWithAHungDiskAnswersInTimeAndReturnsToTheCluster(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		a := startSpoolingAgent(t, c, "agent")
		c.StopNodes()
		a.postSpan("shop", 0, 0)
		time.Sleep(time.Second)
		a.machine.SetDiskHung(true)
		for number, expected := range []int{http.StatusGatewayTimeout, http.StatusServiceUnavailable} {
			answer, latency := a.postSpan("shop", 1+number, 0)
			assert.Equal(t, expected, answer.StatusCode, answer.Body)
			assert.Less(t, latency, 10*time.Second)
		}
		c.StartNodes()
		c.WaitUntilReady()
		answer, _ := a.postSpan("shop", 3, 0)
		assert.NotEmpty(t, answer.Header.Get("flowdedup-arrival-ms"), answer.Body)
		a.machine.SetDiskHung(false)
		time.Sleep(2 * time.Minute)
		require.ElementsMatch(t, []string{"0", "1", "3"}, listStoredNames(c))
	})
}

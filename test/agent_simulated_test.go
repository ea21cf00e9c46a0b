//go:build long

package test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/agent"
	"flowdedup/internal/query/api"
	"flowdedup/internal/testkit/simhost"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

// simulatedAgent is an agent on a simulated machine, with a client on another.
type simulatedAgent struct {
	t       *testing.T
	machine *simhost.Machine
	client  *http.Client
	config  agent.Config
	stop    func()
}

func startSimulatedAgent(t *testing.T, c *simcluster.Cluster, config agent.Config) *simulatedAgent {
	return startAgentOnMachine(t, c, "agent", config)
}

func startAgentOnMachine(t *testing.T, c *simcluster.Cluster, name string, config agent.Config) *simulatedAgent {
	config.Endpoints, config.OTLPHTTP = []string{"a:4317"}, name+":4318"
	network := c.World.GetMachine("application of " + name).Start().Network
	a := &simulatedAgent{t: t, machine: c.World.GetMachine(name), config: config}
	a.client = &http.Client{Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return network.Dial(ctx, address)
		},
	}}
	a.start()
	t.Cleanup(func() { a.stop() })
	return a
}

func (a *simulatedAgent) start() {
	ctx, cancel := context.WithCancel(a.t.Context())
	config := a.config
	config.Host = a.machine.Start()
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(a.t, agent.Run(ctx, config)) })
	a.stop = func() {
		cancel()
		running.Wait()
	}
	time.Sleep(5 * time.Second)
}

// postSpan sends a flow of its own for each number, and returns the response with its virtual latency.
func (a *simulatedAgent) postSpan(service string, number, size int) (harness.Answer, time.Duration) {
	return a.postSpans(harness.Span{
		Trace: harness.NewTraceID(number), Service: service, Name: fmt.Sprint(number),
		Attributes: map[string]any{"body": strings.Repeat("x", size)},
	})
}

func (a *simulatedAgent) postSpans(spans ...harness.Span) (harness.Answer, time.Duration) {
	body, _ := new(ptrace.ProtoMarshaler).MarshalTraces(harness.BuildTraces(spans...))
	start := time.Now()
	address := "http://" + a.config.OTLPHTTP + "/v1/traces"
	response, err := a.client.Post(address, "application/x-protobuf", bytes.NewReader(body))
	if err != nil {
		return harness.Answer{Body: err.Error()}, time.Since(start)
	}
	defer response.Body.Close()
	return harness.ReadAnswer(response), time.Since(start)
}

// listStoredNames returns the root span names of all records, once everything so far is sealed.
func listStoredNames(c *simcluster.Cluster) (names []string) {
	for _, bucket := range c.WaitUntilSealed(time.Now()) {
		for name := range c.ReadRecords(bucket) {
			names = append(names, name)
		}
	}
	return names
}

func TestAgentAnswersWithinASecondWhicheverNodeIsCutOff(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		a := startSimulatedAgent(t, c, agent.Config{})
		var requests sync.WaitGroup
		var expected []string
		for _, machine := range c.Machines {
			for index := range 200 {
				if index == 10 {
					c.World.Isolate(machine)
				}
				number := len(expected)
				expected = append(expected, fmt.Sprint(number))
				requests.Go(func() {
					answer, latency := a.postSpan("shop", number, 0)
					assert.Equal(t, http.StatusOK, answer.StatusCode, answer.Body)
					assert.Less(t, latency, time.Second)
				})
				time.Sleep(25 * time.Millisecond)
			}
			requests.Wait()
			c.World.Heal()
			time.Sleep(40 * time.Second)
		}
		// The healed partitions have delivered the abandoned attempts, long after their traces' windows.
		require.ElementsMatch(t, expected, listStoredNames(c))
		stats, err := c.Client.GetStats(t.Context())
		require.NoError(t, err)
		require.Zero(t, stats.SpansLate)
	})
}

func TestFloodOfALimitedServiceDelaysNoOtherServiceOfItsAgent(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		limitService(t, c, "flood")
		a := startSimulatedAgent(t, c, agent.Config{RequestMemory: 4 << 20})
		var requests sync.WaitGroup
		// The flood's retries would need several times the agent's memory.
		for number := range 1000 {
			requests.Go(func() {
				answer, _ := a.postSpan("flood", number, 40<<10)
				assert.Equal(t, http.StatusServiceUnavailable, answer.StatusCode)
				assert.Contains(t, answer.Body, `service "flood" is limited`)
			})
			if number%20 == 0 {
				requests.Go(func() {
					answer, latency := a.postSpan("shop", 1000+number, 40<<10)
					assert.Equal(t, http.StatusOK, answer.StatusCode, answer.Body)
					assert.Less(t, latency, 200*time.Millisecond)
				})
			}
			time.Sleep(10 * time.Millisecond)
		}
		requests.Wait()
	})
}

func TestAgentWithAFullDiskDeliversExactlyWhatItAcknowledged(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		a := startSimulatedAgent(t, c, agent.Config{SpoolDirectory: "/spool", SpoolSize: 1 << 30})
		a.machine.SetDiskCapacity(8 << 10)
		c.StopNodes()
		stoppedAt := time.Now()
		var expected []string
		for number := range 100 {
			answer, _ := a.postSpan("shop", number, number)
			if answer.StatusCode == http.StatusOK {
				expected = append(expected, fmt.Sprint(number))
			} else {
				require.Equal(t, http.StatusServiceUnavailable, answer.StatusCode)
				require.Contains(t, answer.Body, "cannot write to its spool")
			}
		}
		require.InDelta(t, 50, len(expected), 40)
		a.stop()
		a.machine.Crash()
		a.machine.SetDiskCapacity(1)
		a.start()
		c.StartNodes()
		c.WaitUntilReady()
		time.Sleep(10 * time.Second)
		answer, _ := a.postSpan("shop", 100, 0)
		require.NotEmpty(t, answer.Header.Get("flowdedup-arrival-ms"), answer.Body)
		time.Sleep(2 * time.Since(stoppedAt)) // The replay takes twice the time of the outage.
		require.ElementsMatch(t, append(expected, "100"), listStoredNames(c))
	})
}

func TestLimitOfOneServiceChangesNoOutcomeOfTheRequestsMergedWithIt(t *testing.T) {
	checkMergedOutcomes(t, "flood", "flood")
}

func TestLimitOfAServiceWhoseNameTheNodesMaskChangesNoMergedOutcome(t *testing.T) {
	checkMergedOutcomes(t, "worker 4111111111111111", "worker ****************")
}

// checkMergedOutcomes limits the service that the agent knows as sentName, and the nodes as maskedName.
func checkMergedOutcomes(t *testing.T, sentName, maskedName string) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		if sentName != maskedName {
			_, err := c.Client.ChangeConfig(t.Context(), api.ConfigChange{Mask: new(api.MaskCardNumbers)})
			require.NoError(t, err)
		}
		metrics := prometheus.NewRegistry()
		a := startSimulatedAgent(t, c, agent.Config{Metrics: metrics, IsMaskingDisabled: sentName != maskedName})
		var requests sync.WaitGroup
		var acknowledged sync.Map
		for number := range 400 {
			if number == 200 {
				requests.Go(func() { limitService(t, c, maskedName) })
			}
			requests.Go(func() {
				service := []string{sentName, "shop", "search", "cart", "mail"}[number%5]
				answer, _ := a.postSpan(service, number, 0)
				assert.Empty(t, answer.Header.Get("flowdedup-attempts"))
				if service == sentName && answer.StatusCode != http.StatusOK {
					assert.Equal(t, http.StatusServiceUnavailable, answer.StatusCode, answer.Body)
					return
				}
				assert.Equal(t, []any{http.StatusOK, ""}, []any{answer.StatusCode, answer.Body})
				acknowledged.Store(fmt.Sprint(number), true)
			})
			time.Sleep(4 * time.Millisecond)
		}
		requests.Wait()
		var expected []string
		for name := range acknowledged.Range {
			expected = append(expected, name.(string))
		}
		require.InDelta(t, 370, len(expected), 20)
		require.ElementsMatch(t, expected, listStoredNames(c))
		families, err := metrics.Gather()
		require.NoError(t, err)
		index := slices.IndexFunc(families, func(family *dto.MetricFamily) bool {
			return family.GetName() == "flowdedup_agent_merged_requests_total"
		})
		require.Greater(t, families[index].GetMetric()[0].GetCounter().GetValue(), 100.0)
	})
}

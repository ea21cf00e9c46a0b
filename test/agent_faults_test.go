//go:build long

package test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/testkit/loadgen"
	"flowdedup/internal/testkit/verify"
	"flowdedup/test/harness"
)

// agentLoad is verified traffic that reaches a cluster only through agents.
type agentLoad struct {
	*harness.Load
	t      *testing.T
	agents []*harness.Agent
}

// startAgentLoad gives each agent the address of one node, so that it must learn the others.
func startAgentLoad(t *testing.T, cluster *harness.Cluster, getFlags func() []string) *agentLoad {
	load := &agentLoad{t: t}
	var endpoints []string
	for _, node := range cluster.Nodes {
		agent := harness.StartAgent(t, append(getFlags(), "--endpoint="+node.OTLPGRPC)...)
		agent.WaitForMetric(2, "connection")
		load.agents, endpoints = append(load.agents, agent), append(endpoints, agent.OTLPGRPC)
	}
	load.Load = cluster.StartLoad(func(config *loadgen.Config, _ *verify.Config) {
		config.Endpoints, config.BatchSize = endpoints, 16
	})
	return load
}

// waitForAgents waits until each of agents has acknowledged several more requests.
func (l *agentLoad) waitForAgents(agents ...*harness.Agent) {
	l.t.Helper()
	before := l.GetSummary().Endpoints
	harness.WaitUntil(l.t, func(context.Context) error {
		for index, summary := range l.GetSummary().Endpoints {
			count := summary.Attempts.Acknowledged - before[index].Attempts.Acknowledged
			if slices.Contains(agents, l.agents[index]) && count < 40 {
				return fmt.Errorf("agent %d acknowledges no requests: %s", index, summary.LastError)
			}
		}
		return nil
	})
}

func (l *agentLoad) requireNoClientError() {
	l.t.Helper()
	for _, summary := range l.GetSummary().Endpoints {
		require.Empty(l.t, summary.LastError)
	}
}

func TestTrafficThroughAgentsSurvivesFaultsOfNodesAndAgents(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{NodeCount: 4, IsCPUIntensive: true})
	load := startAgentLoad(t, cluster, func() []string { return nil })
	agents, nodes := load.agents, cluster.Nodes

	for index, fault := range []func(*harness.Node){(*harness.Node).Pause, (*harness.Node).Kill, (*harness.Node).Stop} {
		node := nodes[index]
		fault(node)
		load.waitForAgents(agents...)
		for _, agent := range agents {
			agent.WaitForMetric(0, "connection", fmt.Sprintf("node=%q", node.ID))
		}
		if node.IsRunning() {
			node.Resume()
		} else {
			node.Start()
		}
		node.WaitUntilReady()
		load.waitForAgents(agents...)
	}
	load.requireNoClientError()

	agents[0].Kill()
	agents[1].Pause()
	agents[2].Stop()
	nodes[3].Kill()
	agents[0].Start()
	agents[2].Start()
	load.waitForAgents(agents[0], agents[2], agents[3])
	agents[1].Resume()
	nodes[3].Start()
	load.waitForAgents(agents...)
	nodes[3].WaitUntilReady()
	load.VerifyHistory()
}

func TestTrafficThroughSpoolsSurvivesAStopOfTheCluster(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{IsCPUIntensive: true})
	load := startAgentLoad(t, cluster, func() []string { return []string{"--spool-directory=" + t.TempDir()} })
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	load.waitForAgents(load.agents...)
	require.Positive(t, load.agents[0].GetMetric("spool_files"))
	load.agents[0].Kill()
	load.agents[0].Start()
	cluster.StartNodes()
	for _, agent := range load.agents {
		agent.WaitForMetric(0, "spool_files")
	}
	load.waitForAgents(load.agents...)
	load.VerifyHistory()
}

// Each request is a flow of its own, so each acknowledged one must be stored.
func TestSpoolLosesNothingThroughRepeatedKillsAndAStopOfTheCluster(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	start, directory := cluster.WaitUntilTime(time.Now()), t.TempDir()
	flags := []string{"--endpoint=" + cluster.Nodes[0].OTLPGRPC, "--spool-directory=" + directory}
	agent := harness.StartAgent(t, flags...)
	second := harness.TryCommand(t, append([]string{"agent", "--otlp-grpc=", "--otlp-http=127.0.0.1:0"}, flags...)...)
	require.Contains(t, second.Stderr, "which another agent may be using")
	for _, node := range cluster.Nodes {
		node.Stop()
	}

	var acknowledged sync.Map
	var senders sync.WaitGroup
	ctx, stopSenders := context.WithCancel(t.Context())
	for sender := range 4 {
		senders.Go(func() {
			for number := sender; loadgen.SleepContext(ctx, 10*time.Millisecond) == nil; number += 4 {
				span := harness.Span{Trace: harness.NewTraceID(number), Service: fmt.Sprint("s", sender), Name: fmt.Sprint(number)}
				if answer := agent.PostJSON(harness.BuildTraces(span)); answer.StatusCode == http.StatusOK {
					acknowledged.Store(span.Trace, answer.Header.Get("flowdedup-spooled"))
				}
			}
		})
	}
	for range 3 {
		harness.WaitUntil(t, func(context.Context) error {
			if count := agent.GetMetric("spool_added_total"); count < 40 {
				return fmt.Errorf("the agent has spooled %v requests", count)
			}
			return nil
		})
		agent.Kill()
		agent.Start()
		agent.Kill()
		agent.Start()
	}
	stopSenders()
	senders.Wait()
	cluster.StartNodes()
	agent.Kill()
	agent.Start()
	agent.WaitForMetric(0, "spool_files")

	spooledCount := 0
	records := cluster.ReadSealedRecords(start, cluster.WaitUntilTime(time.Now()))
	for _, record := range records {
		if header, _ := acknowledged.LoadAndDelete(record.TraceID); header == "true" {
			spooledCount++
		}
	}
	for traceID := range acknowledged.Range {
		t.Errorf("the acknowledged trace %s is not stored", traceID)
	}
	require.Greater(t, spooledCount, 100)
}

func TestTrafficThroughAgentsSurvivesAnUpgradeFromVersion5(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Executable: harness.Version5Release.BuildBinary(t), IsCPUIntensive: true})
	// These nodes name no others.
	var endpoints []string
	for _, node := range cluster.Nodes {
		endpoints = append(endpoints, "--endpoint="+node.OTLPGRPC)
	}
	load := startAgentLoad(t, cluster, func() []string { return slices.Clone(endpoints) })
	paused := load.agents[0].FindPrimary(cluster)
	paused.Pause()
	load.waitForAgents(load.agents...)
	paused.Resume()
	paused.WaitUntilReady()
	for _, node := range cluster.Nodes {
		load.waitForAgents(load.agents...)
		require.Zero(t, sumIngestMetric(cluster, "frames_total"))
		node.Stop()
		node.Argv[0] = harness.GetBinary(t)
		node.Start()
		node.WaitUntilReady()
	}
	harness.WaitUntil(t, func(context.Context) error {
		if count := sumIngestMetric(cluster, "frames_total"); count < 40 {
			return fmt.Errorf("the upgraded nodes have received %v frames", count)
		}
		return nil
	})
	load.waitForAgents(load.agents...)
	load.requireNoClientError()
	load.VerifyHistory()
}

func TestEachReleaseReplaysTheSpoolOfTheOther(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	start, directory := cluster.WaitUntilTime(time.Now()), "--spool-directory="+t.TempDir()
	binaries := []string{harness.PreviousRelease.BuildBinary(t), harness.GetBinary(t)}
	restartAgent := func(agent *harness.Agent, binary string, flags ...string) {
		agent.Stop()
		agent.Argv = append(append([]string{binary}, agent.Argv[1:]...), flags...)
		agent.Start()
	}
	for index, writer := range binaries {
		agent := harness.StartAgent(t, directory, fmt.Sprint("--endpoint=127.0.0.1:", harness.ReservePorts(t, 1)))
		restartAgent(agent, writer)
		answer := agent.PostJSON(buildServiceTraces(2*index, fmt.Sprint("shop", index), fmt.Sprint("bank", index)))
		require.Equal(t, "true", answer.Header.Get("flowdedup-spooled"))
		restartAgent(agent, binaries[1-index], "--endpoint="+cluster.Nodes[0].OTLPGRPC)
		agent.WaitForMetric(0, "spool_files")
		agent.Stop()
	}
	var services []string
	for _, record := range cluster.ReadSealedRecords(start, cluster.WaitUntilTime(time.Now())) {
		services = append(services, record.RootService)
	}
	require.ElementsMatch(t, []string{"shop0", "bank0", "shop1", "bank1"}, services)
}

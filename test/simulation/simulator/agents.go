//go:build simulation

package main

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"time"

	"flowdedup/internal/agent"
	"flowdedup/internal/otlp/mask"
	"flowdedup/internal/testkit/loadgen"
	"flowdedup/internal/testkit/simhost"
	"flowdedup/internal/testkit/verify"
)

const (
	agentCount     = 3
	spoolDirectory = "/spool"
	// maxFailoverLatency bounds a request to a working agent while one node has failed: the time after which the agent
	// repeats a request, plus maxHealthyLatency for the repeat.
	maxFailoverLatency = 500*time.Millisecond + maxHealthyLatency
	// spoolTimeout covers the replay of an outage of maxFaultDuration at half speed.
	spoolTimeout = progressTimeout + 2*maxFaultDuration
)

// agentScenario has the parameters of a run whose clients send through agents.
type agentScenario struct {
	HasSpools bool
	// HasFaults adds faults of the agents to those of the nodes. With HasPauses, an agent can send a request long after
	// its client has given up, so the deadline of an attempt cannot be checked.
	HasFaults, HasPauses bool
}

// agentHost is a machine with an agent.
type agentHost struct {
	*simhost.Machine
	cluster *cluster
	config  agent.Config
	// processID is zero while no agent runs.
	processID    uint16
	stop         func()
	isPaused     bool
	hasFault     bool
	lastFaultEnd time.Time
}

// runAgents adds agents, reads by ID and pins to the mixed schedule.
func runAgents(_ uint64, logger *slog.Logger) {
	parameters := drawScenario()
	parameters.Agents = &agentScenario{HasSpools: rand.N(2) == 0, HasFaults: rand.N(3) != 0}
	parameters.Agents.HasPauses = parameters.Agents.HasFaults && rand.N(3) == 0
	logger.Info("agents", "scenario", fmt.Sprintf("%+v", *parameters.Agents))
	runScenario(parameters, func(c *cluster) {
		var injectors sync.WaitGroup
		if c.Agents.HasFaults {
			injectors.Go(c.injectAgentFaults)
		}
		c.injectFaults()
		injectors.Wait()
	}, logger)
}

// startAgents makes load send through new agents.
func (c *cluster) startAgents(load *loadgen.Config, verification *verify.Config) {
	var endpoints []string
	for _, s := range c.servers {
		endpoints = append(endpoints, s.addresses.OTLPGRPC)
	}
	load.Endpoints, load.WrapSender = nil, c.wrapAgentSender
	for index := range agentCount {
		name := fmt.Sprint("a", index)
		added := &agentHost{Machine: c.world.GetMachine(name), cluster: c, config: agent.Config{
			Endpoints: endpoints, Zone: fmt.Sprint("zone", index%c.ZoneCount), OTLPGRPC: name + ":1", OTLPHTTP: name + ":2",
			SpoolSize: 1 << 30, Logger: c.logger.With("on", name),
		}}
		if c.Agents.HasSpools {
			added.config.SpoolDirectory = spoolDirectory
		}
		added.SetSyncLatency(c.SyncLatency)
		added.startAgent()
		c.agents = append(c.agents, added)
		load.Endpoints = append(load.Endpoints, map[string]string{
			loadgen.ProtocolGRPC: added.config.OTLPGRPC, loadgen.ProtocolHTTP: added.config.OTLPHTTP,
		}[load.Protocol])
	}
	time.Sleep(3 * time.Second) // The agents connect to their standbys.
	verification.HasPins = true
	if !c.Agents.HasPauses {
		verification.MaxSaveDelay = c.Settings.Window / 2
	}
	if c.Agents.HasSpools {
		verification.WaitForSpools = func() { waitUntil(spoolTimeout, c.checkSpoolsAreEmpty) }
	}
}

func (a *agentHost) startAgent() {
	a.cluster.lastProcessID++
	ctx, cancel := context.WithCancel(context.Background())
	id, config, exited := a.cluster.lastProcessID, a.config, make(chan struct{})
	config.Host = a.Start()
	a.processID, a.stop = id, func() {
		cancel()
		<-exited
		a.killAgent()
	}
	go func() {
		enterProcess(id)
		err := agent.Run(ctx, config)
		if err != nil || ctx.Err() == nil {
			failRun("agent %s exited: %v", a, err)
		}
		close(exited)
	}()
}

func (a *agentHost) killAgent() {
	setProcessStopped(a.processID, true)
	a.processID = 0
	a.Kill()
}

func (c *cluster) checkSpoolsAreEmpty() error {
	for _, a := range c.agents {
		if a.hasFault {
			return fmt.Errorf("%s has a fault", a)
		}
		for _, file := range a.ListFiles() {
			if !strings.HasSuffix(file.Path, "/LOCK") {
				return fmt.Errorf("%s has not replayed %s", a, file.Path)
			}
		}
	}
	return nil
}

// wrapAgentSender is wrapSender for agents.
func (c *cluster) wrapAgentSender(sender loadgen.Sender) loadgen.Sender {
	masker := mask.New(mask.Config{})
	return loadgen.SenderFunc(func(ctx context.Context, connection int, body []byte) loadgen.Response {
		target, startTime := c.agents[connection%len(c.agents)], time.Now()
		if target.processID == 0 || target.isPaused {
			return loadgen.Response{Outcome: loadgen.OutcomeNotSent, Err: syscall.EHOSTUNREACH}
		}
		c.announceRequest()
		response := sender.Send(ctx, connection, body)
		latency := time.Since(startTime)
		c.logger.Debug("attempt", "target", target, "arrival", response.ArrivalMs, "latency", latency,
			"attempts", response.AttemptCount, "is_spooled", response.IsSpooled, "error", response.Err)
		isSaved := response.Outcome == loadgen.OutcomeAcknowledged && !response.IsSpooled
		isHealthy := !target.hasFault && target.lastFaultEnd.Add(2*requestTimeout).Before(startTime)
		if (!isSaved || latency > maxFailoverLatency) && isHealthy && !c.hasSeveralFaults(startTime) {
			failRun("failover: a request to the working agent %s took %s: %+v", target, latency, response)
		}
		if isSaved {
			masked, _ := masker.MaskRequest(decompressBody(body)) // The agent has accepted the request.
			c.checkDurability(target.String(), masked, response, latency)
		}
		return response
	})
}

// injectAgentFaults has one fault at a time, for loadDuration. An agent's disk keeps its synced data.
func (c *cluster) injectAgentFaults() {
	faults := []struct {
		name   string
		inject func(*agentHost)
	}{
		{"kill", func(a *agentHost) { a.restartAgent(a.killAgent) }},
		{"power loss", func(a *agentHost) { a.restartAgent(a.cutPower) }},
		{"graceful restart", func(a *agentHost) { a.restartAgent(a.stop) }},
		{"connection reset", func(a *agentHost) { a.ResetConnections() }},
		{"partition", func(a *agentHost) { a.runDuringPartition(sleepDuringFault) }},
		{"partition and power loss", injectSpoolingPowerLoss},
		{"pause", injectAgentPause},
	}
	if !c.Agents.HasPauses {
		faults = faults[:len(faults)-1]
	}
	for endTime := time.Now().Add(loadDuration); ; {
		time.Sleep(rand.N(8 * time.Second))
		c.waitForRequestInFlight()
		if time.Now().After(endTime) {
			return
		}
		selected, target := drawElement(faults...), drawElement(c.agents...)
		c.logger.Info("FAULT starts", "kind", selected.name, "target", target)
		target.hasFault = true
		selected.inject(target)
		target.hasFault, target.lastFaultEnd = false, time.Now()
		c.logger.Info("FAULT ends", "kind", selected.name, "target", target)
	}
}

func (a *agentHost) cutPower() {
	a.killAgent()
	a.Crash()
}

func (a *agentHost) restartAgent(stop func()) {
	stop()
	sleepDuringFault()
	a.startAgent()
}

// runDuringPartition blocks one or both directions between a and all servers, or about half of them, until run returns.
func (a *agentHost) runDuringPartition(run func()) {
	world, probability := a.cluster.world, drawElement(1, 1, 0.5)
	directions := drawElement([2]bool{true, true}, [2]bool{true, false}, [2]bool{false, true})
	for _, s := range a.cluster.servers {
		isAffected := rand.Float64() < probability
		for index, route := range [][2]*simhost.Machine{{a.Machine, s.Machine}, {s.Machine, a.Machine}} {
			if directions[index] && isAffected {
				world.PartitionOneWay(route[0], route[1])
				defer world.HealOneWay(route[0], route[1])
			}
		}
	}
	run()
}

// injectSpoolingPowerLoss cuts the power while the spool has requests that exist nowhere else.
func injectSpoolingPowerLoss(a *agentHost) {
	a.runDuringPartition(func() {
		time.Sleep(drawDuration(2*time.Second, 6*time.Second))
		a.cutPower()
	})
	a.restartAgent(func() {})
}

func injectAgentPause(a *agentHost) {
	a.isPaused = true
	setProcessStopped(a.processID, true)
	sleepDuringFault()
	a.isPaused = false
	setProcessStopped(a.processID, false)
}

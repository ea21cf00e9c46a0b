//go:build simulation

package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"regexp"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/node"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/testkit/loadgen"
	"flowdedup/internal/testkit/simhost"
)

const (
	dataDirectory   = "/data"
	streamDirectory = dataDirectory + "/streams/"
	apiTimeout      = 15 * time.Second
)

// cluster is the simulated system. It needs no lock, because a goroutine runs until it blocks.
type cluster struct {
	scenario
	logger        *slog.Logger
	world         *simhost.World
	clientNetwork host.Network
	servers       []*server
	agents        []*agentHost
	lastProcessID uint16
	processors    map[uint16]*processor

	// unreliable is the only server whose disk may currently lose synced data.
	unreliable *server
	// isResizing is true during a change of the membership.
	isResizing bool
	// mayReportLoss is true once a disk has lost data while other faults were possible. It may have held
	// the only copy of a request that was never acknowledged, which the cluster cannot know.
	mayReportLoss bool
	// requestStarts receives a value when a request is sent, if a goroutine is waiting.
	requestStarts chan struct{}
}

// server is a machine with a service manager that restarts its node after a failure.
type server struct {
	*simhost.Machine
	cluster   *cluster
	id        model.NodeID
	zone      string
	addresses node.Addresses
	client    *api.Client
	// process is nil while no node runs.
	process *process

	// hasFault is true during a fault, which then has the exclusive right to stop and start the node.
	hasFault     bool
	lastFaultEnd time.Time
	// lastDataLoss is when the disk last lost or damaged synced data.
	lastDataLoss time.Time
	// damagedPaths lists the files with a flipped bit. lastDamageTime is when one of them last existed.
	damagedPaths   []string
	lastDamageTime time.Time
	// lastRepairStart is when the node last started after it had stopped for damage.
	lastRepairStart time.Time
	// hasDiskFault and isDamaged permit the node to exit with an error.
	hasDiskFault, isDamaged bool
	// isRetired is true once the server is being removed from the cluster.
	isRetired   bool
	isDestroyed bool
}

type process struct {
	*node.Node
	id        uint16
	cancel    context.CancelFunc
	exited    chan struct{}
	startTime time.Time
	// mayFail is true if a disk operation of the process may have failed.
	mayFail  bool
	isPaused bool
}

func startCluster(parameters scenario, logger *slog.Logger) *cluster {
	c := &cluster{scenario: parameters, logger: logger, world: simhost.NewWorld(rand.Uint64())}
	c.requestStarts = make(chan struct{})
	c.world.SetNetworkLatency(c.NetworkLatency)
	c.clientNetwork = c.world.GetMachine("client").Start().Network
	c.processors, reportWork = map[uint16]*processor{}, c.runWork
	setPanicHandler(c.handlePanic)
	for index := range c.NodeCount {
		added := c.addServer()
		if index == 0 {
			go func() {
				if err := added.client.CreateCluster(context.Background(), nil); err != nil {
					failRun("cannot create the cluster: %v", err)
				}
			}()
		}
		time.Sleep(rand.N(min(100*time.Millisecond, 5*time.Second/time.Duration(c.NodeCount))))
	}
	c.unreliable = drawElement(c.servers...)
	return c
}

func (c *cluster) addServer() *server {
	name := fmt.Sprint("n", len(c.servers))
	added := &server{
		Machine: c.world.GetMachine(name), cluster: c, id: model.NodeID(name),
		zone:      fmt.Sprint("zone", len(c.servers)%c.ZoneCount),
		addresses: node.Addresses{OTLPGRPC: name + ":1", OTLPHTTP: name + ":2", API: name + ":3", Peer: name + ":4"},
	}
	added.client = api.NewClient(added.addresses.API)
	added.client.HTTPClient = &http.Client{Timeout: apiTimeout, Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return c.dialServer(ctx, address)
		},
	}}
	added.SetSyncLatency(c.SyncLatency)
	c.servers = append(c.servers, added)
	added.startNode()
	return added
}

// listMembers returns the servers that are not retired.
func (c *cluster) listMembers() []*server {
	return slices.DeleteFunc(slices.Clone(c.servers), func(s *server) bool { return s.isRetired })
}

func (s *server) getOTLPAddress(protocol string) string {
	if protocol == loadgen.ProtocolGRPC {
		return s.addresses.OTLPGRPC
	}
	return s.addresses.OTLPHTTP
}

// startNode starts a process unless one is running or the server is destroyed.
func (s *server) startNode() {
	if s.process != nil || s.isDestroyed {
		return
	}
	c := s.cluster
	c.lastProcessID++
	ctx, cancel := context.WithCancel(context.Background())
	started := &process{id: c.lastProcessID, cancel: cancel, exited: make(chan struct{}), mayFail: s.hasDiskFault}
	started.Node = node.New(node.Config{
		Host: s.startHost(), ID: s.id, Directory: dataDirectory, Machine: string(s.id), Zone: s.zone, Listen: s.addresses,
		Seeds: []string{"n0:4", "n1:4", "n2:4"}, Settings: c.Settings, ExpectedNodeCount: c.NodeCount,
		MaxSiblingCount: &c.MaxSiblingCount, DurationThresholds: c.DurationThresholds,
		Limits: model.Limits{Retention: c.Retention}, ArchiveRetention: c.ArchiveRetention,

		MemoryBudget: 1 << 30, DiskBudget: 1 << 34, IsInsecure: true, Gate: c.startProcessor(started.id),
		Logger: slog.New(rowFileChecker{c.logger.Handler(), s}).With("on", s.id), Metrics: prometheus.NewRegistry(),
	})
	s.process, started.startTime = started, time.Now()
	go pprof.Do(ctx, pprof.Labels("process", fmt.Sprint(s.id, "/", started.id)), func(ctx context.Context) {
		enterProcess(started.id)
		started.Logger.Info("process started", "process", started.id)
		err := started.Run(ctx)
		enterProcess(0)
		s.handleExit(started, err, ctx.Err() != nil)
	})
}

func (s *server) handleExit(exited *process, err error, isRequested bool) {
	exited.Logger.Info("process exited", "error", err)
	if isExpected := isRequested && err == nil || s.isCausedByFault(exited, err); !isExpected {
		failRun("node %s exited with an error that no fault explains: %v", s.id, err)
	}
	s.killNode()
	if !isRequested {
		time.Sleep(drawDuration(500*time.Millisecond, 2*time.Second))
		for s.hasFault && !s.hasDiskFault {
			time.Sleep(time.Second)
		}
		if pebble.IsCorruptionError(err) {
			s.lastRepairStart = time.Now()
		}
		s.startNode()
	}
}

// isCausedByFault reports whether err, with which exited has ended, names a fault that s had.
func (s *server) isCausedByFault(exited *process, err error) bool {
	isDiskError := errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, errPebblePanic)
	hadDamage := s.hasDamagedFile() || s.lastDamageTime.After(exited.startTime)
	return exited.mayFail && isDiskError || hadDamage && pebble.IsCorruptionError(err) ||
		s.isRetired && errors.Is(err, state.ErrRemoved)
}

var errPebblePanic = errors.New("panic in pebble")

// handlePanic ends only the process if Pebble has raised the panic, which is how it reports some disk
// errors. Without a disk fault, handleExit then fails the run.
func (c *cluster) handlePanic(processID uint16) {
	match := regexp.MustCompile(`\npanic\(.*\n.*\ngithub.com/cockroachdb/pebble(.*)\(`).FindSubmatch(debug.Stack())
	for _, s := range c.servers {
		if s.process != nil && s.process.id == processID && match != nil {
			enterProcess(0)
			s.handleExit(s.process, fmt.Errorf("%w%s", errPebblePanic, match[1]), false)
			select {}
		}
	}
}

// killNode is SIGKILL: no goroutine of the process runs again.
func (s *server) killNode() {
	s.discardProcess()
	s.Kill()
}

func (s *server) cutPower() {
	s.discardProcess()
	s.Crash()
}

// stopNode is SIGTERM. It waits until the process has exited.
func (s *server) stopNode() {
	if running := s.process; running != nil {
		running.cancel()
		<-running.exited
	}
}

// recordDataLoss must be called when the disk loses or damages synced data.
func (s *server) recordDataLoss() {
	s.lastDataLoss = time.Now()
	s.cluster.mayReportLoss = s.cluster.mayReportLoss || s.cluster.ConcurrentFaultCount > 1 || s.isDamaged
}

func (s *server) discardProcess() {
	if s.process != nil {
		setProcessStopped(s.process.id, true)
		close(s.process.exited)
		s.process = nil
	}
}

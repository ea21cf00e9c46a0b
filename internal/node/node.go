// Package node wires the pipeline's packages into one server, on a real or a simulated host.Host.
//
// A node starts in two phases. The peer transport, Raft, metadata and the API start at once, so that
// status and declare-lost work without a quorum. The rest starts once the node has joined. Shutdown
// runs in reverse: receivers answer their requests, then streams are sealed, then Raft stops.
package node

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync/atomic"

	"flowdedup/internal/cluster/bootstrap"
	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/readbudget"
	"flowdedup/internal/query"
	"flowdedup/internal/query/admin"
	"flowdedup/internal/query/analysis"
	"flowdedup/internal/query/jaeger"
	"flowdedup/internal/query/metrics"
	"flowdedup/internal/query/records"
	"flowdedup/internal/query/search"
	"flowdedup/internal/query/tempo"
)

// Node is one process of a cluster member.
type Node struct {
	Config
	supervisor

	process   model.Process
	disk      *diskMonitor
	transport *transport.Transport
	consensus *consensus.Service
	storeDisk *host.MeteredDisk
	metadata  *metadata.Service
	queries   *query.Handler
	reads     readbudget.Budget
	// pipeline is nil until the node has joined the cluster.
	pipeline   atomic.Pointer[pipeline]
	isStopping atomic.Bool
	// hasPassedRollout is set by checkRollout, and never cleared.
	hasPassedRollout atomic.Bool
}

// New returns a node that Run starts.
func New(config Config) *Node { return &Node{Config: config} }

// GetView returns the node's view of the metadata, or nil until the node has joined the cluster.
func (n *Node) GetView() state.View {
	if n.pipeline.Load() == nil {
		return nil
	}
	return n.metadata
}

// Run operates the node until ctx ends or a component fails. It returns nil after a graceful
// shutdown, and must be called at most once.
func (n *Node) Run(ctx context.Context) error {
	storeID, lock, err := openDataDirectory(n.Host.Disk, n.Directory, n.ID, n.Logger)
	if err != nil {
		return err
	}
	defer lock.Close()
	return n.resendOrphansAtExit(ctx, n.runComponents(ctx, storeID))
}

func (n *Node) runComponents(ctx context.Context, storeID uint64) error {
	n.process = model.Process{Node: n.ID, StoreID: storeID, RunID: rand.Uint64()}
	peerListener, apiListener, err := n.openListeners(n.getPeerNetwork(), n.Listen.Peer, n.Listen.API)
	if err != nil {
		return err
	}
	defer apiListener.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n.requestStop = cancel

	err = n.startControlPlane(ctx, peerListener, apiListener)
	if err == nil && n.metadata.WaitUntilJoined(ctx) == nil {
		err = n.startPipeline(ctx)
	}
	if err == nil {
		<-ctx.Done()
	}
	n.isStopping.Store(true)
	n.Logger.Info("shutting down")
	return errors.Join(err, n.stopComponents())
}

func (n *Node) startControlPlane(ctx context.Context, peerListener, apiListener net.Listener) (err error) {
	self := state.Member{
		Process: n.process, Machine: n.Machine, Zone: n.Zone,
		Address:    n.getAdvertisedAddress(n.Listen.Peer),
		APIAddress: n.getAdvertisedAddress(n.Listen.API),
	}
	n.Logger.Info("starting", "peer", self.Address, "api", self.APIAddress, "directory", n.Directory,
		"memory_budget", n.MemoryBudget, "disk_budget", n.DiskBudget)
	if n.Guard != nil {
		n.startComponent("credentials", n.Guard.Run)
	}
	n.startTransport(peerListener)
	n.disk = newDiskMonitor(&n.Config)
	// Raft and the metadata cannot continue after a failed write. Streams and assembly can.
	waitingHost := n.Host
	waitingHost.Disk = host.NewSpaceWaitingDisk(ctx, n.Host.Disk, n.Logger)
	n.storeDisk = &host.MeteredDisk{FS: n.Host.Disk} // A wait for space is no latency.
	storeHost := n.Host
	storeHost.Disk = host.NewSpaceWaitingDisk(ctx, n.storeDisk, n.Logger)
	if n.consensus, err = consensus.New(consensus.Config{
		Host: storeHost, Directory: n.getPath("raft"), Process: n.process, Address: self.Address,
		MemoryBudget: n.MemoryBudget / storeMemoryDivisor, DiskBudget: n.disk.getMaxSize(), Gate: n.Gate,
		Transport: n.transport, Logger: n.Logger, Metrics: n.Metrics,
	}); err != nil {
		return err
	}
	n.startComponent("consensus", n.consensus.Run)
	n.startComponent("store probes", n.probeSlowStore)
	if n.metadata, err = metadata.New(bootstrap.Config{
		Host: waitingHost, Directory: n.Directory, Self: self, Seeds: n.Seeds,
		Settings: n.Settings, Limits: n.Limits, TagKeys: n.TagKeys, ExpectedNodeCount: n.ExpectedNodeCount,
		MaxSiblingCount: n.MaxSiblingCount, DurationThresholds: n.DurationThresholds, NonWaitingDisk: n.Host.Disk,
		Consensus: n.consensus, Transport: n.transport, Logger: n.Logger, Metrics: n.Metrics,
	}); err != nil {
		return err
	}
	n.startComponent("metadata", n.metadata.Run)
	n.startComponent("format version", n.followFormatVersion)
	n.registerMetrics()

	n.reads = readbudget.New(n.MemoryBudget/readMemoryDivisor, n.Metrics)
	n.queries = query.New(query.Config{
		Metadata: n.metadata, Budget: n.reads, Gate: n.Gate, Logger: n.Logger, Metrics: n.Metrics,
		Audit: n.newAuditLog(),
	})
	records.RegisterRoutes(n.queries)
	analysis.RegisterRoutes(n.queries)
	search.RegisterRoutes(n.queries)
	metrics.RegisterRoutes(n.queries, n.metadata.Bootstrap.GetIncarnationID)
	jaeger.RegisterRoutes(n.queries)
	tempo.RegisterRoutes(n.queries)
	admin.RegisterRoutes(n.queries, admin.Config{
		Node: n.ID, Metadata: n.metadata, Commands: n.metadata.Admin, Bootstrap: n.metadata.Bootstrap,
		Transport: n.transport, GetDiskShortage: n.disk.getShortage, GetDiskReport: n.getDiskReport,
	})
	n.startComponent("API", func(ctx context.Context) error { return n.serveAPI(ctx, apiListener) })
	return nil
}

func (n *Node) startTransport(listener net.Listener) {
	n.transport = transport.New(n.getPeerNetwork(), n.Logger)
	n.transport.SetGate(n.Gate)
	n.transport.SetOwnNode(n.ID)
	n.transport.SetOwnAddress(n.getAdvertisedAddress(n.Listen.Peer))
	n.startComponent("transport", func(ctx context.Context) error {
		context.AfterFunc(ctx, n.transport.Close)
		n.transport.Serve(listener)
		return nil
	})
}

func (n *Node) getPath(name string) string { return n.Host.Disk.PathJoin(n.Directory, name) }

func (n *Node) getAdvertisedAddress(listenAddress string) string {
	hostName, port, _ := net.SplitHostPort(listenAddress) // Listen has accepted the address.
	return net.JoinHostPort(cmp.Or(n.AdvertiseHost, hostName), port)
}

// openListeners listens on both addresses or on neither.
func (n *Node) openListeners(
	firstNetwork host.Network, firstAddress, secondAddress string,
) (first, second net.Listener, err error) {
	if first, err = firstNetwork.Listen(firstAddress); err != nil {
		return nil, nil, err
	}
	if second, err = n.Host.Network.Listen(secondAddress); err != nil {
		return nil, nil, errors.Join(err, first.Close())
	}
	return first, second, nil
}

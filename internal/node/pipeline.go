package node

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"flowdedup/internal/archive"
	"flowdedup/internal/assembly"
	"flowdedup/internal/cluster/clock"
	"flowdedup/internal/cluster/refusals"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/ingest"
	"flowdedup/internal/ingest/usage"
	"flowdedup/internal/otlp/frame"
	"flowdedup/internal/otlp/mask"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/metric"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/export"
	"flowdedup/internal/store/archivelink"
	"flowdedup/internal/store/eraser"
	"flowdedup/internal/store/exemplar"
	"flowdedup/internal/store/materialize"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/store/rejected"
	"flowdedup/internal/store/search"
	"flowdedup/internal/stream"
	"flowdedup/internal/stream/orphan"
)

// Shares of the budgets. The remaining memory is for Raft, caches and garbage between collections.
const (
	assemblyMemoryDivisor   = 2
	ingestMemoryDivisor     = 8
	readMemoryDivisor       = 8
	fetchMemoryDivisor      = 16
	extractionMemoryDivisor = 16
	templateMemoryDivisor   = 16
	summaryMemoryDivisor    = 16
	storeMemoryDivisor      = 24
	shapeMemoryDivisor      = 16
	filterMemoryDivisor     = 32
	frameMemoryDivisor      = 32
	usageMemoryDivisor      = 64
	storeDiskDivisor        = 2
	// runCacheDivisor applies to the share of assembly.
	runCacheDivisor = 3
)

// pipeline holds the components that need the cluster's metadata.
type pipeline struct {
	node         *Node
	startedAt    time.Time
	disk         *diskMonitor
	batcher      *host.ReadBatcher
	registry     *registry.Service
	streams      *stream.Service
	assembler    *assembly.Service
	materializer *materialize.Service
	rejected     *rejected.Tracker
	usage        *usage.Meter
	eraser       *eraser.Service
	receiver     *ingest.Receiver
	// hasReceiver is true once receiver is set.
	hasReceiver atomic.Bool
	// exporter is nil without an export endpoint.
	exporter *export.Service
	// archive is nil without an archive.
	archive *archive.Service
}

func (n *Node) startPipeline(ctx context.Context) (err error) {
	p := &pipeline{node: n, startedAt: time.Now(), disk: n.disk}
	p.usage = usage.NewMeter(n.metadata, n.transport, n.MemoryBudget/usageMemoryDivisor)
	clients := query.Clients{
		Usage:    p.usage,
		Registry: registry.NewClient(n.transport, n.metadata), Assembly: assembly.NewClient(n.metadata, n.transport),
	}
	n.queries.SetClients(clients)
	p.startRegistry(clients.Registry)
	p.batcher = host.NewReadBatcher()
	p.batcher.AfterRead = n.Gate.YieldToScans
	n.startComponent("read batcher", p.batcher.Run)
	if err := p.startStreams(); err != nil {
		return err
	}
	if err := n.deleteScratchFiles(); err != nil {
		return err
	}
	p.startArchive(clients.Assembly)
	clients.Streams, clients.Archive = p.streams, p.archive
	n.queries.SetClients(clients)
	if p.assembler, err = assembly.New(assembly.Config{
		Disk: n.Host.Disk, Directory: n.getPath("checkpoints"), Node: n.ID, View: n.metadata, Gate: n.Gate,
		Indexes: assembly.NewStreamSource(p.streams), Registry: clients.Registry, Transport: n.transport,
		MemoryBudget: getAssemblyBudget(n.MemoryBudget), CheckSpace: p.disk.checkReplicaSpace,
		Logger: n.Logger, Metrics: n.Metrics,
	}); err != nil {
		return err
	}
	n.startComponent("assembler", p.assembler.Run)
	n.startErasureSearch(clients)
	if err := p.startExport(clients.Registry); err != nil {
		return err
	}
	p.createMaterializer(clients)
	p.disk.updateStoreSpace(n.consensus, p.getDiskUsage())
	n.startComponent("materializer", p.materializer.Run)
	n.startComponent("disk monitor", func(ctx context.Context) error {
		return p.disk.run(ctx, n.consensus, p.getDiskUsage)
	})
	p.streams.WaitUntilWritable(ctx)
	if err := p.startReceiver(); err != nil {
		return err
	}
	orphan.Receiver{Metadata: n.metadata, Streams: p.streams, CheckAdmission: p.checkAdmission}.
		RegisterHandler(n.transport)
	n.startComponent("orphans", n.resendOrphans)
	n.metadata.SetStatusSource(p.getNodeStatus)
	n.pipeline.Store(p)
	return nil
}

func (p *pipeline) createMaterializer(clients query.Clients) {
	n := p.node
	var flushExport func(context.Context, model.Shard, model.Time) error
	if p.exporter != nil {
		flushExport = p.exporter.FlushExpiring
	}
	p.rejected = rejected.NewTracker(rejected.Config{
		Metadata: n.metadata, Budget: n.MemoryBudget / filterMemoryDivisor, Transport: n.transport, Process: n.process,
	})
	p.materializer = materialize.New(materialize.Config{
		MemoryBudget: n.MemoryBudget / fetchMemoryDivisor, ObserveTrace: p.usage.RecordStoredTrace,
		ObserveKeptBytes: p.usage.RecordKeptBytes, ArchiveLinks: p.newArchiveLinks(clients.Registry),
		Registry: p.registry, Shards: clients.Registry, Index: clients.Assembly, Streams: p.streams,
		Rejected: p.rejected, GetKeepHeadroom: p.disk.getKeepHeadroom,
		ShapeIndexBudget: n.MemoryBudget / shapeMemoryDivisor, Disk: n.Host.Disk, ScratchDirectory: n.getPath("scratch"),
		Metadata: n.metadata, FlushExport: flushExport, Gate: n.Gate, Logger: n.Logger, Metrics: n.Metrics,
	})
}

func (p *pipeline) startStreams() error {
	n := p.node
	catalog, err := n.startRecorder()
	if err != nil {
		return err
	}
	if p.streams, err = stream.New(stream.Config{
		Host: n.Host, Directory: n.getPath("streams"), Process: n.process, Catalog: catalog,
		Transport: n.transport, ReadBatcher: p.batcher,
		CheckCopySpace: p.disk.checkCopySpace, RecordRelease: catalog.RecordRelease, HasOpenPorts: p.hasOpenPorts,
		MaxCommitDelay: n.MaxCommitDelay, TemplateBudget: n.MemoryBudget / templateMemoryDivisor,
		ExtractionBudget: n.MemoryBudget / extractionMemoryDivisor,
		SummaryBudget:    n.MemoryBudget / summaryMemoryDivisor, Gate: n.Gate, Logger: n.Logger, Metrics: n.Metrics,
	}); err != nil {
		return err
	}
	n.startComponent("streams", p.streams.Run)
	return nil
}

func (p *pipeline) startArchive(client *assembly.Client) {
	n := p.node
	if n.Host.Archive == nil {
		return
	}
	p.archive = archive.New(archive.Config{
		Objects: n.Host.Archive, Retention: cmp.Or(n.ArchiveRetention, archive.DefaultRetention), Node: n.ID,
		View: n.metadata, Transport: n.transport, Streams: p.streams, Assembly: client, Disk: n.Host.Disk,
		ScratchDirectory: n.getPath("scratch"), Gate: n.Gate, Logger: n.Logger, Metrics: n.Metrics,
	})
	n.startComponent("archive", p.archive.Run)
}

func (p *pipeline) newArchiveLinks(client *registry.Client) *archivelink.Service {
	n := p.node
	config := archivelink.Config{
		Shards: client, View: n.metadata, Gate: n.Gate, Logger: n.Logger, Metrics: n.Metrics,
		MatchLateSpans: n.matchLateSpans,
	}
	if p.archive != nil {
		config.Archive = p.archive
	}
	return archivelink.New(config)
}

func (p *pipeline) startExport(client *registry.Client) error {
	n := p.node
	if n.ExportEndpoint == "" {
		return nil
	}
	backend, err := export.NewBackend(n.Host.Network, n.ExportEndpoint, n.ExportHeaders)
	if err == nil {
		p.exporter = export.New(export.Config{
			Backend: backend, Registry: p.registry, Client: client, Metadata: n.metadata, ReadPool: n.reads.Export,
			Logger: n.Logger, Metrics: n.Metrics,
		})
		n.startComponent("export", p.exporter.Run)
	}
	return err
}

func (p *pipeline) openOTLPListeners() (grpcListener, httpListener net.Listener, err error) {
	n := p.node
	grpcListener, httpListener, err = n.openListeners(n.Host.Network, n.Listen.OTLPGRPC, n.Listen.OTLPHTTP)
	if err != nil {
		return nil, nil, err
	}
	return n.wrapListener(n.paceHandshakes(p.batcher.WrapListener(grpcListener)), "h2"),
		n.wrapListener(p.batcher.WrapListener(httpListener), "http/1.1"), nil
}

// startReceiver opens the OTLP ports. Until then clients get a connection error, and fail over at once.
func (p *pipeline) startReceiver() error {
	n := p.node
	grpcListener, httpListener, err := p.openOTLPListeners()
	if err != nil {
		return err
	}
	directory := p.newAgentDirectory()
	p.receiver = ingest.New(ingest.Config{
		Directory: directory,
		Appender:  p.streams, Authorize: n.authorizeIngest,
		RouteHTTP: n.routeForeignHost,
		GetMasker: mask.FollowSettings(func() *model.Masking { return n.metadata.GetState().Masking },
			mask.NewCounter(metric.NewFactory(n.Metrics, "flowdedup_ingest_"))),
		Gate: n.Gate, ReadBatcher: p.batcher, GetLoad: p.getLoad, GetTime: n.metadata.GetTime,
		FindRejections: p.usage.RecordRequest, RecordRejection: p.recordRejection,
		RecordRefusal: n.metadata.Refusals.RecordRefusal,
		CommitTracker: commitTracker{n.metadata.Clock, n.metadata.Refusals},
		Frames:        frame.NewStore(n.MemoryBudget/frameMemoryDivisor, p.streams.NewDictionary),
		GRPCListener:  grpcListener, HTTPListener: httpListener, Lease: n.metadata, Listen: p.openOTLPListeners,
		MaxConnectionAge: n.MaxConnectionAge,
		MaxInFlightBytes: n.MemoryBudget / ingestMemoryDivisor, Logger: n.Logger, Metrics: n.Metrics,
	})
	p.hasReceiver.Store(true)
	n.startComponent("agent directory", func(ctx context.Context) error {
		return directory.Run(ctx, p.receiver.GetTotals)
	})
	n.startComponent("background share", p.adjustBackgroundShare)
	n.startComponent("receiver", p.receiver.Run)
	n.Logger.Info("receiving spans", "otlp_grpc", n.Listen.OTLPGRPC, "otlp_http", n.Listen.OTLPHTTP)
	return nil
}

func (p *pipeline) hasOpenPorts() bool { return p.hasReceiver.Load() && !p.receiver.HasClosedPorts() }

func (p *pipeline) recordRejection(rejection usage.Rejection) {
	p.rejected.RecordTraces(rejection.TraceIDs)
	p.node.metadata.Refusals.RecordRejection(rejection.LimitNames)
}

func (p *pipeline) getDiskUsage() diskUsage {
	usage := diskUsage{streamBytes: p.streams.GetStatus().StoredBytes, storeBytes: p.node.consensus.GetStoredBytes()}
	usage.usedBytes = usage.streamBytes + usage.storeBytes + p.assembler.GetStatus().CheckpointBytes +
		p.registry.GetScratchBytes()
	current := p.node.metadata.GetState()
	for _, shard := range current.Shards {
		if slices.Contains(shard.Voters, p.node.ID) {
			usage.owedBytes += current.OwedBytes / int64(len(current.Shards))
		}
	}
	return usage
}

// getAssemblyBudget returns assembly's share of memoryBudget. A small budget must first cover what does not shrink with
// it: the executable, the runtime, the buffers of a takeover, and the spans that arrive before a refusal begins.
func getAssemblyBudget(memoryBudget int64) int64 {
	const fixedMemory = 176 << 20
	return min(memoryBudget/assemblyMemoryDivisor, (memoryBudget-fixedMemory)/8*7)
}

func (p *pipeline) getNodeStatus() state.NodeStatus {
	streams, assembler, receiver := p.streams.GetStatus(), p.assembler.GetStatus(), p.receiver.GetStatus()
	storeBytes, damage := p.node.consensus.GetStoredBytes(), p.node.consensus.GetDamage()
	storeSpace := p.disk.latest.Load().getStoreSpace(p.node.consensus)
	// The runs that spare a takeover their derivation get a part of what assembly leaves of its share.
	assemblyBudget := getAssemblyBudget(p.node.MemoryBudget)
	p.streams.SetCacheBudget(min(assemblyBudget/runCacheDivisor, assemblyBudget-assembler.MemoryBytes))
	return state.NodeStatus{
		IsWritable:       streams.IsWritable,
		LacksStandby:     !streams.HasStandby,
		IsDiskFailed:     streams.IsDiskFailed,
		WriteLatency:     streams.WriteLatency,
		ReadLatency:      streams.ReadLatency,
		StoreLatency:     p.node.storeDisk.GetLatency(),
		StreamBytes:      streams.StoredBytes,
		StreamEnds:       streams.Ends,
		CopiedFileCount:  streams.CopiedFileCount,
		DamagedCount:     streams.DamagedEpochCount + damage.PendingCount,
		LostBlockCount:   damage.LostCount,
		HasQuarantine:    p.node.consensus.HasQuarantine(),
		DiskUsagePercent: p.disk.getUsagePercent(),
		StoreBytes:       storeBytes,
		IsStoreFull:      storeSpace.NeedsCompaction,
		IsStoringPaused:  storeSpace.FreeBytes <= 0,
		DiskShortage:     p.disk.getShortage(),
		MemoryBudget:     p.node.MemoryBudget,
		AssemblyBytes:    assembler.MemoryBytes,
		IsAssemblyFull:   assembler.IsFull,
		HasFullPort:      p.receiver.HasFullPort(),
		ObsoleteClients:  p.receiver.ListObsoleteClients(),
		HasClosedPorts:   p.receiver.HasClosedPorts(),
		IsOverloaded:     p.receiver.IsOverloaded(),
		Usage:            p.getUsageReport(streams.StoredBytes+assembler.CheckpointBytes, assembler),
		Counters:         state.Counters{SpansAccepted: receiver.SpansAccepted, RequestsRefused: receiver.RequestsRefused},
		Export:           p.exporter.GetStatus(),
		Archive:          p.archive.GetStatus(),
		Partitions:       assembler.Partitions,
		Checkpoints:      assembler.Checkpoints,
		Shards:           p.materializer.ListProgress(),
		LinkBacklog:      p.materializer.GetLinkBacklog(),
		LossyBuckets:     p.registry.ListLossyBuckets(),
		ExpiredBefore:    p.registry.ListExpiryTimes(),

		HasInvalidCertificate: p.node.Guard != nil && !p.node.Guard.IsCertificateValid(),
	}
}

// commitTracker implements ingest.CommitTracker.
type commitTracker struct {
	*clock.Clock
	*refusals.Recorder
}

func (p *pipeline) startRegistry(client *registry.Client) {
	n := p.node
	p.registry = registry.New(registry.Config{
		Consensus: n.consensus, Transport: n.transport, Metadata: n.metadata, LargeReads: n.LargeReads,
		ReadPool: n.reads.Shards, Metrics: n.Metrics,
	})
	search.Serve(p.registry)
	exemplar.Serve(p.registry)
	p.eraser = eraser.New(p.registry, client, n.metadata, n.Logger)
	n.startComponent("eraser", p.eraser.Run)
}

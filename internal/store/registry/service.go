package registry

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/platform/readbudget"
)

// Config configures a Service.
type Config struct {
	Consensus *consensus.Service
	Transport *transport.Transport
	// Metadata must already be valid.
	Metadata state.View
	// LargeReads, unless nil, is notified when a peer's read turns out to have many rows.
	LargeReads notify.Signal
	// ReadPool bounds the memory of peers' reads.
	ReadPool *readbudget.Pool
	Metrics  prometheus.Registerer
}

// Service is one node's part of the registry. Config.Consensus runs its replicas.
type Service struct {
	shards     []*Shard
	transport  *transport.Transport
	largeReads notify.Signal
	readPool   *readbudget.Pool
	jobs       readJobs
}

// New opens every shard's Raft group and registers the peer methods.
func New(config Config) *Service {
	s := &Service{transport: config.Transport, largeReads: config.LargeReads, readPool: config.ReadPool}
	t, settings := config.Transport, config.Metadata.GetState().Settings
	for id := range model.Shard(settings.ShardCount) {
		shard := &Shard{view: config.Metadata, machine: newMachine(id, settings), openedAt: time.Now()}
		shard.group = config.Consensus.OpenGroup(consensus.GetShardGroup(id), shardMachine{shard.machine, shard})
		s.shards = append(s.shards, shard)
	}
	handleMethod(s, t, proposeMethod, (*Shard).proposeCommand)
	handleMethod(s, t, queryTrafficMethod, (*Shard).queryTraffic)
	handleMethod(s, t, pinLatePartMethod, (*Shard).storeLatePart)
	handleJob(s, t, findContainersMethod, (*Shard).findContainers)
	handleUnqueuedRead(s, t, getSummaryMethod, (*Snapshot).getSummary)
	handleUnqueuedRead(s, t, findTraceMethod, (*Snapshot).findTraces)
	handleRead(s, t, getRecordsMethod, (*Snapshot).getRecords)
	handleRead(s, t, listRecordsMethod, (*Snapshot).listRecords)
	handleRead(s, t, listFlowsMethod, (*Snapshot).listFlows)
	handleRead(s, t, findFeaturesMethod, (*Snapshot).findFeatures)
	handleRead(s, t, compareBucketsMethod, (*Snapshot).compareBuckets)
	handleRead(s, t, listLateMethod, (*Snapshot).listLateCounts)
	handleRead(s, t, hasLateMarkMethod, (*Snapshot).hasLateMark)
	handleRead(s, t, selectLateMarksMethod, selectLateMarks)
	handleRead(s, t, listMembersMethod, (*Snapshot).listMembers)
	handleRead(s, t, listUnresolvedMethod, (*Snapshot).listUnresolvedLinks)
	handleRead(s, t, listAdditionsMethod, (*Snapshot).listAdditions)
	handleRead(s, t, getTracesMethod, (*Snapshot).getTraces)
	handleRead(s, t, getRepresentativesMethod, (*Snapshot).getRepresentatives)
	handleRead(s, t, getCopySourcesMethod, (*Snapshot).getCopySources)
	handleRead(s, t, selectAbsentMethod, (*Snapshot).selectAbsentMembers)
	handleRead(s, t, getTracePartMethod, (*Snapshot).getTracePart)
	handleRead(s, t, listTracesMethod, (*Snapshot).listMemberTraces)
	handleUnqueuedRead(s, t, getRuleCountsMethod, (*Snapshot).getRuleCounts)
	handleUnqueuedRead(s, t, listKeptMethod, (*Snapshot).listKeptTraces)
	handleRead(s, t, listTrafficMethod, (*Snapshot).listTraffic)
	handleRead(s, t, hasErasedWindowMethod, (*Snapshot).hasErasedWindow)
	handleRead(s, t, listLateWindowsMethod, (*Snapshot).listLateWindows)
	handleRead(s, t, listUnmarkedMethod, (*Snapshot).listUnmarkedWindows)
	handleRead(s, t, listLatePartsMethod, (*Snapshot).listLateParts)
	if config.Metrics != nil {
		config.Metrics.MustRegister(newCollector(s))
	}
	return s
}

func handleMethod[Argument, Result any](
	s *Service, t *transport.Transport, m method[Argument, Result],
	handle func(*Shard, context.Context, Argument) (Result, error),
) {
	handleRequest(s, t, m, func(shard *Shard, ctx context.Context, call *request[Argument]) (Result, error) {
		return handle(shard, ctx, call.Argument)
	})
}

// handleJob is handleMethod for a read that may take longer than an attempt.
func handleJob[Argument, Result any](
	s *Service, t *transport.Transport, m method[Argument, Result],
	handle func(*Shard, context.Context, *readJob, Argument) (Result, error),
) {
	handleRequest(s, t, m, func(shard *Shard, ctx context.Context, call *request[Argument]) (result Result, _ error) {
		if !shard.group.GetStatus().IsLeader { // A redirection does not wait for the job.
			if err := shard.group.WaitForReadBarrier(ctx); err != nil {
				return result, err
			}
		}
		value, err := s.jobs.waitForJob(ctx, call.ReadID, func(ctx context.Context, job *readJob) (any, error) {
			return handle(shard, ctx, job, call.Argument)
		})
		result, _ = value.(Result)
		return result, err
	})
}

func handleRequest[Argument, Result any](
	s *Service, t *transport.Transport, m method[Argument, Result],
	handle func(*Shard, context.Context, *request[Argument]) (Result, error),
) {
	consensus.HandleOnLeader(t, m, func(ctx context.Context, call *request[Argument]) (*response[Result], error) {
		if int(call.Shard) >= len(s.shards) {
			return nil, fmt.Errorf("shard %d is not below the shard count %d", call.Shard, len(s.shards))
		}
		result, err := handle(s.shards[call.Shard], ctx, call)
		if pending, isPending := errors.AsType[pendingError](err); isPending {
			return &response[Result]{Pending: &pending}, nil
		}
		return &response[Result]{Result: result}, err
	})
}

// ListShards returns this node's handle of every shard, indexed by model.Shard.
func (s *Service) ListShards() []*Shard { return s.shards }

// ListProgress returns the committed progress of the shards that this node leads. It does not block.
func (s *Service) ListProgress() (progress []state.ShardProgress) {
	for _, state := range s.listLeaderStates() {
		progress = append(progress, state.Progress)
	}
	return progress
}

// GetLinkLag returns the most by which the link cursor of a shard that this node leads is behind its representatives.
func (s *Service) GetLinkLag() (lag time.Duration) {
	for _, state := range s.listLeaderStates() {
		lag = max(lag, state.Progress.CompleteCursor.Sub(state.LinkCursor))
	}
	return lag
}

// GetLinkTaskLag is GetLinkLag for the oldest links that are not followed yet, also those before the link cursor.
func (s *Service) GetLinkTaskLag() (lag time.Duration) {
	for _, state := range s.listLeaderStates() {
		heads := &state.QueueHeads
		oldest := min(state.LinkCursor, heads[CompleteRepresentatives], heads[DirectLinks], heads[IndirectLinks])
		lag = max(lag, state.Progress.CompleteCursor.Sub(oldest))
	}
	return lag
}

func (s *Service) listLeaderStates() (states []ShardState) {
	for _, shard := range s.shards {
		if shard.group.GetStatus().IsLeader {
			state, _ := shard.machine.watchState()
			states = append(states, state)
		}
	}
	return states
}

// GetWrittenBytes returns the size of one copy of the records and traces that this process has stored as a leader.
func (s *Service) GetWrittenBytes() (size int64) {
	for _, shard := range s.shards {
		size += shard.writtenBytes.Load()
	}
	return size
}

package registry

import (
	"context"
	"errors"
	"time"

	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

const (
	// staleSnapshotDelay is the time that a read allows a concurrent fold to commit.
	staleSnapshotDelay = 2 * time.Millisecond
	// pageCopyCount counts a page's items, their encoding, and the garbage from growing both.
	pageCopyCount = 3
	// maxConcurrentPages limits the pages that share the CPU time of reads, so that each ends soon.
	maxConcurrentPages = 8
	// maxPageTime is the time after which a page takes no further item, so that it soon frees its part of the budget.
	maxPageTime = minAttemptTimeout / 3
)

// newReadMethod returns a method whose handler stops when its caller has gone.
func newReadMethod[Argument, Result any](name string) method[Argument, Result] {
	return method[Argument, Result]{Name: name, Lane: transport.BulkLane, IsCancellable: true}
}

// Read is a peer method of another package, whose result a shard's leader computes from a snapshot.
type Read[Argument, Result any] struct {
	method method[Argument, Result]
	read   func(*Snapshot, Argument) Result
}

// NewRead returns the method with the given name. read must keep to about one page of memory.
func NewRead[Argument, Result any](name string, read func(*Snapshot, Argument) Result) Read[Argument, Result] {
	return Read[Argument, Result]{method: newReadMethod[Argument, Result](name), read: read}
}

// Serve registers r with the shards of service.
func (r Read[Argument, Result]) Serve(service *Service) {
	handleRead(service, service.transport, r.method, r.read)
}

// Call returns the result of shard's leader.
func (r Read[Argument, Result]) Call(
	ctx context.Context, client *Client, shard model.Shard, argument Argument,
) (Result, error) {
	return callShard(ctx, client, r.method, shard, argument)
}

// handleRead serves a read of up to one page, once the node's read budget has room for it.
func handleRead[Argument, Result any](
	s *Service, t *transport.Transport, m method[Argument, Result], read func(*Snapshot, Argument) Result,
) {
	handleJob(s, t, m, func(shard *Shard, ctx context.Context, job *readJob, argument Argument) (result Result, _ error) {
		size := int64(pageCopyCount * maxPageSize)
		if rows, isScan := any(argument).(scan); isScan && rows.Detail == WithTraces {
			size = pageCopyCount * maxTracePageSize
		}
		account := s.readPool.OpenAccount()
		defer account.Close()
		job.isQueued.Store(true)
		if err := account.Reserve(ctx, max(size, s.readPool.GetCapacity()/maxConcurrentPages)); err != nil {
			return result, err
		}
		job.isQueued.Store(false)
		s.jobs.advanceCount.Add(1)
		return readSnapshot(ctx, s, shard, job, argument, func(snapshot *Snapshot, argument Argument) Result {
			snapshot.reader.UseReadGate()
			return read(snapshot, argument)
		})
	})
}

// handleUnqueuedRead serves a small read that decisions or status pages wait for.
func handleUnqueuedRead[Argument, Result any](
	s *Service, t *transport.Transport, m method[Argument, Result], read func(*Snapshot, Argument) Result,
) {
	handleMethod(s, t, m, func(shard *Shard, ctx context.Context, argument Argument) (Result, error) {
		return readSnapshot(ctx, s, shard, new(readJob), argument, read)
	})
}

func readSnapshot[Argument, Result any](
	ctx context.Context, s *Service, shard *Shard, job *readJob, argument Argument, read func(*Snapshot, Argument) Result,
) (result Result, err error) {
	for err = shard.group.WaitForReadBarrier(ctx); err == nil; err = host.Sleep(ctx, staleSnapshotDelay) {
		err = shard.Read(func(snapshot *Snapshot) {
			snapshot.largeReads = s.largeReads
			snapshot.reader.SetContext(stepCountingContext{ctx, job})
			snapshot.pageDeadline = time.Now().Add(maxPageTime)
			result = read(snapshot, argument)
		})
		if !errors.Is(err, errStaleSnapshot) {
			break
		}
	}
	return result, err
}

// isPageOverdue reports whether a page with itemCount items must end. It reads the clock for few of them.
func (s *rowSnapshot) isPageOverdue(itemCount int) bool {
	const clockInterval = 64
	return itemCount%clockInterval == clockInterval-1 && !s.pageDeadline.IsZero() && time.Now().After(s.pageDeadline)
}

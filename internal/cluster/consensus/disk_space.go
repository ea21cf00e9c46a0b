package consensus

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
)

// Storing stops before a disk is full, so that the commands which free space can still commit (journal/full-disk.md).
// Each response to a delivery tells the sender how much the receiver may still store.
const (
	// maxUncheckedSize is the size up to which a command needs no free space. Such commands advance the cursors on
	// which the release of streams and the expiry of buckets depend.
	maxUncheckedSize = 1 << 10
	// spaceAmplification converts the size of a running proposal to disk space. It is written to the log, applied and
	// flushed, and other leaders propose to the same replicas.
	spaceAmplification = 8
	// spaceReportLifetime is the time after which a silent peer no longer counts as having space.
	spaceReportLifetime = 3 * time.Second
)

// reportedSpace is the part of DiskSpace that peers learn. Its zero value is a disk without a limit.
type reportedSpace struct {
	FreeBytes   *int64 `cbor:",omitempty"`
	IsExhausted bool   `cbor:",omitempty"`
	// WriteDelay is the time for which the log writer has made no progress.
	WriteDelay time.Duration `cbor:",omitempty"`
}

type spaceReport struct {
	reportedSpace
	receivedAt time.Time
}

// spaceTracker compares the disks of this node and of its peers. It is safe for concurrent use.
type spaceTracker struct {
	store *raftstore.Store
	// writeDelay is reportedSpace.WriteDelay at the last tick.
	writeDelay atomic.Int64

	mutex   sync.Mutex
	reports map[model.NodeID]spaceReport
	// proposedBytes is the size of this node's running proposals.
	proposedBytes int64
	changed       notify.Broadcast
}

// SetDiskSpace replaces the last description of the node's disk. Until the first call, it has no limit.
func (s *Service) SetDiskSpace(space DiskSpace) {
	s.store.SetDiskSpace(space)
	s.space.applyChange(func() {})
}

// GetUnflushedBytes returns the size of the writes that a flush will put on the disk a second time.
func (s *Service) GetUnflushedBytes() int64 { return s.store.GetUnflushedBytes() }

// WatchStoredBytes returns a channel that is ready when SetDiskSpace is due because GetStoredBytes has changed.
func (s *Service) WatchStoredBytes() <-chan struct{} { return s.store.WatchStoredBytes() }

func (t *spaceTracker) applyChange(change func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	change()
	t.changed.NotifyAll()
}

func (t *spaceTracker) getReportedSpace() reportedSpace {
	space := reportedSpace{WriteDelay: time.Duration(t.writeDelay.Load())}
	if own, isLimited := t.store.LookUpDiskSpace(); isLimited {
		space.FreeBytes, space.IsExhausted = &own.FreeBytes, own.IsExhausted
	}
	return space
}

func (t *spaceTracker) recordReport(node model.NodeID, space reportedSpace) {
	t.applyChange(func() { t.reports[node] = spaceReport{reportedSpace: space, receivedAt: time.Now()} })
}

// hasMajority reports whether a majority of the voters in a leader's status satisfies isFit. It needs the mutex.
func (t *spaceTracker) hasMajority(status GroupStatus, isFit func(reportedSpace) bool) bool {
	voterCount, fitCount := 0, 0
	for _, replica := range status.Replicas {
		report := t.reports[replica.Node]
		if replica.Node == status.Leader {
			report = spaceReport{reportedSpace: t.getReportedSpace(), receivedAt: time.Now()}
		}
		if !replica.IsLearner {
			voterCount++
			if time.Since(report.receivedAt) < spaceReportLifetime && isFit(report.reportedSpace) {
				fitCount++
			}
		}
	}
	return 2*fitCount > voterCount
}

// tryReserve counts a proposal of size bytes if the leader and a majority of the voters in status have space.
// Otherwise it returns a channel to wait for.
func (t *spaceTracker) tryReserve(status GroupStatus, size int64) (changed <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	neededBytes := spaceAmplification * t.proposedBytes
	hasSpace := func(space reportedSpace) bool { return space.FreeBytes == nil || *space.FreeBytes > neededBytes }
	// On any other node the proposal fails at once.
	if status.IsLeader && (!hasSpace(t.getReportedSpace()) || !t.hasMajority(status, hasSpace)) {
		return t.changed.WatchNext()
	}
	t.proposedBytes += size
	return nil
}

// reserveSpace waits until the group has disk space for a command of size bytes. release must follow the proposal.
func (g *Group) reserveSpace(ctx context.Context, size int64) (release func(), err error) {
	space := g.service.space
	for size > maxUncheckedSize {
		changed := space.tryReserve(g.GetStatus(), size)
		if changed == nil {
			return func() { space.applyChange(func() { space.proposedBytes -= size }) }, nil
		}
		if err := notify.Wait(ctx, changed); err != nil {
			return nil, err
		}
	}
	return func() {}, nil
}

// isPausedForSpace reports whether this leader sends the replica id only heartbeats. Without a majority elsewhere it
// needs the replica for expiry and for reads, and proposes little else.
func (r *replica) isPausedForSpace(id uint64) bool {
	if r.group.id == MetadataGroup {
		return false
	}
	space := r.service.space
	space.mutex.Lock()
	defer space.mutex.Unlock()
	return space.reports[r.getPeer(id).node].IsExhausted &&
		space.hasMajority(r.group.GetStatus(), func(other reportedSpace) bool { return !other.IsExhausted })
}

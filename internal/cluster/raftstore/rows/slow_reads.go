package rows

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"flowdedup/internal/cluster/raftstore"
)

// Only a group's leader serves reads, so its slow disk would fail all of them although other replicas have the rows.
const (
	// hedgeDelay and slowReadDuration apply to each started latencyUnitSize of a row.
	latencyUnitSize = 1 << 20
	// hedgeDelay is the duration of a read after which the other replicas are asked too.
	hedgeDelay = 100 * time.Millisecond
	// slowReadDuration is the duration of two reads of a row, after which it is written again elsewhere.
	slowReadDuration = 500 * time.Millisecond
	// After a hedged read, the other replicas are asked first for bypassFactor times its duration, up to
	// maxBypassDuration. Each such request may take bypassTimeout.
	bypassFactor      = 10
	maxBypassDuration = 30 * time.Second
	bypassTimeout     = time.Second
)

// slowReadState is safe for concurrent use.
type slowReadState struct {
	// runningCount is the number of local reads that have exceeded hedgeDelay, and have not ended.
	runningCount atomic.Int32
	bypassEnd    atomic.Pointer[time.Time]
	// rewriteBackoff keeps a disk that is slow everywhere from filling with copies.
	rewriteBackoff repairBackoff
}

func (s *slowReadState) isBypassed() bool {
	end := s.bypassEnd.Load()
	return s.runningCount.Load() > 0 || end != nil && time.Now().Before(*end)
}

func scaleDuration(duration time.Duration, rowSize int) time.Duration {
	return duration * time.Duration(1+rowSize/latencyUnitSize)
}

func isSlowRead(startTime time.Time, rowSize int) bool {
	return time.Since(startTime) > scaleDuration(slowReadDuration, rowSize)
}

// ReadRow is values.ReadValue, but takes the row from another replica while this node's disk is slow. Slowness alone
// is never an error: without another copy, it waits for the disk until ctx ends.
func (g *Group) ReadRow(ctx context.Context, values *raftstore.RowReader, key, location []byte) ([]byte, error) {
	digest, err := raftstore.NewRowDigest(key, location)
	if err != nil {
		return nil, err
	}
	ctx = cmp.Or(ctx, g.service.lifetime)
	if g.slowReads.isBypassed() {
		fetchContext, cancel := context.WithTimeout(ctx, bypassTimeout)
		defer cancel()
		if value, err := g.fetchRow(fetchContext, digest, g.config.ListPeers(), false); err == nil {
			return value, nil
		}
	}

	// A system call cannot be cancelled, so the read owns the file and the buffer until it ends.
	reader, location, startTime := *values, slices.Clone(location), time.Now()
	*values = *g.files.NewRowReader()
	var value []byte
	var readError error
	reading, finishRead := context.WithCancel(context.Background())
	go func() {
		defer finishRead()
		value, readError = reader.ReadValue(location)
	}()
	timer := time.NewTimer(scaleDuration(hedgeDelay, digest.Size))
	defer timer.Stop()
	select {
	case <-reading.Done():
	case <-timer.C:
		g.trackSlowRead(reading, digest, startTime)
		if fetched, err := g.hedgeRead(ctx, reading, digest); reading.Err() == nil || err == nil {
			context.AfterFunc(reading, reader.Close)
			return fetched, err
		}
	}
	*values = reader
	return value, readError
}

// hedgeRead returns the row from another replica, or an error once ctx or reading has ended.
func (g *Group) hedgeRead(ctx, reading context.Context, digest raftstore.RowDigest) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(reading, cancel)()
	if value, err := g.fetchRow(ctx, digest, g.config.ListPeers(), false); err == nil {
		return value, nil
	}
	<-ctx.Done()
	return nil, fmt.Errorf("wait for a slow disk: %w", ctx.Err())
}

// trackSlowRead bypasses the disk until after the end of reading, and then has the row rewritten if it was slow.
func (g *Group) trackSlowRead(reading context.Context, digest raftstore.RowDigest, startTime time.Time) {
	g.slowReads.runningCount.Add(1)
	context.AfterFunc(reading, func() {
		g.slowReads.bypassEnd.Store(new(time.Now().Add(min(bypassFactor*time.Since(startTime), maxBypassDuration))))
		g.slowReads.runningCount.Add(-1)
		if isSlowRead(startTime, digest.Size) {
			g.slowRows.PushItems(digest.Key)
		}
	})
}

// rewriteSlowRows writes each row of keys again whose read from the disk is slow or fails.
func (g *Group) rewriteSlowRows(keys [][]byte) {
	for _, key := range keys {
		location, _ := g.GetRowLocation(key) // The row may have been deleted.
		decoded, err := raftstore.DecodeRowLocation(location)
		if err != nil || g.service.lifetime.Err() != nil || !g.slowReads.rewriteBackoff.admitRepair() {
			continue
		}
		g.files.DropCachedPages(decoded.FileNumber)
		startTime := time.Now()
		// After a failure, ReadLocalRow has recorded the damage.
		if value, err := g.ReadLocalRow(key); err == nil && isSlowRead(startTime, len(value)) {
			g.RecordDamagedRow(key, fmt.Errorf("its read has taken %v", time.Since(startTime).Round(time.Millisecond)))
			g.queueRowRepair(key, location, value)
		}
	}
}

package rows

import (
	"errors"
	"sync"
	"time"

	"flowdedup/internal/cluster/raftstore"
)

// maxQueuedRepairSize bounds the recovered values that wait for the log writer or for verifyRepairs.
const maxQueuedRepairSize = 16 << 20

// rowRepair is a recovered row that has been written.
type rowRepair struct {
	key  []byte
	size int64
}

// repairBackoff keeps a disk that cannot read what it writes from filling with copies. It is safe for concurrent use.
type repairBackoff struct {
	mutex sync.Mutex
	// delay is the time between two repairs. It is zero if the last ones were readable.
	delay      time.Duration
	resumeTime time.Time
}

func (b *repairBackoff) isActive() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return time.Now().Before(b.resumeTime)
}

func (b *repairBackoff) admitRepair() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if time.Now().Before(b.resumeTime) {
		return false
	}
	b.resumeTime = time.Now().Add(b.delay)
	return true
}

func (b *repairBackoff) recordResult(isReadable bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.delay = min(max(2*b.delay, minRepairPause), scrubPause)
	if isReadable {
		b.delay = 0
	}
	b.resumeTime = time.Now().Add(b.delay)
}

// queueRowRepair appends value to the newest file, unless its row has left location.
func (g *Group) queueRowRepair(key, location, value []byte) {
	s, size := g.service, int64(len(value))
	if s.queuedRepairBytes.Add(size) > maxQueuedRepairSize || s.config.Store.IsExhausted() ||
		!g.repairBackoff.admitRepair() {
		s.queuedRepairBytes.Add(-size)
		return
	}
	var rows raftstore.AttachedRows
	rows.AddRow(key, value)
	s.config.QueueWrite(
		func(batch *raftstore.Batch) {
			if g.files.MoveRow(batch, key, location, rows) {
				s.repairedRows.Inc()
				if g.files.DetectShortFile(location) {
					g.damage.requestVerification()
				}
			}
		},
		func() { g.writtenRepairs.PushItems(rowRepair{key: key, size: size}) },
	)
}

// verifyRepairs reads the rows of repairs from the disk, and removes the readable ones from g.damage.
func (g *Group) verifyRepairs(repairs []rowRepair) {
	areReadable, areFast, uncachedNumber := true, true, uint64(0)
	for _, repair := range repairs {
		encoded, _ := g.GetRowLocation(repair.key) // ReadLocalRow reports the error.
		if location, err := raftstore.DecodeRowLocation(encoded); err == nil && location.FileNumber != uncachedNumber {
			uncachedNumber = location.FileNumber
			g.files.DropCachedPages(uncachedNumber)
		}
		startTime := time.Now()
		if _, err := g.ReadLocalRow(repair.key); err == nil || errors.Is(err, ErrRowDeleted) {
			g.damage.removeKey(repair.key)
		} else {
			areReadable = false
		}
		areFast = areFast && !isSlowRead(startTime, int(repair.size))
		g.service.queuedRepairBytes.Add(-repair.size)
	}
	g.repairBackoff.recordResult(areReadable)
	g.slowReads.rewriteBackoff.recordResult(areFast)
}

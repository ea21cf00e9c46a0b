package consensus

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
	if b.delay = min(max(2*b.delay, minRepairPause), scrubPause); isReadable {
		b.delay = 0
	}
	b.resumeTime = time.Now().Add(b.delay)
}

// queueRowRepair appends value to the newest file, unless its row has left location.
func (g *Group) queueRowRepair(key, location, value []byte) {
	s, size := g.service, int64(len(value))
	if s.queuedRepairBytes.Add(size) > maxQueuedRepairSize || s.store.IsExhausted() ||
		!g.repairBackoff.admitRepair() {
		s.queuedRepairBytes.Add(-size)
		return
	}
	var rows AttachedRows
	rows.AddRow(key, value)
	s.writes.pushItems(logWrite{
		write: func(batch *Batch) {
			if g.rowFiles.MoveRow(batch, key, location, rows) {
				s.metrics.repairedRows.Inc()
				if g.rowFiles.DetectShortFile(location) {
					g.damage.requestVerification()
				}
			}
		},
		onDurable: func() { g.writtenRepairs.pushItems(rowRepair{key: key, size: size}) },
	})
}

// verifyRepairs reads the rows of repairs from the disk, and removes the readable ones from g.damage.
func (g *Group) verifyRepairs(repairs []rowRepair) {
	areReadable, uncachedNumber := true, uint64(0)
	for _, repair := range repairs {
		encoded, _ := g.getRowLocation(repair.key) // readLocalRow reports the error.
		if location, err := raftstore.DecodeRowLocation(encoded); err == nil && location.FileNumber != uncachedNumber {
			uncachedNumber = location.FileNumber
			g.rowFiles.DropCachedPages(uncachedNumber)
		}
		if _, err := g.readLocalRow(repair.key); err == nil || errors.Is(err, errRowDeleted) {
			g.damage.removeKey(repair.key)
		} else {
			areReadable = false
		}
		g.service.queuedRepairBytes.Add(-repair.size)
	}
	g.repairBackoff.recordResult(areReadable)
}

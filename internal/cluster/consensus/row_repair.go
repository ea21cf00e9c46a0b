package consensus

import (
	"bytes"
	"errors"
	"sync"
	"time"

	"flowdedup/internal/platform/host"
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
	if s.queuedRepairBytes.Add(size) > maxQueuedRepairSize || s.store.space.getOwnSpace().IsExhausted ||
		!g.repairBackoff.admitRepair() {
		s.queuedRepairBytes.Add(-size)
		return
	}
	var rows AttachedRows
	rows.AddRow(key, value)
	s.writes.pushItems(logWrite{
		write: func(batch *Batch) {
			if g.moveRow(batch, key, location, rows) {
				s.metrics.repairedRows.Inc()
				if g.rowFiles.detectShortFile(location) {
					g.damage.requestVerification()
				}
			}
		},
		onDurable: func() { g.writtenRepairs.pushItems(rowRepair{key: key, size: size}) },
	})
}

// moveRow appends row, which has only key, if key is still at location. Only the log writer calls it.
func (g *Group) moveRow(batch *Batch, key, location []byte, row AttachedRows) (isMoved bool) {
	current, err := g.newReader(g.service.store.database, 0).getRowLocations().Get(key)
	// Without files, an earlier write of this batch has deleted every row.
	if batch.recordError(err); !bytes.Equal(current, location) || len(g.rowFiles.files) == 0 {
		return false
	}
	batch.recordError(g.rowFiles.appendRows(batch, row.data))
	return true
}

// verifyRepairs reads the rows of repairs from the disk, and removes the readable ones from g.damage.
func (g *Group) verifyRepairs(repairs []rowRepair) {
	areReadable, uncachedNumber := true, uint64(0)
	for _, repair := range repairs {
		encoded, _ := g.getRowLocation(repair.key) // readLocalRow reports the error.
		if location, err := decodeRowLocation(encoded); err == nil && location.fileNumber != uncachedNumber {
			uncachedNumber = location.fileNumber
			host.DropCachedPages(g.service.store.disk, g.rowFiles.getPath(uncachedNumber))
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

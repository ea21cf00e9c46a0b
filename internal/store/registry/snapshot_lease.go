package registry

import (
	"iter"
	"time"
)

// snapshotLeaseDuration bounds the time for which a blocked reader keeps deleted rows on disk.
const snapshotLeaseDuration = 100 * time.Millisecond

// SnapshotLease shares one snapshot among successive small reads. Closing a snapshot locks the node's database and
// inspects its tables, so the cost of a Shard.Read grows with the store.
type SnapshotLease struct {
	shard *Shard
	// lock guards the remaining fields. It is a channel because its holder can wait for the disk.
	lock chan struct{}
	// snapshot is nil unless one is open.
	snapshot      *Snapshot
	closeSnapshot func()
	timer         *time.Timer
}

// NewSnapshotLease returns a lease without an open snapshot.
func (s *Shard) NewSnapshotLease() *SnapshotLease {
	return &SnapshotLease{shard: s, lock: make(chan struct{}, 1)}
}

// Read is Shard.Read, except that the snapshot may lack commands that were applied after the last Release.
func (l *SnapshotLease) Read(read func(*Snapshot)) error {
	l.lock <- struct{}{}
	defer func() { <-l.lock }()
	if l.snapshot == nil {
		if err := l.openSnapshot(); err != nil {
			return err
		}
	}
	read(l.snapshot)
	return l.snapshot.err
}

func (l *SnapshotLease) openSnapshot() error {
	var err error
	next, stop := iter.Pull(func(yield func(*Snapshot) bool) {
		err = l.shard.Read(func(snapshot *Snapshot) { yield(snapshot) })
	})
	snapshot, isOpen := next()
	if !isOpen {
		return err
	}
	l.snapshot, l.closeSnapshot, l.timer = snapshot, stop, time.AfterFunc(snapshotLeaseDuration, l.Release)
	return nil
}

// Release closes the open snapshot, if any. The next Read opens a new one.
func (l *SnapshotLease) Release() {
	l.lock <- struct{}{}
	defer func() { <-l.lock }()
	if l.snapshot != nil {
		l.timer.Stop()
		l.closeSnapshot()
		l.snapshot = nil
	}
}

package consensus

import (
	"time"

	"flowdedup/internal/cluster/raftstore"

	"github.com/cockroachdb/pebble/v2"
)

// logWrite is an item of the node's ordered queue of writes. Either function may be nil.
type logWrite struct {
	write func(*Batch)
	// onDurable runs on the event loop once this and all earlier writes that have one are synced.
	onDurable func()
}

func (s *Service) queueWrite(write func(*Batch), onDurable func()) {
	s.writes.PushItems(logWrite{write: write, onDurable: onDurable})
}

// commitWrites commits the writes of all groups as one batch, with at most one fsync after those of the row files.
func (s *Service) commitWrites(writes []logWrite) {
	if s.lifetime.Err() != nil || s.store.GetFailure() != nil {
		return
	}
	batch, err := s.store.NewLogBatch(int(s.queuedCommandBytes.Swap(0)))
	if err != nil {
		return
	}
	options := pebble.NoSync
	for _, item := range writes {
		if item.write != nil {
			item.write(batch)
			if item.onDurable != nil {
				options = pebble.Sync
			}
		}
	}
	start := time.Now()
	s.store.SyncRowFiles(batch)
	s.writes.RecordProgress()
	if s.store.CommitBatch(batch, options) != nil {
		return
	}
	if options.Sync {
		s.metrics.syncSeconds.Observe(time.Since(start).Seconds())
	}
	s.postEvent(func() {
		for _, item := range writes {
			if item.onDurable != nil {
				item.onDurable()
			}
		}
	})
	s.store.RefreshUsage()
}

// WriteRecord queues an atomic write of the group's current record and of the optional write.
func (g *Group) writeRecord(write func(*Batch), onDurable func()) {
	record := g.record
	endsQuarantine := g.quarantined != nil && (record.Truncated.Index > 0 || record.IsRemoved)
	if endsQuarantine {
		g.quarantined = nil
	}
	g.service.writes.PushItems(logWrite{onDurable: onDurable, write: func(batch *Batch) {
		if write != nil {
			write(batch)
		}
		if endsQuarantine {
			raftstore.DeleteQuarantinedReplica(batch, g.id)
		}
		raftstore.WriteRecord(batch, g.id, record)
	}})
}

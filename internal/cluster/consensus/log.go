package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"flowdedup/internal/cluster/raftstore"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// entryOverhead is added to the size of each entry, so that byte limits also bound entry counts.
	entryOverhead = 256
	// appliedCacheSize and unappliedCacheSize limit the durable entries that a log keeps in memory.
	appliedCacheSize   = 1 << 20
	unappliedCacheSize = 16 << 20
)

// logReadFailure is the panic value that carries an error to the top of the event loop. The Raft
// library has no other way to abort on a storage error.
type logReadFailure struct{ err error }

func checkLogRead(err error) {
	if err != nil {
		panic(logReadFailure{err})
	}
}

type logSlot struct {
	term uint64
	// endOffset is the total size of the entries up to and including this one.
	endOffset int64
	// entry is nil once it is evicted from memory.
	entry *raftpb.Entry
}

// raftLog implements raft.Storage. It includes the entries whose writes are still queued.
type raftLog struct {
	group *Group
	// slots[0] describes the position group.record.Truncated, and the entries follow.
	slots        []logSlot
	evictedIndex uint64
	durableIndex uint64
}

// readLog indexes the stored entries after truncated. It also returns the membership of the last
// configuration entry at or below appliedIndex, or the zero membership.
func readLog(
	group *Group, truncated raftstore.Position, appliedIndex uint64,
) (log *raftLog, applied raftstore.Membership, err error) {
	log = &raftLog{group: group, slots: []logSlot{{term: truncated.Term}}}
	database := group.service.store.GetDatabase()
	err = raftstore.ScanEntries(database, group.id, truncated.Index+1, func(entry *raftpb.Entry) bool {
		slot := log.appendSlot(entry)
		slot.entry, slot.endOffset = nil, slot.endOffset+raftstore.GetDetachedSize(entry)
		if raftstore.GetKind(entry) == raftstore.MembershipEntry && entry.GetIndex() <= appliedIndex {
			applied = decodeMembershipEntry(entry)
		}
		return true
	})
	log.durableIndex = truncated.Index + uint64(len(log.slots)-1)
	log.evictedIndex = log.durableIndex
	return log, applied, err
}

func getEntrySize(entry *raftpb.Entry) int64 {
	return int64(len(raftstore.GetPayload(entry))) + entryOverhead
}

func (l *raftLog) appendSlot(entry *raftpb.Entry) *logSlot {
	endOffset := l.slots[len(l.slots)-1].endOffset + getEntrySize(entry)
	l.slots = append(l.slots, logSlot{term: entry.GetTerm(), endOffset: endOffset, entry: entry})
	return &l.slots[len(l.slots)-1]
}

func (l *raftLog) getTruncatedIndex() uint64 { return l.group.record.Truncated.Index }

func (l *raftLog) getSlot(index uint64) *logSlot { return &l.slots[index-l.getTruncatedIndex()] }

func (l *raftLog) getLastPosition() raftstore.Position {
	count := len(l.slots) - 1
	return raftstore.Position{Term: l.slots[count].term, Index: l.getTruncatedIndex() + uint64(count)}
}

// getSizeAfter returns the total size of the entries above index.
func (l *raftLog) getSizeAfter(index uint64) int64 {
	return l.slots[len(l.slots)-1].endOffset - l.getSlot(index).endOffset
}

// appendEntries replaces the suffix of the log that starts at entries[0].
func (l *raftLog) appendEntries(entries []*raftpb.Entry) {
	previousIndex := entries[0].GetIndex() - 1
	l.slots = slices.Delete(l.slots, int(previousIndex-l.getTruncatedIndex())+1, len(l.slots))
	l.evictedIndex, l.durableIndex = min(l.evictedIndex, previousIndex), min(l.durableIndex, previousIndex)
	record := &l.group.record
	if record.ProposedIndex > previousIndex {
		record.Proposed, record.ProposedIndex = raftstore.Membership{}, 0
	}
	for _, entry := range entries {
		l.appendSlot(entry)
		if raftstore.GetKind(entry) == raftstore.MembershipEntry {
			record.Proposed, record.ProposedIndex = decodeMembershipEntry(entry), entry.GetIndex()
		}
	}
}

// markDurable records that the log is on disk through entry, unless entry has been replaced.
func (l *raftLog) markDurable(entry *raftpb.Entry) {
	if _, err := l.Term(entry.GetIndex()); err == nil && l.getSlot(entry.GetIndex()).entry == entry {
		l.durableIndex = entry.GetIndex()
	}
}

func (l *raftLog) evictEntries(appliedIndex uint64) {
	// All of a node's replicas may be catching up at once.
	s := l.group.service
	maxUnappliedSize := min(s.config.MemoryBudget/int64(len(s.startedGroups)), unappliedCacheSize)
	for l.evictedIndex < l.durableIndex {
		size := l.getSizeAfter(l.evictedIndex + 1)
		if size <= appliedCacheSize || (l.evictedIndex >= appliedIndex && size <= maxUnappliedSize) {
			return
		}
		l.evictedIndex++
		l.getSlot(l.evictedIndex).entry = nil
	}
}

// truncateThrough removes the entries at or below index, which must be durable.
func (l *raftLog) truncateThrough(index uint64) {
	l.slots = slices.Clone(l.slots[index-l.getTruncatedIndex():])
	l.slots[0].entry = nil
	l.group.record.Truncated = raftstore.Position{Term: l.slots[0].term, Index: index}
	l.evictedIndex = max(l.evictedIndex, index)
}

// resetTo empties the log, which then continues after position.
func (l *raftLog) resetTo(position raftstore.Position) {
	l.slots, l.evictedIndex, l.durableIndex = []logSlot{{term: position.Term}}, position.Index, position.Index
	record := &l.group.record
	record.Truncated, record.Proposed, record.ProposedIndex = position, raftstore.Membership{}, 0
}

func (l *raftLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	record := l.group.record
	hardState := &raftpb.HardState{Term: &record.Term, Vote: &record.Vote, Commit: &record.Commit}
	return hardState, record.Membership.GetConfState(), nil
}

func (l *raftLog) FirstIndex() (uint64, error) { return l.getTruncatedIndex() + 1, nil }

func (l *raftLog) LastIndex() (uint64, error) { return l.getLastPosition().Index, nil }

func (l *raftLog) Term(index uint64) (uint64, error) {
	if index < l.getTruncatedIndex() {
		return 0, raft.ErrCompacted
	}
	if index > l.getLastPosition().Index {
		return 0, raft.ErrUnavailable
	}
	return l.getSlot(index).term, nil
}

func (l *raftLog) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if low <= l.getTruncatedIndex() {
		return nil, raft.ErrCompacted
	}
	last := low
	for last+1 < high && uint64(l.getSlot(last+1).endOffset-l.getSlot(low-1).endOffset) <= maxSize {
		last++
	}
	var entries []*raftpb.Entry
	if low <= l.evictedIndex {
		entries = l.readEntries(low, min(last, l.evictedIndex))
		if !l.restoreRows(entries) {
			return nil, raft.ErrCompacted
		}
	}
	for index := low + uint64(len(entries)); index <= last; index++ {
		entries = append(entries, l.getSlot(index).entry)
	}
	return entries, nil
}

func (l *raftLog) readEntries(first, last uint64) (entries []*raftpb.Entry) {
	database := l.group.service.store.GetDatabase()
	checkLogRead(raftstore.ScanEntries(database, l.group.id, first, func(entry *raftpb.Entry) bool {
		entries = append(entries, entry)
		return entry.GetIndex() < last
	}))
	if first+uint64(len(entries)) <= last {
		checkLogRead(fmt.Errorf("log of group %d ends before entry %d: %w", l.group.id, last, pebble.ErrCorruption))
	}
	return entries
}

// restoreRows reads the attached rows of entries. It returns false if a later command may have deleted one, so that
// only a snapshot can replace the entry. Raft panics if it cannot read an entry that it does not know to be applied, so
// such an entry becomes a WithheldEntry instead, as does one with a damaged row. An entry that the state machine has
// not applied can lack only rows that no command needs.
func (l *raftLog) restoreRows(entries []*raftpb.Entry) bool {
	g := l.group
	defer g.rowFiles.PinFiles()()
	// The event loop never yields, and never waits for another node.
	recordDamage := func(_ context.Context, key, _ []byte, cause error) ([]byte, error) {
		g.rows.RecordDamagedRow(key, cause)
		return nil, cause
	}
	state := raftstore.NewStateReader(g.service.store.GetDatabase(), g.rowFiles, g.record.Generation, nil, recordDamage)
	for _, entry := range entries {
		isWhole, err := raftstore.AttachValues(state, entry)
		isDamaged := errors.Is(err, raftstore.ErrRowUnreadable)
		if !isDamaged {
			checkLogRead(err)
		}
		if !isWhole && entry.GetIndex() <= g.replica.appliedIndex {
			return false
		}
		if isDamaged || !isWhole && entry.GetIndex() <= g.appliedIndex.Load() {
			entry.Data = raftstore.NewEntry(raftstore.WithheldEntry, entry.Data[:len(entry.Data)-1]).Data
		}
	}
	return true
}

// Snapshot returns a position only. streamSnapshot replaces it with that of the state that it sends.
func (l *raftLog) Snapshot() (*raftpb.Snapshot, error) {
	position := l.group.record.Truncated
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &position.Index, Term: &position.Term}}, nil
}

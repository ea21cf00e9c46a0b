package registry

import (
	"cmp"
	"time"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/otlp/erasure"
	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/segment"
)

// Snapshot is a consistent view of one shard. It retains its first error, and after it behaves as if
// empty. The function that supplied the snapshot returns that error.
//
// It consists of layers, each of which embeds the previous one: rowSnapshot, tableSnapshot, packSnapshot, traceSnapshot
// and Snapshot, whose own methods read the queues and answer queries.
type Snapshot struct {
	traceSnapshot
	// machine supplies the counts and the traffic that are only in memory.
	machine *machine
	shapes  shape.Decoder
}

// rowSnapshot reads rows of the Raft group. It owns the reader, the first error, and the limits of one read.
type rowSnapshot struct {
	State    ShardState
	settings model.Settings
	reader   *consensus.Reader
	err      error
	// largeReads is notified once, when rowCount reaches minLargeReadRows.
	largeReads notify.Signal
	rowCount   int
	// pageDeadline, unless zero, is the time after which a page takes no further items.
	pageDeadline time.Time
}

// tableSnapshot reads the tables that consist of rows and segments, such as headers, counts and flows. It owns the
// decoded manifests, and the buffers in which the entries of a flow are combined.
type tableSnapshot struct {
	rowSnapshot
	tableCache tableCache
}

// tableCache holds the decoded rows and the buffers of a tableSnapshot.
type tableCache struct {
	manifests map[tableID][]segment.Segment
	// The remaining fields are the state of combineFlows.
	omitsShapes       bool
	flowSum, flowPart Flow
	flowValue         []byte
}

// packSnapshot reads traces and shapes from packs, by Location. It owns the erasures that it applies to them.
type packSnapshot struct {
	tableSnapshot
	// erasures has those that the shard has not finished. It is nil in the state machine.
	erasures *erasure.Set
}

// traceSnapshot finds traces by ID, and the members of groups. It owns the decoded lists and their sharers.
type traceSnapshot struct {
	packSnapshot
	listCache listCache
}

// listCache holds the decoded rows of a traceSnapshot.
type listCache struct {
	lists map[listEntryID][]placement
	// sharers has all rows of sharedList.
	sharedList    listEntryID
	sharers       []sharer
	lastSharer    sharer
	sharedEntries map[sharerID]entrySet
}

// resetReader makes s a view of the shard of m through reader, with a zero State, no error and empty caches.
func (s *Snapshot) resetReader(m *machine, reader *consensus.Reader) {
	*s = Snapshot{machine: m}
	s.settings, s.reader = m.settings, reader
}

// clearCaches drops the decoded rows and the buffers of all layers. The state machine calls it before each command.
func (s *Snapshot) clearCaches() {
	s.tableCache, s.listCache, s.shapes = tableCache{}, listCache{}, shape.Decoder{}
}

// minLargeReadRows is above the number of buckets at the default retention, whose list clients poll.
const minLargeReadRows = 1024

func (s *rowSnapshot) countRows(count int) {
	if s.rowCount += count; s.rowCount >= minLargeReadRows {
		s.largeReads.NotifyOne()
		s.largeReads = nil
	}
}

// decodedState is a state row and its content. A traversal opens snapshots for each link of a chain, and decoding would
// be most of their cost. Snapshots share what state points to, so the state machine never modifies that.
type decodedState struct {
	row   string
	state ShardState
}

// newSnapshot is safe for concurrent use.
func (m *machine) newSnapshot(reader *consensus.Reader) *Snapshot {
	snapshot := &Snapshot{}
	snapshot.resetReader(m, reader)
	row := snapshot.getRow(newKey(stateTable))
	if last := m.lastDecoded.Load(); last != nil && last.row == string(row) {
		snapshot.State = last.state
	} else if snapshot.decodeState(row); snapshot.err == nil {
		m.lastDecoded.Store(&decodedState{row: string(row), state: snapshot.State})
	}
	return snapshot
}

// decodeState sets State from row, which is nil in a new shard.
func (s *Snapshot) decodeState(row []byte) {
	if row == nil {
		s.State = newShardState(s.machine.shard, s.settings.Origin)
	} else {
		s.decodeValue(row, &s.State)
	}
}

func newShardState(shard model.Shard, origin model.Time) ShardState {
	state := ShardState{FormatVersion: baseVersion, LinkCursor: origin}
	state.Progress.Shard, state.Progress.Reported = shard, origin
	for queue := range state.QueueHeads {
		state.QueueHeads[queue] = noAnchor
	}
	state.updateProgress()
	return state
}

// raiseToBaseVersion must accompany a pending link, and a task in a queue after IndirectLinks. The release of version 3
// creates a state with FormatVersion 1, and takes those queues for empty as long as it has that number.
func (s *ShardState) raiseToBaseVersion() { s.FormatVersion = max(s.FormatVersion, baseVersion) }

func (s *ShardState) updateProgress() {
	s.Progress.CompleteCursor = min(s.Progress.Reported, s.QueueHeads[CompleteClaims])
	s.Progress.Cursor = min(s.Progress.Reported, s.LinkCursor)
	for _, anchor := range s.QueueHeads {
		s.Progress.Cursor = min(s.Progress.Cursor, anchor)
	}
	s.Progress.Cursor = min(s.Progress.Cursor, cmp.Or(s.UnjudgedFrom, noAnchor), cmp.Or(s.UnnamedFrom, noAnchor))
}

func (s *rowSnapshot) recordError(err error) { s.err = cmp.Or(s.err, err) }

// getRow returns the value of rowKey, or nil if it is absent.
func (s *rowSnapshot) getRow(rowKey key) []byte {
	if s.err != nil {
		return nil
	}
	value, err := s.reader.Get(rowKey)
	s.recordError(err)
	return value
}

func (s *rowSnapshot) hasRow(rowKey key) bool {
	isFound, err := s.reader.HasKey(rowKey)
	s.recordError(err)
	return isFound && s.err == nil
}

// visitRows calls visit with the index and the value of each of count keys that exists. For many keys
// it is several times faster than getRow. The value is valid only during the call.
func (s *rowSnapshot) visitRows(count int, getKey func(index int) key, visit func(index int, value []byte)) {
	s.countRows(count)
	keys := make([][]byte, count)
	for index := range keys {
		keys[index] = getKey(index)
	}
	s.recordError(s.reader.VisitValues(keys, visit))
}

// visitPrefixes is consensus.Reader.VisitPrefixes. getPrefix returns nil for a prefix to omit. If the table has few
// rows, it is far faster than visitRows.
func (s *rowSnapshot) visitPrefixes(count int, getPrefix func(index int) key, visit func(int, []byte, []byte) bool) {
	s.countRows(count)
	prefixes := make([][]byte, count)
	for index := range prefixes {
		prefixes[index] = getPrefix(index)
	}
	s.recordError(s.reader.VisitPrefixes(prefixes, visit))
}

// getValue decodes the value of rowKey into destination, and reports whether the row exists.
func (s *rowSnapshot) getValue(rowKey key, destination any) bool {
	value := s.getRow(rowKey)
	if value != nil {
		s.decodeValue(value, destination)
	}
	return value != nil
}

func (s *rowSnapshot) decodeValue(value []byte, destination any) {
	s.recordError(codec.Decode(value, destination))
}

// rowVisitor receives a key, without its table, and a value, both valid only during the call. It
// returns whether to continue.
type rowVisitor func(rowKey, value *decoder) bool

func (s *rowSnapshot) scanRows(lower, upper key, visit rowVisitor) {
	s.recordError(s.reader.Scan(lower, upper, s.adaptVisitor(visit)))
}

func (s *rowSnapshot) scanPrefix(prefix key, visit rowVisitor) {
	s.scanRows(prefix, prefix.getEnd(), visit)
}

// scanChunks visits a list that is stored in chunks, each under prefix and the index of its
// first item. It starts with the chunk that contains the item at index.
func (s *rowSnapshot) scanChunks(prefix key, index uint64, visit func(firstIndex uint64, value *decoder) bool) {
	upper := prefix.getEnd()
	readIndex := func(rowKey *decoder) uint64 {
		rowKey.readBytes(len(prefix) - 1)
		return rowKey.readInteger()
	}
	if index > 0 {
		s.recordError(s.reader.ScanReverse(prefix, prefix.addInteger(index+1),
			s.adaptVisitor(func(rowKey, _ *decoder) bool {
				index = readIndex(rowKey)
				return false
			})))
	}
	s.scanRows(prefix.addInteger(index), upper, func(rowKey, value *decoder) bool {
		return visit(readIndex(rowKey), value)
	})
}

func (s *rowSnapshot) adaptVisitor(visit rowVisitor) func(rowKey, value []byte) (bool, error) {
	var keyDecoder, valueDecoder decoder
	return func(rowKey, value []byte) (bool, error) {
		s.countRows(1)
		keyDecoder.data, valueDecoder.data = rowKey[1:], value
		shouldContinue := s.err == nil && visit(&keyDecoder, &valueDecoder)
		return shouldContinue, cmp.Or(keyDecoder.err, valueDecoder.err)
	}
}

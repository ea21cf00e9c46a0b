package metadata

import (
	"encoding/binary"
	"maps"
	"sync"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/state"
)

const (
	// snapshotEntryCount is the number of stored entries that one snapshot entry replaces.
	snapshotEntryCount = 256
	// maxHistoryCount and maxHistoryBytes bound the deltas kept for nodes that are behind.
	maxHistoryCount = 1024
	maxHistoryBytes = 8 << 20
	// maxSnapshotAge is the number of versions for which an encoded snapshot is reused.
	maxSnapshotAge = 16
)

// entry is a command of the metadata group, and a value in its key space.
type entry struct {
	Delta []byte `cbor:",omitempty"`
	// Counters holds the records that changed. They are replicated but not sent to other nodes.
	Counters counterTable `cbor:",omitempty"`
	// StreamEnds holds the ends that have advanced.
	StreamEnds streamEnds `cbor:",omitempty"`
	// IsLoss marks a forced reconfiguration: other nodes may have seen versions that the log lacks.
	IsLoss bool `cbor:",omitempty"`
}

// machine is the consensus.StateMachine of the metadata group. Its key space holds one snapshot
// entry and the later entries, keyed by sequence number.
type machine struct {
	mutex    sync.Mutex
	state    *state.State
	counters counterTable
	// streamEnds includes the streams that were sealed since the last snapshot entry.
	streamEnds streamEnds
	// hasLoss is true from a forced reconfiguration until the next delta.
	hasLoss    bool
	entryCount uint32

	// history holds the deltas of the consecutive versions that end at state.Version.
	history      []historyDelta
	historyBytes int
	// snapshot is the cached encoding of snapshotVersion.
	snapshot        []byte
	snapshotVersion uint64
}

// historyDelta is an encoded delta, and the State.GetTermID of its base.
type historyDelta struct {
	encoded    []byte
	baseTermID uint64
}

func newMachine() *machine {
	return &machine{state: &state.State{}, counters: counterTable{}, streamEnds: streamEnds{}}
}

// NewMachine implements consensus.MachineFactory.
func (*machine) NewMachine() consensus.StateMachine { return newMachine() }

// Load implements consensus.StateMachine.
func (m *machine) Load(reader *consensus.Reader) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state, m.counters, m.hasLoss, m.entryCount = &state.State{}, counterTable{}, false, 0
	clear(m.streamEnds)
	m.clearHistory()
	err := reader.Scan(nil, nil, func(_, value []byte) (bool, error) {
		_, err := m.applyEntry(value)
		m.entryCount++
		return true, err
	})
	return err
}

// Apply implements consensus.StateMachine. The result is false if the base version was not current.
func (m *machine) Apply(batch *consensus.Batch, command []byte) (any, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if isApplied, err := m.applyEntry(command); !isApplied {
		return false, err
	}
	if m.entryCount >= snapshotEntryCount {
		batch.DeleteRange(getEntryKey(0), nil)
		m.entryCount = 0
		m.streamEnds.deleteSealed(m.state)
		snapshot := &entry{
			Delta: encodeStoredSnapshot(m.state), Counters: m.counters, StreamEnds: m.streamEnds, IsLoss: m.hasLoss,
		}
		command = state.EncodeVersioned(m.state.FormatVersion, snapshot)
	}
	batch.Set(getEntryKey(m.entryCount), command)
	m.entryCount++
	return true, nil
}

// ApplyLoss implements consensus.StateMachine.
func (m *machine) ApplyLoss(batch *consensus.Batch) error {
	_, err := m.Apply(batch, state.EncodeVersioned(m.getState().FormatVersion, &entry{IsLoss: true}))
	return err
}

// Flush implements consensus.StateMachine. Apply leaves nothing to write.
func (*machine) Flush(*consensus.Batch) error { return nil }

func getEntryKey(sequenceNumber uint32) []byte {
	return binary.BigEndian.AppendUint32(nil, sequenceNumber)
}

func (m *machine) applyEntry(encoded []byte) (isApplied bool, err error) {
	var decoded entry
	if err := state.DecodeVersioned(encoded, &decoded); err != nil {
		return false, err
	}
	if decoded.Delta != nil {
		next, err := state.ApplyDeltas(m.state, decoded.Delta)
		if err != nil || next == m.state {
			return false, err
		}
		if next.Version == m.state.Version+1 {
			m.appendHistory(decoded.Delta)
		} else {
			m.clearHistory()
		}
		m.state = next
	}
	maps.Copy(m.counters, decoded.Counters)
	m.streamEnds.addEnds(decoded.StreamEnds)
	m.hasLoss = decoded.IsLoss
	return true, nil
}

func (m *machine) appendHistory(encodedDelta []byte) {
	m.history = append(m.history, historyDelta{encodedDelta, m.state.GetTermID()})
	m.historyBytes += len(encodedDelta)
	for len(m.history) > maxHistoryCount || m.historyBytes > maxHistoryBytes {
		m.historyBytes -= len(m.history[0].encoded)
		m.history[0] = historyDelta{}
		m.history = m.history[1:]
	}
}

func (m *machine) clearHistory() { m.history, m.historyBytes, m.snapshot = nil, 0, nil }

func (m *machine) getState() *state.State {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state
}

func (m *machine) isRecoveryNeeded() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.hasLoss
}

func (m *machine) copyCounters() counterTable {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return maps.Clone(m.counters)
}

// listDeltas returns the encoded deltas that lead to the current state from one with version and termID. Histories
// that have diverged reuse versions, so a state with another termID gets a snapshot. termID is zero if it is unknown.
func (m *machine) listDeltas(version, termID uint64) [][]byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if version >= m.state.Version {
		return nil
	}
	oldestBase := m.state.Version - uint64(len(m.history))
	if version != 0 && version >= oldestBase {
		if deltas := m.history[version-oldestBase:]; termID == 0 || termID == deltas[0].baseTermID {
			return appendEncodedDeltas(nil, deltas)
		}
	}
	// A snapshot replaces only an older version.
	if m.snapshot == nil || m.snapshotVersion < max(oldestBase, version+1) ||
		m.snapshotVersion+maxSnapshotAge < m.state.Version {
		m.snapshot, m.snapshotVersion = state.EncodeSnapshot(m.state), m.state.Version
	}
	return appendEncodedDeltas([][]byte{m.snapshot}, m.history[m.snapshotVersion-oldestBase:])
}

func appendEncodedDeltas(encoded [][]byte, deltas []historyDelta) [][]byte {
	for _, delta := range deltas {
		encoded = append(encoded, delta.encoded)
	}
	return encoded
}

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
	// replicaHistoryCount is the history.maxCount of a replica.
	replicaHistoryCount = 1024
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
	history  history
	counters counterTable
	// streamEnds includes the streams that were sealed since the last snapshot entry.
	streamEnds streamEnds
	// hasLoss is true from a forced reconfiguration until the next delta.
	hasLoss    bool
	entryCount uint32
}

func newMachine() *machine {
	return &machine{history: newHistory(replicaHistoryCount), counters: counterTable{}, streamEnds: streamEnds{}}
}

// NewMachine implements consensus.MachineFactory.
func (*machine) NewMachine() consensus.StateMachine { return newMachine() }

// Load implements consensus.StateMachine.
func (m *machine) Load(reader *consensus.Reader) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.history, m.counters, m.hasLoss, m.entryCount = newHistory(replicaHistoryCount), counterTable{}, false, 0
	clear(m.streamEnds)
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
		m.streamEnds.deleteSealed(m.history.state)
		snapshot := &entry{
			Delta: encodeStoredSnapshot(m.history.state), Counters: m.counters, StreamEnds: m.streamEnds,
			IsLoss: m.hasLoss,
		}
		command = state.EncodeVersioned(m.history.state.FormatVersion, snapshot)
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
		isApplied, err = m.history.applyDelta(decoded.Delta)
		if !isApplied {
			return false, err
		}
	}
	maps.Copy(m.counters, decoded.Counters)
	m.streamEnds.addEnds(decoded.StreamEnds)
	m.hasLoss = decoded.IsLoss
	return true, nil
}

func (m *machine) getState() *state.State {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.history.state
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

func (m *machine) listDeltas(version, termID uint64) [][]byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.history.listDeltas(version, termID)
}

package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"flowdedup/internal/platform/bufferpool"
)

// entryKind says what a log entry holds. raftpb.EntryType is a closed enumeration, so the kinds that Raft need not know
// are the last byte of a raftpb.EntryNormal. The values are part of the format.
type entryKind byte

const (
	// commandEntry has a command of the state machine, or is empty.
	commandEntry    = entryKind(raftpb.EntryNormal)
	membershipEntry = entryKind(raftpb.EntryConfChange)
	// lossEntry is appended by a forced reconfiguration.
	lossEntry = entryKind(raftpb.EntryConfChangeV2)
	// attachedEntry has AttachedRows, an empty key and then a command, which may be empty.
	attachedEntry entryKind = 3
	// withheldEntry is an attachedEntry that was read from the disk without one of its rows. It can be applied, but is
	// never stored or sent.
	withheldEntry entryKind = 4
)

// newEntry returns an entry without a position. It appends to payload, whose memory comes from bufferpool.
func newEntry(kind entryKind, payload []byte) *raftpb.Entry {
	switch {
	case kind == membershipEntry, kind == lossEntry:
		return &raftpb.Entry{Type: raftpb.EntryType(kind).Enum(), Data: payload}
	case kind == commandEntry && len(payload) == 0:
		return &raftpb.Entry{}
	}
	return &raftpb.Entry{Data: bufferpool.Append(payload, []byte{byte(kind)})}
}

// copyEntry is newEntry for the entry at position. It neither modifies nor retains payload.
func copyEntry(position logPosition, kind entryKind, payload []byte) *raftpb.Entry {
	entry := newEntry(kind, append(slices.Grow([]byte(nil), len(payload)+1), payload...))
	entry.Term, entry.Index = &position.Term, &position.Index
	return entry
}

func getKind(entry *raftpb.Entry) entryKind {
	if entry.GetType() != raftpb.EntryNormal || len(entry.Data) == 0 {
		return entryKind(entry.GetType())
	}
	return entryKind(entry.Data[len(entry.Data)-1])
}

// getPayload returns the data of entry without its kind.
func getPayload(entry *raftpb.Entry) []byte {
	if entry.GetType() != raftpb.EntryNormal || len(entry.Data) == 0 {
		return entry.Data
	}
	return slices.Clip(entry.Data[:len(entry.Data)-1])
}

// getCommand returns the state machine's command in entry, which is empty if there is none.
func getCommand(entry *raftpb.Entry) (command []byte, err error) {
	if kind := getKind(entry); kind == commandEntry {
		command = getPayload(entry)
	} else if kind == attachedEntry || kind == withheldEntry {
		_, command, err = splitEntry(getPayload(entry), func(_, _ []byte) {})
	}
	return command, err
}

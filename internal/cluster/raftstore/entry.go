package raftstore

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"flowdedup/internal/platform/bufferpool"
)

// EntryKind says what a log entry holds. raftpb.EntryType is a closed enumeration, so the kinds that Raft need not know
// are the last byte of a raftpb.EntryNormal. The values are part of the format.
type EntryKind byte

const (
	// CommandEntry has a command of the state machine, or is empty.
	CommandEntry = EntryKind(raftpb.EntryNormal)
	// MembershipEntry has the next Membership.
	MembershipEntry = EntryKind(raftpb.EntryConfChange)
	// LossEntry is appended by a forced reconfiguration.
	LossEntry = EntryKind(raftpb.EntryConfChangeV2)
	// AttachedEntry has AttachedRows, an empty key and then a command, which may be empty.
	AttachedEntry EntryKind = 3
	// WithheldEntry is an AttachedEntry that was read from the disk without one of its rows. It can be applied, but is
	// never stored or sent.
	WithheldEntry EntryKind = 4
)

// NewEntry returns an entry without a position. It appends to payload, whose memory comes from bufferpool.
func NewEntry(kind EntryKind, payload []byte) *raftpb.Entry {
	switch {
	case kind == MembershipEntry, kind == LossEntry:
		return &raftpb.Entry{Type: raftpb.EntryType(kind).Enum(), Data: payload}
	case kind == CommandEntry && len(payload) == 0:
		return &raftpb.Entry{}
	}
	return &raftpb.Entry{Data: bufferpool.Append(payload, []byte{byte(kind)})}
}

// CopyEntry is NewEntry for the entry at position. It neither modifies nor retains payload.
func CopyEntry(position Position, kind EntryKind, payload []byte) *raftpb.Entry {
	entry := NewEntry(kind, append(slices.Grow([]byte(nil), len(payload)+1), payload...))
	entry.Term, entry.Index = &position.Term, &position.Index
	return entry
}

// GetKind is the inverse of NewEntry for the kind.
func GetKind(entry *raftpb.Entry) EntryKind {
	if entry.GetType() != raftpb.EntryNormal || len(entry.Data) == 0 {
		return EntryKind(entry.GetType())
	}
	return EntryKind(entry.Data[len(entry.Data)-1])
}

// GetPayload returns the data of entry without its kind.
func GetPayload(entry *raftpb.Entry) []byte {
	if entry.GetType() != raftpb.EntryNormal || len(entry.Data) == 0 {
		return entry.Data
	}
	return slices.Clip(entry.Data[:len(entry.Data)-1])
}

// GetCommand returns the state machine's command in entry, which is empty if there is none.
func GetCommand(entry *raftpb.Entry) (command []byte, err error) {
	if kind := GetKind(entry); kind == CommandEntry {
		command = GetPayload(entry)
	} else if kind == AttachedEntry || kind == WithheldEntry {
		_, command, err = SplitEntry(GetPayload(entry), func(_, _ []byte) {})
	}
	return command, err
}

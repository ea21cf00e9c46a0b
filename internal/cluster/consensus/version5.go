package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"flowdedup/internal/cluster/raftstore"
)

// In a message of format version 5, an entry's kind is its raftpb.EntryType, and its data is only the payload.

// EnableFormatVersion6 makes the node send entries as they are. Until then it converts them for format version 5.
func (s *Service) EnableFormatVersion6() { s.hasFormatVersion6.Store(true) }

// encodeMessage appends message to buffer in the format that d declares. It does not modify message.
func (d *delivery) encodeMessage(buffer []byte, message *raftpb.Message) []byte {
	if d.HasEntryKinds || len(message.Entries) == 0 {
		return encodeProto(buffer, message)
	}
	converted := &raftpb.Message{
		Type: message.Type, To: message.To, From: message.From, Term: message.Term,
		LogTerm: message.LogTerm, Index: message.Index, Commit: message.Commit,
	}
	for _, entry := range message.Entries {
		converted.Entries = append(converted.Entries, &raftpb.Entry{
			Term: entry.Term, Index: entry.Index,
			Type: raftpb.EntryType(raftstore.GetKind(entry)).Enum(), Data: raftstore.GetPayload(entry),
		})
	}
	return encodeProto(buffer, converted)
}

// convertEntries is the inverse of encodeMessage for a decoded message.
func (d *delivery) convertEntries(message *raftpb.Message) {
	if d.HasEntryKinds {
		return
	}
	for index, entry := range message.Entries {
		position := raftstore.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
		message.Entries[index] = raftstore.CopyEntry(position, raftstore.EntryKind(entry.GetType()), entry.Data)
	}
}

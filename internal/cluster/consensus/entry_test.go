package consensus

import (
	"log/slog"
	"testing"

	"flowdedup/internal/cluster/raftstore"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// submitRequests recycles a proposal's buffer as soon as Step has returned.
func TestRaftCopiesAProposedEntry(t *testing.T) {
	storage := raft.NewMemoryStorage()
	require.NoError(t, storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1}},
	}}))
	node, err := raft.NewRawNode(&raft.Config{
		ID: 1, Storage: storage, ElectionTick: electionTicks, HeartbeatTick: 1, MaxInflightMsgs: 1,
		MaxSizePerMsg: maxAppendSize, Logger: raftLogger{slog.New(slog.DiscardHandler)},
	})
	require.NoError(t, err)
	require.NoError(t, node.Campaign())
	node.Advance(node.Ready())

	entry := raftstore.NewEntry(raftstore.CommandEntry, []byte("command"))
	require.True(t, (&leadership{replica: &replica{id: 1, node: node}}).proposeEntries(entry))
	clear(entry.Data)
	entries := node.Ready().Entries
	require.Equal(t, "command", string(raftstore.GetPayload(entries[len(entries)-1])))
}

func TestEntriesCrossTheNetworkInBothFormats(t *testing.T) {
	payloads := map[raftstore.EntryKind]string{
		raftstore.CommandEntry: "a\x03", raftstore.MembershipEntry: "b",
		raftstore.LossEntry: "", raftstore.AttachedEntry: "\x00c",
	}
	for kind, payload := range payloads {
		for _, hasEntryKinds := range []bool{false, true} {
			sent := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: new(uint64(2)), Commit: new(uint64(6))}
			sent.Entries = []*raftpb.Entry{
				raftstore.CopyEntry(raftstore.Position{Term: 2, Index: 7}, kind, []byte(payload)),
				raftstore.CopyEntry(raftstore.Position{Term: 2, Index: 8}, raftstore.CommandEntry, nil),
			}
			request := &delivery{HasEntryKinds: hasEntryKinds}
			request.Data = request.appendMessage(nil, envelope{}, sent)

			var encoded raftpb.Message
			require.NoError(t, proto.Unmarshal(request.Data, &encoded))
			if first := encoded.Entries[0]; hasEntryKinds {
				require.Contains(t, raftpb.EntryType_name, int32(first.GetType()))
			} else {
				require.EqualValues(t, kind, first.GetType())
				require.Equal(t, payload, string(first.Data))
			}
			received, err := request.decodeMessages()
			require.NoError(t, err)
			require.True(t, proto.Equal(sent, received[0]), "received %v", received[0])
			require.Equal(t, kind, raftstore.GetKind(received[0].Entries[0]))
			require.Equal(t, payload, string(raftstore.GetPayload(received[0].Entries[0])))
		}
	}
}

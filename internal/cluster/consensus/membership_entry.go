package consensus

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/platform/codec"
)

func encodeMembershipEntry(m raftstore.Membership) *raftpb.Entry {
	data := encodeProto(nil, &raftpb.ConfChange{Context: codec.Encode(m)})
	return raftstore.NewEntry(raftstore.MembershipEntry, data)
}

func decodeMembershipEntry(entry *raftpb.Entry) raftstore.Membership {
	var change raftpb.ConfChange
	var decoded raftstore.Membership
	checkLogRead(proto.Unmarshal(entry.Data, &change))
	checkLogRead(codec.Decode(change.Context, &decoded))
	return decoded
}

// encodeProto appends message to buffer. Raft's messages have no field that can fail to encode.
func encodeProto(buffer []byte, message proto.Message) []byte {
	buffer, err := proto.MarshalOptions{}.MarshalAppend(buffer, message)
	if err != nil {
		panic(err)
	}
	return buffer
}

package metadata

import (
	"context"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
)

// shardProgressMethod needs model.FormatVersion5.
var shardProgressMethod = transport.Method[shardProgressRequest, shardProgressResponse]{Name: "metadata.ShardProgress"}

type shardProgressRequest struct{ Group consensus.GroupID }

type shardProgressResponse struct {
	consensus.Redirect
	Progress []byte `cbor:",omitempty"`
}

// fetchShardProgress returns the highest ShardProgress of group that the metadata has counted, in encoded form. It
// returns nil if that is unknown or group is not a shard.
func (s *Service) fetchShardProgress(ctx context.Context, group consensus.GroupID) []byte {
	if group == consensus.MetadataGroup || !s.GetState().AllowsFormat(model.FormatVersion5) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	response, err := callLeader(ctx, s, shardProgressMethod, &shardProgressRequest{Group: group})
	if err != nil {
		return nil
	}
	return response.Progress
}

func (l *leader) handleShardProgress(_ context.Context, request *shardProgressRequest) (*shardProgressResponse, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state, response := l.machine.getState(), &shardProgressResponse{}
	for shard := range model.Shard(len(state.Shards)) {
		if consensus.GetShardGroup(shard) != request.Group {
			continue
		}
		// The cursors of state can still advance to the observed ones without another report.
		observed := l.controller.observeShard(shard)
		response.Progress = codec.Encode(ShardProgress{
			Shard: shard, Reported: max(state.Reported, observed.Reported),
			CompleteCursor: max(state.CompleteCursor, observed.CompleteCursor), Cursor: max(state.Cursor, observed.Cursor),
		})
	}
	return response, nil
}

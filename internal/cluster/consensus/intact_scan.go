package consensus

import (
	"context"
	"errors"

	"flowdedup/internal/cluster/raftstore"

	"github.com/cockroachdb/pebble/v2"
)

var errIntactReplicaChanged = errors.New("the intact replica has changed since the merge's probe")

// scanIntactReplica serves a scan from the running replica, which does not change while its group has no leader.
func (s *Service) scanIntactReplica(ctx context.Context, request *scanRequest) (*scanResponse, error) {
	var record raftstore.Record
	group, err := callEventLoop(ctx, s, func(reply func(*Group, error)) {
		group, err := s.getLoadedGroup(request.Group)
		if err == nil {
			record = group.record
		}
		reply(group, err)
	})
	if err != nil {
		return nil, err
	}
	defer group.rowFiles.PinFiles()()
	response := &scanResponse{}
	// A batch cannot overlay a snapshot, so the scan reads the database, which ReadSnapshot keeps open.
	return response, s.store.ReadSnapshot(func(pebble.Reader) error {
		replica, err := group.describeIntactReplica(record, request)
		if err != nil {
			return err
		}
		if err := group.scanDatabase(ctx, s.store.GetDatabase(), replica, request, response); err != nil {
			response.IsComplete, response.Failure = false, err.Error()
		}
		_, err = group.describeIntactReplica(record, request)
		return err
	})
}

// describeIntactReplica fails unless the stored replica has the generation of record and the positions of request.
func (g *Group) describeIntactReplica(
	record raftstore.Record, request *scanRequest,
) (*raftstore.QuarantinedReplica, error) {
	replica := raftstore.DescribeReplica(g.service.store.GetDatabase(), g.id, record, "")
	generation := g.loadedGeneration.Load()
	if generation == nil || *generation != record.Generation ||
		replica == nil || replica.Last != request.Last || replica.Applied.Index != request.IntactAppliedIndex {
		return nil, errIntactReplicaChanged
	}
	return replica, nil
}

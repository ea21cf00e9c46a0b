package consensus

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

var errIntactReplicaChanged = errors.New("the intact replica has changed since the merge's probe")

// scanIntactReplica serves a scan from the running replica, which does not change while its group has no leader.
func (s *Service) scanIntactReplica(ctx context.Context, request *scanRequest) (*scanResponse, error) {
	var record replicaRecord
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
	defer group.rowFiles.pinFiles()()
	response := &scanResponse{}
	// A batch cannot overlay a snapshot, so the scan reads the database, which readSnapshot keeps open.
	return response, s.store.readSnapshot(func(pebble.Reader) error {
		replica, err := group.describeIntactReplica(record, request)
		if err != nil {
			return err
		}
		if err := group.scanDatabase(ctx, s.store.database, replica, request, response); err != nil {
			response.IsComplete, response.Failure = false, err.Error()
		}
		_, err = group.describeIntactReplica(record, request)
		return err
	})
}

// describeIntactReplica fails unless the stored replica has the generation of record and the positions of request.
func (g *Group) describeIntactReplica(record replicaRecord, request *scanRequest) (*quarantinedReplica, error) {
	replica := describeReplica(g.service.store.database, g.id, record, databaseName)
	generation := g.loadedGeneration.Load()
	if generation == nil || *generation != record.Generation ||
		replica == nil || replica.Last != request.Last || replica.Applied.Index != request.IntactAppliedIndex {
		return nil, errIntactReplicaChanged
	}
	return replica, nil
}

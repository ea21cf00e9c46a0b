package salvage

import (
	"context"
	"errors"

	"flowdedup/internal/cluster/raftstore"

	"github.com/cockroachdb/pebble/v2"
)

var errIntactReplicaChanged = errors.New("the intact replica has changed since the merge's probe")

// scanIntactReplica serves a scan from the running replica, which does not change while its group has no leader.
func (s *server) scanIntactReplica(ctx context.Context, r *Replica, request *scanRequest) (*scanResponse, error) {
	defer r.Files.PinFiles()()
	response := &scanResponse{}
	// A batch cannot overlay a snapshot, so the scan reads the database, which ReadSnapshot keeps open.
	return response, s.store.ReadSnapshot(func(pebble.Reader) error {
		replica, err := s.describeIntactReplica(r, request)
		if err != nil {
			return err
		}
		if err := r.scanDatabase(ctx, s.store.GetDatabase(), replica, request, response); err != nil {
			response.IsComplete, response.Failure = false, err.Error()
		}
		_, err = s.describeIntactReplica(r, request)
		return err
	})
}

// describeIntactReplica fails unless the stored replica has the generation of r.Record and the positions of request.
func (s *server) describeIntactReplica(r *Replica, request *scanRequest) (*raftstore.QuarantinedReplica, error) {
	replica := raftstore.DescribeReplica(s.store.GetDatabase(), r.Group, r.Record, "")
	if !r.IsLoaded(r.Record.Generation) ||
		replica == nil || replica.Last != request.Last || replica.Applied.Index != request.IntactAppliedIndex {
		return nil, errIntactReplicaChanged
	}
	return replica, nil
}

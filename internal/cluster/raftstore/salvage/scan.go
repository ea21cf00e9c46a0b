package salvage

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/cluster/raftstore/rows"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/priority"
)

// maxScanSize is the size of the rows after which a scanResponse ends.
const maxScanSize = 4 << 20

var scanMethod = transport.Method[scanRequest, scanResponse]{
	Name: "consensus.v1.ScanQuarantine", Lane: transport.BulkLane,
}

// scanRequest asks for the keys with Tag in [Lower, Upper) of the receiver's QuarantinedReplica.
type scanRequest struct {
	Group raftstore.GroupID
	// Last identifies the QuarantinedReplica.
	Last         raftstore.Position
	Tag          byte
	Lower, Upper []byte
	// Replay, if set, is applied to the state first, in memory.
	Replay *stateReplay `cbor:",omitempty"`
	// IntactAppliedIndex, unless zero, selects the running replica instead, which must have that applied index.
	IntactAppliedIndex uint64 `cbor:",omitempty"`
	// RowKeys, if set, replaces the range. It asks for the result of LookUpRowLocations, or with UsesRowFiles of
	// DigestQuarantinedRows.
	RowKeys      [][]byte `cbor:",omitempty"`
	UsesRowFiles bool     `cbor:",omitempty"`
}

// stateReplay holds the committed entries that follow QuarantinedReplica.Applied.
type stateReplay struct {
	// Entries has log keys and their values, and RowLocations a location for their attached rows, of which only the
	// size and the checksum apply to the receiver. Both are in the format of AttachedRows.
	Entries, RowLocations []byte
	// RowSources are the nodes to ask for an attached row.
	RowSources []raftstore.Peer
}

type scanResponse struct {
	// Rows has every key from Lower through its last one, in the format of AttachedRows.
	Rows []byte
	// IsComplete is true if the range has no further key. Failure is the error that ended the scan, if any.
	IsComplete bool
	Failure    string `cbor:",omitempty"`
}

// Replica is this node's part of a group, as it is when a scan starts.
type Replica struct {
	Group  raftstore.GroupID
	Record raftstore.Record
	// Quarantined is nil unless the node's last log is in a quarantined database.
	Quarantined *raftstore.QuarantinedReplica
	Rows        *rows.Group
	Files       *raftstore.RowFiles
	// Gate, unless nil, makes the scan background work.
	Gate *priority.Gate
	// IsLoaded reports whether the running state machine has the state of generation.
	IsLoaded func(generation uint32) bool
	// ApplyEntries loads a new state machine from batch, and applies entries to it.
	ApplyEntries func(batch *raftstore.Batch, entries []*raftpb.Entry) error
}

// ReplicaLookup returns this node's part of group. If isIntact, it fails while the running replica is loading.
type ReplicaLookup func(ctx context.Context, group raftstore.GroupID, isIntact bool) (*Replica, error)

type server struct {
	store         *raftstore.Store
	lookUpReplica ReplicaLookup
	// quarantineLock is held while a quarantined database is open.
	quarantineLock *semaphore.Weighted
}

// ServeScans makes the replicas in store available to the merges of all nodes.
func ServeScans(peers *transport.Transport, store *raftstore.Store, lookUpReplica ReplicaLookup) {
	s := &server{store: store, lookUpReplica: lookUpReplica, quarantineLock: semaphore.NewWeighted(1)}
	scanMethod.Handle(peers, s.handleScan)
}

func (s *server) handleScan(ctx context.Context, request *scanRequest) (*scanResponse, error) {
	r, err := s.lookUpReplica(ctx, request.Group, request.IntactAppliedIndex != 0)
	switch {
	case err != nil:
		return nil, err
	case request.IntactAppliedIndex != 0:
		return s.scanIntactReplica(ctx, r, request)
	case r.Quarantined == nil || r.Quarantined.Last != request.Last:
		return nil, fmt.Errorf("group %d has no quarantined log that ends at %v", request.Group, request.Last)
	}
	if err := s.quarantineLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.quarantineLock.Release(1)
	response := &scanResponse{}
	if err := s.scanQuarantine(ctx, r, request, response); err != nil {
		response.IsComplete, response.Failure = false, err.Error()
	}
	return response, nil
}

func (s *server) scanQuarantine(
	ctx context.Context, r *Replica, request *scanRequest, response *scanResponse,
) (err error) {
	if request.UsesRowFiles {
		ctx, cancel := context.WithTimeout(ctx, scanTimeout/4)
		defer cancel()
		response.Rows, err = s.store.DigestQuarantinedRows(ctx, r.Group, request.RowKeys)
		return err
	}
	return s.store.UseQuarantine(r.Group, r.Quarantined, func(database *pebble.DB) error {
		return r.scanDatabase(ctx, database, r.Quarantined, request, response)
	})
}

func (r *Replica) scanDatabase(
	ctx context.Context, database *pebble.DB, replica *raftstore.QuarantinedReplica,
	request *scanRequest, response *scanResponse,
) error {
	if request.RowKeys != nil {
		response.Rows = raftstore.LookUpRowLocations(database, r.Group, request.RowKeys)
		return nil
	}
	overlay := database.NewIndexedBatch()
	defer func() { _ = overlay.Close() }() // It is never committed.
	if request.Replay != nil {
		if err := r.replayEntries(ctx, overlay, replica, request.Replay); err != nil {
			return err
		}
	}
	prefix := raftstore.MakeGroupKey(request.Tag, r.Group)
	if request.Tag == raftstore.StateKeyTag {
		prefix = raftstore.MakeStatePrefix(r.Group, replica.Record.Generation)
	}
	reader := raftstore.NewReader(overlay, prefix, r.Gate)
	reader.SetContext(ctx)
	response.IsComplete = true
	addRow := func(key, value []byte) (bool, error) {
		if request.Upper != nil && bytes.Compare(key, request.Upper) >= 0 {
			return false, nil
		}
		response.Rows = protowire.AppendBytes(protowire.AppendBytes(response.Rows, key), value)
		response.IsComplete = len(response.Rows) < maxScanSize
		return response.IsComplete, nil
	}
	if request.Tag == raftstore.LogKeyTag && len(request.Lower) == 8 {
		return raftstore.VisitLogValues(overlay, r.Group, binary.BigEndian.Uint64(request.Lower), addRow)
	}
	return reader.Scan(request.Lower, request.Upper, addRow)
}

// replayEntries applies replay to overlay with a new state machine. It fails if that reads anything unreadable.
func (r *Replica) replayEntries(
	ctx context.Context, overlay *pebble.Batch, replica *raftstore.QuarantinedReplica, replay *stateReplay,
) error {
	entries, err := raftstore.DecodeEntries(replay.Entries, replica.Applied.Index+1)
	if err != nil || len(entries) == 0 {
		return err
	}
	locations := raftstore.NewBatch(overlay)
	locations.SetRows(raftstore.MakeGroupKey(raftstore.RowKeyTag, r.Group), replay.RowLocations)
	fetchRow := func(_ context.Context, key, location []byte, _ error) ([]byte, error) {
		digest, err := raftstore.NewRowDigest(key, location)
		if err != nil {
			return nil, err
		}
		return r.Rows.FetchRow(ctx, digest, replay.RowSources)
	}
	batch := raftstore.NewStateBatch(overlay, r.Files, replica.Record.Generation, r.Gate, fetchRow)
	err = r.ApplyEntries(batch, entries)
	return errors.Join(err, batch.GetError(), locations.GetError())
}

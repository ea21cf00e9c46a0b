package consensus

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/cluster/transport"
)

// maxScanSize is the size of the rows after which a scanResponse ends.
const maxScanSize = 4 << 20

var scanMethod = transport.Method[scanRequest, scanResponse]{
	Name: "consensus.v1.ScanQuarantine", Lane: transport.BulkLane,
}

// scanRequest asks for the keys with Tag in [Lower, Upper) of the receiver's QuarantinedReplica.
type scanRequest struct {
	Group GroupID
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
	RowSources []Peer
}

type scanResponse struct {
	// Rows has every key from Lower through its last one, in the format of AttachedRows.
	Rows []byte
	// IsComplete is true if the range has no further key. Failure is the error that ended the scan, if any.
	IsComplete bool
	Failure    string `cbor:",omitempty"`
}

func (s *Service) handleScan(ctx context.Context, request *scanRequest) (*scanResponse, error) {
	if request.IntactAppliedIndex != 0 {
		return s.scanIntactReplica(ctx, request)
	}
	var replica *raftstore.QuarantinedReplica
	group, err := callEventLoop(ctx, s, func(reply func(*Group, error)) {
		group := s.startedGroups[request.Group]
		if group == nil || group.quarantined == nil || group.quarantined.Last != request.Last {
			reply(nil, fmt.Errorf("group %d has no quarantined log that ends at %v", request.Group, request.Last))
			return
		}
		replica = group.quarantined
		reply(group, nil)
	})
	if err != nil {
		return nil, err
	}
	if err := s.quarantineLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.quarantineLock.Release(1)
	response := &scanResponse{}
	if err := group.scanQuarantine(ctx, replica, request, response); err != nil {
		response.IsComplete, response.Failure = false, err.Error()
	}
	return response, nil
}

func (g *Group) scanQuarantine(
	ctx context.Context, replica *raftstore.QuarantinedReplica, request *scanRequest, response *scanResponse,
) (err error) {
	if request.UsesRowFiles {
		ctx, cancel := context.WithTimeout(ctx, scanTimeout/4)
		defer cancel()
		response.Rows, err = g.service.store.DigestQuarantinedRows(ctx, g.id, request.RowKeys)
		return err
	}
	return g.service.store.UseQuarantine(g.id, replica, func(database *pebble.DB) error {
		return g.scanDatabase(ctx, database, replica, request, response)
	})
}

func (g *Group) scanDatabase(
	ctx context.Context, database *pebble.DB, replica *raftstore.QuarantinedReplica,
	request *scanRequest, response *scanResponse,
) error {
	if request.RowKeys != nil {
		response.Rows = raftstore.LookUpRowLocations(database, g.id, request.RowKeys)
		return nil
	}
	overlay := database.NewIndexedBatch()
	defer func() { _ = overlay.Close() }() // It is never committed.
	if request.Replay != nil {
		if err := g.replayEntries(ctx, overlay, replica, request.Replay); err != nil {
			return err
		}
	}
	prefix := raftstore.MakeGroupKey(request.Tag, g.id)
	if request.Tag == raftstore.StateKeyTag {
		prefix = raftstore.MakeStatePrefix(g.id, replica.Record.Generation)
	}
	reader := raftstore.NewReader(overlay, prefix, g.getGate())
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
		return raftstore.VisitLogValues(overlay, g.id, binary.BigEndian.Uint64(request.Lower), addRow)
	}
	return reader.Scan(request.Lower, request.Upper, addRow)
}

// replayEntries applies replay to overlay with a new state machine. It fails if that reads anything unreadable.
func (g *Group) replayEntries(
	ctx context.Context, overlay *pebble.Batch, replica *raftstore.QuarantinedReplica, replay *stateReplay,
) error {
	factory, isFactory := g.machine.(MachineFactory)
	if !isFactory {
		return errors.New("the state machine is no MachineFactory")
	}
	entries, err := raftstore.DecodeEntries(replay.Entries, replica.Applied.Index+1)
	if err != nil || len(entries) == 0 {
		return err
	}
	locations := raftstore.NewBatch(overlay)
	locations.SetRows(raftstore.MakeGroupKey(raftstore.RowKeyTag, g.id), replay.RowLocations)
	fetchRow := func(_ context.Context, key, location []byte, _ error) ([]byte, error) {
		digest, err := raftstore.NewRowDigest(key, location)
		if err != nil {
			return nil, err
		}
		return g.rows.FetchRow(ctx, digest, replay.RowSources)
	}
	machine := factory.NewMachine()
	batch := raftstore.NewStateBatch(overlay, g.rowFiles, replica.Record.Generation, g.getGate(), fetchRow)
	if err := machine.Load(&batch.Reader); err != nil {
		return fmt.Errorf("load state: %w", err)
	}
	_, err = executeEntries(machine, batch, entries)
	return errors.Join(err, batch.GetError(), locations.GetError())
}

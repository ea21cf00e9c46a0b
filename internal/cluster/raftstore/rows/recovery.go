package rows

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/cluster/raftstore/pebblefs"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
)

// A key has one value on every replica, and the local location has its checksum. So a damaged attached row is read
// from any node that has it, whatever the state of that node's replica, and affects no other row.

const (
	rowFetchTimeout    = 10 * time.Second
	rowFetchRetryDelay = time.Second
)

var readRowMethod = transport.Method[readRowRequest, readRowResponse]{
	Name: "consensus.v1.ReadRow", Lane: transport.BulkLane,
}

// ErrRowDeleted means that the store has no location for a row.
var ErrRowDeleted = errors.New("the attached row has been deleted")

type readRowRequest struct {
	Group raftstore.GroupID
	Row   raftstore.RowDigest
}

type readRowResponse struct {
	IsFound bool
	Value   []byte
}

func (s *Service) handleReadRow(ctx context.Context, request *readRowRequest) (*readRowResponse, error) {
	groups := s.listGroups()
	index := slices.IndexFunc(groups, func(g *Group) bool { return g.config.ID == request.Group })
	if index < 0 {
		return nil, fmt.Errorf("group %d is not loaded yet", request.Group)
	}
	value, err := groups[index].ReadLocalRow(request.Row.Key)
	if err == nil && request.Row.IsValue(value) {
		return &readRowResponse{IsFound: true, Value: value}, nil
	}
	if err != nil && !errors.Is(err, raftstore.ErrRowUnreadable) && !errors.Is(err, ErrRowDeleted) {
		return nil, err
	}
	value, err = s.config.Store.SearchQuarantines(ctx, request.Group, &request.Row)
	return &readRowResponse{IsFound: value != nil, Value: value}, err
}

// GetRowLocation returns the current encoded raftstore.RowLocation of key, or ErrRowDeleted.
func (g *Group) GetRowLocation(key []byte) (location []byte, err error) {
	if g.service.config.Store.IsOpen() {
		err = g.service.config.Store.ReadSnapshot(func(source pebble.Reader) (err error) {
			location, err = g.NewLocationReader(source).Get(key)
			return err
		})
	}
	if location == nil {
		return nil, cmp.Or(err, ErrRowDeleted)
	}
	return location, err
}

// ReadLocalRow returns a copy of this node's value of key.
func (g *Group) ReadLocalRow(key []byte) (value []byte, err error) {
	defer g.files.PinFiles()()
	location, err := g.GetRowLocation(key)
	if errors.Is(err, ErrRowDeleted) {
		// A row of format version 3 is a key of the state machine.
		readValue := func(reader *raftstore.Reader) (err error) {
			value, err = reader.Get(key)
			return err
		}
		if g.config.ReadState(readValue) == nil && value != nil {
			return value, nil
		}
	}
	if err != nil {
		return nil, err
	}
	values := g.files.NewRowReader()
	defer values.Close()
	if value, err = values.ReadValue(location); err != nil {
		g.RecordDamagedRow(key, err)
		return nil, err
	}
	return slices.Clone(value), nil
}

// RecoverRow returns the value of the row whose read at location has failed with cause, and restores the local copy.
func (g *Group) RecoverRow(ctx context.Context, key, location []byte, cause error) ([]byte, error) {
	digest, err := raftstore.NewRowDigest(key, location)
	if err != nil {
		return nil, err
	}
	g.RecordDamagedRow(key, cause)
	value, err := g.FetchRow(cmp.Or(ctx, g.service.lifetime), digest, g.config.ListPeers())
	g.damage.setLost(key, errors.Is(err, raftstore.ErrRowLost))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", cause, err)
	}
	g.queueRowRepair(digest.Key, slices.Clone(location), value)
	return value, nil
}

// WaitForRow is RecoverRow for the state machine, which cannot continue without the row.
func (g *Group) WaitForRow(ctx context.Context, key, location []byte, cause error) ([]byte, error) {
	for {
		value, err := g.RecoverRow(ctx, key, location, cause)
		if err == nil || errors.Is(err, raftstore.ErrRowLost) || pebblefs.IsCorruption(err) ||
			host.Sleep(g.service.lifetime, rowFetchRetryDelay) != nil {
			return value, err
		}
	}
}

// FetchRow asks this node and all replicas at once. It returns ErrRowLost if all have answered without the value.
func (g *Group) FetchRow(ctx context.Context, digest raftstore.RowDigest, replicas []raftstore.Peer) ([]byte, error) {
	return g.fetchRow(ctx, digest, replicas, true)
}

func (g *Group) fetchRow(
	ctx context.Context, digest raftstore.RowDigest, replicas []raftstore.Peer, includesSelf bool,
) ([]byte, error) {
	s, request := g.service, &readRowRequest{Group: g.config.ID, Row: digest}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, rowFetchTimeout)
	defer cancel()
	type result struct {
		response *readRowResponse
		err      error
	}
	results, callCount := make(chan result, len(replicas)+1), 0
	if includesSelf {
		callCount++
		calls.Go(func() {
			response, err := s.handleReadRow(ctx, request)
			results <- result{response, err}
		})
	}
	for _, replica := range replicas {
		if replica.Node != s.config.Node {
			callCount++
			calls.Go(func() {
				peer := transport.Peer{Node: replica.Node, Address: replica.Address}
				response, err := readRowMethod.Call(ctx, s.config.Transport, peer, request)
				results <- result{response, err}
			})
		}
	}
	failure := raftstore.ErrRowLost
	if len(replicas) == 0 {
		failure = errors.New("the replica knows no other member yet")
	}
	for range callCount {
		if next := <-results; next.err != nil {
			failure = fmt.Errorf("ask the other replicas: %w", next.err)
		} else if next.response.IsFound && digest.IsValue(next.response.Value) {
			return next.response.Value, nil
		}
	}
	return nil, failure
}

// NewLocationReader returns the view of source that has the encoded location of each attached row.
func (g *Group) NewLocationReader(source pebble.Reader) *raftstore.Reader {
	return raftstore.NewReader(source, raftstore.MakeGroupKey(raftstore.RowKeyTag, g.config.ID), g.config.Gate)
}

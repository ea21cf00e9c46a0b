package orphan

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/stream/epochlog"
)

const (
	// batchSize is the size that a call exceeds only with a single request or trace.
	batchSize = 1 << 20
	// callTimeout applies to one peer, and batchTimeout to all attempts.
	callTimeout  = 10 * time.Second
	batchTimeout = 30 * time.Second
	retryDelay   = 500 * time.Millisecond
)

// sender sends batches of spans to the first of peers that accepts them.
type sender struct {
	transport *transport.Transport
	peers     []transport.Peer
	batch     []byte
}

// Member is a node that has joined. It resends to itself first, and only within its own incarnation, which may have
// been restored from a backup with pending logs.
type Member struct {
	Peer          transport.Peer
	IncarnationID uint64
}

// ResendLogs marks the buckets that lack the requests of d, resends the requests, and deletes each log that the cluster
// has acknowledged. member is nil unless this node has joined. After an error, it can be repeated.
func (d Directory) ResendLogs(ctx context.Context, network host.Network, logger *slog.Logger, member *Member) error {
	exclusion, err := d.loadExclusion()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	store, err := epochlog.Open(d.Disk, d.Path, nil)
	if err != nil {
		return err
	}
	files, err := store.ListFiles()
	if err != nil {
		return err
	}
	logger.Warn("resending acknowledged requests that the cluster lacks", "log_count", len(files))
	if member != nil {
		exclusion.IncarnationID, exclusion.Peers = member.IncarnationID, slices.Insert(exclusion.Peers, 0, member.Peer)
	}
	s := &sender{transport: transport.New(network, logger), peers: exclusion.Peers}
	defer s.transport.Close()
	s.transport.SetClusterID(exclusion.IncarnationID)
	if err := s.sendRequest(ctx, &resendRequest{Loss: &exclusion.Arrivals}); err != nil {
		return err
	}
	slices.SortFunc(files, func(a, b epochlog.File) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Stream, b.Stream))
	})
	for _, file := range files {
		if err := s.sendLog(ctx, store, file); err != nil {
			return err
		}
	}
	if err := d.Disk.Remove(d.getExclusionPath()); err != nil {
		return err
	}
	return host.SyncDirectory(d.Disk, d.Path)
}

// sendLog deletes file once the cluster has acknowledged all of its spans.
func (s *sender) sendLog(ctx context.Context, store *epochlog.Store, file epochlog.File) error {
	err := store.VisitSpans(file.Key, func(data []byte) (err error) {
		if len(s.batch)+len(data) > batchSize {
			err = s.flushBatch(ctx)
		}
		s.batch = append(s.batch, data...)
		return err
	})
	if err == nil {
		err = s.flushBatch(ctx)
	}
	if err != nil {
		return err
	}
	return store.RemoveFile(file)
}

func (s *sender) flushBatch(ctx context.Context) error {
	if len(s.batch) == 0 {
		return nil
	}
	request := &resendRequest{Spans: s.batch}
	s.batch = nil
	return s.sendRequest(ctx, request)
}

func (s *sender) sendRequest(ctx context.Context, request *resendRequest) error {
	if len(s.peers) == 0 {
		return errors.New("no member of the cluster is known")
	}
	for deadline := time.Now().Add(batchTimeout); ; s.peers = append(s.peers[1:], s.peers[0]) {
		_, err := resendMethod.CallWithTimeout(ctx, callTimeout, s.transport, s.peers[0], request)
		if err == nil || time.Now().After(deadline) || host.Sleep(ctx, retryDelay) != nil {
			return err
		}
	}
}

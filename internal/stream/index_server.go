package stream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream/epochlog"
)

// publicationWait is how long a holder waits for an epoch before the reader tries the other copy.
const publicationWait = time.Second

var (
	readRunsMethod = transport.Method[readRunsRequest, readRunsResponse]{
		Name: "stream.ReadRuns", Lane: transport.BulkLane,
	}
	listServicesMethod = transport.Method[listServicesRequest, []summary.Service]{
		Name: "stream.ListServices", Lane: transport.BulkLane,
	}
)

type readRunsRequest struct {
	_           struct{} `cbor:",toarray"`
	Streams     []model.StreamID
	First, Last model.Epoch
	Partitions  []model.Partition
	// RulesVersion is the reader's version for Last. A holder with older metadata must not answer.
	RulesVersion uint64
}

// readRunsResponse has the runs as its attachment, in the order of Indexes and their Sizes.
type readRunsResponse struct {
	transport.Attachment
	// Streams lists the streams for which the response is complete. It has nothing of the others.
	Streams []model.StreamID
	Indexes []indexSizes
	// IsVersion4 tells the format of the runs for each of Indexes. A node of format version 3 omits it.
	IsVersion4 []bool
	// IsPartial is true if maxResponseSize has excluded a stream.
	IsPartial bool `cbor:",omitempty"`
	// IsPacked is true if the attachment has the result of summary.AppendPacked for each of Indexes with IsVersion4.
	IsPacked bool `cbor:",omitempty"`
	// readSize is the size of the runs that the holder has read for this response.
	readSize int
}

type indexSizes struct {
	_      struct{} `cbor:",toarray"`
	Stream model.StreamID
	Epoch  model.Epoch
	// Sizes has an entry for each requested partition.
	Sizes []int
}

// indexServer answers the readers of this node's indexes.
type indexServer struct {
	*Service
	// serviceListings and listingSlot belong to handleListServices.
	serviceListings singleflight.Group
	listingSlot     chan struct{}
}

func (s *indexServer) handleReadRuns(ctx context.Context, request *readRunsRequest) (*readRunsResponse, error) {
	partitionCount := s.config.Catalog.GetState().Settings.PartitionCount
	if len(request.Partitions) == 0 || int(slices.Max(request.Partitions)) >= partitionCount {
		return nil, fmt.Errorf("partitions must be a non-empty list of numbers below %d", partitionCount)
	}
	response := s.newRunsResponse(ctx)
	pending, deadline := request.Streams, time.Now().Add(publicationWait)
	s.repeatOnChange(ctx, publicationWait, func(state *state.State) bool {
		if state.GetEpochRules(request.Last).GetVersion() == request.RulesVersion {
			pending = slices.DeleteFunc(pending, func(id model.StreamID) bool {
				extents, isFinal := s.replicas.getFinalExtents(id, request.First, request.Last)
				if isFinal {
					s.appendStreamRuns(ctx, response, id, extents, request.Partitions)
				}
				return isFinal
			})
		}
		return len(pending) > 0 && time.Now().Before(deadline)
	})
	// Released extents are forgotten, so their absence does not show that an epoch was empty.
	if request.First < s.config.Catalog.GetState().GetIndexWatermark() {
		return &readRunsResponse{}, nil
	}
	return response, nil
}

// appendStreamRuns adds the stream to response, unless one of its extents is unreadable or does not fit.
func (s *indexServer) appendStreamRuns(
	ctx context.Context, response *readRunsResponse, id model.StreamID, extents []state.Extent,
	partitions []model.Partition,
) {
	added := &readRunsResponse{IsPacked: response.IsPacked}
	defer func() { response.readSize += added.readSize }()
	for _, extent := range extents {
		key := epochlog.Key{Stream: id, Epoch: extent.Epoch}
		if response.readSize+added.readSize >= maxResponseSize || ctx.Err() != nil {
			response.IsPartial = true
			return
		}
		if isCatchingUp := len(added.Indexes) > 0; isCatchingUp {
			s.config.Gate.YieldToRequests()
		}
		err := s.useRuns(id, extent, partitions, func(index epochlog.Index) error {
			return index.UseRuns(partitions, func(sections [][]byte) {
				added.addIndex(indexRuns{key, sections, index.GetLayout(), index.IsVersion3()}, s.config.Gate)
			})
		})
		if err != nil {
			s.reportReadError(key, err)
			return
		}
	}
	response.Streams = append(response.Streams, id)
	response.Indexes = append(response.Indexes, added.Indexes...)
	response.IsVersion4 = append(response.IsVersion4, added.IsVersion4...)
	response.Parts = append(response.Parts, added.Parts...)
}

type listServicesRequest struct {
	epochlog.Key
	// Hashes selects the services. Nodes of format versions 3 and 4 omit and ignore it, which selects all.
	Hashes []summary.ServiceHash `cbor:",omitempty"`
}

// handleListServices decodes one epoch's services at a time, for all concurrent calls. They can be as large as its log.
func (s *indexServer) handleListServices(_ context.Context, request *listServicesRequest) (*[]summary.Service, error) {
	compareHash := func(service summary.Service, hash summary.ServiceHash) int { return cmp.Compare(service.Hash, hash) }
	listed, err, _ := s.serviceListings.Do(request.String(), func() (any, error) {
		var services []summary.Service
		err := s.useFinalIndex(request.Key, func(index epochlog.Index) (err error) {
			s.listingSlot <- struct{}{}
			defer func() { <-s.listingSlot }()
			services, err = index.ListServices()
			slices.SortStableFunc(services, func(a, b summary.Service) int { return compareHash(a, b.Hash) })
			return err
		})
		return services, err
	})
	services := listed.([]summary.Service)
	if len(request.Hashes) == 0 {
		return &services, err
	}
	selected := []summary.Service{}
	for _, hash := range request.Hashes {
		if index, isFound := slices.BinarySearchFunc(services, hash, compareHash); isFound {
			selected = append(selected, services[index])
		}
	}
	return &selected, err
}

// useFinalIndex calls useIndex for an epoch that is published or sealed, and reports damage.
func (s *Service) useFinalIndex(key epochlog.Key, use func(epochlog.Index) error) error {
	extents, _ := s.replicas.getFinalExtents(key.Stream, key.Epoch, key.Epoch)
	if len(extents) == 0 {
		return fmt.Errorf("node knows no final extent for %v", key)
	}
	err := s.useIndex(key.Stream, extents[0], use)
	s.reportReadError(key, err)
	return err
}

// useIndex calls use with the extent's index. If the index is missing or use finds it damaged, it
// is derived from the log and use is called again.
func (s *Service) useIndex(id model.StreamID, extent state.Extent, use func(epochlog.Index) error) error {
	state := s.config.Catalog.GetState()
	derivation := getDerivation(state, id, extent)
	if err := s.store.UseIndex(derivation, use); !isDamage(err) {
		return err
	}
	derived, err, _ := s.derivations.Do(fmt.Sprint(id, extent, derivation.RulesVersion), func() (any, error) {
		s.metrics.derivedIndexes.Inc()
		return s.store.DeriveIndex(derivation, state.GetEpochRules(extent.Epoch), &s.scanner)
	})
	if errors.Is(err, epochlog.ErrMissing) {
		// releaseFile may have replaced the log with the index since the first attempt.
		return s.store.UseIndex(derivation, use)
	} else if err != nil {
		return err
	}
	return use(derived.(epochlog.Index))
}

func getDerivation(state *state.State, id model.StreamID, extent state.Extent) epochlog.Derivation {
	return epochlog.Derivation{
		Key:            epochlog.Key{Stream: id, Epoch: extent.Epoch},
		LogSize:        extent.Size,
		RulesVersion:   state.GetEpochRules(extent.Epoch).GetVersion(),
		PartitionCount: state.Settings.PartitionCount,
	}
}

package stream

import (
	"context"
	"errors"
	"fmt"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/stream/epochlog"
)

const copyChunkSize = 1 << 20

var copyMethod = transport.Method[copyRequest, copyResponse]{Name: "stream.Copy", Lane: transport.BulkLane}

// lostDataError means that every copy has answered that it lacks a file from offset on.
type lostDataError struct{ offset int64 }

func (e lostDataError) Error() string {
	return fmt.Sprintf("every copy is missing or damaged at offset %d", e.offset)
}

// copyRequest asks for a whole index file, or for the blocks of a log from Offset on.
type copyRequest struct {
	epochlog.Derivation
	Kind   epochlog.FileKind
	Offset int64
	// NeedsRuns asks for an index that is usable without the log, or for what remains of a released log.
	NeedsRuns bool `cbor:",omitempty"`
}

// copyResponse has the data as its attachment. An empty one means that the holder, although it is
// listed as a copy and its disk works, lacks the data.
type copyResponse struct{ transport.Attachment }

// copyLog takes each block from any copy that has it, so two copies that are damaged in different
// blocks repair each other. isReleased is true for a log that is needed only to derive its runs.
func (s *Service) copyLog(
	ctx context.Context, stream *state.Stream, derivation epochlog.Derivation, isReleased bool,
) error {
	err := s.store.RestoreLog(derivation.Key, derivation.LogSize, func(offset int64) ([]byte, error) {
		return s.readFromAnyCopy(ctx, stream, &copyRequest{derivation, epochlog.LogFile, offset, isReleased}, false)
	})
	if err == nil {
		s.copiedFileCount.Add(1)
	}
	return err
}

// copyIndex copies an index. If hasLog, it could be derived instead, and need not have the runs.
func (s *Service) copyIndex(
	ctx context.Context, stream *state.Stream, derivation epochlog.Derivation, hasLog bool,
) error {
	encoded, err := s.readFromAnyCopy(ctx, stream, &copyRequest{derivation, epochlog.IndexFile, 0, !hasLog}, hasLog)
	if err != nil {
		return err
	}
	defer bufferpool.Put(encoded)
	s.copiedFileCount.Add(1)
	return s.store.WriteIndex(derivation.Key, encoded)
}

// readFromAnyCopy returns lostDataError only if every copy, including this node's, answers that it
// lacks the data. If isOptional, it skips the holders that failed recently.
func (s *Service) readFromAnyCopy(
	ctx context.Context, stream *state.Stream, request *copyRequest, isOptional bool,
) ([]byte, error) {
	s.yieldBeforeCopy(ctx, request)
	state, failure := s.config.Catalog.GetState(), error(lostDataError{request.Offset})
	for _, source := range s.rankCopies(state, stream, false) {
		if isOptional && s.failedHolders.hasFailedWithin(source.Node, failurePenalty) {
			failure = fmt.Errorf("holder %s failed recently", source.Node)
			continue
		}
		var response *copyResponse
		call := func(ctx context.Context, peer transport.Peer) (err error) {
			response, err = copyMethod.Call(ctx, s.config.Transport, peer, request)
			return err
		}
		if err := s.callHolder(ctx, state, source.Node, maxReadTimeout, call); err != nil {
			failure = err
		} else if len(response.Data) > 0 {
			return response.Data, nil
		}
	}
	return nil, failure
}

func (s *Service) handleCopy(ctx context.Context, request *copyRequest) (*copyResponse, error) {
	s.yieldBeforeCopy(ctx, request)
	var data []byte
	var err error
	if request.Kind == epochlog.LogFile {
		data, err = s.store.ReadBlocks(request.Key, request.Offset, min(request.Offset+copyChunkSize, request.LogSize))
	} else {
		data, err = s.readWholeIndex(request.Derivation, request.NeedsRuns)
	}
	if errors.Is(err, epochlog.ErrMissing) && s.isFileRetained(s.config.Catalog.GetState(), request.getFile()) {
		return &copyResponse{}, nil
	}
	return &copyResponse{transport.Attachment{Parts: [][]byte{data}}}, err
}

// readWholeIndex derives a missing index, because a holder that has only the log, such as that of a tail, has not lost
// the data.
func (s *Service) readWholeIndex(derivation epochlog.Derivation, needsRuns bool) (encoded []byte, err error) {
	extent := state.Extent{Epoch: derivation.Epoch, Size: derivation.LogSize}
	local := getDerivation(s.config.Catalog.GetState(), derivation.Stream, extent)
	if local.RulesVersion != derivation.RulesVersion {
		return nil, fmt.Errorf("rules version of %v is %d, not %d", local.Key, local.RulesVersion, derivation.RulesVersion)
	}
	err = s.useIndex(derivation.Stream, extent, func(index epochlog.Index) (err error) {
		if err := index.CheckStoredRuns(); err != nil && needsRuns {
			return err
		}
		encoded, err = index.ReadAll()
		return err
	})
	return encoded, err
}

// yieldBeforeCopy paces the large files, except while the stream has a tail, which every assembler waits for, or lacks
// a copy, so that one more disk failure would lose acknowledged spans.
func (s *Service) yieldBeforeCopy(ctx context.Context, request *copyRequest) {
	state := s.config.Catalog.GetState()
	stream := state.Streams[request.Stream]
	isUrgent := stream != nil && (stream.Tail != nil || state.LacksCopy(stream))
	if !isUrgent && (request.Kind == epochlog.LogFile || request.NeedsRuns) {
		s.config.Gate.WaitForTransfer(ctx, min(request.LogSize-request.Offset, copyChunkSize))
	} else {
		s.config.Gate.YieldToRequests()
	}
}

// getFile returns the file that the requester needs.
func (r *copyRequest) getFile() epochlog.File {
	if r.NeedsRuns {
		return epochlog.File{Key: r.Key, Kind: epochlog.IndexFile}
	}
	return epochlog.File{Key: r.Key, Kind: r.Kind}
}

package stream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream/epochlog"
)

var (
	errHoldersRestarted = errors.New("neither process that held the stream is running")

	inspectMethod = transport.Method[model.StreamID, inspection]{Name: "stream.Inspect", Lane: transport.ControlLane}
)

// inspection is what a restarted holder finds of an open stream on its disk.
type inspection struct {
	Extents []state.Extent
	// LastIndexedEpoch is the last epoch with an index, or zero. Two nodes have synced the epochs through it.
	LastIndexedEpoch model.Epoch
	// HasOriginalStore is false if the data directory was recreated after the stream was opened.
	HasOriginalStore bool
}

// recovery seals the open streams whose holders have both restarted or been declared lost.
type recovery struct{ *Service }

func (s recovery) run(ctx context.Context) {
	s.repeatOnChange(ctx, time.Second, func(state *state.State) (hasOpenStreams bool) {
		for _, stream := range state.Streams {
			if _, isPrevious := s.getPreviousProcess(stream); !isPrevious || stream.IsSealed {
				continue
			}
			hasOpenStreams = true
			if err := s.recoverStream(ctx, state, stream); err != nil {
				s.config.Logger.Debug("cannot recover a stream", "stream", stream.ID, "error", err)
			}
		}
		return hasOpenStreams
	})
}

// getPreviousProcess returns the earlier process of this node that the stream is bound to, if any.
func (s *Service) getPreviousProcess(stream *state.Stream) (model.Process, bool) {
	self := s.config.Process
	for _, holder := range []model.Process{stream.Writer, stream.Follower} {
		if holder.Node == self.Node && holder != self {
			return holder, stream.HasCopy(self.Node)
		}
	}
	return model.Process{}, false
}

func (s recovery) recoverStream(ctx context.Context, current *state.State, stream *state.Stream) error {
	other := s.getOtherHolder(stream)
	isOtherLost := !stream.HasCopy(other.Node)
	remote := &inspection{}
	if !isOtherLost {
		if current.IsRegistered(other) {
			return nil // That process seals the stream, or its successor helps to.
		}
		call := func(ctx context.Context, peer transport.Peer) (err error) {
			remote, err = inspectMethod.Call(ctx, s.config.Transport, peer, &stream.ID)
			return err
		}
		if err := s.callHolder(ctx, current, other.Node, maxReadTimeout, call); err != nil {
			return err
		}
	}
	local, err := s.handleInspect(ctx, &stream.ID)
	if err != nil {
		return err
	}
	seal := state.Seal{
		Stream: stream.ID, Extents: mergeExtents(slices.Concat(local.Extents, remote.Extents)),
		MayHaveLostData: isOtherLost || !local.HasOriginalStore && !remote.HasOriginalStore,
	}
	if !slices.Equal(local.Extents, remote.Extents) {
		seal.Tail = findTail(seal.Extents, max(local.LastIndexedEpoch, remote.LastIndexedEpoch), "")
	}
	s.proposeSeal(ctx, seal, errHoldersRestarted)
	return nil
}

// mergeExtents sorts extents and keeps the largest of each epoch.
func mergeExtents(extents []state.Extent) []state.Extent {
	slices.SortFunc(extents, func(a, b state.Extent) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(b.Size, a.Size))
	})
	return slices.CompactFunc(extents, func(a, b state.Extent) bool { return a.Epoch == b.Epoch })
}

func (s recovery) handleInspect(_ context.Context, id *model.StreamID) (*inspection, error) {
	current := s.config.Catalog.GetState()
	stream := current.Streams[*id]
	if stream == nil {
		return nil, fmt.Errorf("stream %d is unknown", *id)
	}
	previous, isPrevious := s.getPreviousProcess(stream)
	if !isPrevious {
		return nil, fmt.Errorf("no earlier process of this node held stream %d", *id)
	}
	files, err := s.store.ListFiles()
	if err != nil {
		return nil, err
	}
	var epochs []model.Epoch
	for _, file := range files {
		if file.Stream == *id {
			epochs = append(epochs, file.Epoch)
		}
	}
	slices.Sort(epochs)
	epochs = slices.Compact(epochs)
	result := &inspection{HasOriginalStore: previous.StoreID == s.config.Process.StoreID}
	for _, epoch := range epochs {
		size, isIndexed, err := s.measureEpoch(current, epochlog.Key{Stream: *id, Epoch: epoch})
		if err != nil {
			return nil, err
		}
		if isIndexed {
			result.LastIndexedEpoch = epoch
		}
		if size > 0 {
			result.Extents = append(result.Extents, state.Extent{Epoch: epoch, Size: size})
		}
	}
	return result, nil
}

// measureEpoch returns the size of an epoch's log. An index records the committed size, which spares
// reading the log.
func (s recovery) measureEpoch(state *state.State, key epochlog.Key) (size int64, isIndexed bool, err error) {
	size, err = s.store.GetIndexedLogSize(key, state.Settings.PartitionCount)
	if !errors.Is(err, epochlog.ErrMissing) {
		return size, true, err
	}
	size, err = s.store.MeasureLog(key)
	return size, false, err
}

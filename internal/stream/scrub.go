package stream

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream/epochlog"
)

// Most logs are never read, so without a scrub a damaged one would count as a copy until the other is lost.
const (
	scrubRate  = 8 << 20
	scrubPause = 30 * time.Second
)

// scrubber verifies this node's complete copies repeatedly, and passes their damage to runRepair.
type scrubber struct{ *Service }

func (s scrubber) run(ctx context.Context) {
	for host.Sleep(ctx, scrubPause) == nil {
		pacer := host.NewReadPacer(scrubRate)
		for _, id := range slices.Sorted(maps.Keys(s.config.Catalog.GetState().Streams)) {
			for _, extent := range s.listScrubbedExtents(id) {
				if ctx.Err() == nil && !s.store.GetHealth().IsFailed() && s.verifyExtent(id, extent) {
					pacer.WaitAfterRead(ctx, extent.Size)
				}
			}
		}
	}
}

// listScrubbedExtents returns the final extents of the stream that this node is expected to have.
func (s scrubber) listScrubbedExtents(id model.StreamID) []state.Extent {
	stream := s.config.Catalog.GetState().Streams[id]
	if stream == nil || !stream.HasCopy(s.config.Process.Node) {
		return nil
	}
	if !stream.IsSealed {
		return s.replicas.listPublishedExtents(id)
	}
	if stream.Tail != nil || !stream.Copies[stream.FindCopy(s.config.Process.Node)].IsConfirmed {
		return nil
	}
	return stream.Extents
}

func (t *replicaTable) listPublishedExtents(id model.StreamID) []state.Extent {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if r := t.replicas[id]; r != nil {
		return slices.Clone(selectExtents(r.extents, math.MinInt64, r.published))
	}
	return nil
}

// verifyExtent checks the log, from which the index can be derived, or the index once it has replaced the log. It
// returns false for a released extent.
func (s scrubber) verifyExtent(id model.StreamID, extent state.Extent) bool {
	key := epochlog.Key{Stream: id, Epoch: extent.Epoch}
	file := epochlog.File{Key: key, Kind: epochlog.LogFile}
	var err error
	if state := s.config.Catalog.GetState(); s.isFileRetained(state, file) {
		err = s.store.VerifyLog(key, extent.Size)
	} else if file.Kind = epochlog.IndexFile; s.isFileRetained(state, file) {
		err = s.useIndex(id, extent, verifyIndex)
	} else {
		return false
	}
	s.reportFileError(file, err)
	return true
}

// reportFileError is reportReadError, unless file has been released. It may then be overwritten during a read.
func (s *Service) reportFileError(file epochlog.File, err error) {
	if err != nil && s.isFileRetained(s.config.Catalog.GetState(), file) {
		s.reportReadError(file.Key, err)
	}
}

func verifyIndex(index epochlog.Index) error {
	encoded, err := index.ReadAll()
	bufferpool.Put(encoded)
	return err
}

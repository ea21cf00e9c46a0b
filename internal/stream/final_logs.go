package stream

import (
	"fmt"
	"io"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream/epochlog"
)

// ListStreams returns the streams of current that may have records in [first, last].
func ListStreams(current *state.State, first, last model.Epoch) (streams []*state.Stream) {
	for _, stream := range current.Streams {
		if hasRecords(stream, first, last) {
			streams = append(streams, stream)
		}
	}
	return streams
}

// ListFinalExtents returns the extents of a stream in [first, last], or an error unless this node knows all of them.
func (s *Service) ListFinalExtents(id model.StreamID, first, last model.Epoch) ([]state.Extent, error) {
	extents, isFinal := s.replicas.getFinalExtents(id, first, last)
	switch {
	case first < s.config.Catalog.GetState().GetLogWatermark(s.config.Process.Node):
		return nil, ErrReleased
	case !isFinal:
		return nil, fmt.Errorf("node knows no final extents of stream %d through epoch %d", id, last)
	}
	return extents, nil
}

// EncodeDirectory is epochlog.Index.EncodeDirectory for this node's copy of a final epoch.
func (s *Service) EncodeDirectory(key epochlog.Key) (encoded []byte, err error) {
	err = s.useFinalIndex(key, func(index epochlog.Index) error {
		encoded, err = index.EncodeDirectory()
		return err
	})
	return encoded, err
}

// WriteLog is epochlog.Store.WriteLog. A damaged log is left to the scrub, because an error may be that of output.
func (s *Service) WriteLog(output io.Writer, key epochlog.Key, size int64) error {
	return s.store.WriteLog(output, key, size)
}

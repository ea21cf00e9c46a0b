package archive

import (
	"io"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream/epochlog"
)

// uploadLogs writes an object with an entry for each epoch. Its section is the log's directory, which the log follows.
// Each directory is read twice, because those of a period can take tens of megabytes.
func (s *Service) uploadLogs(current *state.State, target object, extents []state.Extent, put objectWriter) error {
	name := target.getName(current)
	first, last := getEpochs(current, target.Period)
	size, remaining := int64(last-first+1)*entrySize, extents
	var table []byte
	for epoch := first; epoch <= last; epoch++ {
		if len(remaining) == 0 || remaining[0].Epoch != epoch {
			table = appendEntry(table, name, int(epoch-first), size, nil)
			continue
		}
		directory, err := s.config.Streams.EncodeDirectory(epochlog.Key{Stream: target.Stream, Epoch: epoch})
		if err != nil {
			return err
		}
		table = appendEntry(table, name, int(epoch-first), size, directory)
		size, remaining = size+int64(len(directory))+remaining[0].Size, remaining[1:]
	}
	return put(size, table, func(output io.Writer) error {
		for _, extent := range extents {
			if err := s.writeEpoch(output, target.Stream, extent); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *Service) writeEpoch(output io.Writer, id model.StreamID, extent state.Extent) error {
	key := epochlog.Key{Stream: id, Epoch: extent.Epoch}
	directory, err := s.config.Streams.EncodeDirectory(key)
	if err == nil {
		_, err = output.Write(directory)
	}
	if err == nil {
		err = s.config.Streams.WriteLog(output, key, extent.Size)
	}
	return err
}

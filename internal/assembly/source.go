package assembly

import (
	"context"

	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream"
)

// IndexSource reads epoch indexes, with the contracts of the methods of stream.Service.
type IndexSource interface {
	ReadIndexes(ctx context.Context, first, last model.Epoch, partitions []model.Partition) (Indexes, error)
	ListServices(
		ctx context.Context, id model.StreamID, epoch model.Epoch, hashes []summary.ServiceHash,
	) ([]summary.Service, error)
}

// Indexes has the contracts of the methods of stream.Indexes.
type Indexes interface {
	GetSlices(epoch model.Epoch, partitionIndex int) []stream.Slice
	GetSize() int
	Release()
}

// NewStreamSource returns an IndexSource that reads from streams.
func NewStreamSource(streams *stream.Service) IndexSource { return streamSource{streams} }

type streamSource struct{ *stream.Service }

func (s streamSource) ReadIndexes(
	ctx context.Context, first, last model.Epoch, partitions []model.Partition,
) (Indexes, error) {
	indexes, err := s.Service.ReadIndexes(ctx, first, last, partitions)
	if err != nil {
		return nil, err
	}
	return indexes, nil
}

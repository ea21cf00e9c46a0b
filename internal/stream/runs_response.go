package stream

import (
	"context"

	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/priority"
	"flowdedup/internal/stream/epochlog"
)

// indexRuns has a section of one index for each requested partition.
type indexRuns struct {
	key        epochlog.Key
	sections   [][]byte
	layout     summary.Layout
	isVersion3 bool
}

// newRunsResponse returns an empty response for the handler of ctx. It is packed if it crosses the network.
func (s *Service) newRunsResponse(ctx context.Context) *readRunsResponse {
	return &readRunsResponse{IsPacked: !transport.IsLocalCall(ctx) && allowsPackedRuns(s.config.Catalog.GetState())}
}

// addIndex copies runs into the attachment.
func (r *readRunsResponse) addIndex(runs indexRuns, gate *priority.Gate) {
	index := indexSizes{Stream: runs.key.Stream, Epoch: runs.key.Epoch, Sizes: make([]int, len(runs.sections))}
	for position, section := range runs.sections {
		index.Sizes[position] = len(section)
	}
	var part []byte
	if r.IsPacked && !runs.isVersion3 {
		part = summary.AppendPacked(nil, runs.sections, runs.layout, gate.YieldToCommits)
	} else {
		part = bufferpool.Get(index.getTotalSize())[:0]
		for _, section := range runs.sections {
			part = append(part, section...)
		}
	}
	r.Indexes, r.IsVersion4 = append(r.Indexes, index), append(r.IsVersion4, !runs.isVersion3)
	r.Parts, r.readSize = append(r.Parts, part), r.readSize+index.getTotalSize()
}

func (x indexSizes) getTotalSize() (totalSize int) {
	for _, size := range x.Sizes {
		totalSize += size
	}
	return totalSize
}

// unpackData replaces the Data of a packed response with its runs.
func (r *readRunsResponse) unpackData() (err error) {
	packed, totalSize := r.Data, 0
	defer bufferpool.Put(packed)
	for _, index := range r.Indexes {
		totalSize += index.getTotalSize()
	}
	r.Data = bufferpool.Get(totalSize)
	runs := r.Data
	for position, index := range r.Indexes {
		size := index.getTotalSize()
		if r.IsVersion4[position] {
			packed, err = summary.Unpack(runs[:size], packed)
		} else {
			packed = packed[copy(runs[:size], packed):]
		}
		if err != nil {
			return err
		}
		runs = runs[size:]
	}
	return nil
}

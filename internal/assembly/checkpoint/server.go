package checkpoint

import (
	"context"
	"errors"
	"time"

	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/model"
)

const (
	// maxReadDuration is the time after which a response takes no further segment, so that a busy node makes progress.
	maxReadDuration = time.Second
	// backfillSize replaces targetPackSize in the response to a backfill.
	backfillSize = 900_000
)

var readMethod = transport.Method[readRequest, readResponse]{Name: "checkpoint.Read", Lane: transport.BulkLane}

type readRequest struct {
	Queries []readQuery
	// IsBackfill is true if no decision waits for the response.
	IsBackfill bool `cbor:",omitempty"`
}

type readQuery struct {
	_         struct{} `cbor:",toarray"`
	Partition model.Partition
	Missing   []model.TimeRange
}

// readResponse has the bytes of Segments as its attachment.
type readResponse struct {
	transport.Attachment
	Segments []*Segment
	// AnsweredCount is the length of the prefix of the queries for which the node has nothing further.
	AnsweredCount int
}

func (s *Store) handleRead(ctx context.Context, request *readRequest) (*readResponse, error) {
	if !request.IsBackfill {
		return s.readSegments(ctx, request.Queries, targetPackSize)
	}
	response, err := s.readSegments(ctx, request.Queries, backfillSize)
	if err == nil {
		s.config.Gate.WaitForTransfer(ctx, int64(len(response.Parts[0])))
	}
	return response, err
}

// readSegments adds no further segment to a response of targetSize bytes.
func (s *Store) readSegments(ctx context.Context, queries []readQuery, targetSize int) (*readResponse, error) {
	response, startTime := &readResponse{Attachment: transport.Attachment{Parts: [][]byte{nil}}}, time.Now()
	data := &response.Parts[0]
	for _, query := range queries {
		for _, segment := range s.listSegments(query) {
			if len(*data) >= targetSize || len(*data) > 0 && time.Since(startTime) > maxReadDuration || ctx.Err() != nil {
				return response, nil
			}
			s.config.Gate.YieldToRequests()
			var err error
			if *data, err = segment.appendContent(*data); err == nil {
				response.Segments = append(response.Segments, segment)
				continue
			}
			err = s.handleReadError(segment, err, startTime)
			if !errors.Is(err, errDamaged) && !errors.Is(err, ErrReleased) {
				bufferpool.Put(*data)
				return nil, err
			}
		}
		response.AnsweredCount++
	}
	return response, nil
}

// listSegments returns segments, with and without records, that cover what the store has of query.Missing.
func (s *Store) listSegments(query readQuery) (segments []*Segment) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	source := s.getCopy(query.Partition)
	for _, missing := range query.Missing {
		excluded := rangeSet(source.covered.listMissing(missing))
		for _, segment := range source.segments[source.findSegment(missing.From):] {
			if segment.Range.From >= missing.To {
				break
			}
			segments = append(segments, segment)
			excluded.addRange(segment.Range)
		}
		for _, timeRange := range excluded.listMissing(missing) {
			segments = append(segments, new(Builder).BuildSegment(query.Partition, timeRange))
		}
	}
	return segments
}

package assembly

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"flowdedup/internal/assembly/checkpoint"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/model"
)

// Records is a sequence of self-contained copies of checkpoint records, in which those of one trace ID and log are in
// time order. A record is a trace ID, a checkpoint.Log (1 byte), and as varints its time and the size of its payload.
type Records []byte

var recordsMethod = transport.Method[recordsRequest, recordsResponse]{
	Name: "assembly.CopyRecords", Lane: transport.BulkLane,
}

type recordsRequest struct {
	Partition model.Partition
	Range     model.TimeRange
	// ID, unless nil, selects the records of one trace.
	ID *model.TraceID `cbor:",omitempty"`
}

type recordsResponse struct{ transport.Attachment }

// CopyRecords returns the windows that opened, and the late spans that arrived, in timeRange, which must precede the
// checkpoint interval of State.Reported. id, unless nil, selects one trace. It asks each node once, and fails if none
// has the segments. The result is from bufferpool.
func (c *Client) CopyRecords(
	ctx context.Context, partition model.Partition, timeRange model.TimeRange, id *model.TraceID,
) (Records, error) {
	current := c.view.GetState()
	timeRange.From = max(timeRange.From, current.Settings.Origin)
	sources := current.ListCheckpointSources(partition)
	for _, member := range current.ListMembers() { // An earlier owner keeps its segments.
		if !slices.Contains(sources, member.Process.Node) {
			sources = append(sources, member.Process.Node)
		}
	}
	sources = slices.DeleteFunc(sources, func(node model.NodeID) bool { return !current.IsLive(node) })
	for _, holder := range current.Checkpoints[partition].Holders {
		if current.Evictions[holder] != nil { // It is slow, but may have the only copy.
			sources = append(sources, holder)
		}
	}
	failure := errors.New("no node is up")
	for _, node := range sources {
		response, err := recordsMethod.CallWithTimeout(ctx, lookupTimeout/3, c.transport, current.GetPeer(node),
			&recordsRequest{partition, timeRange, id})
		if err == nil {
			return response.Data, nil
		}
		failure = err
	}
	return nil, fmt.Errorf("read the checkpoint of partition %d: %w", partition, failure)
}

func (s *Service) handleCopyRecords(_ context.Context, request *recordsRequest) (*recordsResponse, error) {
	s.config.Gate.YieldToRequests()
	var data []byte
	for _, log := range []checkpoint.Log{checkpoint.Windows, checkpoint.LateArrivals} {
		_, err := s.checkpoints.ScanRecords(nil, request.Partition, log, Continuation{Time: request.Range.From},
			request.Range.To, func(entry record) bool {
				if request.ID == nil || *request.ID == *entry.ID {
					data = appendRecordCopy(data, log, entry)
				}
				return true
			})
		if err != nil {
			bufferpool.Put(data)
			return nil, err
		}
	}
	return &recordsResponse{transport.Attachment{Parts: [][]byte{data}}}, nil
}

func appendRecordCopy(data []byte, log checkpoint.Log, entry record) []byte {
	data = bufferpool.Resize(data, len(data)+idSize+1+2*binary.MaxVarintLen64+len(entry.Payload))[:len(data)]
	data = binary.AppendUvarint(append(append(data, entry.ID[:]...), byte(log)), uint64(entry.Time))
	return append(binary.AppendUvarint(data, uint64(len(entry.Payload))), entry.Payload...)
}

// cutRecord returns the first record of r, which must be intact, and the remaining ones.
func (r Records) cutRecord() (log checkpoint.Log, entry record, rest Records) {
	data := []byte(r[idSize+1:])
	entry.ID, entry.Time = (*model.TraceID)(r), model.Time(checkpoint.ConsumeUvarint(&data))
	size := checkpoint.ConsumeUvarint(&data)
	entry.Payload = data[:size]
	return checkpoint.Log(r[idSize]), entry, data[size:]
}

// IterateRecords yields the trace ID and the encoding of each record.
func (r Records) IterateRecords(yield func(*model.TraceID, Records) bool) {
	for len(r) > 0 {
		_, entry, rest := r.cutRecord()
		if !yield(entry.ID, r[:len(r)-len(rest)]) {
			return
		}
		r = rest
	}
}

// Decode returns the windows and the late spans of r in timeRange.
func (r Records) Decode(settings *model.Settings, timeRange model.TimeRange) (windows []Window, late LateSpans) {
	for len(r) > 0 {
		log, entry, rest := r.cutRecord()
		r = rest
		switch {
		case !timeRange.Contains(entry.Time):
		case log == checkpoint.Windows:
			checkpoint.ConsumeUvarint(&entry.Payload)
			windows = append(windows, decodeWindow(settings, entry.Time, entry.Payload))
		case log == checkpoint.LateArrivals:
			late = append(late, decodeLateRecord(settings, entry))
		}
	}
	return windows, late
}

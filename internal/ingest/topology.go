package ingest

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	dto "github.com/prometheus/client_model/go"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/ingest/agentapi"
	"flowdedup/internal/ingest/grpcserver"
	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/codec"
)

const maxTopologyRequestSize = 1 << 10

// topologyCall is a call of agentapi.TopologyMethod. It bypasses admission, so that an agent can tell an overloaded
// node from a silent one.
type topologyCall struct {
	receiver *Receiver
	message  []byte
}

func (r *Receiver) startTopologyCall(header grpcserver.Header) (grpcserver.Call, error) {
	if err := r.authorizeRequest(header); err != nil {
		return nil, r.recordFailure(err)
	}
	return &topologyCall{receiver: r}, nil
}

func (c *topologyCall) IsWaiting() bool            { return false }
func (c *topologyCall) Resume(refusal error) error { return refusal }
func (c *topologyCall) Abort()                     {}

func (c *topologyCall) BeginMessage(size int, isCompressed bool) error {
	if isCompressed || size > maxTopologyRequestSize {
		return status.Errorf(codes.InvalidArgument,
			"a topology request must be uncompressed, and at most %d bytes", maxTopologyRequestSize)
	}
	return nil
}

func (c *topologyCall) AppendData(data []byte) error {
	c.message = append(c.message, data...)
	return nil
}

func (c *topologyCall) EndMessage(responder grpcserver.Responder) {
	go func() {
		responder.QueueResponse(c.buildResponse())
		responder.SendResponse()
	}()
}

func (c *topologyCall) buildResponse() (grpcserver.Response, error) {
	var request agentapi.TopologyRequest
	if err := codec.Decode(c.message, &request); err != nil {
		return grpcserver.Response{}, &requestError{malformed, fmt.Errorf("invalid topology request: %w", err)}
	}
	topology := c.receiver.config.Directory.GetTopology(request)
	topology.IsOverloaded = c.receiver.IsOverloaded()
	return grpcserver.Response{Message: codec.Encode(topology)}, nil
}

// admitReplay follows admitExport for a request with the agentapi.ReplayHeader value. Such a request never waits for
// admission, so it takes only the capacity that the others leave.
func (e *export) admitReplay(value string) error {
	// Outside of a replay, no client can mark the records.
	config := &e.receiver.config
	if value == agentapi.ReplayTorn && config.Directory != nil && config.Directory.IsReplayActive() {
		config.RecordRefusal()
	}
	if e.isWaiting {
		e.releaseMemory()
		return &requestError{postponed, errors.New(agentapi.PostponementMessage)}
	}
	return nil
}

// addAgentHeaders adds nothing unless the client is an agent, which sends frames or an arrival deadline.
func (e *export) addAgentHeaders(fields []hpack.HeaderField) []hpack.HeaderField {
	if e.frame.isOverQuota {
		fields = append(fields, hpack.HeaderField{Name: agentapi.ErrorHeader, Value: e.frame.getQuota().DescribeExcess()})
	}
	directory := e.receiver.config.Directory
	if e.arrivalDeadline == 0 || directory == nil {
		return fields
	}
	if leaveRate := directory.GetLeaveRate(); leaveRate > 0 {
		value := strconv.FormatFloat(leaveRate, 'f', 4, 64)
		fields = append(fields, hpack.HeaderField{Name: agentapi.LeaveHeader, Value: value})
	}
	if hashes := e.listLimitedHashes(); len(hashes) > 0 && len(hashes) <= agentapi.MaxLimitedServices {
		fields = append(fields, hpack.HeaderField{Name: agentapi.LimitedHeader, Value: strings.Join(hashes, " ")})
	}
	return fields
}

// listLimitedHashes returns the elements of agentapi.LimitedHeader.
func (e *export) listLimitedHashes() (hashes []string) {
	for name := range e.limitedServices {
		hashes = append(hashes, agentapi.HashService(name))
	}
	for sentName, maskedName := range e.sentNames {
		if e.limitedServices[maskedName] {
			hashes = append(hashes, agentapi.HashService(sentName))
		}
	}
	return hashes
}

// recordSentNames fills sentNames if the client is an agent, which knows a service only by the name that it has sent.
func (e *export) recordSentNames(request, masked []byte) {
	if e.arrivalDeadline == 0 {
		return
	}
	var names []string
	otlp.VisitResources(request, func(name, _ []byte) { names = append(names, string(name)) })
	e.sentNames = map[string]string{}
	otlp.VisitResources(masked, func(name, _ []byte) {
		if names[0] != string(name) {
			e.sentNames[names[0]] = quota.NormalizeName(string(name))
		}
		names = names[1:]
	})
}

// GetTotals returns the counters for agentapi.Directory.Run.
func (r *Receiver) GetTotals() agentapi.Totals {
	var latency dto.Metric
	_ = r.counters.latency.Write(&latency) // A histogram returns no error.
	return agentapi.Totals{
		SpanCount: r.counters.spansAccepted.Load(), RequestCount: latency.GetHistogram().GetSampleCount(),
		Latency: time.Duration(latency.GetHistogram().GetSampleSum() * float64(time.Second)),
	}
}

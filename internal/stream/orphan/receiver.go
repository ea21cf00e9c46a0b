package orphan

import (
	"context"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream"
)

var resendMethod = transport.Method[resendRequest, transport.Empty]{Name: "orphan.Resend", Lane: transport.BulkLane}

// resendRequest has one of its fields set.
type resendRequest struct {
	// Loss is bootstrap.Exclusion.Arrivals.
	Loss *model.TimeRange `cbor:",omitempty"`
	// Spans is an ExportTraceServiceRequest.
	Spans []byte `cbor:",omitempty"`
}

// Receiver appends the requests that other nodes resend to this node's streams.
type Receiver struct {
	Metadata *metadata.Service
	Streams  *stream.Service
	// CheckAdmission returns an error while the node refuses requests.
	CheckAdmission func() error
}

// RegisterHandler makes r answer the calls that peers receives.
func (r Receiver) RegisterHandler(peers *transport.Transport) {
	resendMethod.Handle(peers, func(ctx context.Context, request *resendRequest) (*transport.Empty, error) {
		if request.Loss != nil {
			return &transport.Empty{}, r.Metadata.AddLoss(ctx, *request.Loss)
		}
		return &transport.Empty{}, r.appendRequest(ctx, request.Spans)
	})
}

func (r Receiver) appendRequest(ctx context.Context, request []byte) error {
	// The other spans of these traces may have arrived long ago, so their flows must not be announced as new.
	r.Metadata.Refusals.RecordRefusal()
	if err := r.CheckAdmission(); err != nil {
		return err
	}
	var batch summary.Batch
	if err := new(otlp.Scanner).ScanLogged(request, r.Streams.GetRules(), &batch); err != nil {
		return err
	}
	commit, _, err := r.Streams.StartAppend(otlp.Payload{Data: request}, &batch)
	if err == nil {
		err = commit.WaitForCommit(ctx)
	}
	return err
}

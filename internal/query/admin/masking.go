package admin

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
)

// fetchStateMethod makes a member fetch the current state.
var fetchStateMethod = transport.Method[transport.Empty, transport.Empty]{
	Name: "query.FetchState", Lane: transport.ControlLane,
}

func (s *server) handleFetchState(ctx context.Context, _ *transport.Empty) (*transport.Empty, error) {
	_, err := s.config.Metadata.FetchState(ctx)
	return &transport.Empty{}, err
}

// distributeState returns once each reachable live member has the changes that were committed before the call.
func (s *server) distributeState(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, member := range s.config.Metadata.GetState().Members {
		if member.IsLive() {
			// A member that does not answer gets the state with its next heartbeat, or loses its lease.
			calls.Go(func() { _, _ = fetchStateMethod.Call(ctx, s.config.Transport, member.GetPeer(), &transport.Empty{}) })
		}
	}
	calls.Wait()
}

func describeMasking(config *api.Config, masking *model.Masking) {
	config.Mask, config.MaskExemptKeys = api.MaskNone, []string{}
	if masking != nil {
		config.MaskExemptKeys = query.EnsureNotNil(masking.ExemptKeys)
	}
	if masking != nil && masking.IsEnabled {
		config.Mask = api.MaskCardNumbers
	}
}

// convertMasking returns the zero value if change has no setting of masking.
func convertMasking(change *api.ConfigChange) (masking control.MaskingChange, _ error) {
	if change.Mask != nil && *change.Mask != api.MaskNone && *change.Mask != api.MaskCardNumbers {
		return masking, fmt.Errorf("mask is %.40q, expected %s or %s", *change.Mask, api.MaskCardNumbers, api.MaskNone)
	}
	if slices.Contains(change.MaskExemptKeys, "") {
		return masking, fmt.Errorf("mask_exempt_keys %.200q has an empty key", change.MaskExemptKeys)
	}
	if change.Mask != nil {
		masking.IsEnabled = new(*change.Mask == api.MaskCardNumbers)
	}
	if change.MaskExemptKeys != nil {
		masking.ExemptKeys = &change.MaskExemptKeys
	}
	return masking, nil
}

// applyMasking is the last part of a request, which has changed other settings if isContinuation.
func (s *server) applyMasking(ctx context.Context, change control.MaskingChange, isContinuation bool) error {
	err := s.config.Commands.ChangeMasking(ctx, change)
	if err != nil && isContinuation {
		err = describePartialChange(err, "the other settings were applied")
	}
	if err != nil {
		return fmt.Errorf("change the masking: %w", err)
	}
	s.distributeState(ctx)
	return nil
}

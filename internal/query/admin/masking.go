package admin

import (
	"context"
	"fmt"
	"slices"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
)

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
	if err := s.enforceState(ctx); err != nil {
		return fmt.Errorf("the masking was changed, but a node may not apply it yet; repeat the request: %w", err)
	}
	return nil
}

package admin

import (
	"context"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/platform/model"
)

// SetLimits changes the limits whose fields in limits are not zero.
func (c *Client) SetLimits(ctx context.Context, limits model.Limits) error {
	_, err := c.config.ExecuteOperation(ctx, control.Operation{SetLimits: &limits})
	return err
}

// ChangeIdentity schedules change, which the caller has validated, and returns the new rules.
func (c *Client) ChangeIdentity(ctx context.Context, change control.IdentityChange) (*model.IdentityRules, error) {
	// A pointer to a nil slice would be encoded like a nil pointer.
	if change.TagKeys != nil && *change.TagKeys == nil {
		change.TagKeys = &[]string{}
	}
	if change.NameRules != nil && *change.NameRules == nil {
		change.NameRules = &[]model.NameRule{}
	}
	response, err := c.config.ExecuteOperation(ctx, control.Operation{ChangeIdentity: &change})
	if err != nil {
		return nil, err
	}
	return response.Rules, nil
}

// SetServiceLimit replaces the limit of a service.
func (c *Client) SetServiceLimit(ctx context.Context, change control.ServiceLimitChange) error {
	_, err := c.config.ExecuteOperation(ctx, control.Operation{SetServiceLimit: &change})
	return err
}

// ChangeKeepRule adds or removes a keep rule.
func (c *Client) ChangeKeepRule(ctx context.Context, change control.KeepRuleChange) error {
	_, err := c.config.ExecuteOperation(ctx, control.Operation{ChangeKeepRule: &change})
	return err
}

// ChangeMasking changes the settings mask and mask_exempt_keys.
func (c *Client) ChangeMasking(ctx context.Context, change control.MaskingChange) error {
	_, err := c.config.ExecuteOperation(ctx, control.Operation{ChangeMasking: &change})
	return err
}

// AdvanceErasures commits updates, which must not be empty.
func (c *Client) AdvanceErasures(ctx context.Context, updates []model.ErasureProgress) error {
	_, err := c.config.ExecuteOperation(ctx, control.Operation{AdvanceErasures: updates})
	return err
}

// AddErasure commits erasure, of which the leader sets the number and the times.
func (c *Client) AddErasure(ctx context.Context, erasure model.Erasure) error {
	_, err := c.config.ExecuteOperation(ctx, control.Operation{AddErasure: &erasure})
	return err
}

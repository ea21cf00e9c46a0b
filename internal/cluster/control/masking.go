package control

import (
	"cmp"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// MaskingChange replaces the fields of model.Masking for which it has a value.
type MaskingChange struct {
	IsEnabled  *bool
	ExemptKeys *[]string
}

func changeMasking(current *state.State, change *MaskingChange) error {
	if err := current.RequireFormat(model.FormatVersion6, "masking in the nodes"); err != nil {
		return err
	}
	previous := cmp.Or(current.Masking, new(model.Masking))
	current.Masking = &model.Masking{
		IsEnabled:  *cmp.Or(change.IsEnabled, &previous.IsEnabled),
		ExemptKeys: *cmp.Or(change.ExemptKeys, &previous.ExemptKeys),
	}
	return nil
}

package state

import "flowdedup/internal/platform/model"

// CommandResult is the outcome of an operator's command, whether it was applied or rejected.
type CommandResult struct {
	Deadline model.Time
	// Version is the version that has the outcome.
	Version   uint64
	Rejection string               `cbor:",omitempty"`
	Rules     *model.IdentityRules `cbor:",omitempty"`
	Subjects  []string             `cbor:",omitempty"`
}

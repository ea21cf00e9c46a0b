package metadata

import (
	"context"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// A changeable setting has two sources: the options of a node, and the API. A node applies an option once, at the
// first start with that value, so a restart neither undoes a later change nor makes nodes overwrite each other.
// No option shortens the retention, because rolling a configuration file back would then delete data.

// getIdentityChange returns the part of options that belongs to flow identity.
func getIdentityChange(options state.Options) control.IdentityChange {
	change := control.IdentityChange{MaxSiblingCount: options.MaxSiblingCount}
	if options.TagKeys != nil {
		change.TagKeys = &options.TagKeys
	}
	if options.DurationThresholds != nil {
		change.DurationThresholds = &options.DurationThresholds
	}
	return change
}

// selectOptionChange returns the part of options that a starting process of node applies.
func selectOptionChange(current *state.State, node model.NodeID, options state.Options) state.Options {
	change := options.Subtract(current.GetCurrentOptions())
	if change.Limits.Retention < current.Limits.Retention {
		change.Limits.Retention = 0
	}
	previous := current.Members[node]
	if previous == nil || previous.Options == nil {
		// The options may be older than the settings. A longer retention is safe in either case.
		return state.Options{Limits: model.Limits{Retention: change.Limits.Retention}}
	}
	return change.Subtract(*previous.Options)
}

// applyOptions changes the settings whose options are new. It must precede the registration, which replaces the
// options of the node's previous process.
func (s *Service) applyOptions(ctx context.Context, state *state.State) error {
	change := selectOptionChange(state, s.config.Self.Process.Node, *s.config.Self.Options)
	var operations []control.Operation
	if change.Limits != (model.Limits{}) {
		operations = append(operations, control.Operation{SetLimits: &change.Limits})
	}
	if identity := getIdentityChange(change); identity != (control.IdentityChange{}) {
		operations = append(operations, control.Operation{ChangeIdentity: &identity})
	}
	for _, request := range operations {
		response, err := s.sendOperation(ctx, request)
		if err != nil {
			return err
		}
		if response.Rejection != "" {
			s.config.Logger.Warn("cannot apply an option", "error", response.Rejection)
		}
	}
	for _, conflict := range state.ListOptionConflicts(&change) {
		s.config.Logger.Info("changing a cluster setting to this node's option",
			"option", conflict.Flag, "from", conflict.Current, "to", conflict.Specified)
	}
	return nil
}

func (s *Service) logOptionConflicts(state *state.State) {
	for _, conflict := range state.ListOptionConflicts(s.config.Self.Options) {
		s.config.Logger.Warn("an option has no effect: change it, or change the setting with `flowdedup config set`",
			"option", conflict.Flag, "value", conflict.Specified, "cluster_value", conflict.Current)
	}
}

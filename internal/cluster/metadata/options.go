package metadata

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"flowdedup/internal/platform/model"
)

// A changeable setting has two sources: the options of a node, and the API. A node applies an option once, at the
// first start with that value, so a restart neither undoes a later change nor makes nodes overwrite each other.
// No option shortens the retention, because rolling a configuration file back would then delete data.

// Options holds the values that a node was started with for the changeable settings. A zero field is unspecified.
type Options struct {
	Limits model.Limits
	// TagKeys and DurationThresholds select none if they are empty but not nil.
	TagKeys            []string
	DurationThresholds []time.Duration
	MaxSiblingCount    *int
}

// OptionConflict is an option whose value differs from the cluster's setting.
type OptionConflict struct {
	// Flag is the name of the flag of both `serve` and `config set`.
	Flag               string
	Specified, Current string
}

// ListOptionConflicts returns those of options, which may be nil, that differ from the cluster's latest settings.
func (s *State) ListOptionConflicts(options *Options) (conflicts []OptionConflict) {
	if options == nil || len(s.Identity) == 0 {
		return nil
	}
	current := s.getCurrentOptions()
	different := options.subtract(current)
	addConflict := func(isDifferent bool, flag string, specified, current any) {
		if isDifferent {
			conflicts = append(conflicts, OptionConflict{flag, fmt.Sprint(specified), fmt.Sprint(current)})
		}
	}
	limits := different.Limits
	addConflict(limits.Retention != 0, "retention", limits.Retention, s.Limits.Retention)
	addConflict(limits.MaxGroupTraces != 0, "max-group-traces", limits.MaxGroupTraces, s.Limits.MaxGroupTraces)
	addConflict(limits.MaxBucketLinkedTraces != 0, "max-bucket-linked-traces",
		limits.MaxBucketLinkedTraces, s.Limits.MaxBucketLinkedTraces)
	addConflict(different.TagKeys != nil, "tag-keys", formatKeys(different.TagKeys), formatKeys(current.TagKeys))
	addConflict(different.DurationThresholds != nil, "duration-thresholds",
		formatThresholds(different.DurationThresholds), formatThresholds(current.DurationThresholds))
	if different.MaxSiblingCount != nil {
		addConflict(true, "max-sibling-count", *different.MaxSiblingCount, *current.MaxSiblingCount)
	}
	return conflicts
}

func (s *State) getCurrentOptions() Options {
	latest := s.Identity[len(s.Identity)-1]
	return Options{
		Limits: s.Limits, TagKeys: append([]string{}, latest.TagKeys...), MaxSiblingCount: &latest.MaxSiblingCount,
		DurationThresholds: append([]time.Duration{}, latest.DurationThresholds...),
	}
}

// subtract returns o without the values that other specifies too.
func (o Options) subtract(other Options) Options {
	clearIfEqual(&o.Limits.Retention, other.Limits.Retention)
	clearIfEqual(&o.Limits.MaxGroupTraces, other.Limits.MaxGroupTraces)
	clearIfEqual(&o.Limits.MaxBucketLinkedTraces, other.Limits.MaxBucketLinkedTraces)
	if other.TagKeys != nil && formatKeys(o.TagKeys) == formatKeys(other.TagKeys) {
		o.TagKeys = nil
	}
	if other.DurationThresholds != nil && slices.Equal(o.DurationThresholds, other.DurationThresholds) {
		o.DurationThresholds = nil
	}
	if o.MaxSiblingCount != nil && other.MaxSiblingCount != nil && *o.MaxSiblingCount == *other.MaxSiblingCount {
		o.MaxSiblingCount = nil
	}
	return o
}

func clearIfEqual[Value comparable](value *Value, other Value) {
	if *value == other {
		*value = *new(Value)
	}
}

// formatKeys returns the same text for all orders of keys.
func formatKeys(keys []string) string {
	return fmt.Sprintf("%q", strings.Join(slices.Compact(slices.Sorted(slices.Values(keys))), ","))
}

func formatThresholds(thresholds []time.Duration) string {
	return fmt.Sprintf("%q", model.FormatDurations(thresholds))
}

// getIdentityChange returns the part of o that belongs to flow identity.
func (o Options) getIdentityChange() IdentityChange {
	change := IdentityChange{MaxSiblingCount: o.MaxSiblingCount}
	if o.TagKeys != nil {
		change.TagKeys = &o.TagKeys
	}
	if o.DurationThresholds != nil {
		change.DurationThresholds = &o.DurationThresholds
	}
	return change
}

// selectOptionChange returns the part of options that a starting process of node applies.
func (s *State) selectOptionChange(node model.NodeID, options Options) Options {
	change := options.subtract(s.getCurrentOptions())
	if change.Limits.Retention < s.Limits.Retention {
		change.Limits.Retention = 0
	}
	previous := s.Members[node]
	if previous == nil || previous.Options == nil {
		// The options may be older than the settings. A longer retention is safe in either case.
		return Options{Limits: model.Limits{Retention: change.Limits.Retention}}
	}
	return change.subtract(*previous.Options)
}

// applyOptions changes the settings whose options are new. It must precede the registration, which replaces the
// options of the node's previous process.
func (s *Service) applyOptions(ctx context.Context, state *State) error {
	change := state.selectOptionChange(s.config.Self.Process.Node, *s.config.Self.Options)
	var operations []operation
	if change.Limits != (model.Limits{}) {
		operations = append(operations, operation{SetLimits: &change.Limits})
	}
	if identity := change.getIdentityChange(); identity != (IdentityChange{}) {
		operations = append(operations, operation{ChangeIdentity: &identity})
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

func (s *Service) logOptionConflicts(state *State) {
	for _, conflict := range state.ListOptionConflicts(s.config.Self.Options) {
		s.config.Logger.Warn("an option has no effect: change it, or change the setting with `flowdedup config set`",
			"option", conflict.Flag, "value", conflict.Specified, "cluster_value", conflict.Current)
	}
}

package state

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"flowdedup/internal/platform/model"
)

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
	current := s.GetCurrentOptions()
	different := options.Subtract(current)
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

// GetCurrentOptions returns the cluster's latest settings as options in which every field is specified.
func (s *State) GetCurrentOptions() Options {
	latest := s.Identity[len(s.Identity)-1]
	return Options{
		Limits: s.Limits, TagKeys: append([]string{}, latest.TagKeys...), MaxSiblingCount: &latest.MaxSiblingCount,
		DurationThresholds: append([]time.Duration{}, latest.DurationThresholds...),
	}
}

// Subtract returns o without the values that other specifies too.
func (o Options) Subtract(other Options) Options {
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

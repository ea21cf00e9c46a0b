package model

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// MaxDurationThresholds limits the length of IdentityRules.DurationThresholds.
const MaxDurationThresholds = 31

// MaxRevision is the highest IdentityRules.Revision.
const MaxRevision = 1<<7 - 1

// IdentityRules define flow identity for the traces whose windows open at or after From. A value is
// immutable, and From and Revision identify it within a cluster.
type IdentityRules struct {
	// From is a bucket boundary, or zero for the cluster's first rules.
	From Time
	// Revision counts the scheduled rules with the same From that these have replaced. It needs FormatVersion6.
	Revision  int `cbor:",omitempty"`
	TagKeys   []string
	NameRules []NameRule
	// MaxSiblingCount, unless zero, is the number of a node's equal child subtrees that count.
	MaxSiblingCount int `cbor:",omitempty"`
	// DurationThresholds is a result of SortDurationThresholds.
	DurationThresholds []time.Duration `cbor:",omitempty"`
	// KeepsIgnoredLabels makes a span that a name rule ignores keep its label, for the cases in which it still counts.
	// It needs FormatVersion5. See SelectFormat.
	KeepsIgnoredLabels bool `cbor:",omitempty"`
}

// IgnoredLabel replaces the label hash of a span that a name rule ignores, unless IdentityRules.KeepsIgnoredLabels.
const IgnoredLabel = 0x082efa98ec4e6c89

// NameRule rewrites span names for flow identity. Stored spans keep their names.
type NameRule struct {
	// Service restricts the rule to one service.name. Empty matches every service.
	Service string `json:"service,omitempty"`
	// Pattern is an RE2 expression. Every match is replaced.
	Pattern     string `json:"pattern"`
	Replacement string `json:"replacement"`
	// IsIgnored makes the rule replace nothing. A span whose rewritten name matches is then not part of flow
	// identity, unless it has status ERROR, is a root or an orphan, shares its span ID or has a child that is.
	IsIgnored bool `json:"ignore,omitempty" cbor:"IsIgnored,omitempty"`
}

// IdentityHistory lists a cluster's rules in ascending order of From. It is never empty, and
// successive entries are more than one window and one epoch apart.
type IdentityHistory []*IdentityRules

// EpochRules are the rules under which the spans of one epoch are labelled. For one window after
// a change, a span may belong to a trace on either side of it, so it gets two labels.
type EpochRules struct {
	Current *IdentityRules
	// Previous is nil unless a trace that opened before Current.From can be open in the epoch.
	Previous *IdentityRules
	// IsVersion5 selects the summaries of format version 5.
	IsVersion5 bool
	// KeepVersion is KeepRules.GetVersion at Start, the start of the epoch.
	KeepRules   *KeepRules
	KeepVersion uint64
	Start       Time
}

// GetDefaultTagKeys returns the tag_keys setting of a new cluster.
func GetDefaultTagKeys() []string {
	return []string{
		"otel.status_code", "error.type", "http.response.status_code", "http.status_code", "rpc.grpc.status_code",
		"rpc.response.status_code", "rpc.status_code", "grpc.status_code", "service.namespace",
		"deployment.environment.name", "deployment.environment",
	}
}

// SortDurationThresholds returns the distinct values of thresholds in ascending order, and nil only for nil. It fails
// unless a DurationCode compares exactly with each.
func SortDurationThresholds(thresholds []time.Duration) ([]time.Duration, error) {
	sorted := slices.Clone(thresholds)
	slices.Sort(sorted)
	if sorted = slices.Compact(sorted); len(sorted) > MaxDurationThresholds {
		return nil, fmt.Errorf("there are %d duration thresholds, but the limit is %d", len(sorted), MaxDurationThresholds)
	}
	for _, threshold := range sorted {
		if threshold <= 0 {
			return nil, fmt.Errorf("duration threshold %s is not positive", threshold)
		}
		if rounded := EncodeDuration(threshold).GetDuration(); rounded != threshold {
			return nil, fmt.Errorf("duration threshold %s has more than %d significant digits in seconds: use %s",
				threshold, DurationDigits, rounded)
		}
	}
	return sorted, nil
}

// FormatDurations returns durations as the value of a flag.
func FormatDurations(durations []time.Duration) string {
	texts := make([]string, len(durations))
	for index, duration := range durations {
		texts[index] = duration.String()
	}
	return strings.Join(texts, ",")
}

// SelectFormat sets KeepsIgnoredLabels, in rules that are not in use yet, for a cluster of the given version.
func (r *IdentityRules) SelectFormat(version FormatVersion) {
	r.KeepsIgnoredLabels = version >= FormatVersion5 &&
		slices.ContainsFunc(r.NameRules, func(rule NameRule) bool { return rule.IsIgnored })
}

// FindDurationBand returns the number of DurationThresholds at or below duration, or zero for NoDuration.
func (r *IdentityRules) FindDurationBand(duration DurationCode) int {
	if len(r.DurationThresholds) == 0 || duration == NoDuration {
		return 0
	}
	band, isEqual := slices.BinarySearch(r.DurationThresholds, duration.GetDuration())
	if isEqual {
		band++
	}
	return band
}

// GetBandThreshold returns the threshold at which a result of FindDurationBand starts, or zero for the first band.
func (r *IdentityRules) GetBandThreshold(band int) time.Duration {
	if band == 0 {
		return 0
	}
	return r.DurationThresholds[band-1]
}

// GetRules returns the rules for a trace whose window opens at start.
func (h IdentityHistory) GetRules(start Time) *IdentityRules {
	index := len(h) - 1
	for index > 0 && h[index].From > start {
		index--
	}
	return h[index]
}

// GetEpochRules returns the rules for the spans that arrive in epoch.
func (h IdentityHistory) GetEpochRules(settings Settings, epoch Epoch) EpochRules {
	rules := EpochRules{Current: h.GetRules(settings.GetEpochStart(epoch+1) - 1)}
	if oldest := h.GetRules(settings.GetEpochStart(epoch).Add(-settings.Window)); oldest != rules.Current {
		rules.Previous = oldest
	}
	return rules
}

// GetTraceRules returns the rules for a trace that is open in the epoch and whose window opened at start.
func (r EpochRules) GetTraceRules(start Time) *IdentityRules {
	if r.Previous != nil && start < r.Current.From {
		return r.Previous
	}
	return r.Current
}

// HasIgnoreFlags reports whether the epoch's summaries mark the spans that a name rule ignores.
func (r EpochRules) HasIgnoreFlags() bool {
	return r.Current.KeepsIgnoredLabels || r.Previous != nil && r.Previous.KeepsIgnoredLabels
}

// GetVersion returns a number that is equal for equal rules of one cluster.
func (r EpochRules) GetVersion() uint64 {
	const revisionShift = 48 // Each revision has 7 bits.
	version := uint64(r.Current.From)<<1 ^ uint64(r.Current.Revision)<<revisionShift ^ r.KeepVersion>>2<<1
	if r.Previous != nil {
		version ^= uint64(r.Previous.Revision)<<(revisionShift+7) | 1
	}
	if !r.IsVersion5 {
		version |= 1 << 63
	}
	return version
}

// ListRewritingRules returns the rules that can rewrite the span names of service, or of any service if that is empty.
func (h IdentityHistory) ListRewritingRules(service string) (rewriting []NameRule) {
	for _, rules := range h {
		for _, rule := range rules.NameRules {
			if !rule.IsIgnored && (rule.Service == "" || service == "" || rule.Service == service) {
				rewriting = append(rewriting, rule)
			}
		}
	}
	return rewriting
}

// MayBeRewritten is false if operation is the result of rules only for a span that has it as its name. A rewritten name
// contains the replacement of the last rule that matched.
func MayBeRewritten(operation string, rules []NameRule) bool {
	return slices.ContainsFunc(rules, func(rule NameRule) bool {
		return strings.Contains(rule.Replacement, "$") || strings.Contains(operation, rule.Replacement)
	})
}

// HasIgnoreRule reports whether a name rule of r ignores spans.
func (r *IdentityRules) HasIgnoreRule() bool {
	return slices.ContainsFunc(r.NameRules, func(rule NameRule) bool { return rule.IsIgnored })
}

package control

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

const (
	// identityChangeDelay is the time that nodes get to learn of new rules before they apply.
	identityChangeDelay = 3 * time.Second
	// maxIdentityCount bounds the history, which every node holds.
	maxIdentityCount = 256
)

// IdentityChange names the identity rules to replace. A nil field keeps its latest value.
type IdentityChange struct {
	TagKeys            *[]string
	NameRules          *[]model.NameRule
	MaxSiblingCount    *int
	DurationThresholds *[]time.Duration
	// ExpectedNameRules, unless nil, must equal the latest name rules for the change to apply.
	ExpectedNameRules *[]model.NameRule
}

func setLimits(current *state.State, change model.Limits) error {
	limits, err := state.MergeLimits(current.Limits, change)
	if err != nil {
		return err
	}
	current.Limits = limits
	if change.Retention != 0 {
		current.Expiry.RestoredBefore = 0
	}
	return nil
}

func changeIdentity(state *state.State, change *IdentityChange) (*model.IdentityRules, error) {
	latest := state.Identity[len(state.Identity)-1]
	rules := *latest
	if change.TagKeys != nil {
		rules.TagKeys = *change.TagKeys
	}
	if change.NameRules != nil {
		rules.NameRules = *change.NameRules
	}
	if change.MaxSiblingCount != nil {
		rules.MaxSiblingCount = *change.MaxSiblingCount
	}
	if change.DurationThresholds != nil {
		rules.DurationThresholds = *change.DurationThresholds
	}
	rules.SelectFormat(state.FormatVersion)
	if slices.Equal(rules.TagKeys, latest.TagKeys) && slices.Equal(rules.NameRules, latest.NameRules) &&
		rules.KeepsIgnoredLabels == latest.KeepsIgnoredLabels &&
		rules.MaxSiblingCount == latest.MaxSiblingCount && slices.Equal(rules.DurationThresholds, latest.DurationThresholds) {
		return latest, nil
	}
	if change.ExpectedNameRules != nil && !slices.Equal(*change.ExpectedNameRules, latest.NameRules) {
		return nil, errors.New("the name rules have changed since they were read: check them and repeat the change")
	}
	// The frontier is before state.Time, so no epoch that an assembler may have read is affected.
	earliest := state.Time.Add(identityChangeDelay)
	if latest.From > earliest && latest.Revision < model.MaxRevision && state.AllowsFormat(model.FormatVersion6) {
		rules.Revision++
		state.Identity = append(slices.Clone(state.Identity[:len(state.Identity)-1]), &rules)
		return &rules, nil
	}
	if len(state.Identity) >= maxIdentityCount {
		return nil, fmt.Errorf("flow identity has changed %d times within the retention, which is the limit",
			maxIdentityCount-1)
	}
	earliest = max(earliest, latest.From.Add(state.Settings.Window+state.Settings.EpochLength))
	rules.From, rules.Revision = state.Settings.GetBucket(earliest).To, 0
	state.Identity = append(slices.Clip(state.Identity), &rules)
	return &rules, nil
}

// pruneHistory drops the identity rules and losses that no stream or retained bucket refers to.
func pruneHistory(state *state.State) {
	oldest := min(state.Expiry.DeletedBefore, state.Settings.GetEpochStart(state.GetIndexWatermark()))
	oldest = oldest.Add(-state.Settings.Bucket - state.Settings.Window - state.Settings.Lookback)
	for len(state.Identity) > 1 && state.Identity[1].From < oldest {
		state.Identity = state.Identity[1:]
	}
	for len(state.Losses) > 0 && state.Losses[0].To < oldest {
		state.Losses = state.Losses[1:]
	}
}

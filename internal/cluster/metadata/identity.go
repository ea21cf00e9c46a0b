package metadata

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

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

// SetLimits changes the limits whose fields in limits are not zero.
func (s *Service) SetLimits(ctx context.Context, limits model.Limits) error {
	_, err := s.executeOperation(ctx, operation{SetLimits: &limits})
	return err
}

// ChangeIdentity schedules change, which the caller has validated, and returns the new rules.
func (s *Service) ChangeIdentity(ctx context.Context, change IdentityChange) (*model.IdentityRules, error) {
	// A pointer to a nil slice would be encoded like a nil pointer.
	if change.TagKeys != nil && *change.TagKeys == nil {
		change.TagKeys = &[]string{}
	}
	if change.NameRules != nil && *change.NameRules == nil {
		change.NameRules = &[]model.NameRule{}
	}
	response, err := s.executeOperation(ctx, operation{ChangeIdentity: &change})
	if err != nil {
		return nil, err
	}
	return response.Rules, nil
}

func (s *State) setLimits(change model.Limits) error {
	limits, err := mergeLimits(s.Limits, change)
	if err != nil {
		return err
	}
	s.Limits = limits
	if change.Retention != 0 {
		s.Expiry.RestoredBefore = 0
	}
	return nil
}

func (s *State) changeIdentity(change *IdentityChange) (*model.IdentityRules, error) {
	latest := s.Identity[len(s.Identity)-1]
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
	rules.SelectFormat(s.FormatVersion)
	if slices.Equal(rules.TagKeys, latest.TagKeys) && slices.Equal(rules.NameRules, latest.NameRules) &&
		rules.KeepsIgnoredLabels == latest.KeepsIgnoredLabels &&
		rules.MaxSiblingCount == latest.MaxSiblingCount && slices.Equal(rules.DurationThresholds, latest.DurationThresholds) {
		return latest, nil
	}
	if change.ExpectedNameRules != nil && !slices.Equal(*change.ExpectedNameRules, latest.NameRules) {
		return nil, errors.New("the name rules have changed since they were read: check them and repeat the change")
	}
	if len(s.Identity) >= maxIdentityCount {
		return nil, fmt.Errorf("flow identity has changed %d times within the retention, which is the limit",
			maxIdentityCount-1)
	}
	// The frontier is before s.Time, so no epoch that an assembler may have read is affected.
	earliest := max(s.Time.Add(identityChangeDelay), latest.From.Add(s.Settings.Window+s.Settings.EpochLength))
	rules.From = s.Settings.GetBucket(earliest).To
	s.Identity = append(slices.Clip(s.Identity), &rules)
	return &rules, nil
}

// pruneHistory drops the identity rules and losses that no stream or retained bucket refers to.
func (s *State) pruneHistory() {
	oldest := min(s.Expiry.DeletedBefore, s.Settings.GetEpochStart(s.GetIndexWatermark()))
	oldest = oldest.Add(-s.Settings.Bucket - s.Settings.Window - s.Settings.Lookback)
	for len(s.Identity) > 1 && s.Identity[1].From < oldest {
		s.Identity = s.Identity[1:]
	}
	for len(s.Losses) > 0 && s.Losses[0].To < oldest {
		s.Losses = s.Losses[1:]
	}
}

package control

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

const (
	// maxKeepHistory bounds the rules that every node holds, with the ended ones.
	maxKeepHistory = 256
	// keepResumeHeadroom is the quota.Report.GetKeepHeadroom at which KeepRules.IsPaused is cleared.
	keepResumeHeadroom = 0.025
)

// KeepRuleChange adds the rule Name or, if Filter is empty, removes it. The caller has validated its fields.
type KeepRuleChange struct {
	ID           uint64
	Name, Filter string
	MaxPerSecond int
	// Duration is zero for a rule without an end.
	Duration time.Duration
}

// editKeepRules returns a copy of the rules of current whose fields and elements may be assigned.
func editKeepRules(current *state.State) *model.KeepRules {
	rules := *cmp.Or(current.KeepRules, &model.KeepRules{})
	rules.Rules = slices.Clone(rules.Rules)
	return &rules
}

func roundUpToEpoch(settings model.Settings, t model.Time) model.Time {
	return settings.GetEpochStart(settings.GetEpoch(t-1) + 1)
}

// changeKeepRule needs no confirmation from the nodes. One that learns of the change too late indexes an epoch under
// another model.EpochRules version, and that index is then derived again from the log.
func changeKeepRule(current *state.State, change *KeepRuleChange) error {
	if err := current.RequireFormat(model.FormatVersion6, "a keep rule"); err != nil {
		return err
	}
	rules := editKeepRules(current)
	effectiveAt := roundUpToEpoch(current.Settings, max(current.Time.Add(identityChangeDelay), current.Version6From))
	index := slices.IndexFunc(rules.Rules, func(r *model.KeepRule) bool { return r.Name == change.Name && !r.IsRemoved })
	switch {
	case index < 0 && change.Filter == "":
		return fmt.Errorf("there is no keep rule %q", change.Name)
	case index >= 0 && change.Filter != "" && !rules.Rules[index].HasEnded(effectiveAt):
		return fmt.Errorf("the keep rule %q exists: remove it first", change.Name)
	case index >= 0:
		removed := *rules.Rules[index]
		removed.IsRemoved, removed.To = true, min(cmp.Or(removed.To, math.MaxInt64), max(effectiveAt, removed.From))
		rules.Rules[index] = &removed
	}
	if change.Filter != "" {
		if err := addKeepRule(rules, change, effectiveAt, current.Settings); err != nil {
			return err
		}
	}
	current.KeepRules = rules
	return nil
}

func addKeepRule(
	rules *model.KeepRules, change *KeepRuleChange, effectiveAt model.Time, settings model.Settings,
) error {
	if len(rules.Rules) >= maxKeepHistory {
		return fmt.Errorf("there are %d keep rules with the ended ones, which is the limit: remove some, "+
			"and repeat the change after twice the lookback", maxKeepHistory)
	}
	freeFrom := slices.Repeat([]model.Time{effectiveAt}, model.MaxKeepRules)
	for _, rule := range rules.Rules {
		if rule.IsRemoved || rule.HasEnded(effectiveAt) {
			freeFrom[rule.Slot] = max(freeFrom[rule.Slot], roundUpToEpoch(settings, rule.To.Add(settings.Window)))
		} else {
			freeFrom[rule.Slot] = math.MaxInt64
		}
	}
	added := &model.KeepRule{
		ID: change.ID, Name: change.Name, Filter: change.Filter, MaxPerSecond: change.MaxPerSecond,
		From: slices.Min(freeFrom),
	}
	if added.From == math.MaxInt64 {
		return fmt.Errorf("there are %d keep rules, which is the limit", model.MaxKeepRules)
	}
	added.Slot = slices.Index(freeFrom, added.From)
	if change.Duration > 0 {
		added.To = roundUpToEpoch(settings, added.From.Add(change.Duration))
	}
	rules.Rules = append(rules.Rules, added)
	return nil
}

// updateKeepRules pauses the rules before their traces can fill a disk, and drops those that no log or listing needs.
func (c *Controller) updateKeepRules(current *state.State) {
	if current.KeepRules == nil {
		return
	}
	rules := editKeepRules(current)
	minHeadroom := 0.0
	if rules.IsPaused {
		minHeadroom = keepResumeHeadroom
	}
	isFilled := func(status *state.NodeStatus) bool {
		return status.Usage != nil && status.Usage.GetKeepHeadroom() < minHeadroom
	}
	rules.IsPaused = slices.ContainsFunc(current.Shards, func(shard state.Group) bool {
		return c.nodes.hasMajority(shard, isFilled)
	})
	releasedBefore := current.Settings.GetEpochStart(current.GetIndexWatermark()).Add(-current.Settings.Window)
	rules.Rules = slices.DeleteFunc(rules.Rules, func(rule *model.KeepRule) bool {
		isUnused := rule.HasEnded(releasedBefore) && (rule.IsRemoved || rule.HasEnded(current.Expiry.DeletedBefore))
		if isUnused {
			rules.PrunedSum += rule.SumChanges(releasedBefore)
		}
		return isUnused
	})
	if rules.IsPaused != current.KeepRules.IsPaused || len(rules.Rules) < len(current.KeepRules.Rules) {
		current.KeepRules = rules
	}
}

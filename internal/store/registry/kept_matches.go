package registry

import (
	"context"
	"math/bits"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// A report carries the matches of keep rules, and a shard applies a report once. So the counts are exact, and the
// decision to keep a trace is made once, with its task in the same command.

// maxKeptBacklog is the time by which storing kept traces and following their links may trail the reports. Further
// matches would put the deadline of sealing at risk, so they count as over the limit.
const maxKeptBacklog = time.Minute

// ruleMatches has one rule's matches among a report's traces that opened in one second.
type ruleMatches struct {
	_      struct{} `cbor:",toarray"`
	RuleID uint64
	Name   string
	Second model.Time
	// Limit is that of the kept traces of the rule and the second, over all reports.
	Limit        int
	MatchedCount uint64
	// Traces packs the keys of the first Limit matches.
	Traces []byte
}

// groupMatches returns reportContent.Matches. current is at least as new as the state under which they were found.
func groupMatches(current *state.State, matches []model.Match) (groups []*ruleMatches) {
	type groupID struct {
		rule   *model.KeepRule
		second model.Time
	}
	byID := map[groupID]*ruleMatches{}
	for _, match := range matches {
		for mask := match.Mask; mask != 0; mask &= mask - 1 {
			rule := current.KeepRules.FindRule(bits.TrailingZeros32(mask), match.Trace.Start, current.Settings.Window)
			if rule == nil {
				continue // The metadata has lost the rule with its replicas.
			}
			id := groupID{rule, match.Trace.Start.Truncate(time.Second)}
			group := byID[id]
			if group == nil {
				group = &ruleMatches{RuleID: rule.ID, Name: rule.Name, Second: id.second}
				if !current.KeepRules.IsPaused {
					group.Limit = rule.MaxPerSecond
				}
				byID[id], groups = group, append(groups, group)
			}
			group.MatchedCount++
			if group.MatchedCount <= uint64(group.Limit) {
				group.Traces = key(group.Traces).addTrace(match.Trace)
			}
		}
	}
	return groups
}

// RuleCounts counts the traces of one keep rule in one shard.
type RuleCounts struct {
	_             struct{} `cbor:",toarray"`
	Matched, Kept uint64
}

func getRuleKey(id uint64) key { return newKey(ruleCountsTable).addInteger(id) }

func (s *Snapshot) readRuleCounts(rowKey key) (counts RuleCounts) {
	if row := (decoder{data: s.getRow(rowKey)}); row.hasMore() {
		counts.Matched, counts.Kept = row.readVarint(), row.readVarint()
		s.recordError(row.err)
	}
	return counts
}

func (m *machine) addRuleCounts(rowKey key, matchedCount uint64, keptCount int) {
	counts := m.readRuleCounts(rowKey)
	m.batch.Set(rowKey, appendVarints(nil, counts.Matched+matchedCount, counts.Kept+uint64(keptCount)))
}

// applyMatches counts groups, and enqueues each trace that is within the limit of one of its rules.
func (m *machine) applyMatches(groups []*ruleMatches) {
	if len(groups) == 0 {
		return
	}
	reported, heads := m.State.Progress.Reported, &m.State.QueueHeads
	isBehind := min(heads[KeptClaims], heads[KeptRepresentatives]) < reported.Add(-maxKeptBacklog)
	m.deleteRows(ruleSecondTable, model.TimeRange{To: reported.Truncate(time.Second)})
	var kept []model.TraceKey
	for _, group := range groups {
		secondKey := newKey(ruleSecondTable).addTime(group.Second).addInteger(group.RuleID)
		count := min(len(group.Traces)/traceKeySize, max(group.Limit-int(m.readRuleCounts(secondKey).Kept), 0))
		if isBehind {
			count = 0
		}
		packed, prefix := decoder{data: group.Traces}, getLabelPrefix(group.Name)
		for range count {
			kept = append(kept, packed.readTrace())
			m.batch.Set(prefix.addTrace(kept[len(kept)-1]), nil)
		}
		m.addRuleCounts(secondKey, group.MatchedCount, count)
		m.addRuleCounts(getRuleKey(group.RuleID), group.MatchedCount, count)
	}
	slices.SortFunc(kept, model.TraceKey.Compare)
	if len(kept) > 0 {
		m.enqueueKeptTraces(kept[0].Start, slices.Compact(kept))
	}
}

var getRuleCountsMethod = newReadMethod[[]uint64, []RuleCounts]("registry.GetRuleCounts")

// GetRuleCounts returns shard's counts of each of the keep rules with ids.
func (c *Client) GetRuleCounts(ctx context.Context, shard model.Shard, ids []uint64) ([]RuleCounts, error) {
	return callShard(ctx, c, getRuleCountsMethod, shard, ids)
}

func (s *Snapshot) getRuleCounts(ids []uint64) (counts []RuleCounts) {
	for _, id := range ids {
		counts = append(counts, s.readRuleCounts(getRuleKey(id)))
	}
	return counts
}

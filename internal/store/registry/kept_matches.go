package registry

import (
	"context"
	"math"
	"math/bits"
	"slices"
	"time"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
)

// A report carries the matches of keep rules, and a shard applies a report once. The matches within a rule's limit wait
// in WaitingMatches, because the cost of their link groups is unknown. The leader admits them as fast as it finishes
// those groups, and rejects the rest. A match is counted in the command that decides it, so the counts are exact.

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

func (m *reportMachine) addRuleCounts(rowKey key, matchedCount uint64, keptCount int) {
	counts := m.readRuleCounts(rowKey)
	m.batch.Set(rowKey, appendVarints(nil, counts.Matched+matchedCount, counts.Kept+uint64(keptCount)))
}

// applyMatches enqueues the traces of groups that are within the limit of their rule, and counts the others.
func (m *reportMachine) applyMatches(groups []*ruleMatches) {
	if len(groups) == 0 {
		return
	}
	m.deleteRows(ruleSecondTable, model.TimeRange{To: m.State.Progress.Reported.Truncate(time.Second)})
	for _, group := range groups {
		secondKey := newKey(ruleSecondTable).addTime(group.Second).addInteger(group.RuleID)
		count := min(len(group.Traces)/traceKeySize, max(group.Limit-int(m.readRuleCounts(secondKey).Kept), 0))
		m.addRuleCounts(secondKey, group.MatchedCount, count)
		m.addRuleCounts(getRuleKey(group.RuleID), group.MatchedCount-uint64(count), 0)
		for traces := range slices.Chunk(group.Traces[:count*traceKeySize], maxRowMembers*traceKeySize) {
			id := TaskID{Queue: WaitingMatches, Anchor: getOldestStart(unpackTraces(traces)), Number: m.takeTaskNumber()}
			m.putTask(Task{ID: id}, codec.Encode(&ruleMatches{RuleID: group.RuleID, Name: group.Name, Traces: traces}))
		}
	}
}

func unpackTraces(packed []byte) (traces []model.TraceKey) {
	for remaining := (decoder{data: packed}); remaining.hasMore(); {
		traces = append(traces, remaining.readTrace())
	}
	return traces
}

func getOldestStart(traces []model.TraceKey) model.Time {
	oldest := noAnchor
	for _, trace := range traces {
		oldest = min(oldest, trace.Start)
	}
	return oldest
}

// admission is the body of an admitMatchesCommand. It decides the first Count matches of the tasks before Before.
type admission struct {
	Before     model.Time
	Count      int
	IsRejected bool
}

// AdmitMatches moves up to count waiting matches with anchors less than before to KeptClaims, and returns their number.
func (s *Shard) AdmitMatches(ctx context.Context, before model.Time, count int) (int, error) {
	command := encodeCommand(admitMatchesCommand, admission{Before: before, Count: count})
	result, err := s.proposeOwnCommand(ctx, consensus.AttachedRows{}, command)
	return result.GrantedCount, err
}

// GetWrittenBytes returns the shard's part of Service.GetWrittenBytes.
func (s *Shard) GetWrittenBytes() int64 { return s.writtenBytes.Load() }

// RejectMatches counts the waiting matches with anchors less than before as over the limit, and deletes them.
func (s *Shard) RejectMatches(ctx context.Context, before model.Time) error {
	command := encodeCommand(admitMatchesCommand, admission{Before: before, Count: math.MaxInt, IsRejected: true})
	_, err := s.proposeOwnCommand(ctx, consensus.AttachedRows{}, command)
	return err
}

func (m *machine) admitMatches(body admission) (result commandResult) {
	var ids, finished []TaskID
	var groups []ruleMatches
	remainingCount := body.Count
	m.scanTasks(WaitingMatches, body.Before, func(task Task, value *decoder) bool {
		var group ruleMatches
		m.decodeValue(slices.Clone(value.data), &group)
		ids, groups = append(ids, task.ID), append(groups, group)
		remainingCount -= len(group.Traces) / traceKeySize
		return remainingCount > 0
	})
	var kept []model.TraceKey
	for index, group := range groups {
		count := min(len(group.Traces)/traceKeySize, body.Count-result.GrantedCount)
		admitted := unpackTraces(group.Traces[:count*traceKeySize])
		if body.IsRejected {
			admitted = nil
		}
		for _, trace := range admitted {
			m.batch.Set(getLabelPrefix(group.Name).addTrace(trace), nil)
		}
		m.addRuleCounts(getRuleKey(group.RuleID), uint64(count), len(admitted))
		kept, result.GrantedCount = append(kept, admitted...), result.GrantedCount+count
		group.Traces = group.Traces[count*traceKeySize:]
		if len(group.Traces) == 0 {
			finished = append(finished, ids[index])
		} else {
			m.putTask(Task{ID: ids[index]}, codec.Encode(&group))
		}
	}
	m.deleteTasks(finished)
	if len(kept) > 0 {
		slices.SortFunc(kept, model.TraceKey.Compare)
		m.enqueueKeptTraces(ids[0].Anchor, slices.Compact(kept))
	}
	return result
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

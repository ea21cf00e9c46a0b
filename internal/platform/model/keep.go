package model

import (
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"
)

// MaxKeepRules is the number of bits in a span's mask of rules.
const MaxKeepRules = 32

// KeepRule selects the spans that arrive in [From, To) and match Filter. It is immutable.
type KeepRule struct {
	// ID is random.
	ID           uint64
	Name, Filter string
	MaxPerSecond int
	// Slot is the rule's bit in a mask. The rules of one slot are at least a window apart, so no trace has spans of two.
	Slot int
	// From and To are starts of epochs. To is zero for a rule without an end.
	From, To  Time
	IsRemoved bool `cbor:",omitempty"`
}

// HasEnded reports whether no span that arrives at or after t can match.
func (r *KeepRule) HasEnded(t Time) bool { return r.To != 0 && r.To <= t }

// SumChanges returns the rule's term of KeepRules.GetVersion.
func (r *KeepRule) SumChanges(t Time) (sum uint64) {
	if r.From <= t {
		sum = r.ID
	}
	if r.HasEnded(t) {
		sum += xxh3.HashSeed(binary.LittleEndian.AppendUint64(nil, uint64(r.To)), r.ID)
	}
	return sum
}

// KeepRules has a cluster's keep rules, and the ended ones that a log or a listing may need. It is immutable. A nil
// pointer has no rule.
type KeepRules struct {
	// Rules is in the order of their creation.
	Rules []*KeepRule
	// PrunedSum is the sum of KeepRule.SumChanges over the rules that were dropped from Rules.
	PrunedSum uint64
	// IsPaused is true while the disks are too full for matches.
	IsPaused bool
}

// ListRules returns Rules.
func (k *KeepRules) ListRules() []*KeepRule {
	if k == nil {
		return nil
	}
	return k.Rules
}

// GetVersion returns a hash of the starts and the ends of rules up to t. So two nodes that agree on it agree on the
// rules at every earlier time.
func (k *KeepRules) GetVersion(t Time) uint64 {
	if k == nil {
		return 0
	}
	sum := k.PrunedSum
	for _, rule := range k.Rules {
		sum += rule.SumChanges(t)
	}
	return sum
}

// GetFilters returns, by slot, the filters for the spans that arrive at t. That of an unused slot is empty.
func (k *KeepRules) GetFilters(t Time) (filters [MaxKeepRules]string) {
	for _, rule := range k.ListRules() {
		if rule.From <= t && !rule.HasEnded(t) {
			filters[rule.Slot] = rule.Filter
		}
	}
	return filters
}

// FindRule returns the rule that slot stands for in the mask of a trace that opened at start, or nil.
func (k *KeepRules) FindRule(slot int, start Time, window time.Duration) *KeepRule {
	for _, rule := range k.ListRules() {
		if rule.Slot == slot && rule.From < start.Add(window) && !rule.HasEnded(start) {
			return rule
		}
	}
	return nil
}

// GetKeptShard returns the shard that stores k if it is kept. One shard has all traces that opened in the same second,
// so it enforces the rules' limits alone.
func (k TraceKey) GetKeptShard(shardCount int) Shard {
	return Shard(k.Start.Sub(0) / time.Second % time.Duration(shardCount))
}

package control

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

func newKeepState() *state.State {
	return &state.State{
		FormatVersion: model.FormatVersion6, Time: 1_000_000, Identity: model.IdentityHistory{{}}, IndexWatermark: 1,
		Settings: model.Settings{Window: 30 * time.Second, Bucket: time.Minute, EpochLength: time.Second},
	}
}

func TestKeepRulesAreLimitedAndNeedFormatVersion6(t *testing.T) {
	current := newKeepState()
	for index := range model.MaxKeepRules {
		require.NoError(t, changeKeepRule(current, &KeepRuleChange{Name: fmt.Sprint(index), Filter: "{}"}))
	}
	before := current.KeepRules
	require.ErrorContains(t, changeKeepRule(current, &KeepRuleChange{Name: "0", Filter: "{}"}), "exists")
	require.ErrorContains(t, changeKeepRule(current, &KeepRuleChange{Name: "a", Filter: "{}"}), "32 keep rules")
	require.ErrorContains(t, changeKeepRule(current, &KeepRuleChange{Name: "a"}), "there is no keep rule")
	require.Same(t, before, current.KeepRules)
	current.FormatVersion = model.FormatVersion5
	require.ErrorContains(t, changeKeepRule(current, &KeepRuleChange{Name: "0"}), "requires format version 6")
}

// A span's bit must name the rule that it matched, and a node with an old state must have another version exactly for
// the epochs from its first wrong rule on.
func TestKeepRuleChangesAffectOnlyLaterEpochsAndShareNoSlotWithinATrace(t *testing.T) {
	random, current, controller := rand.New(rand.NewPCG(1, 1)), newKeepState(), New(slog.New(slog.DiscardHandler), 0)
	for step := range 3000 {
		old := *current
		current.Time += model.Time(random.IntN(1000))
		current.IndexWatermark = current.Settings.GetEpoch(current.Time) - 40
		change := &KeepRuleChange{ID: random.Uint64(), Name: fmt.Sprint(random.IntN(50))}
		if random.IntN(3) > 0 {
			change.Filter, change.Duration = fmt.Sprint(step), time.Duration(random.IntN(3))*20*time.Second
		}
		_ = changeKeepRule(current, change) // A rejection has no effect.
		controller.updateKeepRules(current)
		hasDiffered := false
		for epoch := current.IndexWatermark; epoch < current.IndexWatermark+130; epoch++ {
			start := current.Settings.GetEpochStart(epoch)
			filters := current.KeepRules.GetFilters(start)
			hasDiffered = hasDiffered || filters != old.KeepRules.GetFilters(start)
			isEqual := current.GetEpochRules(epoch).GetVersion() == old.GetEpochRules(epoch).GetVersion()
			if hasDiffered && isEqual || start <= current.Time && !isEqual {
				t.Fatalf("step %d, epoch %d: rules differ: %t, versions are equal: %t", step, epoch, hasDiffered, isEqual)
			}
			slot, opening := random.IntN(model.MaxKeepRules), start-model.Time(random.IntN(30_000))
			if filters[slot] != "" {
				require.Equal(t, filters[slot], current.KeepRules.FindRule(slot, opening, current.Settings.Window).Filter)
			}
		}
	}
	require.NotZero(t, current.KeepRules.PrunedSum)
}

func TestKeepRulesPauseWhileMostReplicasOfAShardAreNearlyFull(t *testing.T) {
	current, controller := newKeepState(), New(slog.New(slog.DiscardHandler), 0)
	current.Shards = []state.Group{{Voters: []model.NodeID{"a", "b", "c"}}}
	require.NoError(t, changeKeepRule(current, &KeepRuleChange{Name: "all", Filter: "{}"}))
	controller.nodes["a"] = &observedNode{status: state.NodeStatus{Usage: &quota.Report{StoreFill: 1}}}
	for _, step := range []struct {
		fill     float64
		isPaused bool
	}{{0.68, false}, {0.72, true}, {0.68, true}, {0.6, false}} {
		controller.nodes["b"] = &observedNode{status: state.NodeStatus{Usage: &quota.Report{StoreFill: step.fill}}}
		controller.updateKeepRules(current)
		require.Equal(t, step.isPaused, current.KeepRules.IsPaused, step.fill)
	}
}

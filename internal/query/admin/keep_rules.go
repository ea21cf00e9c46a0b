package admin

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"time"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp/filter"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
)

const (
	maxKeptPerSecond = 1_000_000
	maxRuleDuration  = 10 * 365 * 24 * time.Hour
)

var ruleNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

func describeKeepRule(rule *model.KeepRule) api.KeepRule {
	described := api.KeepRule{
		Name: rule.Name, Where: rule.Filter, MaxPerSecond: rule.MaxPerSecond, EffectiveAt: rule.From.UTC(),
	}
	if rule.To != 0 {
		described.EndsAt = rule.To.UTC()
	}
	return described
}

func (r *reader) getKeepRules(ctx context.Context) (any, error) {
	list := api.KeepRuleList{Rules: []api.CountedKeepRule{}}
	var ids []uint64
	for _, rule := range r.State.KeepRules.ListRules() {
		if !rule.IsRemoved {
			ids, list.Rules = append(ids, rule.ID), append(list.Rules, api.CountedKeepRule{KeepRule: describeKeepRule(rule)})
		}
	}
	if len(ids) == 0 {
		return list, nil
	}
	list.IsPaused = r.State.KeepRules.IsPaused
	var mutex sync.Mutex
	err := r.RunOnShards(ctx, func(ctx context.Context, shard model.Shard) error {
		counts, err := r.Registry.GetRuleCounts(ctx, shard, ids)
		mutex.Lock()
		defer mutex.Unlock()
		for index, count := range counts {
			rule := &list.Rules[index]
			rule.Matched, rule.Kept = rule.Matched+count.Matched, rule.Kept+count.Kept
			rule.OverLimit = rule.Matched - rule.Kept
		}
		return err
	})
	return list, err
}

func convertKeepRule(body *api.KeepRuleRequest) (change control.KeepRuleChange, _ error) {
	change = control.KeepRuleChange{
		ID: rand.Uint64(), Name: body.Name, Filter: body.Where,
		MaxPerSecond: *cmp.Or(body.MaxPerSecond, new(api.DefaultMaxPerSecond)),
	}
	if body.For != nil {
		change.Duration = time.Duration(*body.For)
	}
	switch {
	case !ruleNamePattern.MatchString(body.Name):
		return change, fmt.Errorf(
			"name %.80q must be 1 to 64 letters, digits, '.', '_' or '-', and start with a letter or a digit", body.Name)
	case change.MaxPerSecond < 1 || change.MaxPerSecond > maxKeptPerSecond:
		return change, fmt.Errorf("max_per_second %d is not between 1 and %d", change.MaxPerSecond, maxKeptPerSecond)
	case body.For != nil && (change.Duration < time.Second || change.Duration > maxRuleDuration):
		return change, fmt.Errorf("for %s is not between 1s and 3650d", body.For)
	}
	_, err := filter.Parse(body.Where)
	return change, err
}

func (s *server) addKeepRule(request *http.Request, output *query.ResponseStream) error {
	var body api.KeepRuleRequest
	if err := decodeRequest(request, &body); err != nil {
		return err
	}
	change, err := convertKeepRule(&body)
	if err != nil {
		return query.NewError(http.StatusBadRequest, "%v", err)
	}
	return s.changeKeepRule(request.Context(), change, output)
}

func (s *server) removeKeepRule(request *http.Request, output *query.ResponseStream) error {
	name := request.PathValue("name")
	if !ruleNamePattern.MatchString(name) {
		return query.NewError(http.StatusBadRequest, "there is no keep rule %.80q", name)
	}
	return s.changeKeepRule(request.Context(), control.KeepRuleChange{Name: name}, output)
}

// changeKeepRule responds with the rule that change has added or removed.
func (s *server) changeKeepRule(
	ctx context.Context, change control.KeepRuleChange, output *query.ResponseStream,
) error {
	if !s.handler.HasClients() {
		return query.ErrNotJoined
	}
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	before, err := s.config.Metadata.FetchState(ctx)
	if err != nil {
		return err
	}
	if err := before.RequireFormat(model.FormatVersion6, "a keep rule"); err != nil {
		return query.NewError(http.StatusBadRequest, "%v", err)
	}
	if err := s.config.Commands.ChangeKeepRule(ctx, change); err != nil {
		return fmt.Errorf("change the keep rule %q: %w", change.Name, err)
	}
	// A rule that had ended long before its removal is dropped at once.
	candidates := slices.Concat(before.KeepRules.ListRules(), s.config.Metadata.GetState().KeepRules.ListRules())
	s.distributeState(ctx)
	for _, rule := range slices.Backward(candidates) {
		if rule.ID == change.ID || change.Filter == "" && rule.Name == change.Name {
			return output.AppendJSON(describeKeepRule(rule))
		}
	}
	return fmt.Errorf("the keep rule %q was changed, but this node does not have the result", change.Name)
}

// diagnoseKeepRules adds a notice while the rules keep nothing.
func diagnoseKeepRules(status *api.Status, current *state.State) {
	isActive := func(rule *model.KeepRule) bool { return !rule.HasEnded(current.Time) }
	if slices.ContainsFunc(current.KeepRules.ListRules(), isActive) && current.KeepRules.IsPaused {
		status.Notices = append(status.Notices, api.Problem{
			Description: "The keep rules keep no traces, because the disks or the store are nearly full.",
			Remedy:      "Add disk space or nodes, or shorten the retention. `flowdedup keep list` counts the matches.",
		})
	}
}

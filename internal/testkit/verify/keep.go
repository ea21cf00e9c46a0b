package verify

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/testkit/loadgen"
)

// apiRule is an element of GET /api/v1/keep/rules.
type apiRule struct {
	Name        string    `json:"name"`
	EffectiveAt time.Time `json:"effective_at"`
	EndsAt      time.Time `json:"ends_at"`
	Matched     int64     `json:"matched"`
	Kept        int64     `json:"kept"`
	OverLimit   int64     `json:"over_limit"`
}

// ruleRequest is the request of POST /api/v1/keep/rules.
type ruleRequest struct {
	Name         string `json:"name"`
	Where        string `json:"where"`
	For          string `json:"for,omitempty"`
	MaxPerSecond int64  `json:"max_per_second"`
}

// keepRule is a rule that the verifier adds, with what the cluster has made of it.
type keepRule struct {
	request ruleRequest
	// isMatch is the verifier's own reading of request.Where.
	isMatch func(resolvedSpan) bool
	// observed is read after the load, unless the rule has expired with its buckets.
	observed apiRule
	isListed bool
	// keptStarts has the window starts of the listed traces of this client, and keptPerSecond counts all listed traces.
	keptStarts    map[loadgen.TraceNumber][]int64
	keptPerSecond map[int64]int64

	mutex sync.Mutex // protects the following fields during the replay
	// matchedCount bounds the matching windows, and certainPerSecond counts those whose start is known.
	matchedCount     Range
	certainPerSecond map[int64]int64
}

func hasText(span resolvedSpan, key, prefix string) bool {
	value, isFound := span.Attributes().Get(key)
	if !isFound {
		value, isFound = span.resource.Resource().Attributes().Get(key)
	}
	return isFound && strings.HasPrefix(value.Str(), prefix)
}

// newKeepRules returns a rule without a practical limit, and one with a low limit that ends during the load. They read
// constant and variable values, a resource and intrinsics.
func newKeepRules(load loadgen.Config) []*keepRule {
	unlimited := &keepRule{request: ruleRequest{
		Name: fmt.Sprintf("gen-%d-all", load.Seed), MaxPerSecond: 1_000_000,
		Where: `{ kind = server && span.user.id =~ "usr_0.*" || (status = error && duration > 2ms) }`,
	}}
	unlimited.isMatch = func(span resolvedSpan) bool {
		return span.Kind() == ptrace.SpanKindServer && hasText(span, "user.id", "usr_0") ||
			span.Status().Code() == ptrace.StatusCodeError && span.EndTimestamp() > span.StartTimestamp()+2e6
	}
	limited := &keepRule{request: ruleRequest{
		Name: fmt.Sprintf("gen-%d-few", load.Seed), MaxPerSecond: 2, For: max(load.Duration/2, 10*time.Second).String(),
		Where: `{ span.db.system = "postgresql" && .deployment.environment.name = "production" }`,
	}}
	limited.isMatch = func(span resolvedSpan) bool {
		return hasText(span, "db.system", "postgresql") && hasText(span, "deployment.environment.name", "production")
	}
	return []*keepRule{unlimited, limited}
}

// readKeepRules updates each keepRule.observed.
func (v *verifier) readKeepRules(ctx context.Context) error {
	var list struct {
		Rules []apiRule `json:"rules"`
	}
	if err := v.client.getJSON(ctx, "/api/v1/keep/rules", &list); err != nil {
		return err
	}
	for _, rule := range v.keepRules {
		index := slices.IndexFunc(list.Rules, func(listed apiRule) bool { return listed.Name == rule.request.Name })
		rule.isListed = index >= 0
		if rule.isListed {
			rule.observed = list.Rules[index]
		}
	}
	return nil
}

// changeKeepRules adds or removes the rules. A request whose response is lost may have been applied.
func (v *verifier) changeKeepRules(ctx context.Context, shouldExist bool, timeout time.Duration) error {
	err := retryUntil(ctx, timeout, func() (err error) {
		for _, rule := range v.keepRules {
			err = v.readKeepRules(ctx)
			if err == nil && !rule.isListed && shouldExist {
				err = v.client.sendChange(ctx, http.MethodPost, "/api/v1/keep/rules", rule.request)
			} else if err == nil && rule.isListed && !shouldExist {
				err = v.client.sendChange(ctx, http.MethodDelete, "/api/v1/keep/rules/"+rule.request.Name, nil)
			}
			if err != nil {
				return err
			}
		}
		return v.readKeepRules(ctx)
	})
	if err != nil {
		return fmt.Errorf("change the keep rules: %w", err)
	}
	return nil
}

func (v *verifier) removeKeepRules(ctx context.Context) {
	if err := v.changeKeepRules(ctx, false, startTimeout); err != nil {
		v.config.Logger.Warn("the run's keep rules remain: remove them with `flowdedup keep remove`", "error", err)
	}
}

// observeKeptTraces follows the sealing of the last bucket.
func (v *verifier) observeKeptTraces(ctx context.Context) error {
	if len(v.keepRules) == 0 {
		return nil
	}
	if err := retryUntil(ctx, v.config.SealTimeout, func() error { return v.readKeepRules(ctx) }); err != nil {
		return err
	}
	for _, rule := range v.keepRules {
		rule.keptStarts, rule.keptPerSecond, rule.certainPerSecond =
			map[loadgen.TraceNumber][]int64{}, map[int64]int64{}, map[int64]int64{}
		parameters := url.Values{"rule": {rule.request.Name}, "include": {"traces"}, "limit": {"1000"}}
		for hasMore := rule.isListed; hasMore; hasMore = parameters.Get("after") != "" {
			err := retryUntil(ctx, v.config.SealTimeout, func() error { return v.readKeptPage(ctx, rule, parameters) })
			if err != nil {
				return err
			}
		}
	}
	// This finds the buckets that have expired meanwhile.
	return retryUntil(ctx, v.config.SealTimeout, func() error { return v.readRetainedFrom(ctx) })
}

func (v *verifier) readRetainedFrom(ctx context.Context) error {
	var list struct {
		Buckets []apiBucket `json:"buckets"`
	}
	err := v.client.getJSON(ctx, "/api/v1/buckets", &list)
	if err == nil && len(list.Buckets) > 0 {
		v.keptFromMs = list.Buckets[0].Start.UnixMilli()
	}
	return err
}

// readKeptPage advances parameters to the next page.
func (v *verifier) readKeptPage(ctx context.Context, rule *keepRule, parameters url.Values) error {
	var page struct {
		Traces []struct {
			TraceID     hexID      `json:"trace_id"`
			WindowStart time.Time  `json:"window_start"`
			Group       *apiRecord `json:"group"`
		} `json:"traces"`
		Next string `json:"next"`
	}
	if err := v.client.getJSON(ctx, "/api/v1/keep/traces?"+parameters.Encode(), &page); err != nil {
		return err
	}
	for _, kept := range page.Traces {
		startMs := kept.WindowStart.UnixMilli()
		rule.keptPerSecond[startMs/1000]++
		trace, isOwn := v.workload.FindTrace(kept.TraceID)
		if !isOwn {
			continue
		}
		rule.keptStarts[trace] = append(rule.keptStarts[trace], startMs)
		record := &observedRecord{recordHeader: recordHeader{
			bucketMs: v.timing.getBucketStart(startMs), windowStartMs: startMs, traceID: kept.TraceID,
		}}
		if kept.Group != nil {
			kept.Group.TraceID, kept.Group.WindowStart = kept.TraceID, kept.WindowStart
			v.decodeKeptRecord(record, kept.Group)
		}
		v.keptRecords = append(v.keptRecords, record)
	}
	parameters.Set("after", page.Next)
	return nil
}

func (v *verifier) decodeKeptRecord(record *observedRecord, group *apiRecord) {
	var err error
	record.members, err = v.decodeMembers(group)
	if err != nil {
		v.addRecordViolation(RuleContent, record, "%v", err)
	}
	record.storedAtMs, record.sealedMemberCount = group.StoredAt.UnixMilli(), len(record.members)
	record.isTruncated, record.unresolvedLinks = group.IsTruncated, group.UnresolvedLinks
}

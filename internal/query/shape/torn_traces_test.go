package shape

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
	"flowdedup/test/knownissues"
)

const tornTraceSeedCount = 3000

// generateTrace returns a tree in which some calls share a span ID. One in ten has a truncated shape.
func generateTrace(random *rand.Rand) (spans []otlp.SpanDescription) {
	callCount, isLarge := 1+random.Uint64N(7), random.IntN(10) == 0
	if isLarge {
		callCount += 18
	}
	for index := range callCount {
		span := otlp.SpanDescription{ID: index + 1}
		if index > 0 {
			span.ParentID = 1 + random.Uint64N(index)
		}
		for _, kind := range []ptrace.SpanKind{ptrace.SpanKindClient, ptrace.SpanKindServer}[:1+random.IntN(3)/2] {
			span.Service, span.Name = fmt.Sprint("service", random.IntN(3)), string(rune('a'+random.IntN(6)))
			if span.Kind, span.StartTime = int32(kind), uint64(len(spans)); isLarge {
				span.Tags = []otlp.Tag{{Key: "key", Value: fmt.Sprint(len(spans), strings.Repeat("x", 1000))}}
				if index < 18 {
					span.Service = "service0"
				}
			}
			spans = append(spans, span)
		}
	}
	return spans
}

// generateRules returns rules whose patterns are one letter.
func generateRules(random *rand.Rand, from model.Time) *model.IdentityRules {
	rules := &model.IdentityRules{From: from, MaxSiblingCount: random.IntN(3)}
	for range random.IntN(4) {
		rule := model.NameRule{Pattern: string(rune('a' + random.IntN(6))), IsIgnored: random.IntN(2) == 0}
		if rule.Service = []string{"", "service1"}[random.IntN(2)]; !rule.IsIgnored {
			rule.Replacement = string(rune('a' + random.IntN(8)))
		}
		rules.NameRules = append(rules.NameRules, rule)
	}
	return rules
}

// buildStoredShape returns the decoded shape of spans under a result of generateRules.
func buildStoredShape(t *testing.T, spans []otlp.SpanDescription, rules *model.IdentityRules) *Shape {
	stored, err := new(Decoder).Decode(buildShapeUnderRules(spans, rules).AppendEncoding(nil))
	require.NoError(t, err)
	return stored
}

func buildShapeUnderRules(spans []otlp.SpanDescription, rules *model.IdentityRules) *Shape {
	spans = slices.Clone(spans)
	for index := range spans {
		span := &spans[index]
		matchesSpan := func(rule model.NameRule) bool {
			return rule.Pattern == span.Operation && (rule.Service == "" || rule.Service == span.Service)
		}
		span.Operation = span.Name
		for _, rule := range rules.NameRules {
			if !rule.IsIgnored && matchesSpan(rule) {
				span.Operation = rule.Replacement
			}
		}
		span.IsIgnored = span.ParentID != 0 &&
			slices.ContainsFunc(rules.NameRules, func(rule model.NameRule) bool { return rule.IsIgnored && matchesSpan(rule) })
		span.Label = hashPair(span.Service, fmt.Sprint(span.Operation, span.Tags))
	}
	return Build(spans, rules.MaxSiblingCount)
}

func haveEqualStructure(a, b *Shape) bool {
	return new(Hasher).HashStructure(a) == new(Hasher).HashStructure(b)
}

func mayLackService(whole, torn *Shape, service string, history ...*model.IdentityRules) bool {
	names, operations := NewNameHistory(history, 1), map[uint64]bool{}
	isSelected := func(name string) bool { return name == service }
	for _, operation := range whole.ListAdjacentOperations(nil, isSelected, names) {
		operations[operation] = true
	}
	return torn.MayLackService(isSelected, operations, names)
}

func TestTraceWithoutAnySpansIsAFragmentUnderAnyRules(t *testing.T) {
	for seed := range uint64(tornTraceSeedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		spans, rules := generateTrace(random), generateRules(random, 0)
		whole := buildStoredShape(t, spans, rules)
		kept := slices.DeleteFunc(spans, func(otlp.SpanDescription) bool { return random.IntN(3) == 0 })
		torn := buildStoredShape(t, kept, rules)
		isIgnored, err := otlp.NewIgnoreMatcher(rules)
		require.NoError(t, err)
		// The materializer marks a trace with an ignored orphan without a search.
		if len(kept) == 0 || haveEqualStructure(whole, torn) || torn.HasOrphan(isIgnored) {
			continue
		}
		parts := torn.ListParts()
		parts.MergesSiblings = rules.MaxSiblingCount > 0
		search, filter := NewFragmentSearch([]Parts{parts}), new(PartFilter)
		search.AddFlow(model.Fingerprint{1}, whole)
		filter.AddFlow(whole)
		require.Len(t, search.Found, 1, "seed %d", seed)
		require.True(t, filter.MayHaveWhole(parts, false), "seed %d", seed)
	}
}

func TestTraceWithoutSpansOfAServiceIsRecognizedUnderAnyRules(t *testing.T) {
	for seed := range uint64(tornTraceSeedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		spans, stored, current := generateTrace(random), generateRules(random, 0), generateRules(random, 1)
		if random.IntN(2) == 0 {
			current.NameRules = stored.NameRules
		}
		service, losesAll := fmt.Sprint("service", random.IntN(3)), random.IntN(4) > 0
		kept := slices.DeleteFunc(slices.Clone(spans), func(span otlp.SpanDescription) bool {
			return span.Service == service && (losesAll || random.IntN(2) == 0)
		})
		whole := buildStoredShape(t, spans, stored)
		// If the stored rules give both the same shape, the torn trace equals a whole one of that flow.
		if len(kept) > 0 && !haveEqualStructure(whole, buildStoredShape(t, kept, stored)) {
			torn := buildStoredShape(t, kept, current)
			require.True(t, mayLackService(whole, torn, service, stored, current), "seed %d", seed)
		}
		unrelated := buildStoredShape(t, []otlp.SpanDescription{{ID: 1, Service: "other", Name: "a"}}, current)
		require.False(t, mayLackService(whole, unrelated, service, stored, current), "seed %d", seed)
	}
}

// truncatedDepth is the length of a chain of spans with large tags whose shape is truncated.
const truncatedDepth = 40

// searchServerSpan stores a chain of callerCount client spans, with a server span that shares the ID of the last, in an
// encoding of at most maxVersion. It returns the results of both searches for a trace of only the server span.
func searchServerSpan(t *testing.T, callerCount, parentID uint64, maxVersion byte) (isFragment, lacksService bool) {
	server := otlp.SpanDescription{
		ID: callerCount, ParentID: parentID, Service: "callee", Name: "serve", Kind: int32(ptrace.SpanKindServer),
	}
	spans := []otlp.SpanDescription{server}
	for index := range callerCount {
		spans = append(spans, otlp.SpanDescription{
			ID: index + 1, ParentID: index, Service: "caller", Name: "call", Kind: int32(ptrace.SpanKindClient),
			Tags: []otlp.Tag{{Key: "key", Value: fmt.Sprint(index, strings.Repeat("x", 1000))}},
		})
	}
	whole, err := new(Decoder).Decode(buildShapeUnderRules(spans, new(model.IdentityRules)).appendVersion(nil, maxVersion))
	require.NoError(t, err)
	require.Equal(t, callerCount == truncatedDepth, whole.IsTruncated())
	return searchSingleSpan(t, whole, server, "caller")
}

func TestParentlessServerSpanBelowATruncationIsRecognized(t *testing.T) {
	isFragment, lacksService := searchServerSpan(t, 2, 0, truncatedVersion)
	require.True(t, isFragment && lacksService, "without a truncation")
	isFragment, lacksService = searchServerSpan(t, truncatedDepth, truncatedDepth-1, truncatedVersion)
	require.True(t, isFragment && lacksService, "with a parent ID")
	isFragment, lacksService = searchServerSpan(t, truncatedDepth, 0, truncatedVersion)
	require.True(t, isFragment && lacksService, "without a parent ID")
}

func TestParentlessServerSpanBelowATruncationOfFormatVersion4IsRecognized(t *testing.T) {
	isFragment, lacksService := searchServerSpan(t, truncatedDepth, truncatedDepth-1, encodingVersion)
	require.True(t, isFragment && lacksService, "with a parent ID")

	var failure error
	if isFragment, lacksService = searchServerSpan(t, truncatedDepth, 0, encodingVersion); !isFragment || !lacksService {
		failure = fmt.Errorf("the torn trace is not recognized: isFragment=%t, lacksService=%t", isFragment, lacksService)
	}
	knownissues.ExpectFailure(t, failure)
}

func TestFragmentOfAnOlderShapeWithoutItsIgnoredServerSpanIsRecognized(t *testing.T) {
	spans := []otlp.SpanDescription{
		{ID: 1, Name: "a"}, {ID: 2, ParentID: 1, Name: "b", Kind: int32(ptrace.SpanKindClient)},
		{ID: 2, ParentID: 1, Name: "c", Kind: int32(ptrace.SpanKindServer)}, {ID: 3, ParentID: 1, Name: "d"},
	}
	rules := &model.IdentityRules{NameRules: []model.NameRule{{Pattern: "c", IsIgnored: true}}}
	whole, torn := buildStoredShape(t, spans, rules), buildStoredShape(t, spans[:3], rules)
	checkFragment := func() error {
		search := NewFragmentSearch([]Parts{torn.ListParts()})
		if search.AddFlow(model.Fingerprint{1}, whole); len(search.Found) == 0 {
			return errors.New("the trace without the span d is not recognized")
		}
		return nil
	}
	require.NoError(t, checkFragment())
	// Releases before model.FormatVersion5 remove an ignored leaf even if it shares its span ID.
	nodes, labels := whole.Nodes, whole.Labels
	whole.IgnoredCount = whole.removeSubtrees(func(index int) bool { return labels[nodes[index].Label].Name == "c" })
	require.Equal(t, 1, whole.IgnoredCount)
	knownissues.ExpectFailure(t, checkFragment())
}

var rewriteUserID = model.NameRule{Service: "frontend", Pattern: `/users/\d+`, Replacement: "/users/{id}"}

// isRewrittenOrphanMarked reports whether an unrelated limit marks an orphan that rewriteUserID has renamed, after the
// first of rules has applied alone.
func isRewrittenOrphanMarked(rules ...model.NameRule) bool {
	stored := Build([]otlp.SpanDescription{
		{ID: 1, ParentID: 99, Service: "frontend", Operation: "GET /health"},
		{ID: 2, ParentID: 1, Service: "frontend", Operation: "tcp.connect", IsIgnored: true},
	}, 0)
	flow := Build([]otlp.SpanDescription{{ID: 1, ParentID: 99, Service: "frontend", Operation: "GET /users/{id}"}}, 0)
	return mayLackService(stored, flow, "batch", new(model.IdentityRules),
		&model.IdentityRules{NameRules: rules[:1]}, &model.IdentityRules{From: 1, NameRules: rules})
}

func TestRewrittenOrphanIsNotTakenForAnIgnoredSpan(t *testing.T) {
	ignorePrefix := model.NameRule{Pattern: `^tcp\.`, IsIgnored: true}
	require.False(t, isRewrittenOrphanMarked(rewriteUserID, ignorePrefix), "no span was ignored before the rewriting rule")
	for pattern, mayMatchOriginal := range map[string]bool{
		`^tcp\.connect$`: false, `^tcp\.`: false, `^GET /health`: false,
		`^GET /users/7$`: true, `^GET /users/7`: true, `^GET.*7`: true, `(?i)^get /users/7`: true, `^tcp|7`: true,
	} {
		ignore := model.NameRule{Pattern: pattern, IsIgnored: true}
		require.Equal(t, mayMatchOriginal, isRewrittenOrphanMarked(ignore, rewriteUserID), pattern)
	}
	require.True(t, isRewrittenOrphanMarked(ignorePrefix, model.NameRule{Pattern: `^tcp\.`}, rewriteUserID),
		"a rule may have removed the prefix")
	require.True(t, isRewrittenOrphanMarked(ignorePrefix,
		model.NameRule{Pattern: `^tcp\..*`, Replacement: "GET /users/7"}, rewriteUserID), "a rule may have replaced it")
}

func TestRewrittenOrphanIsNotTakenForAMatchOfAnUnanchoredPattern(t *testing.T) {
	var failure error
	if isRewrittenOrphanMarked(model.NameRule{Pattern: `tcp\.`, IsIgnored: true}, rewriteUserID) {
		failure = errors.New("the orphan is marked, although the ignore rule cannot match its original name")
	}
	knownissues.ExpectFailure(t, failure)
}

func TestKeptPrefixStartsEveryOriginalName(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generateText := func(parts ...string) (text string) {
		for range random.IntN(5) {
			text += parts[random.IntN(len(parts))]
		}
		return text
	}
	history, prefixCount := NewNameHistory(nil, 0), 0
	for range 20_000 {
		var change ruleChange
		for range 1 + random.IntN(2) {
			change.added = append(change.added, model.NameRule{
				Pattern:     generateText("a", "b", "/", "(a+)", "b?", ".", "^", "$", "|", "(?i)"),
				Replacement: generateText("a", "b", "/", "${1}", "${0}", "$$"),
			})
		}
		original := generateText("a", "A", "b", "/", "ab")
		prefix := history.findKeptPrefix(change, "", history.rewriteName(change.added, "", original))
		require.Equal(t, prefix, original[:min(len(prefix), len(original))], "%q after %v", original, change.added)
		prefixCount += min(len(prefix), 1)
	}
	require.Greater(t, prefixCount, 1000)
}

package shape

import (
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"

	"flowdedup/internal/platform/model"
)

// groupReference matches the parts of model.NameRule.Replacement that may not be literal.
var groupReference = regexp.MustCompile(`\$(\{[^}]*\}|[\pL\p{Nd}_]*)`)

// NameHistory relates the names in stored shapes, which may be of any retained rules, to those in new traces. It is not
// safe for concurrent use.
type NameHistory struct {
	patternCache
	ignoreRules  []model.NameRule
	changes      []ruleChange
	currentNames map[uint64][]string
}

// ruleChange has the rewriting rules that follow the common prefix of two lists.
type ruleChange struct {
	removed, added []model.NameRule
	// storedRules is the whole list that has removed, including its ignore rules.
	storedRules []model.NameRule
}

// NewNameHistory returns the NameHistory for the traces that open at or after from. history must have passed
// otlp.ValidateRules.
func NewNameHistory(history model.IdentityHistory, from model.Time) *NameHistory {
	h := &NameHistory{patternCache: patternCache{}, currentNames: map[uint64][]string{}}
	rewrites, firstCurrent := make([][]model.NameRule, len(history)), 0
	for index, rules := range history {
		if rules.From <= from {
			firstCurrent = index
		}
		for _, rule := range rules.NameRules {
			if !rule.IsIgnored {
				rewrites[index] = append(rewrites[index], rule)
			} else if !slices.Contains(h.ignoreRules, rule) {
				h.ignoreRules = append(h.ignoreRules, rule)
			}
		}
	}
	for _, current := range rewrites[firstCurrent:] {
		for index, stored := range rewrites {
			prefixLength := 0
			for prefixLength < min(len(stored), len(current)) && stored[prefixLength] == current[prefixLength] {
				prefixLength++
			}
			if prefixLength < max(len(stored), len(current)) {
				h.changes = append(h.changes, ruleChange{stored[prefixLength:], current[prefixLength:], history[index].NameRules})
			}
		}
	}
	return h
}

func mayApplyRule(rule model.NameRule, service string) bool {
	return rule.Service == "" || rule.Service == service || len(service) >= maxStringSize
}

// mayIgnoreName reports whether a retained rule may ignore a rewritten name, which the encoding may have cut.
func (h *NameHistory) mayIgnoreName(service, name string) bool {
	return slices.ContainsFunc(h.ignoreRules, func(rule model.NameRule) bool {
		return mayApplyRule(rule, service) && (len(name) >= maxStringSize || h.getPattern(rule).MatchString(name))
	})
}

// mayHaveIgnoredName reports whether a stored shape may omit a span that has name in a new trace.
func (h *NameHistory) mayHaveIgnoredName(service, name string) bool {
	if len(h.ignoreRules) == 0 {
		return false
	}
	return h.mayIgnoreName(service, name) || slices.ContainsFunc(h.changes, func(change ruleChange) bool {
		if names := h.listNames(service, name, ruleChange{removed: change.added, added: change.removed}); names != nil {
			return slices.ContainsFunc(names, func(stored string) bool { return h.mayIgnoreName(service, stored) })
		}
		return slices.ContainsFunc(change.storedRules, func(rule model.NameRule) bool {
			return rule.IsIgnored && mayApplyRule(rule, service) && h.mayRenameMatch(rule, change, service, name)
		})
	})
}

// mayRenameMatch reports whether change may turn a stored name that matches rule into name.
func (h *NameHistory) mayRenameMatch(rule model.NameRule, change ruleChange, service, name string) bool {
	literal, _ := h.getPattern(rule).LiteralPrefix()
	if rule.Pattern != "^"+regexp.QuoteMeta(literal)+"$" {
		return haveCompatiblePrefix(getAnchoredPrefix(rule.Pattern), h.findKeptPrefix(change, service, name))
	}
	names := h.listNames(service, literal, change)
	return names == nil || slices.Contains(names, name)
}

// haveCompatiblePrefix reports whether one string can start with both a and b.
func haveCompatiblePrefix(a, b string) bool {
	return strings.HasPrefix(a, b) || strings.HasPrefix(b, a)
}

// getAnchoredPrefix returns a prefix, possibly empty, of every name that matches pattern.
func getAnchoredPrefix(pattern string) string {
	parsed, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil || parsed.Op != syntax.OpConcat || len(parsed.Sub) < 2 || parsed.Sub[0].Op != syntax.OpBeginText {
		return ""
	}
	if literal := parsed.Sub[1]; literal.Op == syntax.OpLiteral && literal.Flags&syntax.FoldCase == 0 {
		return string(literal.Rune)
	}
	return ""
}

// findKeptPrefix returns a prefix, possibly empty, of every stored name that change turns into name.
func (h *NameHistory) findKeptPrefix(change ruleChange, service, name string) string {
	if slices.ContainsFunc(change.removed, func(rule model.NameRule) bool { return mayApplyRule(rule, service) }) {
		return ""
	}
	for _, rule := range slices.Backward(change.added) {
		if !mayApplyRule(rule, service) {
			continue
		}
		// The rule keeps the text before its first replacement, which starts with literal.
		literal, _, _ := strings.Cut(rule.Replacement, "$")
		length := 0
		for !haveCompatiblePrefix(name[length:], literal) {
			length++
		}
		// It also keeps the common prefix of the match and its replacement.
		matched, _ := h.getPattern(rule).LiteralPrefix()
		for index := 0; index < min(len(matched), len(literal)) && matched[index] == literal[index]; index++ {
			length++
		}
		name = name[:min(length, len(name))]
	}
	return name
}

// listNames returns the names that a span of a stored shape can have in a new trace, after any one of changes.
// It returns nil if the span can have any, because name may be the result of a rule that the other side lacks.
func (h *NameHistory) listNames(service, name string, changes ...ruleChange) []string {
	names := []string{name}
	isMissing := func(literal string) bool { return !strings.Contains(name, literal) }
	mayHaveReplaced := func(rule model.NameRule) bool {
		return mayApplyRule(rule, service) && !slices.ContainsFunc(groupReference.Split(rule.Replacement, -1), isMissing)
	}
	for _, change := range changes {
		if len(name) >= maxStringSize || slices.ContainsFunc(change.removed, mayHaveReplaced) {
			return nil
		}
		rewritten := h.rewriteName(change.added, service, name)
		if !slices.Contains(names, rewritten) {
			names = append(names, rewritten)
		}
	}
	return names
}

// listCurrentNames caches the results of listNames for stored labels.
func (h *NameHistory) listCurrentNames(stored *Label) []string {
	key := stored.hashOperation()
	names, isKnown := h.currentNames[key]
	if !isKnown {
		names = h.listNames(stored.Service, strings.Clone(stored.Name), h.changes...)
		h.currentNames[key] = names
	}
	return names
}

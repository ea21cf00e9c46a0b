package shape

import (
	"regexp"
	"slices"
	"strings"

	"flowdedup/internal/platform/model"
)

// maxCachedNameCount bounds Renamer.names.
const maxCachedNameCount = 16 << 10

// Renamer applies name rules to stored shapes, which may predate them. It is not safe for concurrent use.
type Renamer struct {
	rules    []model.NameRule
	patterns patternCache
	// names has the rewritten names by Label.hashOperation.
	names map[uint64]string
}

// NewRenamer returns a Renamer for the rewriting rules among rules, which must have passed otlp.ValidateRules.
func NewRenamer(rules []model.NameRule) *Renamer {
	rules = slices.DeleteFunc(slices.Clone(rules), func(rule model.NameRule) bool { return rule.IsIgnored })
	return &Renamer{rules: rules, patterns: patternCache{}, names: map[uint64]string{}}
}

// ListVariants returns flow and, if the rules change any of its names, a copy that has the new names.
func (r *Renamer) ListVariants(flow *Shape) []*Shape {
	variants := []*Shape{flow}
	if len(r.rules) == 0 {
		return variants
	}
	for index, label := range flow.Labels {
		name := r.getName(&label)
		if name == label.Name {
			continue
		}
		if len(variants) == 1 {
			renamed := *flow
			renamed.Labels = slices.Clone(flow.Labels)
			variants = append(variants, &renamed)
		}
		variants[1].Labels[index].Name = name
	}
	return variants
}

func (r *Renamer) getName(label *Label) string {
	key := label.hashOperation()
	name, isKnown := r.names[key]
	if !isKnown {
		if len(r.names) == maxCachedNameCount {
			clear(r.names)
		}
		name = r.patterns.rewriteName(r.rules, label.Service, strings.Clone(label.Name))
		r.names[key] = name
	}
	return name
}

// patternCache has the compiled patterns of name rules.
type patternCache map[string]*regexp.Regexp

func (c patternCache) getPattern(rule model.NameRule) *regexp.Regexp {
	if c[rule.Pattern] == nil {
		c[rule.Pattern] = regexp.MustCompile(rule.Pattern)
	}
	return c[rule.Pattern]
}

// rewriteName applies rules, none of which has IsIgnored, in order.
func (c patternCache) rewriteName(rules []model.NameRule, service, name string) string {
	for _, rule := range rules {
		if mayApplyRule(rule, service) {
			name = c.getPattern(rule).ReplaceAllString(name, rule.Replacement)
		}
	}
	return name
}

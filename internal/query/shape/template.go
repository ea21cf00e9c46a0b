package shape

import (
	"regexp"
	"strings"

	"flowdedup/internal/platform/model"
)

// idExpression matches a number, a UUID, a word with three digits before its end, or a long word with a digit. It does
// not match "v2", "sha256" or "OAuth2Token". Rules use it too, so they merge only what was counted.
const idExpression = `(?:\d+|[[:xdigit:]-]{36}|(?:[A-Za-z]*\d){3}[A-Za-z\d]+|[A-Z\d]{6,}\d[A-Z]*|[A-Z]*\d[A-Z\d]{6,}|` +
	`[A-Za-z\d]{12,}\d[A-Za-z]*|[A-Za-z]*\d[A-Za-z\d]{12,})`

var (
	idPattern    = regexp.MustCompile("^" + idExpression + "$")
	queryPattern = regexp.MustCompile(`\?[^\s=]+=\S*`)
	// candidatePattern matches an email address, a UUID, or a word that contains a digit.
	candidatePattern = regexp.MustCompile(
		`[\w.+-]+@[\w-]+\.[\w.-]+|[[:xdigit:]]{8}(?:-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}|[[:alpha:]]*\d[[:alnum:]]*`)
)

// suggestion is a name rule that removes the identifiers from all names of the form template.
type suggestion struct {
	template string
	rule     model.NameRule
	// result is what rule makes of the name from which it was derived.
	result string
}

// suggestRule returns a rule for the URL query in name or, without one, for its identifiers, or else nil.
func suggestRule(service, name string) *suggestion {
	if queryPattern.MatchString(name) {
		rule := model.NameRule{Service: service, Pattern: queryPattern.String(), Replacement: "?{query}"}
		return &suggestion{template: "*?{query}", rule: rule, result: queryPattern.ReplaceAllString(name, rule.Replacement)}
	}
	if !strings.ContainsAny(name, "0123456789@") {
		return nil
	}
	var template, pattern string
	position := 0
	for _, match := range candidatePattern.FindAllStringIndex(name, -1) {
		if placeholder, expression := classifyIdentifier(name[match[0]:match[1]]); placeholder != "" {
			template += name[position:match[0]] + placeholder
			pattern += regexp.QuoteMeta(name[position:match[0]]) + expression
			position = match[1]
		}
	}
	if position == 0 {
		return nil
	}
	template += name[position:]
	return &suggestion{template: template, result: template, rule: model.NameRule{
		Service:     service,
		Pattern:     "^" + pattern + regexp.QuoteMeta(name[position:]) + "$",
		Replacement: strings.ReplaceAll(template, "$", "$$"),
	}}
}

// classifyIdentifier returns the placeholder and the expression for a match of candidatePattern, or
// empty strings if it is no identifier.
func classifyIdentifier(candidate string) (placeholder, expression string) {
	switch {
	case strings.Contains(candidate, "@"):
		return "{email}", `[\w.+-]+@[\w.-]+`
	case idPattern.MatchString(candidate):
		return "{id}", idExpression
	}
	return "", ""
}

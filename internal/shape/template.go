package shape

import (
	"regexp"
	"strings"
	"unicode"

	"flowdedup/internal/platform/model"
)

// Rules use these expressions too, so they merge only what was counted.
const (
	// idExpression matches a number, a UUID, a word with three digits before its end, or a long code in upper case with
	// a digit. It does not match "v2", "sha256", "AuthorizePaymentV2" or "ParseISO8583Message".
	idExpression = `\d+|[[:xdigit:]-]{36}|(?:[a-z]*\d){3}[a-z\d]+|(?:[A-Z]*\d){3}[A-Z\d]+|[A-Za-z]+\d{4,}|` +
		`[A-Za-z]*\d(?:\d+[A-Za-z]+|[A-Za-z]+\d[A-Za-z]*)\d[A-Za-z\d]+|[A-Z\d]{6,}\d[A-Z]*|[A-Z]*\d[A-Z\d]{6,}`
	// broadIDExpression also matches long words with a digit, including all of 16 characters or more. Those can be random
	// tokens or fixed names.
	broadIDExpression = idExpression + `|[[:alnum:]]{12,}\d[A-Za-z]*|[A-Za-z]*\d[[:alnum:]]{12,}|` +
		`[[:alnum:]]{10,}\d[[:alnum:]]{4,}|[[:alnum:]]{8,}\d[[:alnum:]]{6,}|[[:alnum:]]{4,}\d[[:alnum:]]{8,}`
	// embeddedIDExpression also matches a word that contains a number of three digits or more. That number can be an
	// identifier or part of a fixed name.
	embeddedIDExpression = idExpression + `|[[:alnum:]]*\d{3}[[:alnum:]]*`
)

// idSyntax is a definition of identifiers. pattern is expression with anchors.
type idSyntax struct {
	expression string
	pattern    *regexp.Regexp
}

func newIDSyntax(alternatives string) idSyntax {
	expression := "(?:" + alternatives + ")"
	return idSyntax{expression: expression, pattern: regexp.MustCompile("^" + expression + "$")}
}

var (
	strictSyntax, broadSyntax = newIDSyntax(idExpression), newIDSyntax(broadIDExpression)
	embeddedSyntax            = newIDSyntax(embeddedIDExpression)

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
	// hasLongToken is true if one of the identifiers is a long word that is not hexadecimal.
	hasLongToken bool
	// tokenLength distinguishes the rules of suggestTokenRule that have equal templates.
	tokenLength uint64
}

// suggestRule returns a rule for the URL query in name or, without one, for its identifiers, or else nil.
func (s idSyntax) suggestRule(service, name string) *suggestion {
	// A rule for a service, or for the whole of a name, that the shape has truncated would match no span.
	isTruncated := func(text string) bool { return len(text) >= maxStringSize && strings.HasSuffix(text, "…") }
	if isTruncated(service) {
		return nil
	}
	if queryPattern.MatchString(name) {
		rule := model.NameRule{Service: service, Pattern: queryPattern.String(), Replacement: "?{query}"}
		return &suggestion{template: "*?{query}", rule: rule, result: queryPattern.ReplaceAllString(name, rule.Replacement)}
	}
	if isTruncated(name) || !strings.ContainsAny(name, "0123456789@") {
		return nil
	}
	var template, pattern string
	position, hasLongToken := 0, false
	for _, match := range candidatePattern.FindAllStringIndex(name, -1) {
		candidate := name[match[0]:match[1]]
		if placeholder, expression := s.classifyIdentifier(candidate); placeholder != "" {
			hasLongToken = hasLongToken || isLongToken(candidate)
			template += name[position:match[0]] + placeholder
			pattern += regexp.QuoteMeta(name[position:match[0]]) + expression
			position = match[1]
		}
	}
	if position == 0 {
		return nil
	}
	template += name[position:]
	return &suggestion{template: template, result: template, hasLongToken: hasLongToken, rule: model.NameRule{
		Service:     service,
		Pattern:     "^" + pattern + regexp.QuoteMeta(name[position:]) + "$",
		Replacement: strings.ReplaceAll(template, "$", "$$"),
	}}
}

// classifyIdentifier returns the placeholder and the expression for a match of candidatePattern, or
// empty strings if it is no identifier.
func (s idSyntax) classifyIdentifier(candidate string) (placeholder, expression string) {
	switch {
	case strings.Contains(candidate, "@"):
		return "{email}", `[\w.+-]+@[\w.-]+`
	case s.pattern.MatchString(candidate):
		return "{id}", s.expression
	}
	return "", ""
}

func removeDigits(name string) string {
	return strings.Join(strings.FieldsFunc(name, unicode.IsDigit), "")
}

func isLongToken(identifier string) bool {
	const minLength = 13
	return len(identifier) >= minLength && !strings.Contains(identifier, "@") &&
		strings.Trim(identifier, "0123456789abcdefABCDEF-") != ""
}

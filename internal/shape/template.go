package shape

import (
	"regexp"
	"strings"
	"unicode"

	"flowdedup/internal/model"
)

// candidatePattern matches a URL query, an email address, a UUID, or a word that contains a digit.
var candidatePattern = regexp.MustCompile(
	`\?[^\s=]+=\S*|[\w.+-]+@[\w-]+\.[\w.-]+|[[:xdigit:]]{8}(?:-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}|` +
		`[[:alpha:]]*\d[[:alnum:]]*`)

// suggestRule returns name with a placeholder for each identifier, and a rule that gives that result
// for every name of the same form. template is empty if name has no identifier.
func suggestRule(service, name string) (template string, rule model.NameRule) {
	if !strings.ContainsAny(name, "0123456789?@") {
		return "", rule
	}
	var pattern string
	position := 0
	for _, match := range candidatePattern.FindAllStringIndex(name, -1) {
		if placeholder, expression := classifyIdentifier(name[match[0]:match[1]]); placeholder != "" {
			template += name[position:match[0]] + placeholder
			pattern += regexp.QuoteMeta(name[position:match[0]]) + expression
			position = match[1]
		}
	}
	if position == 0 {
		return "", rule
	}
	template += name[position:]
	return template, model.NameRule{
		Service:     service,
		Pattern:     "^" + pattern + regexp.QuoteMeta(name[position:]) + "$",
		Replacement: strings.ReplaceAll(template, "$", "$$"),
	}
}

// classifyIdentifier returns the placeholder and the expression for a match of candidatePattern, or
// empty strings for a word such as "v2" or "OAuth2Token".
func classifyIdentifier(candidate string) (placeholder, expression string) {
	const minLength, minDigitCount = 8, 3
	digitCount := 0
	for _, character := range candidate {
		if unicode.IsDigit(character) {
			digitCount++
		}
	}
	switch {
	case candidate[0] == '?':
		return "?{query}", `\?\S*`
	case strings.Contains(candidate, "@"):
		return "{email}", `[\w.+-]+@[\w.-]+`
	case digitCount == len(candidate),
		len(candidate) >= minLength && (digitCount >= minDigitCount || !strings.ContainsFunc(candidate, unicode.IsLower)):
		return "{id}", `[A-Za-z-]*\d[A-Za-z\d-]*`
	}
	return "", ""
}

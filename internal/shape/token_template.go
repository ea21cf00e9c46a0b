package shape

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"

	"flowdedup/internal/platform/model"
)

// A token in the alphabet of base64url, such as a generated queue name or a Nano ID, can contain "-" and "_", at which
// an idSyntax splits it. Such tokens are recognised by their fixed length instead.

// tokenPattern captures a possible token, after the lowercase words that precede it.
var tokenPattern = regexp.MustCompile(`(?:[a-z]+[-_])*([\w-]{20,})`)

// suggestTokenRule returns a rule for the first base64url token in name, or nil. hasLongToken is true if that token has
// "-" or "_".
func suggestTokenRule(service, name string) *suggestion {
	if len(service) >= maxStringSize || len(name) >= maxStringSize {
		return nil // The shape may have truncated it.
	}
	match := tokenPattern.FindStringSubmatchIndex(name)
	if match == nil {
		return nil
	}
	prefix, token, suffix := name[:match[2]], name[match[2]:match[3]], name[match[3]:]
	if !isRandomToken(token) {
		return nil
	}
	template := prefix + "{token}" + suffix
	return &suggestion{
		template: template, result: template, hasLongToken: strings.ContainsAny(token, "-_"), tokenLength: uint64(len(token)),
		rule: model.NameRule{
			Service:     service,
			Pattern:     fmt.Sprintf(`^%s[\w-]{%d}%s$`, regexp.QuoteMeta(prefix), len(token), regexp.QuoteMeta(suffix)),
			Replacement: strings.ReplaceAll(template, "$", "$$"),
		},
	}
}

// isRandomToken reports whether each case has over a quarter of the letters of token. That holds for 97% of the random
// tokens, and not for words in camel case or in one case.
func isRandomToken(token string) bool {
	upperCount, lowerCount := 0, 0
	for _, character := range token {
		if unicode.IsUpper(character) {
			upperCount++
		} else if unicode.IsLower(character) {
			lowerCount++
		}
	}
	return 4*min(upperCount, lowerCount) > upperCount+lowerCount
}

// selectTokenTemplates keeps the templates of suggestTokenRule that have many names, a fifth of them with "-" or "_".
// About half of the tokens of 22 characters have one. An idSyntax covers the other alphabets.
func (a *CardinalityAnalysis) selectTokenTemplates() {
	const minNameCount = 10
	for keyHash, cause := range a.causes {
		switch {
		case cause.Kind != tokenTemplateCause:
		case cause.ValueCount >= minNameCount && cause.longTokenCount >= cause.ValueCount/5:
			cause.Kind = TemplateCause
		default:
			delete(a.causes, keyHash)
		}
	}
}

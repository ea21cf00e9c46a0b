package filter

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// SyntaxError describes a filter that is malformed, or has a construct of TraceQL that is not supported.
type SyntaxError struct {
	// Column counts characters from 1.
	Column  int
	Message string
}

func (e *SyntaxError) Error() string {
	return fmt.Sprintf("invalid filter at column %d: %s", e.Column, e.Message)
}

// token is a symbol, a quoted string or a word. Its text is empty at the end of the filter.
type token struct {
	text   string
	offset int
}

const quotedPattern = `"(?:[^"\\]|\\.)*"`

// tokenPattern has the alternatives: an attribute, whose key ends as in TraceQL; a number or a duration; a word; a
// string; a symbol of several characters; and any character.
var tokenPattern = regexp.MustCompile(`(?s)^(?:` +
	`(?:[a-z]+\.|\.(?:[^0-9\s{}()=~!<>&|^,"]|` + quotedPattern + `))(?:[^\s{}()=~!<>&|^,"]|` + quotedPattern + `)*|` +
	`-?\.?[0-9](?:[eE][-+]|[\pL0-9_.])*|[\pL_][\pL0-9_:]*|` + quotedPattern + "|`[^`]*`|" +
	`[!&]?(?:>>|<<)|[!&][<>~]|[!<>=]=|=~|&&|\|\||.)`)

// readToken returns the first token of text[offset:].
func readToken(text string, offset int) token {
	rest := strings.TrimLeftFunc(text[offset:], func(r rune) bool { return unicode.IsSpace(r) || r == '\ufeff' })
	return token{text: tokenPattern.FindString(rest), offset: len(text) - len(rest)}
}

func (t token) String() string {
	const maxLength = 64
	if t.text == "" {
		return "the end of the filter"
	}
	if utf8.RuneCountInString(t.text) > maxLength {
		return fmt.Sprintf("%.*q...", maxLength, t.text)
	}
	return strconv.Quote(t.text)
}

var quotedPart = regexp.MustCompile(`(?s)` + quotedPattern)

// unquoteKey resolves the quoted parts of an attribute's key.
func unquoteKey(text string) (key string, isValid bool) {
	isValid = true
	key = quotedPart.ReplaceAllStringFunc(text, func(quoted string) string {
		part, err := strconv.Unquote(quoted)
		isValid = isValid && err == nil
		return part
	})
	return key, isValid
}

// nameConstruct returns the name of the unsupported construct that starts with text, or "".
func nameConstruct(text string) string {
	switch text {
	case ">>", "<<", "~", "!>", "!<", "!>>", "!<<", "&>", "&<", "&>>", "&<<", "&~":
		return "structural operator"
	case "|":
		return "pipeline operator"
	case "+", "-", "*", "/", "%", "^":
		return "arithmetic operator"
	case "!":
		return "negation operator"
	case "nil":
		return "literal"
	case "with":
		return "query hint"
	case "count", "avg", "min", "max", "sum", "by", "select", "coalesce", "rate", "compare":
		return "function"
	case "statusMessage", "traceDuration", "rootName", "rootServiceName", "childCount",
		"nestedSetParent", "nestedSetLeft", "nestedSetRight":
		return "intrinsic"
	}
	if end := strings.IndexAny(text, `.:"`+"`"); end > 0 && text[end] == ':' {
		return "intrinsic"
	} else if end > 0 && (text[:end] == "link" || text[:end] == "instrumentation" || text[:end] == "parent") {
		return "scope of"
	}
	return ""
}

package filter

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

// The limits of a filter. They bound the time that one span's evaluation takes.
const (
	maxTextSize            = 4096
	maxComparisons         = 64
	maxPatternInstructions = 2000
)

// These tables are constant. The index of a status and of a kind is its OTLP code.
var (
	operators = []string{
		equal: "=", notEqual: "!=", less: "<", lessOrEqual: "<=", greater: ">", greaterOrEqual: ">=",
		matches: "=~", notMatches: "!~",
	}
	scopes = map[string]Field{
		"span": SpanAttribute, "resource": ResourceAttribute, "event": EventAttribute, "": UnscopedAttribute,
	}
	intrinsics = map[string]Field{"name": Name, "status": Status, "kind": Kind, "duration": Duration}
	keywords   = map[Field][]string{
		Status: {"unset", "ok", "error"},
		Kind:   {"unspecified", "internal", "server", "client", "producer", "consumer"},
	}
)

// ListKeywords returns the literals of Status or Kind, indexed by their OTLP codes. The result is constant.
func ListKeywords(field Field) []string { return keywords[field] }

// ParseField parses the left side of a comparison. It returns a *SyntaxError for an invalid one.
func ParseField(text string) (field Field, key string, _ error) {
	var c comparison
	err := (&parser{text: text, current: token{text: text}}).parseField(&c)
	return c.field, c.key, err
}

type parser struct {
	text        string
	current     token
	comparisons []comparison
	// literals has the right side of each of comparisons.
	literals      []token
	acceptsHashes bool
	// isStored permits && after || without parentheses, where && binds more tightly. Tempo applies both left to right.
	isStored bool
}

// Parse returns a *SyntaxError for an invalid filter.
func Parse(text string) (*Filter, error) { return (&parser{text: text}).parseFilter(maxTextSize) }

// ParseStored is Parse for the filter of an existing keep rule, which any release may have accepted.
func ParseStored(text string) (*Filter, error) {
	return (&parser{text: text, isStored: true}).parseFilter(maxTextSize)
}

func (p *parser) parseFilter(maxSize int) (*Filter, error) {
	if len(p.text) > maxSize {
		return nil, p.newError("it has %d bytes, but the limit is %d", len(p.text), maxSize)
	}
	p.advance()
	if !p.acceptToken("{") {
		return nil, p.newMismatch(`"{", as in { status = error }`)
	}
	var root node
	if !p.acceptToken("}") {
		var err error
		root, err = p.parseEnclosed("}")
		if err != nil {
			return nil, err
		}
	}
	switch p.current.text {
	case "":
		return &Filter{comparisons: p.comparisons, root: root}, nil
	case "&&", "||":
		return nil, p.newError("the operator %s between span sets is not supported: use it inside one { }", p.current)
	case ">", "<", "!~":
		return nil, p.newError("the structural operator %s is not supported", p.current)
	}
	return nil, p.newMismatch("the end of the filter")
}

func (p *parser) advance() { p.current = readToken(p.text, p.current.offset+len(p.current.text)) }

func (p *parser) acceptToken(text string) bool {
	isEqual := p.current.text == text
	if isEqual {
		p.advance()
	}
	return isEqual
}

func (p *parser) newError(format string, arguments ...any) error {
	column := 1 + utf8.RuneCountInString(p.text[:p.current.offset])
	return &SyntaxError{Column: column, Message: fmt.Sprintf(format, arguments...)}
}

func (p *parser) newMismatch(expected string) error {
	if construct := nameConstruct(p.current.text); construct != "" {
		return p.newError("the %s %s is not supported", construct, p.current)
	}
	if p.current.text == `"` || p.current.text == "`" {
		return p.newError("the string has no closing %s", p.current.text)
	}
	return p.newError("expected %s, found %s", expected, p.current)
}

func (p *parser) parseEnclosed(closer string) (node, error) {
	result, err := p.parseOperands(true, false)
	if err == nil && !p.acceptToken(closer) {
		err = p.newMismatch(fmt.Sprintf(`"&&", "||" or %q`, closer))
	}
	return result, err
}

// parseOperands parses a disjunction of conjunctions, or a conjunction of comparisons and parentheses.
func (p *parser) parseOperands(isDisjunction, followsOr bool) (node, error) {
	result, separator := node{isDisjunction: isDisjunction}, "&&"
	if isDisjunction {
		separator = "||"
	}
	for isFirst := true; isFirst || p.acceptToken(separator); isFirst = false {
		var operand node
		var err error
		switch {
		case isDisjunction:
			operand, err = p.parseOperands(false, !isFirst)
		case p.acceptToken("("):
			operand, err = p.parseEnclosed(")")
		default:
			operand.comparisons = 1 << len(p.comparisons)
			err = p.parseComparison()
		}
		if err != nil {
			return node{}, err
		}
		if followsOr && p.current.text == "&&" && !p.isStored {
			return node{}, p.newError(`"&&" after "||" needs parentheses: write (a || b) && c, or a || (b && c)`)
		}
		result.addOperand(operand)
	}
	if result.comparisons == 0 && len(result.children) == 1 {
		return result.children[0], nil
	}
	return result, nil
}

func (n *node) addOperand(operand node) {
	isSingle := len(operand.children) == 0 && operand.comparisons&(operand.comparisons-1) == 0
	if isSingle || operand.isDisjunction == n.isDisjunction {
		n.comparisons, n.children = n.comparisons|operand.comparisons, append(n.children, operand.children...)
	} else {
		n.children = append(n.children, operand)
	}
}

func (p *parser) parseComparison() error {
	if len(p.comparisons) == maxComparisons {
		return p.newError("it has more than %d comparisons", maxComparisons)
	}
	var c comparison
	for _, parse := range [...]func(*comparison) error{p.parseField, p.parseOperator, p.parseLiteral} {
		if err := parse(&c); err != nil {
			return err
		}
		p.advance()
	}
	p.comparisons = append(p.comparisons, c)
	return nil
}

func (p *parser) parseField(c *comparison) error {
	text := p.current.text
	if field, isFound := intrinsics[strings.TrimPrefix(text, "span:")]; isFound {
		c.field = field
		return nil
	}
	scope, quotedKey, hasScope := strings.Cut(text, ".")
	field, isScope := scopes[scope]
	key, isValid := unquoteKey(quotedKey)
	switch {
	case !hasScope || !isScope:
		return p.newMismatch("name, status, kind, duration, or an attribute with a scope " +
			"(span.KEY, resource.KEY, event.KEY or .KEY)")
	case key == "" || !isValid:
		return p.newError("the attribute %s has no valid key", p.current)
	}
	c.field, c.key = field, key
	return nil
}

func (p *parser) parseOperator(c *comparison) error {
	index := slices.Index(operators, p.current.text)
	if index < 0 {
		return p.newMismatch("one of the operators " + strings.Join(operators, " "))
	}
	c.operator = operator(index)
	return nil
}

func (p *parser) parseLiteral(c *comparison) error {
	text := p.current.text
	lastOperator := greaterOrEqual
	p.literals = append(p.literals, p.current)
	if p.parseHash(c) {
		return nil
	}
	switch isString := len(text) > 1 && (text[0] == '"' || text[0] == '`'); {
	case keywords[c.field] != nil:
		code := slices.Index(keywords[c.field], text)
		if code < 0 {
			return p.newMismatch("one of " + strings.Join(keywords[c.field], ", ") + ", without quotes")
		}
		c.literal, lastOperator = newInteger(int64(code)), notEqual
	case c.field == Duration:
		duration, err := time.ParseDuration(text)
		if err != nil || duration < 0 {
			return p.newMismatch("a duration with a unit, such as 250ms")
		}
		c.literal = newInteger(int64(duration))
	case isString:
		return p.parseString(c)
	case c.field == Name:
		return p.newMismatch("a string in double quotes")
	case text == "true":
		c.literal, lastOperator = value{valueType: boolType, integer: 1}, notEqual
	case text == "false":
		c.literal, lastOperator = value{valueType: boolType}, notEqual
	default:
		c.literal = parseNumber(text)
	}
	if c.literal.valueType == otherType {
		return p.newMismatch("a string in double quotes, a number, true or false")
	}
	if c.operator > lastOperator {
		return p.newError("the operator %s does not apply to %s", operators[c.operator], p.current)
	}
	return nil
}

// parseNumber returns the zero value unless text is a finite decimal number.
func parseNumber(text string) value {
	if integer, err := strconv.ParseInt(text, 10, 64); err == nil {
		return newInteger(integer)
	}
	number, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsInf(number, 0) || math.IsNaN(number) || strings.ContainsAny(text, "xX_") {
		return value{}
	}
	return newNumber(number)
}

func (p *parser) parseString(c *comparison) error {
	text, err := strconv.Unquote(p.current.text)
	if err != nil {
		return p.newError("the string has a line break or an invalid escape: double each backslash, or use `backticks`")
	}
	if c.operator >= matches {
		text, err = c.setPattern(text)
		if err != nil {
			return p.newError("invalid regular expression: %v", err)
		}
	}
	c.literal = newString([]byte(text))
	return nil
}

// setPattern anchors pattern at both ends. Every match contains substring.
func (c *comparison) setPattern(pattern string) (substring string, err error) {
	tree, err := syntax.Parse(pattern, syntax.Perl|syntax.DotNL)
	if syntaxError, isSyntaxError := errors.AsType[*syntax.Error](err); isSyntaxError {
		return "", fmt.Errorf("%s: %q", syntaxError.Code, syntaxError.Expr)
	}
	program, err := syntax.Compile(tree.Simplify())
	if err != nil {
		return "", err
	}
	if len(program.Inst) > maxPatternInstructions {
		return "", fmt.Errorf("it has %d instructions, but the limit is %d", len(program.Inst), maxPatternInstructions)
	}
	for _, part := range tree.Sub {
		// U+FFFD also matches an invalid byte.
		if text := string(part.Rune); tree.Op == syntax.OpConcat && part.Op == syntax.OpLiteral &&
			part.Flags&syntax.FoldCase == 0 && len(text) > len(substring) && !strings.ContainsRune(text, utf8.RuneError) {
			substring = text
		}
	}
	c.alternatives = listAlternatives(tree)
	c.pattern, err = regexp.Compile(`^(?:` + tree.String() + `)$`)
	return substring, err
}

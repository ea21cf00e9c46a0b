package filter_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp/filter"
)

func parseValid(t require.TestingT, text string) *filter.Filter {
	parsed, err := filter.Parse(text)
	require.NoError(t, err, text)
	return parsed
}

// invalidFilters maps a filter to a part of its error.
var invalidFilters = map[string]string{
	``:                                   `column 1: expected "{", as in { status = error }, found the end of the filter`,
	`status = error`:                     `column 1: expected "{"`,
	`{ status = error`:                   `column 17: expected "&&", "||" or "}", found the end of the filter`,
	`{ (status = error }`:                `expected "&&", "||" or ")", found "}"`,
	`{ status = error and kind = ok }`:   `found "and"`,
	`{ .a = 1 || .b = 1 && .c = 1 }`:     `column 20: "&&" after "||" needs parentheses`,
	`{ (.a = 1 || (.b = 1) && .c = 1) }`: `"&&" after "||" needs parentheses`,
	`{ status = error && }`:              `or an attribute with a scope`,
	`{ name = "é" } | count() > 2`:       `column 16: the pipeline operator "|" is not supported`,
	`{} >> {}`:                           `the structural operator ">>" is not supported`,
	`{} > {}`:                            `the structural operator ">" is not supported`,
	`{} &>> {}`:                          `the structural operator "&>>" is not supported`,
	`{} && {}`:                           `the operator "&&" between span sets is not supported`,
	`{} with(sample=true)`:               `the query hint "with" is not supported`,
	`{ !(status = error) }`:              `the negation operator "!" is not supported`,
	`{ span.a + 1 > 2 }`:                 `the arithmetic operator "+" is not supported`,
	`{ span.a > 2 * 3 }`:                 `the arithmetic operator "*" is not supported`,
	`{ span.a != nil }`:                  `the literal "nil" is not supported`,
	`{ traceDuration > 1s }`:             `the intrinsic "traceDuration" is not supported`,
	`{ event:name = "x" }`:               `the intrinsic "event:name" is not supported`,
	`{ link.a = "x" }`:                   `the scope of "link.a" is not supported`,
	`{ http.method = "GET" }`:            `(span.KEY, resource.KEY, event.KEY or .KEY), found "http.method"`,
	`{ 500 <= span.a }`:                  `found "500"`,
	`{ span. = 1 }`:                      `the attribute "span." has no valid key`,
	`{ span.a }`:                         `expected one of the operators = != < <= > >= =~ !~, found "}"`,
	`{ span.a == 1 }`:                    `found "=="`,
	`{ span.a = span.b }`:                `a number, true or false, found "span.b"`,
	`{ span.a = GET }`:                   `expected a string in double quotes, a number, true or false, found "GET"`,
	`{ span.a = 'GET' }`:                 `expected a string in double quotes`,
	`{ span.a = 1e999 }`:                 `found "1e999"`,
	`{ span.a = NaN }`:                   `found "NaN"`,
	`{ span.a = "GET }`:                  `column 12: the string has no closing "`,
	`{ span.a =~ "\d" }`:                 `invalid escape: double each backslash`,
	`{ span.a =~ "a)|(b" }`:              `invalid regular expression: unexpected )`,
	`{ span.a =~ "(abc){1000}" }`:        `instructions, but the limit is 2000`,
	`{ span.a =~ 5 }`:                    `the operator =~ does not apply to "5"`,
	`{ span.a < true }`:                  `the operator < does not apply to "true"`,
	`{ status > ok }`:                    `the operator > does not apply to "ok"`,
	`{ status = "error" }`:               `expected one of unset, ok, error, without quotes`,
	`{ name = 5 }`:                       `expected a string in double quotes, found "5"`,
	`{ duration > 100 }`:                 `expected a duration with a unit, such as 250ms, found "100"`,
	"{ \x1b[2J }":                        `found "\x1b"`,
	strings.Repeat(" ", 5000):            `it has 5000 bytes, but the limit is 4096`,
	"{" + strings.Repeat(".a=1||", 65):   `it has more than 64 comparisons`,
	"{" + strings.Repeat("(", 4000) + "": `found the end of the filter`,
}

func TestErrorNamesConstruct(t *testing.T) {
	for text, expected := range invalidFilters {
		_, err := filter.Parse(text)
		require.ErrorContains(t, err, expected, text)
	}
}

func TestStoredFilterKeepsItsPrecedence(t *testing.T) {
	const text = `{ .a = 1 || .b = 1 && .c = 1 }`
	for _, parse := range []func(string) (*filter.Filter, error){filter.ParseStored, filter.ParseConcealed} {
		parsed, err := parse(text)
		require.NoError(t, err)
		require.Equal(t, parseValid(t, `{ .a = 1 || (.b = 1 && .c = 1) }`), parsed)
	}
	_, err := filter.Conceal(text)
	require.ErrorContains(t, err, "needs parentheses")
}

func TestMayMatchAsksForEqualities(t *testing.T) {
	parsed := parseValid(t, `{ resource.a = "x" && (span.b = 2.0 || .c = 2.5 || event.d = true) && duration > 1s }`)
	mayMatch := func(present ...filter.Equality) bool {
		return parsed.MayMatch(func(asked filter.Equality) bool {
			return slices.Contains(present, asked)
		})
	}
	service := filter.Equality{Field: filter.ResourceAttribute, Key: "a", Value: "x"}
	duration := filter.Equality{Field: filter.Duration, Value: time.Second}
	require.False(t, mayMatch(service, duration))
	for _, alternative := range []filter.Equality{
		{Field: filter.SpanAttribute, Key: "b", Value: int64(2)},
		{Field: filter.UnscopedAttribute, Key: "c", Value: 2.5},
		{Field: filter.EventAttribute, Key: "d", Value: true},
	} {
		require.False(t, mayMatch(alternative, duration))
		require.False(t, mayMatch(service, alternative))
		require.True(t, mayMatch(service, alternative, duration))
	}
}

func TestHasOnlyEqualities(t *testing.T) {
	for text, expected := range map[string]bool{
		`{ span.a = 1 && (name = "x" || status = error) }`: true, `{}`: false, `{ span.a = 1 || span.a != 2 }`: false,
	} {
		require.Equal(t, expected, parseValid(t, text).HasOnlyEqualities(), text)
	}
}

func FuzzParseAndMatch(f *testing.F) {
	for text := range invalidFilters {
		f.Add(text, []byte(nil))
	}
	for text := range exampleResults {
		f.Add(text, encodeExample())
	}
	f.Fuzz(func(t *testing.T, text string, data []byte) {
		parsed, err := filter.Parse(text)
		if err != nil {
			var syntaxError *filter.SyntaxError
			require.ErrorAs(t, err, &syntaxError)
			require.LessOrEqual(t, syntaxError.Column, len(text)+1)
			require.NotContains(t, err.Error(), "\x1b")
			return
		}
		require.Contains(t, []filter.Mask{0, 0b101}, filter.NewSet(parsed, nil, parsed).MatchTraces(data))
	})
}

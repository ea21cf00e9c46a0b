package filter

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMayMatchLooksUpEachAlternativeOfARegularExpression(t *testing.T) {
	for comparison, expected := range map[string][]string{
		"=~ `step 1|step 2|step`": {"step 1", "step 2", "step"},
		"=~ `(a\\.b|c)-[xy]`":     {"a.b-x", "a.b-y", "c-x", "c-y"},
		"=~ `a|`":                 {"a", ""},
		"=~ `a|b.`":               nil, "=~ `a|b+`": nil, "=~ `(?i)ab|c`": nil, "=~ `a|\ufffd`": nil, "=~ `ab\ufffd`": nil,
		"=~ `\\d\\d`": nil, "!~ `a|b`": nil,
	} {
		parsed, err := Parse("{ span.k " + comparison + " }")
		require.NoError(t, err)
		var actual []string
		mayMatch := parsed.MayMatch(func(equality Equality) bool {
			actual = append(actual, equality.Value.(string))
			return false
		})
		require.ElementsMatch(t, expected, actual, comparison)
		require.Equal(t, expected == nil, mayMatch, comparison)
		for _, text := range expected {
			require.True(t, parsed.MayMatch(func(equality Equality) bool { return equality.Value == text }), text)
		}
	}
}

package knownissues

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

type outcome string

const (
	outcomePassed   outcome = "passed"
	outcomeBugShown outcome = "showed the bug"
	outcomeError    outcome = "ended with an error of its own"
)

// checkOutcome returns an error if actual contradicts the row's expectation.
func (r row) checkOutcome(actual outcome) error {
	switch {
	case r.expectation == expectIntermittent:
		return nil
	case actual == outcomeError:
		return fmt.Errorf("%s %s, which is no evidence for or against the bug", r.name, actual)
	case r.expectation == expectFails && actual == outcomePassed:
		return fmt.Errorf("%s passed, but is expected to fail: if the bug is fixed, remove its row from "+
			"test/knownissues/tests.txt or mark it as fixed, and remove its entry from docs/known-issues.md", r.name)
	case r.expectation == expectFixed && actual == outcomeBugShown:
		return fmt.Errorf("%s %s, which is marked as fixed", r.name, actual)
	}
	return nil
}

// ExpectFailure marks one check of the top-level test t as expected to fail. failure is the result of that check: nil
// if the behaviour was correct. The row of tests.txt that is named after t decides which results fail t. Other
// assertions of t work as usual, so a failed setup is not taken for the bug.
func ExpectFailure(t testing.TB, failure error) {
	t.Helper()
	rows, err := parseTable(tableText)
	require.NoError(t, err)
	index := slices.IndexFunc(rows, func(r row) bool { return r.name == t.Name() })
	require.NotEqual(t, -1, index, "test/knownissues/tests.txt has no row for %s", t.Name())
	actual := outcomePassed
	if failure != nil {
		actual = outcomeBugShown
	}
	t.Logf("%s (expectation: %s): %v", actual, rows[index].expectation, failure)
	require.NoError(t, rows[index].checkOutcome(actual))
}

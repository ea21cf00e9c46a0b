// Package knownissues runs the tests of open bugs as expected failures. tests.txt lists them, and
// docs/known-issues.md describes them. See docs/testing.md#known-issues.
package knownissues

import (
	_ "embed"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

//go:embed tests.txt
var tableText string

type expectation string

const (
	expectFails        expectation = "fails"
	expectIntermittent expectation = "intermittent"
	expectFixed        expectation = "fixed"
)

// row is a line of tests.txt.
type row struct {
	name            string
	expectation     expectation
	durationSeconds int
	group           string
}

func (r row) isGoTest() bool { return strings.HasPrefix(r.name, "Test") }

var rowPattern = regexp.MustCompile(`^(\w+)\s+(fails|intermittent|fixed)\s+(\d{1,4})\s+(\S.*)$`)

func parseTable(text string) ([]row, error) {
	var rows []row
	for index, line := range strings.Split(text, "\n") {
		line = strings.TrimSpace(line)
		if line == "" || line[0] == '#' {
			continue
		}
		fields := rowPattern.FindStringSubmatch(line)
		if fields == nil {
			return nil, fmt.Errorf("tests.txt:%d: %q is not NAME fails|intermittent|fixed SECONDS GROUP", index+1, line)
		}
		seconds, _ := strconv.Atoi(fields[3])
		rows = append(rows, row{fields[1], expectation(fields[2]), seconds, fields[4]})
	}
	return rows, nil
}

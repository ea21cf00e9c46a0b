package knownissues

import (
	"errors"
	"regexp"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
)

var tracebackPattern = regexp.MustCompile(`(?m)^Traceback`)

// classifyExit returns the outcome of a script. An uncaught Python exception also exits 1.
func classifyExit(exitCode int, output []byte) outcome {
	switch {
	case exitCode == 0:
		return outcomePassed
	case exitCode == 1 && !tracebackPattern.Match(output):
		return outcomeBugShown
	}
	return outcomeError
}

func TestExpectationDecidesWhichExitsAreAccepted(t *testing.T) {
	for _, test := range []struct {
		exitCode   int
		output     string
		acceptedBy expectation
	}{
		{0, "", expectFixed},
		{1, "BUG\n", expectFails},
		{1, "started\nTraceback (most recent call last):\n", ""},
		{2, "", ""},
		{-1, "", ""},
	} {
		for _, expected := range []expectation{expectFails, expectIntermittent, expectFixed} {
			err := row{expectation: expected}.checkOutcome(classifyExit(test.exitCode, []byte(test.output)))
			isAccepted := expected == test.acceptedBy || expected == expectIntermittent
			assert.Equal(t, isAccepted, err == nil, "%s, %+v: %v", expected, test, err)
		}
	}
}

// recordingTest records a failure instead of reporting it.
type recordingTest struct {
	testing.TB
	name      string
	hasFailed bool
}

func (r *recordingTest) Name() string          { return r.name }
func (r *recordingTest) Errorf(string, ...any) { r.hasFailed = true }
func (r *recordingTest) FailNow()              { runtime.Goexit() }

func TestExpectFailureFollowsTheTable(t *testing.T) {
	original := tableText
	t.Cleanup(func() { tableText = original })
	tableText = "TestOpen fails 1 example\nTestClosed fixed 1 example\n"
	hasFailed := func(name string, failure error) bool {
		recorder := &recordingTest{TB: t, name: name}
		var group sync.WaitGroup
		group.Go(func() { ExpectFailure(recorder, failure) })
		group.Wait()
		return recorder.hasFailed
	}
	failure := errors.New("a span is missing")
	assert.False(t, hasFailed("TestOpen", failure))
	assert.True(t, hasFailed("TestOpen", nil))
	assert.True(t, hasFailed("TestClosed", failure))
	assert.False(t, hasFailed("TestClosed", nil))
	assert.True(t, hasFailed("TestWithoutRow", failure))
}

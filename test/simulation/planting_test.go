//go:build simulation

package simulation

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// maxDetectionSeedCount is the number of seeds within which the simulation must find a planted bug.
const maxDetectionSeedCount = 200

// isPlanted stands for the condition that selects the bug in a substitution's replacement.
const isPlanted = "${planted}"

// plantingSource follows the package clause in a file that each package with a planted bug gets.
const plantingSource = `
import "os"

var plantedBug = os.Getenv("PLANTED_BUG")

func selectValue[T any](isPlanted bool, planted, original T) T {
	if isPlanted {
		return planted
	}
	return original
}
`

// plantedBug is a defect that every build has, behind a condition. So a bug needs no build of its own.
type plantedBug struct {
	name string
	// change is the result of plantStatement, plantValue or plantSkippedCall, which keep the original code.
	change substitution
	// faults is the fault schedule. The default is "mixed".
	faults string
	// expectedFailure is a regular expression.
	expectedFailure string
}

// plantStatement runs statement before the statement that starts with anchor.
func plantStatement(path, anchor, statement string) substitution {
	return insertBefore(path, anchor, "if "+isPlanted+" {\n"+statement+"\n}")
}

// plantValue replaces the expression original. Both expressions are evaluated, so they must have no side effect.
func plantValue(path, original, planted string) substitution {
	return replaceText(path, original, "selectValue("+isPlanted+", "+planted+", "+original+")")
}

// plantSkippedCall replaces call, which returns an error, with nil.
func plantSkippedCall(path, call string) substitution {
	return replaceText(path, call, "func() error { if "+isPlanted+" { return nil }; return "+call+" }()")
}

func listAllPlantedBugs() []plantedBug {
	return slices.Concat(listPlantedBugs(), listAgentBugs(), listFeatureBugs())
}

func listPlantedSubstitutions() (substitutions []substitution) {
	for _, bug := range listAllPlantedBugs() {
		condition := "plantedBug == " + strconv.Quote(bug.name)
		bug.change.replacement = strings.ReplaceAll(bug.change.replacement, isPlanted, condition)
		substitutions = append(substitutions, bug.change)
	}
	return substitutions
}

func TestPlantedBugIsCaught(t *testing.T) {
	t.Parallel()
	for _, bug := range listAllPlantedBugs() {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			correct := getSimulator(t, bug.faults)
			defective := correct
			defective.plantedBug = bug.name
			var detection atomic.Pointer[runResult]
			runSeeds(t, defective, 1, maxDetectionSeedCount, func(result runResult) bool {
				if regexp.MustCompile(bug.expectedFailure).MatchString(result.failure) {
					detection.CompareAndSwap(nil, &result)
				}
				return detection.Load() == nil
			})
			result := detection.Load()
			require.NotNil(t, result, "no seed failed with %q", bug.expectedFailure)
			require.Empty(t, runSeed(t.Context(), correct, result.seed).failure, "the seed fails without the bug")
			t.Logf("caught by seed %d: %.300s", result.seed, result.failure)
		})
	}
}

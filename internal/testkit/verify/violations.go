package verify

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// Rule names the guarantee that a violation breaks.
type Rule string

// The rules that the verifier checks.
const (
	RuleDurability Rule = "P1"       // acknowledged spans are decided, refused ones are not saved
	RuleCoverage   Rule = "P2"       // every flow has a representative by the deadline
	RuleUniqueness Rule = "P3"       // one immutable representative per flow and bucket
	RuleContent    Rule = "P4"       // stored traces and link groups are whole and unchanged
	RuleLateSpans  Rule = "P5"       // late spans are counted and never stored
	RuleCounts     Rule = "counts"   // occurrence_count is exact
	RuleIdentity   Rule = "identity" // fingerprint and complete follow from the shape
	RuleTime       Rule = "time"     // window_start and bucket follow from the arrival times
	RuleKeep       Rule = "keep"     // keep rules count and store exactly the matching traces
	RuleTraffic    Rule = "traffic"  // the traffic metrics count each span and call once
	RuleArchive    Rule = "archive"  // archived traces and late spans are whole, or their period is reported as missed
	RuleRecovery   Rule = "recovery" // a trace is readable by ID within its lookback, with the spans of a window
	RulePin        Rule = "pin"      // a pinned trace is stored whole
	RuleNovelty    Rule = "new"      // new, subset_of and first_seen follow from the earlier records
)

// maxExampleCount is the number of messages kept per rule.
const maxExampleCount = 10

// RuleViolations describes the violations of one rule.
type RuleViolations struct {
	Count    int64    `json:"count"`
	Examples []string `json:"examples"`
}

// Violations has an entry for each rule that was violated.
type Violations map[Rule]RuleViolations

// GetError returns an error that lists the violations, or nil if there are none.
func (v Violations) GetError() error {
	var failures []error
	for _, rule := range slices.Sorted(maps.Keys(v)) {
		violations := v[rule]
		failures = append(failures,
			fmt.Errorf("%d violations of %s:\n  %s", violations.Count, rule, strings.Join(violations.Examples, "\n  ")))
	}
	return errors.Join(failures...)
}

// violationLog collects Violations. Its methods are safe for concurrent use.
type violationLog struct {
	mutex sync.Mutex
	Violations
}

func (l *violationLog) addViolation(rule Rule, format string, arguments ...any) {
	l.mergeViolations(Violations{rule: {1, []string{fmt.Sprintf(format, arguments...)}}})
}

func (l *violationLog) mergeViolations(added Violations) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.Violations == nil {
		l.Violations = Violations{}
	}
	for rule, violations := range added {
		examples := slices.Concat(l.Violations[rule].Examples, violations.Examples)
		l.Violations[rule] = RuleViolations{
			Count: l.Violations[rule].Count + violations.Count, Examples: examples[:min(len(examples), maxExampleCount)],
		}
	}
}

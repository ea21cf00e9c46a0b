package verify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/testkit/loadgen"
)

// exemptionCase is a run on one side of an exemption's boundary. expected is part of its violation, or empty if it must
// have none.
type exemptionCase struct {
	change   func(*scenario)
	expected string
}

func runExemptionCases(t *testing.T, setUp func(*scenario), cases map[string]exemptionCase) {
	t.Parallel()
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScenario(1)
			s.load.Rate, s.checks.Deadline, s.checks.SealTimeout = 100, 5*time.Second, 30*time.Second
			setUp(s)
			test.change(s)
			if err := s.runAndMerge(t).GetError(); test.expected == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expected)
			}
		})
	}
}

func changeNothing(*scenario) {}

func TestOnlyOverdueTornShapesExcuseLateSealing(t *testing.T) {
	// The delays are from the end of a bucket.
	delayShapes := func(isTorn bool, storeDelay, sealDelay time.Duration) func(*scenario) {
		return func(s *scenario) {
			s.server.defect = newRecordDefect(func(record *referenceRecord, _ bool) {
				if !record.IsComplete {
					record.StoredAt, record.MayBePartial = record.Bucket.Add(testBucket+storeDelay), isTorn
				}
			})
			s.server.sealDelay, s.server.delaysOnlyIncomplete = sealDelay-testWindow, true
		}
	}
	runExemptionCases(t, func(s *scenario) { s.load.LateFraction = 0.2 }, map[string]exemptionCase{
		"overload":                   {delayShapes(true, 9*time.Second, 10*time.Second), ""},
		"no overload":                {delayShapes(false, 9*time.Second, 10*time.Second), "stored 9000 ms after"},
		"shapes within the deadline": {delayShapes(true, 4*time.Second, 8*time.Second), "was not sealed"},
		"sealed long after":          {delayShapes(true, 9*time.Second, 25*time.Second), "was not sealed"},
	})
}

func TestLateCountHasAnUpperBoundWithFloodsAndFaults(t *testing.T) {
	addFlood := func(s *scenario) {
		s.load.Flood, s.load.FloodRatio, s.load.FloodStart = []string{loadgen.FloodHub}, 0.1, time.Hour
		s.server.extraLateService, s.server.extraLateCount = loadgen.FloodService, 10_000
	}
	const overcount = "spans_late grew"
	runExemptionCases(t, addFlood, map[string]exemptionCase{
		"flood":                {changeNothing, ""},
		"flood that expires":   {shortenRetention, ""},
		"overcount":            {func(s *scenario) { s.server.lateCountError = 1 }, overcount},
		"undercount":           {func(s *scenario) { s.server.lateCountError = -1 }, overcount},
		"overcount and expiry": {func(s *scenario) { shortenRetention(s); s.server.lateCountError = 1 }, overcount},
		"unknown service":      {func(s *scenario) { s.server.extraLateService = "other" }, overcount},
		"other client":         {func(s *scenario) { s.server.extraLateService, s.checks.HasOtherClients = "b", true }, ""},
		"counted twice":        {func(s *scenario) { s.checks.HasFaults, s.server.lateCountError = true, 1 }, ""},
		"more than twice":      {func(s *scenario) { s.checks.HasFaults, s.server.lateCountError = true, 1000 }, overcount},
	})
}

func shortenRetention(s *scenario) { s.server.identities.Retention = duration{6 * time.Second} }

func TestExpiryHidesNoLoss(t *testing.T) {
	runExemptionCases(t, shortenRetention, map[string]exemptionCase{
		"correct":         {changeNothing, ""},
		"identity change": {(*scenario).scheduleIdentityChange, ""},
		"record missing in the first bucket": {func(s *scenario) {
			s.server.editRecords = func(records []referenceRecord, _ bool) []referenceRecord {
				if records[0].members[0] == s.server.traces[0] {
					return records[1:]
				}
				return records
			}
		}, "has no representative"},
		"step of cluster time": {func(s *scenario) {
			s.server.identities.Retention, s.server.clockStep = duration{time.Minute}, 54*time.Second
		}, "before its retention"},
	})
}

func TestTraceTotalIsCheckedAfterABucketExpiredUnread(t *testing.T) {
	for count, isValid := range map[int64]bool{4: false, 5: true, 7: true, 8: false} {
		var violations violationLog
		checkTraceCount([]*Ledger{{
			ExpiredBeforeMs: 20,
			Stored:          []StoredFlow{{BucketMs: 0, OccurrenceCount: 100}, {BucketMs: 20, OccurrenceCount: count}},
			ExpectedPeriods: []ExpectedPeriod{
				{FirstMs: 0, LastMs: 10, MinCount: 200, MaxCount: 200},
				{FirstMs: 10, LastMs: 20, MinCount: 2, MaxCount: 2},
				{FirstMs: 20, LastMs: 30, MinCount: 5, MaxCount: 5},
			},
		}}, &violations)
		require.Equal(t, isValid, len(violations.Violations) == 0, "count %d", count)
	}
}

func TestEveryWorkingNodeMustAnswerReads(t *testing.T) {
	addFailingNode := func(s *scenario) { s.checks.APIs, s.server.failingHost = []string{"api:1", "api:2"}, "api:2" }
	runExemptionCases(t, addFailingNode, map[string]exemptionCase{
		"working": {changeNothing, "not readable on api:2"},
		"failed":  {func(s *scenario) { s.checks.IsWorking = func(address string) bool { return address == "api:1" } }, ""},
	})
}

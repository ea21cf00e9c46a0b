package verify

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"flowdedup/internal/testkit/loadgen"
)

// scenario is a run against a referenceServer in virtual time.
type scenario struct {
	server *referenceServer
	load   loadgen.Config
	checks Config
	// loadTimeout ends the load early.
	loadTimeout time.Duration
}

func newScenario(seed uint64) *scenario {
	return &scenario{
		server: &referenceServer{
			random:     rand.New(rand.NewPCG(seed, 0)),
			identities: identityHistory{Retention: duration{24 * time.Hour}},
			windows:    map[hexID][]*referenceTrace{}, sources: map[hexID][]*referenceTrace{},
		},
		load: loadgen.Config{
			Endpoints: []string{"a:1", "b:1"}, Seed: seed, Rate: 500, Duration: 12 * time.Second, Flows: 12, BatchSize: 32,
			OnceOnlyFraction: 0.005, StragglerFraction: 0.15, LateFraction: 0.02, DuplicateFraction: 0.1,
			PairLinkFraction: 0.4, ShardCount: 1,
		},
		checks:      Config{APIs: []string{"api:1"}, MaxSaveDelay: 2 * testLookback},
		loadTimeout: time.Hour,
	}
}

// scheduleIdentityChange sends loops, and limits siblings and adds duration thresholds from the second bucket on.
func (s *scenario) scheduleIdentityChange() {
	// The clock of package synctest starts at this time.
	start := time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC).Add(testClockOffset)
	s.load.Profile, s.load.OnceOnlyFraction = loadgen.ProfileLoops, 0.05
	s.server.identities.Applied = []apiIdentity{{
		From: start.Truncate(testBucket).Add(testBucket), MaxSiblingCount: 2,
		DurationThresholds: []duration{{20 * time.Millisecond}, {100 * time.Millisecond}},
	}}
}

func (s *scenario) runShards(t *testing.T) []*Ledger {
	ledgers := make([]*Ledger, s.load.ShardCount)
	synctest.Test(t, func(t *testing.T) {
		listener := newPipeListener()
		server := http.Server{Handler: s.server.newHandler()}
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		load, checks := s.load, s.checks
		load.Sender = s.server
		load.Dial = func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }
		require.NoError(t, FetchSettings(t.Context(), &load, &checks))
		loadContext, cancel := context.WithTimeout(t.Context(), s.loadTimeout)
		defer cancel()
		var shards errgroup.Group
		for index := range ledgers {
			load.ShardIndex = index
			generator, err := loadgen.New(load)
			require.NoError(t, err)
			shards.Go(func() (err error) {
				ledgers[index], err = RunShard(t.Context(), loadContext, generator, checks)
				return err
			})
		}
		require.NoError(t, shards.Wait())
	})
	return ledgers
}

func (s *scenario) runAndMerge(t *testing.T) *Report {
	report, err := MergeLedgers(s.runShards(t))
	require.NoError(t, err)
	return report
}

func requireExactReport(t *testing.T, report *Report) {
	t.Helper()
	require.NoError(t, report.GetError())
	require.Zero(t, report.AmbiguousTraces)
	require.Equal(t, Range{report.CountedTraces, report.CountedTraces}, report.ExpectedTraces)
	require.Equal(t, Range{report.CountedLateSpans, report.CountedLateSpans}, report.ExpectedLateSpans)
	require.Positive(t, report.CountedLateSpans)
	require.Positive(t, report.OnceOnlyRecords)
	require.Positive(t, report.LinkedTraces)
}

func TestCorrectServerPassesWithExactCounts(t *testing.T) {
	for name, change := range map[string]func(*scenario){
		"default":          func(*scenario) {},
		"refusals":         func(s *scenario) { s.server.refusalFraction, s.load.RetryTimeout = 0.3, 2*time.Second },
		"load ended early": func(s *scenario) { s.load.Duration, s.loadTimeout = 0, 9*time.Second },
		"small samples":    func(s *scenario) { s.checks.SampleSize = 2 },
		"identity change":  (*scenario).scheduleIdentityChange,
		"subflows":         func(s *scenario) { s.load.SubflowFraction = 0.5 },
		"target profile in shards": func(s *scenario) {
			s.load.Profile, s.load.Hosts, s.load.ShardCount, s.load.LongFraction = loadgen.ProfileTarget, 4, 2, 0.1
			s.load.BatchLinkFraction, s.load.OnceOnlyFraction = -1, 0.05
		},
		"batch links": func(s *scenario) { s.load.BatchLinkFraction, s.checks.SampleSize = 0.2, 4 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScenario(1)
			change(s)
			requireExactReport(t, s.runAndMerge(t))
		})
	}
}

// newUnknownOutcomeScenario returns a scenario in which delayed requests open second windows.
func newUnknownOutcomeScenario(seed uint64) *scenario {
	s := newScenario(seed)
	s.server.refusalFraction, s.server.unknownFraction = 0.1, 0.2
	s.load.RetryTimeout, s.load.Rate, s.load.Duration = 2*time.Second, 200, 25*time.Second
	return s
}

func TestCorrectServerPassesWithUnknownOutcomes(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			report := newUnknownOutcomeScenario(seed).runAndMerge(t)
			require.NoError(t, report.GetError())
			require.Positive(t, report.AmbiguousTraces)
		})
	}
}

func TestShardsMergeThroughLedgerFiles(t *testing.T) {
	t.Parallel()
	s := newScenario(2)
	s.load.ShardCount = 3
	ledgers := s.runShards(t)
	path := filepath.Join(t.TempDir(), "ledger")
	for index, ledger := range ledgers {
		require.NoError(t, WriteLedger(path, ledger))
		var err error
		ledgers[index], err = ReadLedger(path)
		require.NoError(t, err)
	}
	report, err := MergeLedgers(ledgers)
	require.NoError(t, err)
	requireExactReport(t, report)

	_, err = MergeLedgers(ledgers[:2])
	require.ErrorContains(t, err, "3 shards")
	_, err = MergeLedgers([]*Ledger{ledgers[0], ledgers[1], ledgers[1]})
	require.ErrorContains(t, err, "two ledgers of shard 1")

	ledgers[2].Stored[0].OccurrenceCount++
	report, err = MergeLedgers(ledgers)
	require.NoError(t, err)
	require.Contains(t, report.Violations, RuleCounts)
}

func TestReadLedgerRefusesNewerVersion(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ledger")
	require.NoError(t, os.WriteFile(path, []byte("flowdedup ledger 4\n"), 0o600))
	_, err := ReadLedger(path)
	require.ErrorContains(t, err, "supported version")
}

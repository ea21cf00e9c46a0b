package harness

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"flowdedup/internal/testkit/loadgen"
	"flowdedup/internal/testkit/verify"
)

// Load is a running generator whose history the verifier checks.
type Load struct {
	cluster   *Cluster
	generator *loadgen.Generator
	stop      context.CancelFunc
	task      errgroup.Group
	ledger    *verify.Ledger
	// workingAPIs has, from VerifyHistory on, the API addresses of the nodes that must answer reads.
	workingAPIs sync.Map
}

// LoadOption changes the configuration of StartLoad.
type LoadOption func(*loadgen.Config, *verify.Config)

// WithoutDeadline disables the check of P2's deadline, which does not apply while several nodes have failed.
func WithoutDeadline(_ *loadgen.Config, checks *verify.Config) { checks.Deadline = -1 }

// StartLoad sends traces with once-only flows, links, late spans and duplicates to every node until
// Load.VerifyHistory. It returns once requests are being acknowledged.
func (c *Cluster) StartLoad(options ...LoadOption) *Load {
	c.t.Helper()
	config := loadgen.Config{
		Seed: 1, Rate: 1000, Flows: 50, Window: c.Window, Lookback: c.Lookback,
		OnceOnlyFraction: 0.05, PairLinkFraction: 0.1, StragglerFraction: 0.05, LateFraction: 0.01, DuplicateFraction: 0.02,
	}
	checks := verify.Config{HasFaults: true, SealTimeout: Timeout}
	for _, node := range c.Nodes {
		config.Endpoints, checks.APIs = append(config.Endpoints, node.OTLPGRPC), append(checks.APIs, node.API)
	}
	for _, applyOption := range options {
		applyOption(&config, &checks)
	}
	generator, err := loadgen.New(config)
	require.NoError(c.t, err)
	loadContext, stop := context.WithCancel(c.t.Context())
	load := &Load{cluster: c, generator: generator, stop: stop}
	checks.IsWorking = func(address string) bool {
		_, isWorking := load.workingAPIs.Load(address)
		return isWorking
	}
	load.task.Go(func() (err error) {
		load.ledger, err = verify.RunShard(c.t.Context(), loadContext, generator, checks)
		return err
	})
	c.t.Cleanup(func() { _ = load.task.Wait() }) // VerifyHistory reports the error.
	load.WaitForAcknowledgements(c.Nodes...)
	return load
}

// WaitForAcknowledgements waits until each of nodes has acknowledged several more requests, and
// returns the cluster time.
func (l *Load) WaitForAcknowledgements(nodes ...*Node) time.Time {
	l.cluster.t.Helper()
	const requestCount = 5
	expectedCounts := map[*Node]int64{}
	for _, node := range nodes {
		expectedCounts[node] = l.GetEndpointSummary(node).Attempts.Acknowledged + requestCount
	}
	WaitUntil(l.cluster.t, func(context.Context) error {
		for node, expectedCount := range expectedCounts {
			if summary := l.GetEndpointSummary(node); summary.Attempts.Acknowledged < expectedCount {
				return fmt.Errorf("%s acknowledges no requests: %s", node.ID, summary.LastError)
			}
		}
		return nil
	})
	nowMs, _ := l.generator.GetHistory().EstimateClusterTime()
	return time.UnixMilli(nowMs)
}

// WaitForRefusal waits until node's latest error contains reason.
func (l *Load) WaitForRefusal(node *Node, reason string) {
	l.cluster.t.Helper()
	WaitUntil(l.cluster.t, func(context.Context) error {
		if summary := l.GetEndpointSummary(node); !strings.Contains(summary.LastError, reason) {
			return fmt.Errorf("the last error of %s is %q, expected %q", node.ID, summary.LastError, reason)
		}
		return nil
	})
}

// GetSummary returns the totals so far.
func (l *Load) GetSummary() loadgen.Summary { return l.generator.GetSummary() }

// GetEndpointSummary returns the attempts so far on node, which must have existed at StartLoad.
func (l *Load) GetEndpointSummary(node *Node) loadgen.EndpointSummary {
	return l.GetSummary().Endpoints[slices.Index(l.cluster.Nodes, node)]
}

// VerifyHistory ends the load, waits until its last bucket is sealed, and requires that the cluster
// has kept every promise.
func (l *Load) VerifyHistory() {
	t := l.cluster.t
	t.Helper()
	for _, node := range l.cluster.Nodes {
		if node.IsRunning() && !node.isPaused {
			l.workingAPIs.Store(node.API, true)
		}
	}
	l.stop()
	require.NoError(t, l.task.Wait())
	report, err := verify.MergeLedgers([]*verify.Ledger{l.ledger})
	require.NoError(t, err)
	t.Logf("%s\n%s", l.GetSummary(), report)
	require.NoError(t, report.GetError())
	require.Positive(t, report.OnceOnlyRecords)
	require.Positive(t, report.LinkedTraces)
}

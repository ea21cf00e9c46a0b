//go:build long

package test

import (
	"fmt"
	"net/url"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

// routeTraffic builds a request of traces that have a root and one child.
type routeTraffic struct {
	traceCount int
	request    ptrace.Traces
}

func (r *routeTraffic) addTraces(count int, route string, duration time.Duration, child harness.Span) {
	for range count {
		r.traceCount++
		child.Trace, child.ID, child.Parent = harness.NewTraceID(r.traceCount), 2, 1
		traces := harness.BuildTraces(harness.Span{Trace: child.Trace, Service: "shop", Name: route}, child)
		root := traces.ResourceSpans().At(0).ScopeSpans().At(0).Spans().At(0)
		root.SetEndTimestamp(root.StartTimestamp() + pcommon.Timestamp(duration))
		traces.ResourceSpans().MoveAndAppendTo(r.request.ResourceSpans())
	}
}

func (r *routeTraffic) sendRequest(cluster *harness.Cluster) api.Bucket {
	defer func() { r.request = ptrace.NewTraces() }()
	return cluster.WaitUntilSealed(cluster.Nodes[0].SendTraces(r.request))
}

func TestChangesListShiftsAndCausesByServiceAndInPages(t *testing.T) {
	t.Parallel()
	const millisecond, routeCount = time.Millisecond, 2100
	cluster := harness.Start(t, harness.Options{Flags: []string{"--duration-thresholds=100ms"}})
	bank, cache := harness.Span{Service: "bank", Name: "charge"}, harness.Span{Service: "cache", Name: "get"}
	traffic := &routeTraffic{request: ptrace.NewTraces()}
	traffic.addTraces(50, "steady", 20*millisecond, cache)
	traffic.addTraces(50, "faster", 80*millisecond, cache)
	// Both bands of this route exist before and after, and each keeps its durations.
	traffic.addTraces(95, "slower", 60*millisecond, bank)
	traffic.addTraces(5, "slower", 120*millisecond, bank)
	traffic.sendRequest(cluster)

	traffic.addTraces(50, "steady", 22*millisecond, cache)
	traffic.addTraces(1, "steady", 440*millisecond, cache)
	traffic.addTraces(50, "faster", 20*millisecond, cache)
	traffic.addTraces(5, "slower", 60*millisecond, bank)
	traffic.addTraces(95, "slower", 120*millisecond, bank)
	bank.IsError = true
	for route := range routeCount {
		traffic.addTraces(1+route%3, fmt.Sprint("route-", route), millisecond, bank)
	}
	from := api.FormatTime(traffic.sendRequest(cluster).Start)

	changes := runJSONInspection[api.Changes](t, cluster, "changes", "--from", from)
	require.Equal(t, routeCount+1, changes.NewCount)
	require.Equal(t, 2, changes.ShiftedCount)
	require.Equal(t, []string{"slower", "faster"}, []string{changes.Shifted[0].RootName, changes.Shifted[1].RootName})
	require.InEpsilon(t, 2, changes.Shifted[0].Ratio, 0.1)
	require.Equal(t, `"charge" in bank (otel.status_code=ERROR) fails`, changes.Causes[0].Description)
	require.GreaterOrEqual(t, changes.Causes[0].FlowCount, 1999)

	cached := runJSONInspection[api.Changes](t, cluster, "changes", "--from", from, "--service", "cache")
	require.Equal(t, []int{1, 1}, []int{cached.NewCount, cached.ShiftedCount})
	require.Equal(t, `"steady" in shop is in the duration band from 100ms`, cached.Causes[0].Description)
	difference := runInspection(t, cluster, "diff", cached.New[0].Fingerprint.String())
	require.Regexp(t, `shop +steady +440ms +2[02]ms`, difference)

	listPage := func(offset, limit int) (fingerprints []model.Fingerprint) {
		page, err := cluster.Nodes[1].Client.GetChanges(t.Context(), url.Values{
			"from": {from}, "service": {"bank"}, "brief": {"true"},
			"offset": {strconv.Itoa(offset)}, "limit": {strconv.Itoa(limit)},
		})
		require.NoError(t, err)
		require.Equal(t, routeCount, page.NewCount)
		require.Empty(t, page.Causes)
		for _, flow := range page.New {
			fingerprints = append(fingerprints, flow.Fingerprint)
		}
		return fingerprints
	}
	var paged []model.Fingerprint
	for offset := 0; offset < routeCount+900; offset += 900 {
		paged = append(paged, listPage(offset, 900)...)
	}
	require.Len(t, paged, routeCount)
	require.Equal(t, listPage(0, 5000), paged)
}

func TestShiftsAreFoundWithoutDurationBands(t *testing.T) {
	t.Parallel()
	cluster, traffic := harness.Start(t, harness.Options{}), &routeTraffic{request: ptrace.NewTraces()}
	var from string
	for _, duration := range []time.Duration{20 * time.Millisecond, 80 * time.Millisecond} {
		traffic.addTraces(50, "steady", 20*time.Millisecond, harness.Span{Service: "cache"})
		traffic.addTraces(50, "read", duration, harness.Span{Service: "cache"})
		traffic.addTraces(50, "pay", duration, harness.Span{Service: "bank"})
		from = api.FormatTime(traffic.sendRequest(cluster).Start)
	}
	require.Equal(t, 2, runJSONInspection[api.Changes](t, cluster, "changes", "--from", from).ShiftedCount)
	shifted := runJSONInspection[api.Changes](t, cluster, "changes", "--from", from, "--service", "bank").Shifted
	require.Len(t, shifted, 1)
	require.Equal(t, "pay", shifted[0].RootName)
	require.InEpsilon(t, 4, shifted[0].Ratio, 0.1)
}

func TestChangesListSurgesSlowTailsAndVersions(t *testing.T) {
	t.Parallel()
	cluster, traffic := harness.Start(t, harness.Options{}), &routeTraffic{request: ptrace.NewTraces()}
	const usual = 20 * time.Millisecond
	declined := harness.Span{Service: "bank", IsError: true}
	var from, to string
	for _, isIncident := range []bool{false, true} {
		failureCount, slowCount, browseFactor := 2, 0, 1
		if isIncident {
			failureCount, slowCount, browseFactor = 76, 45, 10
			traffic.addTraces(9, "pay", usual, harness.Span{
				Service: "fraud", IsError: true, Attributes: map[string]any{"service.version": "2.4.1"},
			})
		}
		traffic.addTraces(200-failureCount, "pay", usual, harness.Span{Service: "bank"})
		traffic.addTraces(failureCount, "pay", usual, declined)
		traffic.addTraces(45*browseFactor, "browse", usual, harness.Span{Service: "cache"})
		traffic.addTraces(5*browseFactor, "browse", usual, harness.Span{Service: "cache", IsError: true})
		traffic.addTraces(1500-slowCount, "read", usual, harness.Span{Service: "cache"})
		traffic.addTraces(slowCount, "read", time.Second, harness.Span{Service: "cache"})
		bucket := traffic.sendRequest(cluster)
		from, to = api.FormatTime(bucket.Start), api.FormatTime(bucket.End)
	}
	changes := runJSONInspection[api.Changes](t, cluster, "changes", "--from", from)
	require.Equal(t, []int{1, 1, 1}, []int{changes.SurgeCount, changes.ShiftedCount, changes.NewCount})
	require.Equal(t, api.FailureShare{Count: 76, OperationTraceCount: 209, Share: 76.0 / 209}, changes.Surges[0].Failures)
	require.Equal(t, api.FailureShare{Count: 2, OperationTraceCount: 200, Share: 0.01}, changes.Surges[0].BaselineFailures)
	require.Equal(t, []any{"read", 99.0}, []any{changes.Shifted[0].RootName, changes.Shifted[0].Percentile})
	require.Equal(t, []api.ServiceVersion{{Service: "fraud", Version: "2.4.1"}}, changes.New[0].ServiceVersions)
	for service, expected := range map[string]int{"bank": 1, "cache": 0} {
		filtered := runJSONInspection[api.Changes](t, cluster, "changes", "--from", from, "--service", service)
		require.Len(t, filtered.Surges, expected, service)
	}
	for range 2 { // The node keeps the trends of sealed buckets, for each selection.
		readSealed := func(service, offset string) *api.Changes {
			parameters := url.Values{"from": {from}, "to": {to}, "service": {service}, "offset": {offset}}
			sealed, err := cluster.Nodes[0].Client.GetChanges(t.Context(), parameters)
			require.NoError(t, err)
			return sealed
		}
		sealed := readSealed("", "0")
		require.Equal(t, changes.Shifted, sealed.Shifted)
		require.Equal(t, changes.Surges, sealed.Surges)
		require.Empty(t, readSealed("", "1").Surges)
		require.Empty(t, readSealed("cache", "0").Surges)
	}
}

func TestFlowsOfEarlierIdentitySettingsDoNotStayVanished(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	traffic := &routeTraffic{request: ptrace.NewTraces()}
	sendTrace := func() api.Changes {
		traffic.addTraces(1, "list", time.Second, harness.Span{})
		from := api.FormatTime(traffic.sendRequest(cluster).Start)
		return runJSONInspection[api.Changes](t, cluster, "changes", "--from", from)
	}
	sendTrace()
	config := runJSONInspection[api.Config](t, cluster, "config", "set", "--duration-thresholds=1ms")
	cluster.WaitUntilTime(config.GetLatestIdentity().From.Add(100 * time.Millisecond))
	require.Equal(t, 1, sendTrace().NewCount)
	require.Zero(t, sendTrace().VanishedCount)

	from := api.FormatTime(config.GetLatestIdentity().From)
	across := runJSONInspection[api.Changes](t, cluster, "changes", "--from", from)
	require.True(t, across.HasIdentityChanged)
	require.Equal(t, 1, across.VanishedCount)
}

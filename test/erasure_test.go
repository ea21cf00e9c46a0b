//go:build long

package test

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

// customer has a random value for each place in which a span can have personal data.
type customer struct{ id, email, host, scope, event, link, message string }

func newCustomer() customer {
	// Templates store hexadecimal digits in another form.
	newValue := func() string {
		return strings.Map(func(r rune) rune { return max(r, 'G'+r%20) }, rand.Text())
	}
	return customer{newValue(), newValue(), newValue(), newValue(), newValue(), newValue(), newValue()}
}

func (c customer) listValues() []string {
	return []string{c.id, c.email, c.host, c.scope, c.event, c.link, c.message}
}

func (c customer) getFilter() string { return fmt.Sprintf("{ span.user.id = %q }", c.id) }

// buildTraces returns spans with the values of c. Only a root has the ID.
func (c customer) buildTraces(spans ...harness.Span) ptrace.Traces {
	traces := harness.BuildTraces(spans...)
	for index, resource := range traces.ResourceSpans().All() {
		scope := resource.ScopeSpans().At(0)
		span := scope.Spans().At(0)
		resource.Resource().Attributes().PutStr("host.name", c.host)
		scope.Scope().Attributes().PutStr("tenant", c.scope)
		span.Attributes().PutStr("email", c.email)
		span.Events().AppendEmpty().SetName(c.event)
		span.Status().SetMessage(c.message)
		if spans[index].Parent == 0 {
			span.Attributes().PutStr("user.id", c.id)
		}
		for _, link := range span.Links().All() {
			link.Attributes().PutStr("reason", c.link)
		}
	}
	return traces
}

func listOrderSpans(number int, name string, links ...model.TraceID) []harness.Span {
	id := harness.NewTraceID(number)
	return []harness.Span{
		{Trace: id, Name: name, Links: links}, {Trace: id, ID: 2, Parent: 1, Service: "db", Name: "query", IsError: true},
	}
}

// erasureTest has the expected answers of a cluster with erasures.
type erasureTest struct {
	*harness.Cluster
	t *testing.T
	// expected has the spans of each path.
	expected     map[string]ptrace.Traces
	erasedValues []string
}

func getTracePath(id model.TraceID) string { return "/api/v1/traces/" + id.String() + "?recover=true" }

// sendTraces sends spans in one request, so they share their templates, and their packs if they share a shard.
func (e *erasureTest) sendTraces(
	kept customer, keptSpans []harness.Span, erased map[customer][]harness.Span,
) time.Time {
	request := kept.buildTraces(keptSpans...)
	for spans := range slices.Chunk(keptSpans, 2) {
		e.expected[getTracePath(spans[0].Trace)] = kept.buildTraces(spans...)
	}
	for owner, erasedSpans := range erased {
		owner.buildTraces(erasedSpans...).ResourceSpans().MoveAndAppendTo(request.ResourceSpans())
		for spans := range slices.Chunk(erasedSpans, 2) {
			e.expected[getTracePath(spans[0].Trace)] = harness.BuildTraces(spans...)
		}
	}
	return e.Nodes[0].SendTraces(request)
}

// requireAnswers reads each trace by ID, and then all routes that list spans.
func (e *erasureTest) requireAnswers(arrival time.Time) {
	e.t.Helper()
	getBody := func(path string) (body string) {
		harness.WaitUntil(e.t, func(ctx context.Context) error {
			var statusCode int
			if statusCode, body = e.GetLiveNode().TryGet(ctx, path); statusCode != http.StatusOK {
				return fmt.Errorf("%s has status %d: %.200s", path, statusCode, body)
			}
			return nil
		})
		isInBody := func(value string) bool { return strings.Contains(body, value) }
		require.False(e.t, slices.ContainsFunc(e.erasedValues, isInBody), "%s has an erased value", path)
		return body
	}
	for path, expected := range e.expected {
		actual := otlptest.ListSpans(e.t, e.DecodeTraces([]byte(getBody(path))))
		isEqual := maps.EqualFunc(otlptest.ListSpans(e.t, expected), actual, slices.Equal)
		require.True(e.t, isEqual, "%s has %.300q", path, actual)
	}
	bucket, id := "/api/v1/buckets/"+api.FormatTime(e.GetBucketStart(arrival)), harness.NewTraceID(1).String()
	for _, path := range []string{
		bucket + "/representatives", bucket + "/traces", "/api/v1/keep/traces?include=traces", "/api/traces/" + id,
		"/api/v3/traces/" + id, "/api/traces?service=service", "/tempo/api/v2/traces/" + id,
		"/tempo/api/search?q=" + url.QueryEscape(`{ .email != "" }`), "/tempo/api/v2/search/tag/span.email/values",
		"/api/v1/erasures",
	} {
		getBody(path)
	}
}

// waitForErasures waits until the description of the latest erasure's obstacles is expected.
func (e *erasureTest) waitForErasures(expected string) {
	e.t.Helper()
	harness.WaitUntil(e.t, func(ctx context.Context) error {
		list, err := e.GetLiveNode().Client.ListErasures(ctx)
		if err != nil {
			return err
		}
		actual := strings.Join(list.Erasures[len(list.Erasures)-1].WaitingFor, "; ")
		if actual != expected || list.IsComplete != (expected == "") {
			return fmt.Errorf("the erasure waits for %q, expected %q", actual, expected)
		}
		return nil
	})
}

func (e *erasureTest) requireCleanDisks() {
	e.t.Helper()
	e.waitForErasures("")
	for _, node := range e.Nodes {
		require.Empty(e.t, node.FindFiles(e.erasedValues...))
	}
}

// damageRowFiles changes one byte of each file, so that the node appends a copy of that block and leaves the old one.
func damageRowFiles(t *testing.T, paths []string) {
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return filepath.Ext(path) != ".rows" }) {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[len(content)/2] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
}

func TestErasedValuesLeaveEveryAnswerAndEveryFile(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{
		Lookback: 6 * time.Second, Flags: []string{"--archive-url=file://" + t.TempDir()},
	})
	byFilter, byID, other := newCustomer(), newCustomer(), newCustomer()
	e := &erasureTest{c, t, map[string]ptrace.Traces{}, slices.Concat(byFilter.listValues(), byID.listValues())}
	load := c.StartLoad(harness.WithoutDeadline)
	var otherSpans []harness.Span
	for number := 100; number < 140; number++ {
		otherSpans = append(otherSpans, listOrderSpans(number, fmt.Sprint("order ", number), harness.NewTraceID(2))...)
	}
	c.WaitForNextBucket()
	e.sendTraces(other, listOrderSpans(99, "repeat"), nil)
	waitForState(t, c, harness.NewTraceID(99), api.StoredTrace)
	// Trace 1 is a representative, 2 is in many groups, 3 is only in the logs and the archive, and 4 is pinned.
	arrival := e.sendTraces(other, otherSpans, map[customer][]harness.Span{
		byFilter: slices.Concat(listOrderSpans(1, "pay", harness.NewTraceID(100)), listOrderSpans(2, "repeat"),
			listOrderSpans(3, "repeat"), listOrderSpans(4, "repeat")),
		byID: listOrderSpans(5, "refund", harness.NewTraceID(101)),
	})
	for number, owner := range map[int]customer{6: byFilter, 7: other} {
		spans := listOrderSpans(number, fmt.Sprint("large ", number))
		spans[1].Attributes = map[string]any{"body": strings.Repeat("large body ", 500_000)}
		if slices.Reverse(spans); owner == other {
			e.sendTraces(other, spans, nil)
		} else {
			e.sendTraces(other, nil, map[customer][]harness.Span{owner: spans})
			spans[0].Attributes = nil
			e.expected[getTracePath(spans[0].Trace)] = harness.BuildTraces(spans...)
		}
	}
	c.WaitUntilTime(arrival.Add(c.Window + 200*time.Millisecond))
	for number, owner := range map[int]customer{3: byFilter, 4: byFilter, 5: byID} {
		late := harness.Span{Trace: harness.NewTraceID(number), ID: 3, Parent: 1, Name: "late"}
		c.Nodes[1].SendTraces(owner.buildTraces(late))
		e.expected["/api/v1/traces/"+late.Trace.String()+"/late"] = harness.BuildTraces(late)
	}
	for _, number := range []int{4, 5} {
		require.Equal(t, 1, runJSONInspection[api.Pin](t, c, "pin", harness.NewTraceID(number).String()).LateSpanCount)
	}
	c.WaitUntilSealed(time.Now())
	for _, value := range e.erasedValues {
		for _, node := range c.Nodes {
			require.Contains(t, fmt.Sprint(node.FindFiles(value)), ".rows", "the scan does not find a stored value")
		}
	}
	preview := runJSONInspection[api.ErasurePreview](t, c, "erase", "--where", byFilter.getFilter(), "--dry-run")
	require.Len(t, preview.Traces, 4)
	require.Equal(t, "There is no erasure.\n", runInspection(t, c, "erase", "status"))

	oldDisk := c.Nodes[1].TakeSnapshot()
	c.Nodes[0].Kill()
	damageRowFiles(t, c.Nodes[0].FindFiles(e.erasedValues...))
	c.Nodes[0].Restart()
	waitForRecovery(t, c, load)
	c.Nodes[2].Kill()
	runInspection(t, c, "erase", "--where", byFilter.getFilter(), "--yes")
	runInspection(t, c, "erase", "--yes", "--trace", harness.NewTraceID(5).String())
	e.requireAnswers(arrival)
	require.Empty(t, runJSONInspection[api.SearchResult](t, c, "search", byFilter.getFilter()).Traces)
	e.waitForErasures("node-2, which does not answer: start it, or declare it lost and wipe its disk")
	require.NotEmpty(t, c.Nodes[2].FindFiles(e.erasedValues...))
	c.Nodes[2].Restart()
	waitForRecovery(t, c, load)
	e.requireCleanDisks()

	// A later link stores trace 3 from the archive, and a later trace of the customer is not erased.
	e.sendTraces(other, listOrderSpans(8, "audit", harness.NewTraceID(3)), nil)
	waitForState(t, c, harness.NewTraceID(3), api.StoredTrace)
	c.Nodes[1].RestoreSnapshot(oldDisk)
	require.NotEmpty(t, c.Nodes[1].FindFiles(e.erasedValues...))
	c.Nodes[1].Restart()
	e.requireCleanDisks()
	e.requireAnswers(arrival)
	require.Len(t, runJSONInspection[api.SearchResult](t, c, "search", other.getFilter(), "--limit=99").Traces, 43)
	c.Nodes[0].SendTraces(byFilter.buildTraces(listOrderSpans(9, "later")...))
	require.Contains(t, string(waitForState(t, c, harness.NewTraceID(9), api.StoredTrace).Data), byFilter.email)
	load.VerifyHistory()
}

func waitForState(t *testing.T, c *harness.Cluster, id model.TraceID, expected api.TraceState) (spans *api.Spans) {
	t.Helper()
	harness.WaitUntil(t, func(ctx context.Context) (err error) {
		spans, err = c.GetLiveNode().Client.RecoverTrace(ctx, id, nil)
		if err == nil && spans.State != expected {
			return fmt.Errorf("trace %s is %s, expected %s", id, spans.State, expected)
		}
		return err
	})
	return spans
}

func TestErasureNeedsTheAdminRightABaseVersionAndEqualities(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	node, body := c.Nodes[0], `{"where":"{ .error.type = \"`+confidentialText+`\" }"}`
	response := requestAPI(t, node, http.MethodPost, "/api/v1/erasures", body, nil)
	require.Equal(t, http.StatusPreconditionRequired, response.statusCode)
	for filter, expected := range map[string]string{
		`{}`: "at least one comparison", `{ .a =~ "b" }`: "no operator other than =", `{ a`: "invalid filter at column 3",
	} {
		requireCommandFailure(t, expected, "erase", "--where", filter, "--api", node.API)
	}
	requireCommandFailure(t, "needs --trace or --where", "erase", "--api", node.API)
	runInspection(t, c, "keep", "add", "cards", "--where", `{ span.card = "`+confidentialText+`" }`)
	require.Empty(t, runJSONInspection[api.ErasureList](t, c, "erase", "status").Erasures)

	header := http.Header{api.BaseVersionHeader: response.header.Values(api.BaseVersionHeader)}
	require.Equal(t, http.StatusOK, requestAPI(t, node, http.MethodPost, "/api/v1/erasures", body, header).statusCode)
	status := runInspection(t, c, "erase", "status")
	require.Regexp(t,
		`(?s)running +\{ .error.type = \? \}.*release of the logs.*Backups.*a tag of shapes.*keep rule cards`, status)
	require.NotContains(t, status, confidentialText)

	reader := filepath.Join(c.EnableTLS(), "read")
	for _, flag := range []string{"--dry-run", "--yes"} {
		requireCommandFailure(t, "lacks the admin right",
			"erase", "--trace", harness.NewTraceID(1).String(), flag, "--api", node.API, "--credentials", reader)
	}
}

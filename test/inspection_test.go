package test

import (
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

// runInspection runs a command that calls the API of a live node, and returns its standard output.
func runInspection(t *testing.T, cluster *harness.Cluster, arguments ...string) string {
	t.Helper()
	return harness.RunCommand(t, append(arguments, "--api", cluster.GetLiveNode().API)...)
}

func runJSONInspection[Result any](t *testing.T, cluster *harness.Cluster, arguments ...string) (result Result) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(runInspection(t, cluster, append(arguments, "--json")...)), &result))
	return result
}

// requestAPI sends a request to node and returns the response, whose body it has read and closed.
func requestAPI(t *testing.T, node *harness.Node, method, path, body string, header http.Header) apiResponse {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, "http://"+node.API+path, strings.NewReader(body))
	require.NoError(t, err)
	maps.Copy(request.Header, header)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return apiResponse{statusCode: response.StatusCode, header: response.Header, body: string(data)}
}

type apiResponse struct {
	statusCode int
	header     http.Header
	body       string
}

func getAPI[Result any](t *testing.T, node *harness.Node, path string) (result Result) {
	t.Helper()
	response := requestAPI(t, node, http.MethodGet, path, "", nil)
	require.Equal(t, http.StatusOK, response.statusCode, response.body)
	require.NoError(t, json.Unmarshal([]byte(response.body), &result))
	return result
}

const terminalControlName = "title\x1b]0;x\a\u009b2J\u202e\r\n\tend"

// sendShopTraffic sends five flows in one request: 3 list, 2 pay, and one each of an orphan,
// terminalControlName, and a failed refund that links to the latter and to a missing trace.
func sendShopTraffic(cluster *harness.Cluster) api.Bucket {
	id := harness.NewTraceID
	spans := []harness.Span{
		{Trace: id(6), Service: "shop", Name: "refund", IsError: true, Links: []model.TraceID{id(8), id(99)}},
		{Trace: id(7), Parent: 9, Service: "shop", Name: "orphan"},
		{Trace: id(8), Service: terminalControlName, Name: terminalControlName},
	}
	for number := 1; number <= 3; number++ {
		spans = append(spans, harness.Span{Trace: id(number), Service: "shop", Name: "list"})
	}
	for number := 4; number <= 5; number++ {
		spans = append(spans, harness.Span{Trace: id(number), Service: "shop", Name: "pay"}, harness.Span{
			Trace: id(number), ID: 2, Parent: 1, Service: "bank", Name: "Charge",
			Attributes: map[string]any{"http.status_code": 200, "card": "visa"},
		})
	}
	return cluster.WaitUntilSealed(cluster.Nodes[0].SendSpans(spans...))
}

func TestReadAPIAndInspectionCommands(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	node := cluster.Nodes[1]
	origin := api.FormatTime(getAPI[api.BucketList](t, node, "/api/v1/buckets").Buckets[0].Start)
	require.JSONEq(t, `{"from":"`+origin+`","window":"2s","max_window":"1m0s","late":[],"services":[]}`,
		string(getAPI[json.RawMessage](t, node, "/api/v1/late")))
	bucket := sendShopTraffic(cluster)
	bucketPath := "/api/v1/buckets/" + api.FormatTime(bucket.Start)
	listFlows := func(query string) (names []string, records []*api.Record) {
		parameters, err := url.ParseQuery(query)
		require.NoError(t, err)
		for record, err := range node.Client.ListFlows(t.Context(), bucket.Start, parameters) {
			require.NoError(t, err)
			require.Nil(t, record.Traces)
			names, records = append(names, record.RootName), append(records, record)
		}
		return names, records
	}

	t.Run("record fields", func(t *testing.T) {
		response := requestAPI(t, node, http.MethodGet, bucketPath+"/representatives", "", nil)
		require.Equal(t, "application/x-ndjson", response.header.Get("Content-Type"))
		require.Equal(t, 5, strings.Count(response.body, "\n"))
		require.NotContains(t, response.body, "null")
		record := getAPI[map[string]any](t, node, bucketPath+"/representatives?operation=refund")
		require.Subset(t, record, map[string]any{
			"bucket": api.FormatTime(bucket.Start), "complete": true, "trace_id": harness.NewTraceID(6).String(),
			"occurrence_count": 1.0, "error_count": 1.0, "truncated": false,
			"trace_ids":        []any{harness.NewTraceID(6).String(), harness.NewTraceID(8).String()},
			"unresolved_links": []any{harness.NewTraceID(99).String()},
		})
		require.Subset(t, slices.Collect(maps.Keys(record)), []string{"fingerprint", "window_start", "stored_at"})
		traces, err := json.Marshal(record["traces"])
		require.NoError(t, err)
		require.Equal(t, 2, cluster.DecodeTraces(traces).SpanCount())
		require.Subset(t, getAPI[map[string]any](t, node, "/api/v1/stats"), map[string]any{
			"spans_accepted": 10.0, "spans_late": 0.0, "traces_decided": 8.0, "representatives_stored": 5.0,
			"links_unresolved": 2.0, "groups_truncated": 0.0,
		})
	})

	t.Run("filters", func(t *testing.T) {
		for query, expected := range map[string][]string{
			"service=bank":                  {"pay"},
			"service=shop&operation=Charge": nil,
			"tag=http.status_code=200":      {"pay"},
			"tag=http.status_code=500":      nil,
			"tag=otel.status_code":          {"refund"},
			"search=CHARGE+shop":            {"pay"},
			"min_count=2&max_count=2":       {"pay"},
			"errors=true":                   {"refund"},
			"complete=false":                {"orphan"},
			"new=false":                     {"orphan"},

			"trace_id_prefix=" + harness.NewTraceID(6).String(): {"refund"},
		} {
			names, _ := listFlows(query)
			require.Equal(t, expected, names, query)
		}
	})

	t.Run("paging", func(t *testing.T) {
		all, records := listFlows("")
		for query, expected := range map[string][]string{
			"limit=2":          all[:2],
			"offset=1&limit=3": all[1:4],
			"after=" + records[1].Fingerprint.String(): all[2:],
			"sort=count&limit=2":                       {"list", "pay"},
			"sort=rare&offset=3":                       {"pay", "list"},
			"sort=errors&limit=1":                      {"refund"},
			"sort=count&offset=9":                      nil,
		} {
			names, _ := listFlows(query)
			require.Equal(t, expected, names, query)
		}
	})

	t.Run("invalid requests", func(t *testing.T) {
		for path, expected := range map[string]int{
			"/api/v1/buckets/yesterday/flows":                                             http.StatusBadRequest,
			"/api/v1/buckets/" + api.FormatTime(bucket.Start.Add(time.Second)) + "/flows": http.StatusBadRequest,
			bucketPath + "/flows?limit=-1":                                                http.StatusBadRequest,
			bucketPath + "/flows?sort=size":                                               http.StatusBadRequest,
			"/api/v1/unknown":                                                             http.StatusNotFound,
			"/api/v1/traces/xyz":                                                          http.StatusBadRequest,
			"/api/v1/traces/" + harness.NewTraceID(99).String():                           http.StatusNotFound,
			"/api/v1/flows/" + model.Fingerprint{1}.String():                              http.StatusNotFound,
		} {
			response := requestAPI(t, node, http.MethodGet, path, "", nil)
			require.Equal(t, expected, response.statusCode, path)
			require.Contains(t, response.body, `"error":`, path)
		}
	})

	t.Run("terminal output has no control characters", func(t *testing.T) {
		_, records := listFlows("search=title")
		id, fingerprint := records[0].TraceID.String(), records[0].Fingerprint.String()
		for _, arguments := range [][]string{
			{"flows"}, {"flows", "--json"}, {"trace", id}, {"trace", id, "--json"}, {"explain", id},
			{"diff", fingerprint}, {"changes", "--from", api.FormatTime(bucket.Start)}, {"cardinality"}, {"dump"},
		} {
			output := runInspection(t, cluster, arguments...)
			require.Contains(t, output, "title", arguments)
			require.NotRegexp(t, `[^\PC\n]`, output, arguments)
		}
	})

	t.Run("a dump has each trace once and can be sent", func(t *testing.T) {
		dump := runInspection(t, cluster, "dump", "--bucket", api.FormatTime(bucket.Start))
		require.Equal(t, 5, strings.Count(dump, "\n"))
		path := filepath.Join(t.TempDir(), "dump.jsonl")
		require.NoError(t, os.WriteFile(path, []byte(dump), 0o600))
		harness.RunCommand(t, "send", "--endpoint", node.OTLPGRPC, path)
		require.EqualValues(t, 10+6, cluster.GetStats().SpansAccepted)
	})
}

func TestLateCommandNamesServiceAndSufficientWindow(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Lookback: 5 * time.Minute})
	id := harness.NewTraceID(1)
	opening := cluster.Nodes[0].SendSpans(harness.Span{Trace: id, Service: "shop"})
	cluster.WaitUntilTime(opening.Add(cluster.Window + time.Second))
	arrival := cluster.Nodes[0].SendSpans(harness.Span{Trace: id, ID: 2, Parent: 1, Service: terminalControlName})
	bucket := cluster.WaitUntilSealed(arrival)

	report := runJSONInspection[api.LateReport](t, cluster, "late")
	require.Len(t, report.Late, 1)
	late := report.Late[0]
	require.Equal(t, bucket.Start, late.Bucket)
	require.Equal(t, terminalControlName, late.Service)
	require.Equal(t, []model.TraceID{id}, late.SampleTraceIDs)
	require.InDelta(t, (arrival.Sub(opening) - cluster.Window).Seconds(), late.MaxLatenessSeconds, 1e-9)
	expectedWindow := arrival.Sub(opening).Truncate(time.Second) + time.Second
	require.Equal(t, api.Duration(expectedWindow), late.WindowForAll)
	require.Regexp(t, `title\\x1b.* `+expectedWindow.String()+` +`+id.String(), runInspection(t, cluster, "late"))
	require.Contains(t, runInspection(t, cluster, "late", "--service", "shop"), "No span arrived after")
}

func TestIncompleteReadsFailInsteadOfEndingEarly(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Flags: []string{"--shards=1"}})
	// The bucket (24 MB, or 140 MB of JSON) is larger than the server's read-ahead, which is a few pages
	// of 2 MiB for each shard, and the socket buffers of up to 36 MB together.
	const flowCount = 1200
	spans := make([]harness.Span, flowCount)
	for number := range spans {
		spans[number] = harness.Span{
			Trace: harness.NewTraceID(number), Name: strconv.Itoa(number),
			Attributes: map[string]any{"padding": strings.Repeat("\x00", 20<<10)},
		}
	}
	bucket := cluster.WaitUntilSealed(cluster.Nodes[0].SendSpans(spans...))

	recordCount := 0
	var streamError error
	for _, streamError = range cluster.Nodes[0].Client.ListRepresentatives(t.Context(), bucket.Start, nil) {
		if recordCount++; recordCount == 1 {
			require.NoError(t, streamError)
			cluster.Nodes[1].Kill()
			cluster.Nodes[2].Kill()
		}
	}
	require.ErrorIs(t, streamError, io.ErrUnexpectedEOF)
	require.Less(t, recordCount, flowCount)

	path := "/api/v1/buckets/" + api.FormatTime(bucket.Start) + "/flows"
	response := requestAPI(t, cluster.Nodes[0], http.MethodGet, path, "", nil)
	require.Equal(t, http.StatusServiceUnavailable, response.statusCode)
}

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
)

const lookupCount, lookupName = 2000, "trace by ID"

// query is a request whose response must contain marker at least minCount times.
type query struct {
	name, path, marker string
	minCount           int
}

// listQueries returns the requests that the web page, the commands and Grafana make.
func (b *benchmark) listQueries(ctx context.Context, buckets []api.Bucket) ([]query, error) {
	first, newest := buckets[0], buckets[len(buckets)-1]
	frequent, frequentError := b.readFlows(ctx, newest.Start, url.Values{"search": {"healthz"}, "new": {"false"}})
	added, addedError := b.readFlows(ctx, newest.Start, url.Values{"new": {"true"}, "search": {"/v1/"}})
	if len(frequent) == 0 || len(added) == 0 {
		return nil, errors.Join(errors.New("the newest bucket lacks a health check or a new flow"), frequentError, addedError)
	}
	const record, trace = `"fingerprint"`, `"processes"`
	bucket, service := "/api/v1/buckets/"+api.FormatTime(newest.Start), frequent[0].RootService
	page := bucket + "/flows?summary=true&limit=100&sort="
	recentStart := buckets[max(len(buckets)-6, 0)].Start
	recent := api.FormatTime(recentStart)
	search := fmt.Sprintf("/api/traces?limit=20&start=%d&service=", first.Start.UnixMicro())
	return []query{
		{"status", "/api/v1/status", `"api_address"`, len(b.nodes)},
		{"stats", "/api/v1/stats", `"spans_accepted"`, 1},
		{"buckets", "/api/v1/buckets", `"sealed"`, len(buckets)},
		{"flows, page by count", page + "count", record, 100},
		{"flows, last page by p99", page + fmt.Sprint("slow&offset=", b.FlowCount-100), record, 100},
		{"flows, by service and errors", page + "count&errors=true&service=" + service, record, 1},
		{"flows, text search", page + "rare&search=refund+select", record, 1},
		{"flow history, all buckets", "/api/v1/flows/" + frequent[0].Fingerprint.String(), `"trace_id"`, len(buckets)},
		{"nearest flow and difference", "/api/v1/flows/" + added[0].Fingerprint.String() + "/difference", record, 2},
		{"changes, brief", "/api/v1/changes?brief=true&from=" + recent, record, 2},
		{"changes, last bucket", "/api/v1/changes?from=" + api.FormatTime(newest.Start) + "&to=" + api.FormatTime(newest.End),
			record, 2},
		{"changes, last 6 buckets", "/api/v1/changes?from=" + recent, record, 2},
		{"changes, by service", "/api/v1/changes?from=" + recent + "&service=" + added[0].RootService, record, 2},
		{"changes, half against half", "/api/v1/changes?from=" + api.FormatTime(buckets[len(buckets)/2].Start), record, 2},
		{"cardinality", bucket + "/cardinality", `"excess_flow_count"`, 20},
		{"late, last 6 buckets", "/api/v1/late?summary=true&from=" + recent, `"window_for_all"`, 10},
		{"late, all buckets", "/api/v1/late?summary=true", `"window_for_all"`, 10},
		{"explain", "/api/v1/traces/" + added[0].TraceID.String() + "/explanation", `"representative"`, 1},
		{"Grafana services", "/api/services", service, 1},
		{"Grafana operations", "/api/services/" + service + "/operations", "GET /healthz", 1},
		{"Grafana dependencies", "/api/dependencies", `"callCount"`, 100},
		{"the same over 144 buckets", fmt.Sprintf("/api/dependencies?endTs=%d&lookback=%d",
			newest.End.UnixMilli(), newest.End.Sub(buckets[max(len(buckets)-144, 0)].Start).Milliseconds()), `"callCount"`, 100},
		{"Grafana search by service", search + service, trace, 20},
		{"Grafana search for errors", search + service + "&tags=" + url.QueryEscape(`{"error":"true"}`), trace, 1},
		{"Grafana search without a match", search + added[0].RootService + "&minDuration=1h", `"total":0`, 1},
		{"the same over 6 buckets", fmt.Sprintf("/api/traces?minDuration=1h&service=%s&start=%d",
			added[0].RootService, recentStart.UnixMicro()), `"total":0`, 1},
		{"Grafana search for an absent tag",
			search + added[0].RootService + "&tags=" + url.QueryEscape(`{"user.id":"none"}`), `"total":0`, 1},
		{"Grafana search for slow spans", strings.TrimSuffix(search, "service=") + "minDuration=1h", `"total":0`, 1},
		{"search for an absent value", "/api/v1/search?q=" + url.QueryEscape(`{ span.user.id = "none" }`), `"traces":[]`, 1},
		{"stream all flows", bucket + "/flows", record, b.FlowCount},
		{"stream all representatives", bucket + "/representatives", `"resourceSpans"`, b.FlowCount},
		{"stream a dump", bucket + "/traces", `"resourceSpans"`, b.FlowCount},
	}, nil
}

// listTraceQueries returns about lookupCount lookups of distinct traces from all of buckets, in random order.
func (b *benchmark) listTraceQueries(ctx context.Context, buckets []api.Bucket) (queries []query, err error) {
	for _, bucket := range buckets {
		after := model.Fingerprint{byte(rand.IntN(128)), byte(rand.IntN(256))}
		flows, err := b.readFlows(ctx, bucket.Start,
			url.Values{"after": {after.String()}, "limit": {fmt.Sprint(lookupCount/len(buckets) + 1)}})
		if err != nil {
			return nil, err
		}
		for _, flow := range flows {
			path := "/api/v1/traces/" + flow.TraceID.String()
			queries = append(queries, query{lookupName, path, `"spanId"`, flow.SpanCount})
		}
	}
	rand.Shuffle(len(queries), func(i, j int) { queries[i], queries[j] = queries[j], queries[i] })
	return queries, nil
}

func (b *benchmark) readFlows(ctx context.Context, bucket time.Time, filter url.Values) (flows []api.Flow, err error) {
	for record, err := range b.client.ListFlows(ctx, bucket, filter) {
		if err != nil {
			return nil, err
		}
		flows = append(flows, record.Flow)
	}
	return flows, nil
}

func (b *benchmark) timeQueries(ctx context.Context, buckets []api.Bucket) error {
	queries, err := b.listQueries(ctx, buckets)
	if err != nil {
		return err
	}
	fmt.Printf("%-32s %9s %10s %8s %8s %14s %8s\n",
		"query", "requests", "median ms", "p99 ms", "max ms", "server CPU ms", "KiB")
	for _, repeated := range queries {
		if !b.Only.MatchString(repeated.name) {
			continue
		}
		if err := b.timeSeries(ctx, slices.Repeat([]query{repeated}, b.RepeatCount)); err != nil {
			return err
		}
	}
	if !b.Only.MatchString(lookupName) {
		return nil
	}
	if queries, err = b.listTraceQueries(ctx, buckets); err != nil {
		return err
	}
	return b.timeSeries(ctx, queries)
}

// timeSeries sends series one request at a time, to the nodes in turn, and prints the time to the last byte.
func (b *benchmark) timeSeries(ctx context.Context, series []query) error {
	var milliseconds []float64
	var body bytes.Buffer
	startCPU, err := b.readCPUSeconds(ctx)
	if err != nil {
		return err
	}
	for index, query := range series {
		duration, err := b.timeQuery(ctx, index, query, &body)
		if err != nil {
			return err
		}
		milliseconds = append(milliseconds, duration)
	}
	endCPU, err := b.readCPUSeconds(ctx)
	slices.Sort(milliseconds)
	count := len(series)
	fmt.Printf("%-32s %9d %10.1f %8.1f %8.1f %14.1f %8d\n", series[0].name, count, milliseconds[count/2],
		milliseconds[count*99/100], milliseconds[count-1], (endCPU-startCPU)*1000/float64(count), body.Len()>>10)
	return err
}

// timeQuery sends request to the node that number selects, checks the answer, and returns the time in milliseconds.
func (b *benchmark) timeQuery(ctx context.Context, number int, request query, body *bytes.Buffer) (float64, error) {
	body.Reset()
	start := time.Now()
	if err := readResponse(ctx, "http://"+b.nodes[number%len(b.nodes)].API+request.path, body); err != nil {
		return 0, fmt.Errorf("%s: %w", request.name, err)
	}
	milliseconds := time.Since(start).Seconds() * 1000
	if count := bytes.Count(body.Bytes(), []byte(request.marker)); count < request.minCount {
		return 0, fmt.Errorf("%s: %s occurs %d times, expected at least %d",
			request.name, request.marker, count, request.minCount)
	}
	return milliseconds, nil
}

// readCPUSeconds returns the CPU time of all nodes together.
func (b *benchmark) readCPUSeconds(ctx context.Context) (total float64, err error) {
	for _, node := range b.nodes {
		var metrics bytes.Buffer
		if err := readResponse(ctx, "http://"+node.API+"/metrics", &metrics); err != nil {
			return 0, err
		}
		var seconds float64
		_, value, _ := strings.Cut(metrics.String(), "\nprocess_cpu_seconds_total ")
		if _, err := fmt.Sscan(value, &seconds); err != nil {
			return 0, fmt.Errorf("read the CPU time of %s: %w", node.ID, err)
		}
		total += seconds
	}
	return total, nil
}

func readResponse(ctx context.Context, address string, body *bytes.Buffer) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err = body.ReadFrom(response.Body); err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("HTTP status %d: %.200q", response.StatusCode, body)
	}
	return err
}

package main

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/query/api"
)

const userRunDuration = 25 * time.Second

// activity is what a user of the web page requests repeatedly, after a pause.
type activity struct {
	pause       time.Duration
	listQueries func() []query
}

// listActivities polls the overview at the periods of the page, and opens a view of a random one of flows.
func listActivities(bucket api.Bucket, flows []api.Flow) []activity {
	const record = `"fingerprint"`
	start := api.FormatTime(bucket.Start)
	page := "/api/v1/buckets/" + start + "/flows?summary=true&limit=50&sort=count"
	changes := "/api/v1/changes?from=" + start + "&to=" + api.FormatTime(bucket.End)
	drawView := func() []query {
		flow := flows[rand.IntN(len(flows))]
		words := strings.Fields(flow.RootName)
		views := []query{
			{"trace", "/api/v1/traces/" + flow.TraceID.String(), `"spanId"`, flow.SpanCount},
			{"history", "/api/v1/flows/" + flow.Fingerprint.String(), `"trace_id"`, 1},
			{"flows", page, record, 50},
			{"flows of a service", page + "&service=" + flow.RootService, record, 1},
			{"text search", page + "&search=" + url.QueryEscape(words[len(words)-1]), record, 1},
			{"changes", changes + "&limit=50", record, 2},
			{"difference", "/api/v1/flows/" + flow.Fingerprint.String() + "/difference", record, 1},
			{"cardinality", "/api/v1/buckets/" + start + "/cardinality", `"excess_flow_count"`, 20},
		}
		return views[rand.IntN(len(views)):][:1]
	}
	overview := []query{
		{"status", "/api/v1/status", `"api_address"`, 1}, {"buckets", "/api/v1/buckets", `"sealed"`, 1},
		{"stats", "/api/v1/stats", `"spans_accepted"`, 1},
	}
	brief := []query{{"changes, brief", changes + "&brief=true&limit=10", record, 2}}
	return []activity{
		{3 * time.Second, func() []query { return overview }}, {10 * time.Second, func() []query { return brief }},
		{5 * time.Second, drawView},
	}
}

// timeUsers runs UserCount concurrent users, who look at bucket, and prints the times of each kind of request.
func (b *benchmark) timeUsers(ctx context.Context, bucket api.Bucket) error {
	flows, err := b.readFlows(ctx, bucket.Start, url.Values{"summary": {"true"}, "limit": {"1000"}})
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	milliseconds, end := map[string][]float64{}, time.Now().Add(userRunDuration)
	users, ctx := errgroup.WithContext(ctx)
	for user := range b.UserCount {
		for _, repeated := range listActivities(bucket, flows) {
			users.Go(func() error {
				var body bytes.Buffer
				for pause := rand.N(repeated.pause); pause < time.Until(end); pause = repeated.pause {
					_ = host.Sleep(ctx, pause) // The next request fails with the error of ctx.
					for _, next := range repeated.listQueries() {
						duration, err := b.timeQuery(ctx, user, next, &body)
						if err != nil {
							return err
						}
						mutex.Lock()
						milliseconds[next.name] = append(milliseconds[next.name], duration)
						mutex.Unlock()
					}
				}
				return nil
			})
		}
	}
	err = users.Wait()
	fmt.Printf("%-20s %9s %10s %8s\n", fmt.Sprint(b.UserCount, " users"), "requests", "median ms", "max ms")
	for _, name := range slices.Sorted(maps.Keys(milliseconds)) {
		sorted := slices.Sorted(slices.Values(milliseconds[name]))
		fmt.Printf("%-20s %9d %10.0f %8.0f\n", name, len(sorted), sorted[len(sorted)/2], sorted[len(sorted)-1])
	}
	return err
}

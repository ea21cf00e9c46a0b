//go:build interop

package interop

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/jaeger"
	"flowdedup/test/harness"
)

var quietTime = flag.Duration("quiet-time", 15*time.Second, "time in which the shop must have no new flow")

// shop runs the services of shop/services.js and their customers.
type shop struct {
	*harness.Cluster
	t         *testing.T
	firstPort int
	// firstBucket is the start of the first bucket with customers.
	firstBucket time.Time
	processes   map[string]*localcluster.Process
	// deployment is held for reading by each request, so that none is in progress while a service is replaced.
	deployment sync.RWMutex
}

func startShop(t *testing.T) *shop {
	runProgram(t, "shop", nil, "npm", "ci", "--ignore-scripts", "--no-audit", "--no-fund")
	options := harness.Options{Window: 3 * time.Second, IsCPUIntensive: true}
	options.Flags = []string{"--duration-thresholds=1s,10s"}
	s := &shop{
		Cluster: harness.Start(t, options),
		t:       t, firstPort: harness.ReservePorts(t, 3), processes: map[string]*localcluster.Process{},
	}
	startServer(t, "/usr/bin/env", "node", "shop/queue.js", strconv.Itoa(s.firstPort+2))
	s.waitForPort(2)
	s.deployService("inventory", "")
	s.deployService("shop", "")
	s.deployService("worker", "")
	s.firstBucket = s.WaitForNextBucket()
	var customers sync.WaitGroup
	t.Cleanup(customers.Wait)
	for seed := range uint64(4) {
		customers.Go(func() { s.runCustomer(rand.New(rand.NewPCG(seed, 0))) })
	}
	return s
}

// deployService starts a release of a service in place of the running one.
func (s *shop) deployService(service, release string) {
	s.deployment.Lock()
	defer s.deployment.Unlock()
	if running := s.processes[service]; running != nil {
		time.Sleep(time.Second) // The worker empties the queue, and the service exports its last spans.
		require.NoError(s.t, running.Kill())
		<-running.Done()
	}
	s.processes[service] = startServer(s.t, "/usr/bin/env",
		"OTEL_EXPORTER_OTLP_ENDPOINT=http://"+s.Nodes[0].OTLPHTTP, "OTEL_BSP_SCHEDULE_DELAY=200",
		"OTEL_METRICS_EXPORTER=none", "OTEL_LOGS_EXPORTER=none",
		"node", "shop/services.js", service, strconv.Itoa(s.firstPort), release)
	if offset := slices.Index([]string{"shop", "inventory"}, service); offset >= 0 {
		s.waitForPort(offset)
	}
}

func (s *shop) waitForPort(offset int) {
	harness.WaitUntil(s.t, func(ctx context.Context) error {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", fmt.Sprint("127.0.0.1:", s.firstPort+offset))
		if err != nil {
			return err
		}
		return connection.Close()
	})
}

// runCustomer requests products, and carts and checkouts of up to 16 articles, until the test ends.
func (s *shop) runCustomer(random *rand.Rand) {
	for s.t.Context().Err() == nil {
		articles := make([]string, 1+random.IntN(16))
		for index := range articles {
			articles[index] = strconv.Itoa(random.IntN(20))
		}
		query := "?articles=" + strings.Join(articles, ",")
		paths := []string{"/cart" + query, "/checkout" + query, "/products/" + articles[0]}
		if err := s.requestPath(paths[random.IntN(len(paths))]); err != nil {
			s.t.Error(err)
			return
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func (s *shop) requestPath(path string) error {
	s.deployment.RLock()
	defer s.deployment.RUnlock()
	_, err := fetchBody(fmt.Sprint("http://127.0.0.1:", s.firstPort, path))
	return err
}

func fetchBody(address string) ([]byte, error) {
	response, err := http.Get(address)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// runCommand logs and returns the output of a command of the CLI.
func (s *shop) runCommand(arguments ...string) string {
	output := harness.RunCommand(s.t, append(arguments, "--api", s.Nodes[1].API)...)
	s.t.Logf("flowdedup %s\n%s", strings.Join(arguments, " "), output)
	return output
}

// followAdvice runs the commands that `flowdedup cardinality` prints for bucket, and returns their number.
func (s *shop) followAdvice(bucket time.Time) (commandCount int) {
	path := "PATH=" + filepath.Dir(harness.GetBinary(s.t)) + ":/usr/bin:/bin"
	for line := range strings.Lines(s.runCommand("cardinality", "--bucket", api.FormatTime(bucket))) {
		if strings.HasPrefix(line, "  flowdedup ") {
			runProgram(s.t, ".", []string{path}, "sh", "-c", line)
			commandCount++
		}
	}
	return commandCount
}

// observeChanges waits until the buckets that start within duration after from are sealed, and returns their changes
// since baselineTo.
func (s *shop) observeChanges(baselineTo, from time.Time, duration time.Duration) *api.Changes {
	to := s.WaitUntilSealed(from.Add(duration - time.Millisecond)).End
	arguments := []string{
		"changes", "--baseline-to", api.FormatTime(baselineTo), "--from", api.FormatTime(from), "--to", api.FormatTime(to),
	}
	s.runCommand(arguments...)
	var changes api.Changes
	output := harness.RunCommand(s.t, append(arguments, "--json", "--api", s.Nodes[2].API)...)
	require.NoError(s.t, json.Unmarshal([]byte(output), &changes))
	return &changes
}

func TestAutoInstrumentedShop(t *testing.T) {
	t.Parallel()
	s := startShop(t)
	before := s.WaitUntilSealed(s.firstBucket)
	require.Equal(t, 2, s.followAdvice(before.Start), "commands for loops and for connection setup")
	config, err := s.Nodes[0].Client.GetConfig(t.Context())
	require.NoError(t, err)
	after := s.WaitUntilSealed(slices.MaxFunc(slices.Concat(config.Applied, config.Scheduled),
		func(left, right api.Identity) int { return left.From.Compare(right.From) }).From)
	t.Logf("%d flows in %d traces before the advice, and %d in %d after it",
		before.FlowCount, before.TraceCount, after.FlowCount, after.TraceCount)
	require.LessOrEqual(t, 5*after.FlowCount, before.FlowCount)
	require.Zero(t, s.followAdvice(after.Start))

	baselineTo := after.End.Add(s.Bucket)
	quiet := s.observeChanges(baselineTo, baselineTo, *quietTime)
	for _, flow := range quiet.New {
		s.runCommand("diff", flow.Fingerprint.String())
	}
	require.Zero(t, quiet.NewCount)

	s.deployService("shop", "slow")
	s.deployService("inventory", "broken")
	start := s.WaitForNextBucket()
	require.NoError(t, s.requestPath("/products/huge"))
	changes := s.observeChanges(quiet.To, start, s.Bucket)
	isProductRoute := func(flow api.ShiftedFlow) bool { return flow.RootName == "GET /products/:id" }
	index := slices.IndexFunc(changes.Shifted, isProductRoute)
	require.GreaterOrEqual(t, index, 0)
	require.InDelta(t, 2, changes.Shifted[index].Ratio, 0.5)
	require.Equal(t, []string{"error", "inventory"}, []string{changes.Causes[0].Kind, changes.Causes[0].Service})
	require.Greater(t, changes.Causes[0].FlowCount, 2)
	requireSlowRequestIsFound(t, s)
}

// requireSlowRequestIsFound searches as Grafana does, and follows the trace's fingerprint to its flow.
func requireSlowRequestIsFound(t *testing.T, s *shop) {
	body, err := fetchBody("http://" + s.Nodes[0].API + "/api/traces?service=shop&minDuration=1.5s&operation=" +
		url.QueryEscape("GET /products/:id"))
	require.NoError(t, err)
	var found jaeger.Response[jaeger.Trace]
	require.NoError(t, json.Unmarshal(body, &found))
	require.Len(t, found.Data, 1)
	require.Contains(t, string(body), "/products/huge")
	tags := found.Data[0].Processes[found.Data[0].Spans[0].ProcessID].Tags
	tag := tags[slices.IndexFunc(tags, func(tag jaeger.Tag) bool { return tag.Key == api.FingerprintKey })]
	require.Contains(t, s.runCommand("history", tag.Value.(string)), ">=1s")
	require.Regexp(t, `GET /products/:id +1\.\d+s +[\d.]+ms`, s.runCommand("diff", tag.Value.(string)))
}

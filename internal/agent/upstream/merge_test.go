package upstream

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"flowdedup/internal/ingest/agentapi"
	"flowdedup/internal/otlp/frame"
)

// buildRequestData returns a request whose resource is the one letter service.
func buildRequestData(service string) string { return "\x0a\x03\x0a\x01" + service }

func (c *fakeCluster) deliverSmallRequest(service string, timeout time.Duration) (Result, time.Duration) {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	start := time.Now()
	result := c.pool.Deliver(ctx, Request{
		Payload: Payload{Data: []byte(buildRequestData(service)), Frame: new(frame.Frame)},
		Service: service, ServiceCount: 1, SpanCount: 32, MayRetry: func() bool { return true },
	})
	return result, time.Since(start)
}

// runProcesses has each letter of services send count requests in turn, and returns the longest latency.
func (c *fakeCluster) runProcesses(services string, count int, idleTime time.Duration) (maxLatency time.Duration) {
	var processes sync.WaitGroup
	for service := range strings.SplitSeq(services, "") {
		processes.Go(func() {
			for index := range count {
				result, latency := c.deliverSmallRequest(service, 10*time.Second)
				assert.Equal(c.t, []any{Acknowledged, 1}, []any{result.Outcome, result.AttemptCount})
				if index > 0 {
					c.withNodes(func(*fakeNode) { maxLatency = max(maxLatency, latency) })
				}
				time.Sleep(idleTime)
			}
		})
		time.Sleep(time.Millisecond)
	}
	processes.Wait()
	return maxLatency
}

func TestRequestsOfSeveralProcessesShareCallsAndAreSentOnce(t *testing.T) {
	runWithPool(t, func(t *testing.T, c *fakeCluster) {
		const services = "abcdefghijklmnopqrstuvwx"
		require.LessOrEqual(t, c.runProcesses(services, 50, 100*time.Millisecond), 40*time.Millisecond+maxMergeDelay)
		require.Less(t, c.countExports(), len(services)*50/4)
		for service := range strings.SplitSeq(services, "") {
			require.Equal(t, 50, strings.Count(strings.Join(c.payloads, ""), buildRequestData(service)))
		}
	})
}

func TestRequestDoesNotWaitIfItsProcessIsAloneOrBehind(t *testing.T) {
	for services, idleTime := range map[string]time.Duration{"a": 20 * time.Millisecond, "abc": 0, "ab": time.Second} {
		runWithPool(t, func(t *testing.T, c *fakeCluster) {
			require.Equal(t, 40*time.Millisecond, c.runProcesses(services, 50, idleTime), services)
		})
	}
}

func TestEachRequestOfAGroupGetsItsOwnOutcome(t *testing.T) {
	var unnamed Result
	unnamed.RejectedSpans, unnamed.RejectionReason = 32, "it is limited"
	partial := unnamed
	partial.LimitedServices = []string{agentapi.HashService("b")}
	misnamed := unnamed
	misnamed.LimitedServices = []string{agentapi.HashService("*")}
	malformed := Result{Outcome: Rejected, Err: status.Error(codes.InvalidArgument, "malformed")}
	type outcome struct {
		code                    codes.Code
		attemptCount, sentCount int
	}
	for name, test := range map[string]struct {
		results  []Result
		expected [2]outcome
	}{
		"saved":                  {[]Result{{}}, [2]outcome{{codes.OK, 1, 1}, {codes.OK, 1, 1}}},
		"one is limited at once": {[]Result{partial, {}}, [2]outcome{{codes.OK, 1, 1}, {codes.OK, 1, 2}}},
		"one stays limited":      {[]Result{partial, limit}, [2]outcome{{codes.OK, 1, 1}, {codes.Unavailable, 0, 0}}},
		"the header is missing":  {[]Result{unnamed, {}}, [2]outcome{{codes.OK, 2, 2}, {codes.OK, 2, 2}}},
		"no member is named":     {[]Result{misnamed, {}}, [2]outcome{{codes.OK, 2, 2}, {codes.OK, 2, 2}}},
		"limited together":       {[]Result{limit, {}}, [2]outcome{{codes.OK, 1, 2}, {codes.OK, 1, 2}}},
		"rejected together":      {[]Result{malformed, {}}, [2]outcome{{codes.OK, 1, 2}, {codes.OK, 1, 2}}},
		"refused":                {[]Result{refusal}, [2]outcome{{codes.Unavailable, 0, 0}, {codes.Unavailable, 0, 0}}},
		"unconfirmed":            {[]Result{broken, {}}, [2]outcome{{codes.OK, 2, 2}, {codes.OK, 2, 2}}},
	} {
		runWithPool(t, func(t *testing.T, c *fakeCluster) {
			c.runProcesses("ab", 40, 20*time.Millisecond)
			c.withNodes(func(node *fakeNode) { node.results, c.payloads = test.results[len(test.results)-1:], nil })
			c.withNodes(func(node *fakeNode) { node.results = test.results }, c.getNode(primarySlot))
			var results [2]Result
			var requests sync.WaitGroup
			for index, service := range []string{"a", "b"} {
				requests.Go(func() { results[index], _ = c.deliverSmallRequest(service, 10*time.Second) })
			}
			requests.Wait()
			require.Len(t, c.payloads[0], 2*len(buildRequestData("a")), name)
			for index, service := range []string{"a", "b"} {
				actual := outcome{code: status.Code(results[index].Err), attemptCount: results[index].AttemptCount}
				if actual.code == codes.OK {
					actual.sentCount = strings.Count(strings.Join(c.payloads, ""), buildRequestData(service))
				}
				require.Equal(t, test.expected[index], actual, "%s, service %s", name, service)
				require.Zero(t, results[index].RejectedSpans, name)
			}
		})
	}
}

func TestTimeoutOfOneRequestDoesNotCancelItsGroup(t *testing.T) {
	runWithPool(t, func(t *testing.T, c *fakeCluster) {
		c.runProcesses("ab", 40, 20*time.Millisecond)
		c.withNodes(func(node *fakeNode) { node.latency, node.isOverloaded, c.payloads = 2*time.Second, true, nil })
		var requests sync.WaitGroup
		requests.Go(func() {
			result, latency := c.deliverSmallRequest("a", time.Second)
			assert.Equal(t, []any{codes.DeadlineExceeded, time.Second}, []any{status.Code(result.Err), latency})
		})
		time.Sleep(time.Millisecond)
		result, _ := c.deliverSmallRequest("b", 10*time.Second)
		requests.Wait()
		require.Equal(t, Acknowledged, result.Outcome)
		require.NotContains(t, c.payloads, buildRequestData("b"))
	})
}

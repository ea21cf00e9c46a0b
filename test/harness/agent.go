package harness

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/node/localcluster"
)

// Agent is a process of `flowdedup agent`. It has the methods of a Node that concern the process and its OTLP ports.
type Agent struct{ *Node }

// StartAgent runs an agent with flags, which must include --endpoint, and waits until it listens. It is killed when t
// ends, and its log is printed if t has failed.
func StartAgent(t testing.TB, flags ...string) *Agent {
	t.Helper()
	port := ReservePorts(t, 2)
	description := localcluster.Node{
		ID: "agent", OTLPGRPC: fmt.Sprint("127.0.0.1:", port), OTLPHTTP: fmt.Sprint("127.0.0.1:", port+1),
		LogFile: filepath.Join(t.TempDir(), "agent.log"),
	}
	description.API = description.OTLPHTTP
	description.Argv = append([]string{
		GetBinary(t), "agent", "--otlp-grpc=" + description.OTLPGRPC, "--otlp-http=" + description.OTLPHTTP,
		"--log-level=debug",
	}, flags...)
	agent := &Agent{newNode(t, description)}
	t.Cleanup(func() {
		agent.Kill()
		if t.Failed() {
			t.Logf("log of the agent at %s:\n%s", agent.OTLPGRPC, localcluster.ReadLogTail(agent.LogFile, 40))
		}
	})
	agent.Start()
	return agent
}

// Start runs the agent's argv, and waits until it listens.
func (a *Agent) Start() {
	a.t.Helper()
	a.Node.Start()
	WaitUntil(a.t, func(ctx context.Context) error {
		require.True(a.t, a.IsRunning(), "the agent has exited")
		if statusCode, reason := a.TryGet(ctx, "/healthz"); statusCode != http.StatusOK {
			return fmt.Errorf("the agent does not listen: %s", reason)
		}
		return nil
	})
}

// GetMetric returns the sum of the series of flowdedup_agent_NAME whose lines contain all of labels.
func (a *Agent) GetMetric(name string, labels ...string) float64 {
	return a.SumMetric("flowdedup_agent_"+name, labels...)
}

// SumMetric returns the sum of the series of name whose lines contain all of labels.
func (n *Node) SumMetric(name string, labels ...string) (sum float64) {
	_, metrics := n.TryGet(n.t.Context(), "/metrics")
	for line := range strings.Lines(metrics) {
		rest, isMatch := strings.CutPrefix(line, name)
		for _, label := range labels {
			isMatch = isMatch && strings.Contains(rest, label)
		}
		if isMatch && (rest[0] == ' ' || rest[0] == '{') {
			value, _ := strconv.ParseFloat(strings.TrimSpace(rest[strings.LastIndex(rest, " "):]), 64)
			sum += value
		}
	}
	return sum
}

// WaitForMetric waits until GetMetric returns expected.
func (a *Agent) WaitForMetric(expected float64, name string, labels ...string) {
	a.t.Helper()
	WaitUntil(a.t, func(context.Context) error {
		if actual := a.GetMetric(name, labels...); actual != expected {
			return fmt.Errorf("%s%v is %v, expected %v", name, labels, actual, expected)
		}
		return nil
	})
}

// Answer is the response to an OTLP/HTTP request.
type Answer struct {
	StatusCode int
	Header     http.Header
	Body       string
}

// PostJSON sends traces once as OTLP/JSON.
func (a *Agent) PostJSON(traces ptrace.Traces) Answer {
	a.t.Helper()
	body, err := new(ptrace.JSONMarshaler).MarshalTraces(traces)
	require.NoError(a.t, err)
	return a.PostBody(body, "application/json")
}

// PostBody sends one OTLP/HTTP request. A broken connection gives a StatusCode of zero.
func (n *Node) PostBody(body []byte, contentType string) Answer {
	request, _ := http.NewRequestWithContext( // The method and the URL are valid.
		n.t.Context(), http.MethodPost, "http://"+n.OTLPHTTP+"/v1/traces", bytes.NewReader(body))
	request.Header.Set("Content-Type", contentType)
	response, err := n.TryRequest(request)
	if err != nil {
		return Answer{Body: err.Error()}
	}
	defer response.Body.Close()
	return ReadAnswer(response)
}

// ReadAnswer reads response to its end.
func ReadAnswer(response *http.Response) Answer {
	content, _ := io.ReadAll(response.Body) // The status decides.
	return Answer{response.StatusCode, response.Header, string(content)}
}

// FindPrimary returns the node of cluster to which the agent sends its requests.
func (a *Agent) FindPrimary(cluster *Cluster) (primary *Node) {
	a.t.Helper()
	WaitUntil(a.t, func(context.Context) error {
		for _, primary = range cluster.Nodes {
			if a.GetMetric("connection", `role="primary"`, fmt.Sprintf("address=%q", primary.OTLPGRPC)) == 1 {
				return nil
			}
		}
		return errors.New("the agent has no primary connection")
	})
	return primary
}

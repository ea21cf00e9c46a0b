//go:build long

package test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

// waitForStatusText waits until `flowdedup status` matches pattern.
func waitForStatusText(t *testing.T, cluster *harness.Cluster, pattern string) {
	t.Helper()
	harness.WaitUntil(t, func(context.Context) error {
		result := harness.TryCommand(t, "status", "--api", cluster.GetLiveNode().API)
		if !regexp.MustCompile("(?s)" + pattern).MatchString(result.Stdout) {
			return fmt.Errorf("the status does not match %q:\n%s%s", pattern, result.Stdout, result.Stderr)
		}
		return nil
	})
}

func TestStatusNamesTheCommandThatRestoresAQuorum(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	waitForStatusText(t, cluster, "^OK: All promises hold")

	cluster.Nodes[2].Kill()
	waitForStatusText(t, cluster, "^DEGRADED: All promises hold.*Nodes that are down: "+string(cluster.Nodes[2].ID))
	require.NotZero(t, harness.TryCommand(t, "status", "--check", "--api", cluster.Nodes[0].API).ExitCode)

	cluster.Nodes[1].Kill()
	command := "flowdedup node declare-lost " + string(cluster.Nodes[1].ID) + " " + string(cluster.Nodes[2].ID)
	waitForStatusText(t, cluster, "^UNAVAILABLE: .*"+command)
	// After a restart the survivor cannot even join.
	cluster.Nodes[0].Kill()
	cluster.Nodes[0].Start()
	waitForStatusText(t, cluster, "^UNAVAILABLE: .*"+command)
	response := requestAPI(t, cluster.Nodes[0], http.MethodGet, "/api/v1/buckets", "", nil)
	require.Equal(t, http.StatusServiceUnavailable, response.statusCode)

	runInspection(t, cluster, strings.Fields(command)[1:]...)
	require.Len(t, runJSONInspection[[]api.Node](t, cluster, "node", "list"), 1)
	require.NotEmpty(t, runJSONInspection[[]api.Bucket](t, cluster, "buckets"))
}

func TestNodeCommandDrainsAndRemoves(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{NodeCount: 4})
	id := string(cluster.Nodes[3].ID)
	refused := harness.TryCommand(t, "node", "remove", id, "--api", cluster.Nodes[0].API)
	require.NotZero(t, refused.ExitCode)
	require.Contains(t, refused.Stderr, "drain")

	require.Contains(t, runInspection(t, cluster, "node", "drain", id), id+" is drained")
	require.Regexp(t, id+" +drained", runInspection(t, cluster, "node"))
	runInspection(t, cluster, "node", "remove", id)
	require.Len(t, runJSONInspection[[]api.Node](t, cluster, "node", "list"), 3)
}

func TestConcurrentNameRuleCommandsKeepEveryRule(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	var expected []model.NameRule
	var commands sync.WaitGroup
	exitCodes := make([]int, 12)
	for index := range exitCodes {
		rule := model.NameRule{Pattern: fmt.Sprint("pattern", index), Replacement: "name"}
		expected = append(expected, rule)
		commands.Go(func() {
			exitCodes[index] = harness.TryCommand(t, "config", "name-rule", "add", "--pattern", rule.Pattern,
				"--replacement", rule.Replacement, "--api", cluster.Nodes[index%3].API).ExitCode
		})
	}
	commands.Wait()
	require.Equal(t, make([]int, len(exitCodes)), exitCodes)
	config := getAPI[api.Config](t, cluster.Nodes[0], "/api/v1/config")
	require.ElementsMatch(t, expected, config.GetLatestIdentity().NameRules)
}

func TestConfigCommandChangesSettings(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Bucket: time.Hour})
	node := cluster.Nodes[0]
	require.Subset(t, getAPI[map[string]any](t, node, "/api/v1/config"),
		map[string]any{"window": "2s", "bucket": "1h0m0s", "lookback": "10s", "name_rules": []any{}})

	config := runJSONInspection[api.Config](t, cluster, "config", "set", "--retention=2d", "--yes", "--tag-keys", "")
	require.Equal(t, api.Duration(48*time.Hour), config.Retention)
	require.Equal(t, config.Retention, getAPI[api.Config](t, cluster.Nodes[2], "/api/v1/config").Retention)
	require.Equal(t, []string{}, config.GetLatestIdentity().TagKeys)

	runInspection(t, cluster, "config", "name-rule", "add", "--pattern", "a", "--replacement", "")
	runInspection(t, cluster, "config", "name-rule", "add", "--pattern", `\d+`, "--replacement", "N")
	config = runJSONInspection[api.Config](t, cluster, "config", "name-rule", "remove", "1")
	require.Equal(t, []model.NameRule{{Pattern: `\d+`, Replacement: "N"}}, config.GetLatestIdentity().NameRules)
	config = runJSONInspection[api.Config](t, cluster, "config", "name-rule", "remove", "1")
	require.Empty(t, config.GetLatestIdentity().NameRules)

	for body, expectedCause := range map[string]string{
		`{}`:                               "no setting",
		`{"window":"1s"}`:                  "window",
		`{"max_group_traces":0}`:           "must be positive",
		`{"retention":"soon"}`:             "soon",
		`{"name_rules":[{"pattern":"("}]}`: "name rule 1",
	} {
		response := requestAPI(t, node, http.MethodPatch, "/api/v1/config", body, nil)
		require.Equal(t, http.StatusBadRequest, response.statusCode, body)
		require.Contains(t, response.body, expectedCause)
	}
	crossSite := requestAPI(t, node, http.MethodPatch, "/api/v1/config", `{"retention":"1d"}`,
		http.Header{"Sec-Fetch-Site": {"cross-site"}})
	require.Equal(t, http.StatusForbidden, crossSite.statusCode)
	require.Regexp(t, "retention +48h", runInspection(t, cluster, "config"))
}

func TestMaxCountOfZeroSelectsNoFlow(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	bucket := cluster.WaitUntilSealed(cluster.Nodes[0].SendSpans(harness.Span{Trace: harness.NewTraceID(1), Name: "pay"}))
	arguments := []string{"flows", "--bucket", api.FormatTime(bucket.Start), "--max-count"}
	require.Contains(t, runInspection(t, cluster, append(arguments, "1")...), "pay")
	require.NotContains(t, runInspection(t, cluster, append(arguments, "0")...), "pay")
}

func TestNodeOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	node := harness.Start(t, harness.Options{}).Nodes[2]
	node.Stop()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	command := exec.CommandContext(t.Context(), node.Argv[0], node.Argv[1:]...)
	command.Stdout, command.Stderr = writer, writer
	require.NoError(t, errors.Join(command.Start(), writer.Close()))
	harness.WaitUntil(t, func(ctx context.Context) error {
		if statusCode, reason := node.TryGet(ctx, "/readyz"); statusCode != http.StatusOK {
			return errors.New(reason)
		}
		return nil
	})
	require.NoError(t, errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait()))
}

func TestCommandThatALeaderGetsWithoutAQuorumIsNotAppliedLater(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		before, err := c.Client.GetConfig(t.Context())
		require.NoError(t, err)
		c.StopNode(2)
		cutOffNode(c, 0)
		_, err = c.Client.ChangeConfig(t.Context(), api.ConfigChange{Retention: new(api.Duration(time.Hour))})
		require.Error(t, err)
		c.World.Heal()
		time.Sleep(20 * time.Second)
		after, err := c.Client.GetConfig(t.Context())
		require.NoError(t, err)
		require.Equal(t, before.Retention, after.Retention)
	})
}

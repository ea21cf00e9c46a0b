//go:build long

package test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

func TestConfigSetShowsWhatAShorterRetentionDeletes(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	node := cluster.Nodes[0]
	cluster.WaitUntilSealed(sendNamedFlow(node, 1))
	const refusal = "nothing was changed: standard input is not a terminal"
	requireCommandFailure(t, refusal, "config", "set", "--api", node.API, "--retention=1s")
	requireCommandFailure(t, refusal, "erase", "--api", node.API, "--trace", harness.NewTraceID(1).String())
	require.Equal(t, api.Duration(7*24*time.Hour), runJSONInspection[api.Config](t, cluster, "config").Retention)
	require.Empty(t, runJSONInspection[api.ErasureList](t, cluster, "erase", "status").Erasures)

	setRetention := func(retention string, flags ...string) string {
		result := harness.TryCommand(t, append([]string{"config", "set", "--api", node.API, "--retention", retention},
			flags...)...)
		require.Zero(t, result.ExitCode, result.Stderr)
		return result.Stderr
	}
	require.Empty(t, setRetention("30d"))
	require.Contains(t, setRetention("1d", "--yes"), "deletes no record now")
	require.Regexp(t, `permanently deletes the buckets from .* Records: up to 1\.`, setRetention("1s", "--yes"))
}

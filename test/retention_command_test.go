//go:build long

package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/test/harness"
)

func TestConfigSetShowsWhatAShorterRetentionDeletes(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	node := cluster.Nodes[0]
	cluster.WaitUntilSealed(sendNamedFlow(node, 1))
	setRetention := func(retention string) string {
		result := harness.TryCommand(t, "config", "set", "--api", node.API, "--retention", retention)
		require.Zero(t, result.ExitCode, result.Stderr)
		return result.Stderr
	}
	require.Empty(t, setRetention("30d"))
	require.Contains(t, setRetention("1d"), "deletes no record now")
	require.Regexp(t, `permanently deletes the buckets from .* Records: up to 1\.`, setRetention("1s"))
}

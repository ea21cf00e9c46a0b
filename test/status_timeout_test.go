//go:build long

package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/test/harness"
)

func TestStatusFailsWhileItsNodeHangs(t *testing.T) {
	t.Parallel()
	node := harness.Start(t, harness.Options{}).Nodes[0]
	node.Pause()
	result := harness.TryCommand(t, "status", "--api", node.API)
	node.Resume()
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "deadline exceeded")
}

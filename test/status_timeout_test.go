//go:build long

package test

import (
	"bufio"
	"os/exec"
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

func TestStatusWaitsForANodeThatStarts(t *testing.T) {
	t.Parallel()
	node := harness.Start(t, harness.Options{}).Nodes[0]
	node.Stop()
	command := exec.CommandContext(t.Context(), harness.GetBinary(t), "status", "--wait", "--api", node.API)
	messages, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	firstLine, err := bufio.NewReader(messages).ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, firstLine, "Waiting while the node's API port is closed")
	node.Start()
	require.NoError(t, command.Wait())
}

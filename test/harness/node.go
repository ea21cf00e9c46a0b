package harness

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/query/api"
)

// Node is one node of a Cluster.
type Node struct {
	localcluster.Node
	// Client calls this node's API.
	Client *api.Client
	// TLS is the client configuration for a node with credentials, and otherwise nil.
	TLS *tls.Config

	t          testing.TB
	process    *os.Process
	initialPID int
	isPaused   bool
}

func newNode(t testing.TB, description localcluster.Node) *Node {
	node := &Node{Node: description, Client: api.NewClient(description.API), t: t, initialPID: description.PID}
	if node.PID != 0 {
		node.process, _ = os.FindProcess(node.PID) // FindProcess cannot fail on Unix.
	}
	return node
}

// IsRunning reports whether the node's process exists.
func (n *Node) IsRunning() bool {
	return n.process != nil && n.process.Signal(syscall.Signal(0)) == nil
}

// Kill sends SIGKILL, if the node is running, and waits until it has exited.
func (n *Node) Kill() {
	n.t.Helper()
	n.endProcess(syscall.SIGKILL)
}

// Stop sends SIGTERM, if the node is running, and waits until it has exited.
func (n *Node) Stop() {
	n.t.Helper()
	n.endProcess(syscall.SIGTERM)
}

// Pause sends SIGSTOP.
func (n *Node) Pause() {
	n.t.Helper()
	require.NoError(n.t, n.process.Signal(syscall.SIGSTOP))
	n.isPaused = true
}

// Resume sends SIGCONT.
func (n *Node) Resume() {
	n.t.Helper()
	require.NoError(n.t, n.process.Signal(syscall.SIGCONT))
	n.isPaused = false
}

// Start runs the node's argv without waiting for readiness, which may need other nodes.
func (n *Node) Start() {
	n.t.Helper()
	require.False(n.t, n.IsRunning(), "%s is already running", n.ID)
	process, err := localcluster.StartProcess(n.Argv, n.LogFile)
	require.NoError(n.t, err)
	n.process, n.PID = process.Process, process.Pid
}

// WaitUntilReady waits until the node accepts spans.
func (n *Node) WaitUntilReady() {
	n.t.Helper()
	WaitUntil(n.t, func(ctx context.Context) error {
		require.True(n.t, n.IsRunning(), "%s has exited", n.ID)
		if statusCode, reason := n.TryGet(ctx, "/readyz"); statusCode != http.StatusOK {
			return fmt.Errorf("%s is not ready: %s", n.ID, reason)
		}
		return nil
	})
}

// Restart is Kill, Start and WaitUntilReady.
func (n *Node) Restart() {
	n.t.Helper()
	n.Kill()
	n.Start()
	n.WaitUntilReady()
}

// WipeDisk kills the node and deletes its data directory.
func (n *Node) WipeDisk() {
	n.t.Helper()
	n.Kill()
	require.NoError(n.t, os.RemoveAll(n.DataDirectory))
}

// TakeSnapshot copies the data directory and returns the path of the copy. A running node is paused
// meanwhile.
func (n *Node) TakeSnapshot() string {
	n.t.Helper()
	if n.IsRunning() && !n.isPaused {
		n.Pause()
		defer n.Resume()
	}
	var snapshot string
	// SIGSTOP is asynchronous, so the node may still delete a file during the first attempt.
	WaitUntil(n.t, func(context.Context) error {
		snapshot = n.t.TempDir()
		return os.CopyFS(snapshot, os.DirFS(n.DataDirectory))
	})
	return snapshot
}

// RestoreSnapshot kills the node and rolls its data directory back to snapshot.
func (n *Node) RestoreSnapshot(snapshot string) {
	n.t.Helper()
	n.WipeDisk()
	require.NoError(n.t, os.CopyFS(n.DataDirectory, os.DirFS(snapshot)))
}

func (n *Node) endProcess(signal syscall.Signal) {
	n.t.Helper()
	if !n.IsRunning() {
		return
	}
	// Signal fails only if the process has already exited.
	_ = n.process.Signal(signal)
	_ = n.process.Signal(syscall.SIGCONT)
	n.isPaused = false
	WaitUntil(n.t, func(context.Context) error {
		if n.IsRunning() {
			return fmt.Errorf("%s is still running after signal %q", n.ID, signal)
		}
		return nil
	})
}

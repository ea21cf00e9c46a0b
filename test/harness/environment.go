// Package harness runs the flowdedup binary for black-box tests.
//
// A test calls t.Parallel and then Start. Methods fail the test instead of returning an error, so
// they must be called on the test's goroutine, except for those whose names start with Try.
package harness

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

const (
	// Timeout bounds every wait. It exceeds the two-minute deadline for sealing a bucket.
	Timeout      = 150 * time.Second
	pollInterval = 100 * time.Millisecond

	// Ports stay below the kernel's ephemeral range, so that no outgoing connection takes the port of
	// a node while it is stopped.
	firstPort     = 19100
	lastPort      = 32767
	portBlockSize = 100

	// A test mostly waits for windows to close, so a core can serve several clusters.
	clustersPerCore = 3
	maxClusterCount = 16
)

// environment is shared by the tests of one test binary. RunTests sets it.
var environment struct {
	buildBinary  func() (string, error)
	clusterSlots *semaphore.Weighted
}

// RunTests runs the tests of m and returns the exit code. TestMain must call it.
func RunTests(m *testing.M) int {
	directory, err := os.MkdirTemp("", "flowdedup-binary-")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	defer os.RemoveAll(directory)
	environment.buildBinary = sync.OnceValues(func() (string, error) {
		binary := filepath.Join(directory, "flowdedup")
		command := exec.CommandContext(context.Background(), "go", "build", "-o", binary, "flowdedup/cmd/flowdedup")
		if output, err := command.CombinedOutput(); err != nil {
			return "", fmt.Errorf("go build: %w\n%s", err, output)
		}
		return binary, nil
	})
	slotCount := min(clustersPerCore*runtime.GOMAXPROCS(0), maxClusterCount)
	environment.clusterSlots = semaphore.NewWeighted(int64(slotCount))
	// m.Run parses the command line afterwards, so an explicit -parallel takes precedence.
	_ = flag.Set("test.parallel", strconv.Itoa(slotCount))
	return m.Run()
}

// GetBinary returns the path of the flowdedup binary, which it builds on first use.
func GetBinary(t testing.TB) string {
	t.Helper()
	binary, err := environment.buildBinary()
	require.NoError(t, err)
	return binary
}

// CommandResult is the outcome of a flowdedup command.
type CommandResult struct {
	Stdout, Stderr string
	// ExitCode is -1 if the command did not start or was killed.
	ExitCode int
}

// TryCommand runs flowdedup with arguments until it exits.
func TryCommand(t testing.TB, arguments ...string) CommandResult {
	t.Helper()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(t.Context(), GetBinary(t), arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); command.ProcessState == nil {
		stderr.WriteString(err.Error())
	}
	return CommandResult{Stdout: stdout.String(), Stderr: stderr.String(), ExitCode: command.ProcessState.ExitCode()}
}

// RunCommand runs flowdedup with arguments, requires exit code 0, and returns the standard output.
func RunCommand(t testing.TB, arguments ...string) string {
	t.Helper()
	result := TryCommand(t, arguments...)
	require.Zero(t, result.ExitCode, "flowdedup %v\n%s\n%s", arguments, result.Stdout, result.Stderr)
	return result.Stdout
}

// WaitUntil polls check until it returns nil. After Timeout it fails the test with the last error.
func WaitUntil(t testing.TB, check func(context.Context) error) {
	t.Helper()
	deadline := time.Now().Add(Timeout)
	for {
		ctx, cancel := context.WithTimeout(t.Context(), Timeout/2)
		err := check(ctx)
		cancel()
		if err == nil || time.Now().After(deadline) {
			require.NoError(t, err, "condition not met within %s", Timeout)
			return
		}
		time.Sleep(pollInterval)
	}
}

// ReservePorts returns the first of count consecutive free loopback ports. A listener on the port
// before them excludes other tests, in any process, until t ends. count is below 100.
func ReservePorts(t testing.TB, count int) int {
	t.Helper()
	require.Less(t, count, portBlockSize)
	for _, block := range rand.Perm((lastPort - firstPort) / portBlockSize) {
		lockPort := firstPort + block*portBlockSize
		lock, err := listenOnPort(t, lockPort)
		if err != nil {
			continue
		}
		t.Cleanup(func() { _ = lock.Close() })
		if arePortsFree(t, lockPort+1, count) {
			return lockPort + 1
		}
	}
	t.Fatalf("no %d consecutive ports are free between %d and %d", count, firstPort, lastPort)
	return 0
}

func arePortsFree(t testing.TB, first, count int) bool {
	for port := first; port < first+count; port++ {
		listener, err := listenOnPort(t, port)
		if err != nil {
			return false
		}
		_ = listener.Close()
	}
	return true
}

func listenOnPort(t testing.TB, port int) (net.Listener, error) {
	return new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:"+strconv.Itoa(port))
}

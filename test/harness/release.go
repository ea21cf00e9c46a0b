package harness

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// previousRelease is the commit from which a cluster can be upgraded one node at a time.
const previousRelease = "6669f42"

// BuildPreviousRelease returns the path of the previous release's binary. It skips t if the Git history lacks that
// commit, as in a source archive or a shallow clone.
func BuildPreviousRelease(t testing.TB) string {
	t.Helper()
	if err := exec.CommandContext(t.Context(), "git", "cat-file", "-e", previousRelease+"^{commit}").Run(); err != nil {
		t.Skipf("commit %s is not available: %v", previousRelease, err)
	}
	directory := t.TempDir()
	// With -trimpath, the build cache does not depend on directory.
	const script = `git -C "$(git rev-parse --show-toplevel)" archive "$1" go.mod go.sum cmd internal | tar -xC "$2"
		go build -C "$2" -trimpath -buildvcs=false -o flowdedup ./cmd/flowdedup`
	command := exec.CommandContext(t.Context(), "sh", "-euc", script, "sh", previousRelease, directory)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return filepath.Join(directory, "flowdedup")
}

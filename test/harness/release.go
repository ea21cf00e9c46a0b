package harness

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

// Release is an earlier version from which a cluster can be upgraded.
type Release struct {
	Commit        string
	FormatVersion model.FormatVersion
}

// The releases from which a cluster can be upgraded one node at a time.
var (
	Version5Release = Release{"43a59d3", model.FormatVersion5}
	PreviousRelease = Release{"b00fde79", model.FormatVersion6}
	RollingReleases = []Release{Version5Release, PreviousRelease}
)

// Releases lists the releases whose data directories this build opens, oldest first.
var Releases = append([]Release{{"6669f42", model.FormatVersion3}, {"9eec188", model.FormatVersion4}},
	RollingReleases...)

// BuildBinary returns the path of the release's binary. It skips t if the Git history lacks the commit, as in a source
// archive or a shallow clone.
func (r Release) BuildBinary(t testing.TB) string {
	t.Helper()
	if err := exec.CommandContext(t.Context(), "git", "cat-file", "-e", r.Commit+"^{commit}").Run(); err != nil {
		t.Skipf("commit %s is not available: %v", r.Commit, err)
	}
	directory := t.TempDir()
	// With -trimpath, the build cache does not depend on directory.
	const script = `git -C "$(git rev-parse --show-toplevel)" archive "$1" go.mod go.sum cmd internal | tar -xC "$2"
		go build -C "$2" -trimpath -buildvcs=false -o flowdedup ./cmd/flowdedup`
	command := exec.CommandContext(t.Context(), "sh", "-euc", script, "sh", r.Commit, directory)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return filepath.Join(directory, "flowdedup")
}

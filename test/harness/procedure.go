package harness

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Procedure is the `sh` code blocks of one section of a Markdown page, which a test runs as they are written.
type Procedure struct {
	// Directory is the working directory of the commands.
	Directory string
	t         testing.TB
	blocks    []string
}

// ReadProcedure returns the procedure below heading in the file at path. t fails unless it runs every block.
func ReadProcedure(t testing.TB, path, heading string) *Procedure {
	t.Helper()
	page, err := os.ReadFile(path)
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(page), "# "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n##")
	procedure := &Procedure{Directory: t.TempDir(), t: t}
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
		procedure.blocks = append(procedure.blocks, match[1])
	}
	t.Cleanup(func() { require.Empty(t, procedure.blocks, "untested commands below %q", heading) })
	return procedure
}

// RunNextBlock runs the next block with flowdedup in PATH and the given NAME=value variables. It requires that
// every command succeeds, and returns the output.
func (p *Procedure) RunNextBlock(variables ...string) string {
	p.t.Helper()
	require.NotEmpty(p.t, p.blocks)
	variables = append(variables, "PATH="+filepath.Dir(GetBinary(p.t))+":"+os.Getenv("PATH"))
	ctx, cancel := context.WithTimeout(p.t.Context(), Timeout)
	defer cancel()
	command := exec.CommandContext(ctx, "sh", "-euc", p.blocks[0])
	command.Dir, command.WaitDelay = p.Directory, time.Second
	command.Env = append(command.Environ(), variables...)
	output, err := command.CombinedOutput()
	require.NoError(p.t, err, "%s\n%s", p.blocks[0], output)
	p.blocks = p.blocks[1:]
	return string(output)
}

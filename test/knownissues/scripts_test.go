//go:build knownissues

package knownissues

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"flowdedup/test/harness"
)

const (
	scriptTimeout = 15 * time.Minute
)

var (
	scriptConcurrency = flag.Int("script-concurrency", max(2, runtime.GOMAXPROCS(0)*2/3),
		"the number of scripts that run at once")
	collectorBinary = flag.String("collector", "", "the absolute path of a built test/interop/tools/collector")
)

func TestMain(m *testing.M) { os.Exit(harness.RunTests(m)) }

func TestScripts(t *testing.T) {
	if runtime.GOOS != "linux" || os.Geteuid() != 0 {
		t.Skip("the scripts need root on Linux, for namespaces, packet filters and FUSE mounts")
	}
	rows := slices.DeleteFunc(readTable(t), row.isGoTest)
	slices.SortStableFunc(rows, func(a, b row) int { return b.durationSeconds - a.durationSeconds })
	environment := prepareEnvironment(t)

	// t.Parallel would not keep the order.
	var scripts errgroup.Group
	scripts.SetLimit(max(1, *scriptConcurrency))
	for _, row := range rows {
		// A subtest's own directory would put its name into the logs that scripts search.
		directory := t.TempDir()
		scripts.Go(func() error {
			t.Run(row.name, func(t *testing.T) { runScript(t, row, directory, environment) })
			return os.RemoveAll(directory)
		})
	}
	require.NoError(t, scripts.Wait())
}

// prepareEnvironment builds the programs that the scripts run, and returns the scripts' environment variables.
func prepareEnvironment(t *testing.T) []string {
	t.Helper()
	t.Setenv("CGO_ENABLED", "0")
	root, err := filepath.Abs(repositoryRoot)
	require.NoError(t, err)
	collector := *collectorBinary
	if collector == "" {
		collector = filepath.Join(t.TempDir(), "otelcol")
		runProgram(t, root+"/test/interop/tools", "go", "build", "-o", collector, "./collector")
	}
	// The scripts have no network, so they install the JavaScript SDK from npm's cache, which this fills.
	packageDirectory := t.TempDir()
	runProgram(t, root+"/test/interop/js", "cp", "package.json", "package-lock.json", packageDirectory)
	runProgram(t, packageDirectory, "npm", "ci", "--ignore-scripts", "--no-audit", "--no-fund")
	return append(os.Environ(),
		"FLOWDEDUP="+harness.GetBinary(t),
		"FLOWDEDUP_SOURCE="+root,
		"OTELCOL="+collector,
		"BASE_PORT=24000",
		"PYTHONPATH="+root+"/test/knownissues/testdata/lib",
		"PYTHONDONTWRITEBYTECODE=1",
		"PYTHONUNBUFFERED=1",
		"npm_config_offline=true",
	)
}

func runProgram(t *testing.T, directory string, argv ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%v\n%s", argv, output)
}

// runScript runs the row's script in new network, mount and PID namespaces, so that none of its processes outlives it.
func runScript(t *testing.T, row row, temporaryDirectory string, environment []string) {
	path, err := filepath.Abs(getScriptPath(row.name))
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	// unshare and ip also exit 1 on an error, so the shell reports the script's exit code 1 as bugExitCode.
	const shellCommand = `ip link set lo up || exit 2; python3 "$0"; code=$?; exit $((code == 1 ? 101 : code))`
	const bugExitCode = 101
	command := exec.CommandContext(ctx, "unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child",
		"bash", "-c", shellCommand, path)
	command.Dir = temporaryDirectory
	command.Env = append(slices.Clip(environment), "TMPDIR="+temporaryDirectory)
	command.WaitDelay = 10 * time.Second
	output, err := command.CombinedOutput()
	require.NotNil(t, command.ProcessState, "starting unshare: %v", err)

	exitCode := command.ProcessState.ExitCode()
	require.NotEqual(t, 1, exitCode, "creating the namespaces: %s", output)
	if exitCode == bugExitCode {
		exitCode = 1
	}
	actual := classifyExit(exitCode, output)
	t.Logf("%s (exit code %d, timed out: %t, expectation: %s)\n%s",
		actual, exitCode, ctx.Err() != nil, row.expectation, output)
	require.NoError(t, row.checkOutcome(actual))
}

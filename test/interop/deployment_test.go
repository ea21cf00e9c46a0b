//go:build interop

package interop

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v4"

	"flowdedup/internal/node/localcluster"
	"flowdedup/test/harness"
)

const repositoryRoot = "../.."

func TestAlertRules(t *testing.T) {
	t.Parallel()
	runProgram(t, repositoryRoot, nil, "promtool", "test", "rules", "deploy/prometheus/alerts_test.yaml",
		"deploy/prometheus/traffic_alerts_test.yaml")
}

func TestDashboardQueriesParse(t *testing.T) {
	t.Parallel()
	content, err := os.ReadFile(repositoryRoot + "/deploy/grafana/dashboard.json")
	require.NoError(t, err)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal(content, &dashboard))
	require.NotEmpty(t, dashboard.Panels)
	rules := []byte("groups:\n- name: dashboard\n  rules:\n")
	for panelIndex, panel := range dashboard.Panels {
		for index, target := range panel.Targets {
			rules = fmt.Appendf(rules, "  - {record: query_%d_%d, expr: %q}\n",
				panelIndex, index, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	runProgram(t, "", nil, "promtool", "check", "rules", writeTemporaryFile(t, rules))
}

func writeTemporaryFile(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

// requireValidOptions requires that serve accepts arguments, and fails only on an empty credential directory.
func requireValidOptions(t *testing.T, arguments ...string) {
	directory := t.TempDir()
	result := harness.TryCommand(t, append([]string{"serve", "--credentials", directory}, arguments...)...)
	require.Contains(t, result.Stderr, directory+"/clients.yaml: no such file")
}

func TestSystemdConfiguration(t *testing.T) {
	t.Parallel()
	requireValidOptions(t, "--config", repositoryRoot+"/deploy/systemd/config.yaml")
}

func TestHelmChart(t *testing.T) {
	t.Parallel()
	const chart = repositoryRoot + "/deploy/helm/flowdedup"
	const values = "--set=image=flowdedup:1,credentialsSecret=secret,adminSecret=admin," +
		"trafficScrape.enabled=true,trafficScrape.credentialsSecret=read," +
		"archive.url=s3://traces/prefix,archive.credentialsSecret=s3-keys"
	runProgram(t, "", nil, "helm", "lint", "--strict", chart, values)
	runProgram(t, "", nil, "helm", "lint", "--strict", chart, "--set=image=flowdedup:1,insecure=true")
	output, err := exec.Command("helm", "template", chart, "--set=image=flowdedup:1").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "credentialsSecret is required")

	renderTemplate := func(name string) []byte {
		output, err := exec.Command("helm", "template", chart, values, "--set-json=config.max-group-traces=5000000",
			"--show-only=templates/"+name).Output()
		require.NoError(t, err)
		return output
	}
	var configMap struct{ Data map[string]string }
	require.NoError(t, yaml.Unmarshal(renderTemplate("configmap.yaml"), &configMap))
	require.Contains(t, configMap.Data["config.yaml"], "archive-url: s3://traces/prefix")
	flags := regexp.MustCompile(`--\w\S+`).FindAllString(string(renderTemplate("statefulset.yaml")), -1)
	require.Contains(t, flags[0], "--config=")
	flags[0] = "--config=" + writeTemporaryFile(t, []byte(configMap.Data["config.yaml"]))
	requireValidOptions(t, append(flags, "--archive-url=file://"+t.TempDir())...)
	for _, expected := range []string{"path: /rolloutz", "FLOWDEDUP_SERVE_ZONE", "topologySpreadConstraints", "s3-keys"} {
		require.Contains(t, string(renderTemplate("statefulset.yaml")), expected)
	}

	require.Contains(t, string(renderTemplate("traffic-scrape.yaml")), "metricsPath: /metrics/traffic")

	flags = regexp.MustCompile(`--\w\S+`).FindAllString(string(renderTemplate("init-job.yaml")), -1)
	require.Contains(t, flags, "--if-not-exists")
	result := harness.TryCommand(t, append([]string{"init"}, flags...)...)
	require.Contains(t, result.Stderr, "/etc/flowdedup/credentials") // The flags are valid, and the directory is missing.
	output, err = exec.Command("helm", "template", chart, "--is-upgrade", values).Output()
	require.NoError(t, err)
	require.NotContains(t, string(output), "kind: Job")
}

// requireWorkingDemo runs the demo of binary in an empty directory until it has stored a flow.
func requireWorkingDemo(t *testing.T, binary string) {
	directory := t.TempDir()
	logFile := filepath.Join(directory, "up.log")
	process, err := localcluster.StartProcess([]string{
		"/bin/sh", "-c", `cd "$0" && exec "$@"`, directory,
		binary, "up", "--demo", fmt.Sprint("--base-port=", harness.ReservePorts(t, 12)),
	}, logFile)
	require.NoError(t, err)
	defer func() { require.NoError(t, process.Stop()) }()
	harness.WaitUntil(t, func(context.Context) error {
		if output := localcluster.ReadLogTail(logFile, 5); !strings.Contains(output, "of traces dropped") {
			return fmt.Errorf("the demo shows no reduction:\n%s", output)
		}
		return nil
	})
}

func TestGoInstallFromClone(t *testing.T) {
	t.Parallel()
	root, err := filepath.Abs(repositoryRoot)
	require.NoError(t, err)
	clone, destination := t.TempDir(), t.TempDir()
	runProgram(t, "", nil, "git", "clone", "file://"+root, clone)
	runProgram(t, clone, []string{"GOBIN=" + destination}, "go", "install", "./cmd/flowdedup")
	require.NoError(t, os.RemoveAll(clone))
	requireWorkingDemo(t, filepath.Join(destination, "flowdedup"))
}

func TestReleaseArchive(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runProgram(t, repositoryRoot, nil, "scripts/build-release", directory, runtime.GOOS+"/"+runtime.GOARCH)
	runProgram(t, directory, nil, "sh", "-c", "sha256sum -c SHA256SUMS && tar -xzf *.tar.gz --strip-components=1")
	require.FileExists(t, filepath.Join(directory, "licenses/go.etcd.io/raft/v3/LICENSE"))
	requireWorkingDemo(t, filepath.Join(directory, "flowdedup"))
}

func TestProfileProcedure(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	procedure := harness.ReadProcedure(t, repositoryRoot+"/docs/operations.md", "Logs and profiles")
	procedure.Directory = filepath.Dir(cluster.EnableTLS())
	procedure.RunNextBlock("FLOWDEDUP_API=" + cluster.Nodes[0].API)
	runProgram(t, procedure.Directory, nil, "gzip", "--test", "cpu.pprof")
}

//go:build simulation

package simulation

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

var buildDirectory = flag.String("build-directory", "", "directory that keeps the simulators; default: a temporary one")

// All tests share these builds. Each returns the path of its binary.
var (
	getSmallLimitsBinary = sync.OnceValues(func() (string, error) { return buildBinary("even", listSmallLimits()) })
	getPlainBinary       = sync.OnceValues(func() (string, error) { return buildBinary("odd", nil) })
	// getOverloadBinary has no small limits, which would change the cost of storing.
	getOverloadBinary = sync.OnceValues(func() (string, error) {
		return buildBinary("overload", []substitution{
			// A context cannot have 900 children here.
			replaceText("internal/testkit/loadgen/generator.go",
				"context.WithTimeout(ctx, ", "context.WithTimeout(context.WithoutCancel(ctx), "),
			// The simulated cores are that much slower than real ones.
			setConstant("cluster/control/pacing.go", "minSpanRate", 50),
		})
	})
	// buildMutex lets a build reuse the packages that the previous one has compiled.
	buildMutex sync.Mutex
)

func TestMain(m *testing.M) {
	flag.Parse()
	if *buildDirectory == "" {
		directory, err := os.MkdirTemp("", "flowdedup-simulation-")
		if err != nil {
			log.Fatal(err)
		}
		defer os.RemoveAll(directory)
		*buildDirectory = directory
	}
	m.Run()
}

// simulator is a build of the simulator with its arguments.
type simulator struct {
	// binaries holds the paths for even seeds, with small limits, and for odd seeds.
	binaries   [2]string
	nodeCount  int
	faults     string
	plantedBug string
}

// getSimulator returns the simulator for the schedule faults, or for "mixed" if that is empty.
func getSimulator(t *testing.T, faults string) simulator {
	t.Helper()
	builds := []func() (string, error){getSmallLimitsBinary, getPlainBinary}
	if slices.Contains([]string{"overload", "slow-machine", "busy-failover"}, faults) {
		builds = []func() (string, error){getOverloadBinary, getOverloadBinary}
	}
	program := simulator{faults: cmp.Or(faults, "mixed")}
	for index, build := range builds {
		binary, err := build()
		require.NoError(t, err)
		program.binaries[index] = binary
	}
	return program
}

// overlay maps the path of a source file to its content in a build.
type overlay map[string]string

func buildBinary(name string, substitutions []substitution) (string, error) {
	buildMutex.Lock()
	defer buildMutex.Unlock()
	directories, err := runGo("list", "-f", "{{.Dir}}", "runtime", ".")
	if err != nil {
		return "", err
	}
	runtimeDirectory, packageDirectory, _ := strings.Cut(directories, "\n")
	moduleDirectory := filepath.Join(packageDirectory, "../..")
	runtimeSource, err := os.ReadFile("testdata/runtime_simulation.go")
	if err != nil {
		return "", err
	}
	files, bugs := overlay{runtimeDirectory + "/simulation.go": string(runtimeSource)}, listPlantedSubstitutions()
	for _, bug := range bugs {
		directory := filepath.Join(moduleDirectory, filepath.Dir(bug.path))
		files[directory+"/planted_bugs.go"] = "package " + filepath.Base(directory) + plantingSource
	}
	changes := slices.Concat(listRuntimeSubstitutions(runtimeDirectory), listWorkHooks(), substitutions, bugs)
	for _, change := range changes {
		if !filepath.IsAbs(change.path) {
			change.path = filepath.Join(moduleDirectory, change.path)
		}
		if err := files.applySubstitution(change); err != nil {
			return "", err
		}
	}
	binary := filepath.Join(*buildDirectory, "simulator-"+name)
	if err := files.writeFiles(binary + "-overlay"); err != nil {
		return "", err
	}
	_, err = runGo("build", "-tags=simulation,faketime", "-buildvcs=false", "-ldflags=-w",
		"-overlay", binary+"-overlay/overlay.json", "-o", binary, "./simulator")
	return binary, err
}

func (o overlay) applySubstitution(change substitution) error {
	if o[change.path] == "" {
		content, err := os.ReadFile(change.path)
		if err != nil {
			return err
		}
		o[change.path] = string(content)
	}
	source := o[change.path]
	matches := change.pattern.FindAllString(source, -1)
	if len(matches) != 1 {
		return fmt.Errorf("%q has %d matches in %s, expected 1: adapt the substitution to the changed source",
			change.pattern, len(matches), change.path)
	}
	replacement := strings.Replace(change.replacement, wholeMatch, matches[0], 1)
	o[change.path] = change.pattern.ReplaceAllLiteralString(source, replacement)
	return nil
}

// writeFiles writes the sources, and overlay.json for go build, into directory.
func (o overlay) writeFiles(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	replacements := map[string]string{}
	for path, source := range o {
		replacements[path] = filepath.Join(directory, strconv.Itoa(len(replacements)))
		if err := os.WriteFile(replacements[path], []byte(source), 0o600); err != nil {
			return err
		}
	}
	description, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, "overlay.json"), description, 0o600)
}

func runGo(arguments ...string) (string, error) {
	var stderr strings.Builder
	command := exec.Command("go", arguments...)
	command.Env, command.Stderr = append(os.Environ(), "CGO_ENABLED=0"), &stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("go %v: %w\n%s", arguments, err, &stderr)
	}
	return strings.TrimSpace(string(output)), nil
}

//go:build interop

package interop

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/test/harness"
	"flowdedup/test/knownissues"
)

// markupName would run a script or change the layout if any view parsed it as HTML.
const markupName = `<img src=x onerror="document.title='injected'"></td></table><script>alert(1)</script>"'&amp;#?/`

var installBrowserPackages = sync.OnceValue(func() error {
	command := exec.Command("npm", "ci", "--ignore-scripts", "--no-audit")
	command.Dir = "browser"
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
})

// findChromium returns the program from PATH or $CHROMIUM, or skips t.
func findChromium(t *testing.T) string {
	chromium, err := exec.LookPath(cmp.Or(os.Getenv("CHROMIUM"), "chromium"))
	if err != nil {
		t.Skipf("Chromium is not installed: %v", err)
	}
	return chromium
}

func listScriptVariables(chromium string, cluster *harness.Cluster) []string {
	return []string{
		"CHROMIUM=" + chromium, "PAGE_URL=http://" + cluster.Nodes[1].API + "/", "MARKUP_NAME=" + markupName,
		"OTLP_URL=http://" + cluster.Nodes[0].OTLPHTTP + "/v1/traces", fmt.Sprint("NODE_PID=", cluster.Nodes[1].PID),
		fmt.Sprintf("OTHER_NODE_PIDS=%d %d", cluster.Nodes[0].PID, cluster.Nodes[2].PID),
		fmt.Sprint("BUCKET_MILLISECONDS=", cluster.Bucket.Milliseconds()),
		fmt.Sprint("RECOGNITION_MILLISECONDS=", (cluster.Window + cluster.Lookback).Milliseconds()),
	}
}

func TestWebPageHasNoneOfItsKnownBugs(t *testing.T) {
	t.Parallel()
	require.NoError(t, installBrowserPackages())
	chromium := findChromium(t)
	cluster := harness.Start(t, harness.Options{Window: 20 * time.Second, Bucket: time.Hour, Lookback: 5 * time.Minute})
	output := runProgram(t, "browser", listScriptVariables(chromium, cluster), "node", "open_bugs.js")
	var failure error
	if strings.Contains(output, "shown: ") {
		failure = errors.New(output)
	}
	knownissues.ExpectFailure(t, failure)
}

// TestWebPage drives Chromium. Set $SCREENSHOT_DIRECTORY to keep a picture of each view.
func TestWebPage(t *testing.T) {
	t.Parallel()
	require.NoError(t, installBrowserPackages())
	runProgram(t, "browser", nil, "node_modules/.bin/tsc", "--project", "../../../internal/query/ui")
	chromium := findChromium(t)
	runScript := func(t *testing.T, cluster *harness.Cluster, script string) {
		runProgram(t, "browser", listScriptVariables(chromium, cluster), "node", script)
	}
	t.Run("demo", func(t *testing.T) {
		t.Parallel()
		runScript(t, harness.Start(t, harness.Options{Flags: []string{"--demo"}}), "demo.js")
	})
	t.Run("default bucket", func(t *testing.T) {
		t.Parallel()
		cluster := harness.Start(t, harness.Options{Bucket: 10 * time.Minute, Lookback: 5 * time.Minute})
		// The script needs one bucket to stay open for up to this time.
		const scriptDuration = 2 * time.Minute
		if time.Since(cluster.GetBucketStart(time.Now())) > cluster.Bucket-scriptDuration {
			cluster.WaitForNextBucket()
		}
		runScript(t, cluster, "default_bucket.js")
	})
	t.Run("incident", func(t *testing.T) {
		t.Parallel()
		runScript(t, harness.Start(t, harness.Options{Lookback: 5 * time.Minute}), "incident.js")
	})
	t.Run("navigation", func(t *testing.T) {
		t.Parallel()
		runScript(t, harness.Start(t, harness.Options{Lookback: 5 * time.Minute}), "navigation.js")
	})
	t.Run("traffic", func(t *testing.T) {
		t.Parallel()
		runScript(t, harness.Start(t, harness.Options{}), "traffic.js")
	})
	t.Run("subsets", func(t *testing.T) {
		t.Parallel()
		runScript(t, harness.Start(t, harness.Options{}), "subsets.js")
	})
	t.Run("late spans", func(t *testing.T) {
		t.Parallel()
		options := harness.Options{Window: time.Second, Bucket: 2 * time.Second, Lookback: 5 * time.Minute}
		runScript(t, harness.Start(t, options), "late.js")
	})
	for name, window := range map[string]time.Duration{"recovery": 10 * time.Second, "keep": 2 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.Start(t, harness.Options{Window: window, Bucket: time.Hour, Lookback: 5 * time.Minute})
			if time.Since(cluster.GetBucketStart(time.Now())) > cluster.Bucket-time.Minute {
				cluster.WaitForNextBucket()
			}
			runScript(t, cluster, name+".js")
		})
	}
	t.Run("further windows", func(t *testing.T) {
		t.Parallel()
		runScript(t, harness.Start(t, harness.Options{}), "windows.js")
	})
	t.Run("current values", func(t *testing.T) {
		t.Parallel()
		runScript(t, harness.Start(t, harness.Options{Bucket: 30 * time.Second}), "current_values.js")
	})
	t.Run("token", func(t *testing.T) {
		t.Parallel()
		cluster := harness.Start(t, harness.Options{})
		token, err := os.ReadFile(cluster.EnableTLS() + "/read/token")
		require.NoError(t, err)
		cluster.WaitUntilSealed(cluster.Nodes[0].SendSpans(harness.Span{Trace: harness.NewTraceID(1), Name: "protected"}))
		runProgram(t, "browser", []string{
			"CHROMIUM=" + chromium, "PAGE_URL=https://" + cluster.Nodes[1].API + "/", "TOKEN=" + string(token),
		}, "node", "token.js")
	})
	t.Run("unusual traces", func(t *testing.T) {
		t.Parallel()
		cluster := harness.Start(t, harness.Options{Lookback: 5 * time.Minute})
		sendUnusualTraces(cluster)
		runScript(t, cluster, "unusual.js")
	})
}

// sendUnusualTraces sends traces 1 and 2, which have markupName in every text and a late span, trace 3, which has
// a parent cycle, an orphan and a shared span ID, trace 4, a chain of 20,000 spans, and 150 further flows.
func sendUnusualTraces(cluster *harness.Cluster) {
	id := harness.NewTraceID
	spans := []harness.Span{
		{Trace: id(3), ID: 1, Parent: 2, Name: "cycle"}, {Trace: id(3), ID: 2, Parent: 1, Name: "cycle"},
		{Trace: id(3), ID: 3, Parent: 9, Name: "orphan"}, {Trace: id(3), ID: 3, Parent: 9, Name: "shared"},
	}
	for number := 1; number <= 2; number++ {
		spans = append(spans, harness.Span{Trace: id(number), Service: markupName, Name: markupName}, harness.Span{
			Trace: id(number), ID: 2, Parent: 1, Service: markupName, Name: fmt.Sprint(markupName, number), IsError: true,
			Attributes: map[string]any{"error.type": markupName, markupName: []any{markupName}},
			Links:      []model.TraceID{id(3)},
		})
	}
	for parent := range uint64(20_000) {
		spans = append(spans, harness.Span{Trace: id(4), ID: parent + 1, Parent: parent, Name: "chain"})
	}
	spans[len(spans)-1].Name = "deepest"
	for number := range 150 {
		spans = append(spans, harness.Span{Trace: id(10 + number), Service: fmt.Sprint("service-", number)})
	}
	cluster.WaitUntilSealed(cluster.Nodes[0].SendSpans(spans...))
	cluster.WaitUntilSealed(cluster.Nodes[0].SendSpans(harness.Span{Trace: id(1), ID: 3, Service: markupName}))
}

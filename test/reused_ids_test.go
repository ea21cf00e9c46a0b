//go:build long

package test

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

func TestEveryRouteFindsTheStoredArchivedAndRecentWindowsOfAnID(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	c := harness.Start(t, harness.Options{Lookback: archiveLookback, Flags: []string{"--archive-url=file://" + directory}})
	node, id := c.Nodes[0], harness.NewTraceID(1)
	var starts []time.Time
	for number := range 3 {
		c.WaitForNextBucket()
		name := fmt.Sprint("job ", number)
		if number == 1 { // Traces that open before the next one make it a repeat.
			node.SendSpans(harness.Span{Trace: harness.NewTraceID(2), Name: name})
			c.WaitUntilTime(time.Now().Add(2 * time.Second))
		}
		starts = append(starts, node.SendSpans(harness.Span{Trace: id, Name: name}))
		c.WaitUntilTime(starts[number].Add(c.Window))
		late := node.SendSpans(harness.Span{Trace: id, ID: 2, Parent: 1, Name: "late " + name})
		if number < 2 {
			waitForRelease(t, c, late)
		}
	}
	explanation := runJSONInspection[api.Explanation](t, c, "explain", id.String())
	require.Len(t, explanation.Windows, len(starts))
	for number, start := range starts {
		require.True(t, explanation.Windows[number].WindowStart.Equal(start))
		for _, offset := range []time.Duration{-time.Second, 0, c.Window + time.Second} {
			spans, err := node.Client.RecoverTrace(t.Context(), id, url.Values{"time": {api.FormatTime(start.Add(offset))}})
			require.NoError(t, err)
			require.True(t, spans.WindowStart.Equal(start), "window %d, with a hint %s after it", number, offset)
		}
	}
	late, err := node.Client.GetLateSpans(t.Context(), id, nil)
	require.NoError(t, err)
	require.Equal(t, len(starts), strings.Count(string(late.Data), "late job"))

	objects, err := filepath.Glob(filepath.Join(directory, "*", "*.index"))
	require.NoError(t, err)
	for _, path := range objects {
		require.NoError(t, os.WriteFile(path, make([]byte, 64), 0o600))
	}
	explanation = runJSONInspection[api.Explanation](t, c, "explain", id.String())
	require.Contains(t, explanation.Summary, "may have further windows")
}

// Each ID is another chance to read between the release of its first window and its owner's next step.
func TestReleaseOfAWindowDoesNotHideTheNextOne(t *testing.T) {
	t.Parallel()
	c := startWithRepresentative(t, 6*time.Second, 6*time.Second)
	var readers errgroup.Group
	for number := range 24 {
		node, spans := c.Nodes[number%len(c.Nodes)], listJobSpans(harness.NewTraceID(number))[:2]
		first := node.SendSpans(spans...)
		readers.Go(func() error {
			time.Sleep(time.Until(first.Add(c.Window + c.Lookback + time.Second/2)))
			second, err := node.TrySendTraces(t.Context(), harness.BuildTraces(spans...))
			if err != nil {
				return err
			}
			for time.Sleep(time.Until(second.Add(5 * time.Second))); ; time.Sleep(5 * time.Millisecond) {
				trace, err := node.Client.RecoverTrace(t.Context(), spans[0].Trace, nil)
				if time.Since(second) > c.Window+c.Lookback || err == nil && trace.WindowStart.Equal(second) {
					return nil
				}
				if query.GetStatusCode(err) == http.StatusNotFound {
					return err
				}
			}
		})
		time.Sleep(time.Second / 2)
	}
	require.NoError(t, readers.Wait())
}

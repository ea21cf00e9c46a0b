//go:build long

package test

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

// storeFault is a fault of a real store. startFault gets the prefix of some objects, and returns the repair.
type storeFault struct {
	// expectedProblem is in the status during the fault.
	expectedProblem string
	startFault      func(namePrefix string) (repair func())
}

// linkToRepeat sends a new flow with a link to repeat.
func linkToRepeat(c *harness.Cluster, number int, repeat []harness.Span) {
	c.GetLiveNode().SendSpans(harness.Span{
		Trace: harness.NewTraceID(5000 + number), Name: fmt.Sprint("settle ", number),
		Links: []model.TraceID{repeat[0].Trace},
	})
}

// checkStoreFault links to an archived trace and sends another during fault. After the repair, the link must be
// resolved, and the other trace must be readable or in a missed period.
func checkStoreFault(t *testing.T, c *harness.Cluster, fault storeFault) {
	target, targetStart := sendRepeat(t, c, 1)
	waitForRelease(t, c, targetStart)
	repair := fault.startFault(targetStart.UTC().Truncate(c.Bucket).Format("20060102T150405.000Z"))
	linkToRepeat(c, 1, target)
	during, start := sendRepeat(t, c, 2)
	waitForArchive(t, c, func(status *api.Status) bool {
		return strings.Contains(fmt.Sprint(status.Problems), fault.expectedProblem)
	})
	waitForRelease(t, c, start)
	repair()
	waitForTrace(t, c, api.StoredTrace, target[:2])
	harness.WaitUntil(t, func(ctx context.Context) error {
		_, err := c.Nodes[0].Client.GetTrace(ctx, during[0].Trace, url.Values{"recover": {"true"}})
		missed := waitForArchive(t, c, func(*api.Status) bool { return true }).Archive.Missed
		if slices.ContainsFunc(missed, func(p api.MissedPeriod) bool { return !start.Before(p.From) && start.Before(p.To) }) {
			return nil
		}
		return err
	})
}

func TestFaultsOfS3LoseNothingUnnamed(t *testing.T) {
	t.Parallel()
	type selector = func(request *http.Request, namePrefix string) bool
	for name, fault := range map[string]struct {
		isSelected            selector
		status                int
		code, expectedProblem string
	}{
		"full": {
			func(r *http.Request, _ string) bool { return r.Method == http.MethodPut }, 403, "QuotaExceeded", "QuotaExceeded",
		},
		"absent behind a proxy": {func(*http.Request, string) bool { return true }, 404, "", "cannot read the archive"},
		"partly unreadable": {
			func(r *http.Request, prefix string) bool { return strings.Contains(r.URL.Path, prefix) },
			500, "InternalError", "unreadable objects",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, server := startWithS3(t)
			checkStoreFault(t, c, storeFault{fault.expectedProblem, func(namePrefix string) func() {
				server.Intercept.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
					if !fault.isSelected(request, namePrefix) {
						return false
					}
					if writer.WriteHeader(fault.status); fault.code != "" {
						_, _ = fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", fault.code)
					}
					return true
				}))
				return func() { server.Intercept.Store(nil) }
			}})
		})
	}
}

func TestUnreadableFilesOfADirectoryLoseNothingUnnamed(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	c := harness.Start(t, harness.Options{Lookback: archiveLookback, Flags: []string{"--archive-url=file://" + directory}})
	checkStoreFault(t, c, storeFault{"unreadable objects", func(namePrefix string) func() {
		paths, err := filepath.Glob(filepath.Join(directory, "*", namePrefix+"*"))
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, os.Rename(path, path+".saved"))
			require.NoError(t, os.Symlink(path, path)) // Opening it fails with ELOOP, even for root.
		}
		return func() {
			for _, path := range paths {
				require.NoError(t, os.Rename(path+".saved", path))
			}
		}
	}})
}

func TestArchiveOfThePreviousReleaseOpensWholeDuringAndAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{
		Executable: harness.PreviousRelease.BuildBinary(t), Lookback: archiveLookback,
		Flags: []string{"--archive-url=file://" + t.TempDir()},
	})
	u := &upgrade{Cluster: c, t: t}
	var repeats [][]harness.Span
	addAndCheckRepeats := func() {
		repeat, start := sendRepeat(t, c, len(repeats)+1)
		require.Empty(t, waitForRelease(t, c, start).Archive.Missed)
		repeats = append(repeats, repeat)
		for _, repeat := range repeats {
			waitForTrace(t, c, api.RecoverableTrace, repeat[:2])
			waitForLateSpans(t, c, repeat[2:])
		}
	}
	addAndCheckRepeats()
	u.replaceBinary(c.Nodes[0], harness.GetBinary(t))
	addAndCheckRepeats()
	u.replaceBinary(c.Nodes[1], harness.GetBinary(t))
	u.replaceBinary(c.Nodes[2], harness.GetBinary(t))
	u.requireFormatVersion(model.LatestFormatVersion)
	addAndCheckRepeats()
	linkToRepeat(c, 1, repeats[0])
	waitForTrace(t, c, api.StoredTrace, repeats[0][:2])
}

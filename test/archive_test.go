//go:build long

package test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/objectstore"
	"flowdedup/internal/query/api"
	"flowdedup/internal/testkit/loadgen"
	"flowdedup/internal/testkit/verify"
	"flowdedup/test/harness"
)

const archiveLookback = 3 * time.Second

// sendRepeat sends two traces of one flow, each with a late span, and returns the spans and the start of the one that
// is no representative. The first claim wins, so that can be the earlier trace if they have different owners.
func sendRepeat(t *testing.T, c *harness.Cluster, number int) (repeat []harness.Span, start time.Time) {
	traces := [][]harness.Span{listJobSpans(harness.NewTraceID(1000 + number)), listJobSpans(harness.NewTraceID(number))}
	c.WaitForNextBucket()
	starts := []time.Time{c.GetLiveNode().SendSpans(traces[0][:2]...)}
	c.WaitUntilTime(starts[0].Add(time.Millisecond))
	starts = append(starts, c.GetLiveNode().SendSpans(traces[1][:2]...))
	c.WaitUntilTime(starts[1].Add(c.Window))
	c.GetLiveNode().SendSpans(traces[0][2], traces[1][2])
	harness.WaitUntil(t, func(ctx context.Context) (err error) {
		for index, spans := range traces {
			if _, err = c.GetLiveNode().Client.GetTrace(ctx, spans[0].Trace, nil); err == nil {
				repeat, start = traces[1-index], starts[1-index]
				t.Logf("trace %d of pair %d is the representative", index, number)
				break
			}
		}
		return err
	})
	return repeat, start
}

// waitForArchive waits until isExpected is true for a status that has an archive.
func waitForArchive(t *testing.T, c *harness.Cluster, isExpected func(*api.Status) bool) (status *api.Status) {
	harness.WaitUntil(t, func(ctx context.Context) (err error) {
		status, err = c.GetLiveNode().Client.GetStatus(ctx)
		if err == nil && (status.Archive == nil || !isExpected(status)) {
			return fmt.Errorf("the archive is %+v, with the problems %+v", status.Archive, status.Problems)
		}
		return err
	})
	return status
}

// waitForRelease waits until the nodes have released the spans of a result of sendRepeat.
func waitForRelease(t *testing.T, c *harness.Cluster, start time.Time) *api.Status {
	return waitForArchive(t, c, func(status *api.Status) bool {
		return status.Archive.To.After(start.Add(3*c.Window + c.Lookback))
	})
}

func TestArchivedTraceIsReadableUntilItExpires(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	c := harness.Start(t, harness.Options{
		Lookback: archiveLookback, Flags: []string{"--archive-url=file://" + directory, "--archive-retention=40s"},
	})
	repeat, start := sendRepeat(t, c, 1)
	waitForRelease(t, c, start)
	node, id := c.Nodes[1], repeat[0].Trace.String()
	require.True(t, waitForTrace(t, c, api.RecoverableTrace, repeat[:2]).WindowStart.Equal(start))
	waitForLateSpans(t, c, repeat[2:])
	for _, hint := range []time.Time{start, start.Add(-time.Hour)} {
		result := harness.TryCommand(t, "trace", id, "--time", api.FormatTime(hint), "--api", node.API)
		require.Contains(t, result.Stdout, "step")
		require.Regexp(t, "(?s)is not stored.*--late", result.Stderr)
		_, body := node.TryGet(t.Context(), "/api/v1/traces/"+id+"/late?time="+api.FormatTime(hint))
		require.Contains(t, body, `"spanId"`, "the late span is missing with the hint %s", hint)
	}
	require.Contains(t, harness.TryCommand(t, "pin", id, "--api", node.API).Stderr, "is only in the archive")

	logs, err := filepath.Glob(filepath.Join(directory, "*", "*.logs"))
	require.NoError(t, err)
	original, err := os.ReadFile(logs[0])
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(logs[0], make([]byte, len(original)), 0o600))
	statusCode, body := node.TryGet(t.Context(), "/api/v1/traces/"+id+"?recover=true")
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
	require.Contains(t, body, "is damaged")

	harness.WaitUntil(t, func(context.Context) error {
		if logs, _ := filepath.Glob(filepath.Join(directory, "*", "*.logs")); len(logs) > 0 {
			return fmt.Errorf("%v have not expired", logs)
		}
		return nil
	})
	statusCode, body = node.TryGet(t.Context(), "/api/v1/traces/"+id+"?recover=true")
	require.Equal(t, http.StatusNotFound, statusCode)
	require.Contains(t, body, "the archive starts at")
}

func TestSettlementGetsAllItsArchivedRepeatsWhileANodeIsKilled(t *testing.T) {
	t.Parallel()
	const paymentCount, order, absent, settlement = 10_000, 10_001, 10_002, 10_003
	g := startLinkGraph(t, harness.Options{
		Lookback: archiveLookback, Flags: []string{"--archive-url=file://" + t.TempDir()},
	})
	payments := []harness.Span{g.makeRepeat(1, order)}
	for _, number := range listNumbers(2, paymentCount-1) {
		payments = append(payments, g.makeRepeat(number))
	}
	g.sendSpans(g.makeRepeat(order))
	for spans := range slices.Chunk(payments, 500) {
		g.sendSpans(spans...)
	}
	waitForRelease(t, g.Cluster, g.lastArrival)
	g.sendSpans(g.makeRare(settlement, append(listNumbers(1, paymentCount), absent)...))
	g.waitUntilStored(settlement)
	g.Nodes[0].Kill()
	harness.WaitUntil(t, func(context.Context) error {
		if count := len(g.findRecord(settlement).TraceIDs); count < paymentCount+2 {
			return fmt.Errorf("the group has %d members", count)
		}
		return nil
	})
	group := g.readGroup(settlement)
	require.ElementsMatch(t, append(listNumbers(1, order), settlement), group.members)
	require.Equal(t, []int{absent}, group.unresolved)
	require.False(t, group.IsTruncated)
	waitForTrace(t, g.Cluster, api.StoredTrace, payments[1:2])
}

func startWithS3(t *testing.T) (*harness.Cluster, *harness.S3Server) {
	server := harness.StartS3Server(t)
	c := harness.Start(t, harness.Options{
		Lookback: archiveLookback, Executable: server.WrapBinary(harness.S3Secret),
		Flags: []string{"--archive-url=s3://" + harness.S3Bucket + "/some/prefix"},
	})
	for _, node := range c.Nodes {
		node.Argv[0] = c.Executable
	}
	return c, server
}

func TestSlowAndFailingS3MissesNothingWhileANodeIsKilled(t *testing.T) {
	t.Parallel()
	c, server := startWithS3(t)
	load := c.StartLoad(func(config *loadgen.Config, checks *verify.Config) {
		config.OldLinkFraction, checks.HasArchive = 0.5, true
	})
	server.Delay.Store(int64(500 * time.Millisecond))
	c.WaitUntilTime(load.WaitForAcknowledgements(c.Nodes...).Add(c.Bucket))
	server.IsFailing.Store(true)
	waitForArchive(t, c, func(status *api.Status) bool { return strings.Contains(fmt.Sprint(status.Problems), "503") })
	load.WaitForAcknowledgements(c.Nodes...)
	c.Nodes[0].Kill() // It is the coordinator, and holds logs that wait for their upload.
	server.Delay.Store(0)
	server.IsFailing.Store(false)
	load.VerifyHistory()
	require.Empty(t, waitForArchive(t, c, func(*api.Status) bool { return true }).Archive.Missed)
}

func TestS3DeletesOnlyTheExpiredObjectsOfOneDirectory(t *testing.T) {
	t.Parallel()
	server := harness.StartS3Server(t)
	variables := map[string]string{
		"AWS_ENDPOINT_URL": server.Endpoint, "AWS_ACCESS_KEY_ID": harness.S3KeyID, "AWS_SECRET_ACCESS_KEY": harness.S3Secret,
	}
	getVariable := func(name string) string { return variables[name] }
	store, err := objectstore.Open("s3://"+harness.S3Bucket+"/prefix/", getVariable)
	require.NoError(t, err)
	for _, name := range []string{"a/1", "a/2-x", "a/3-x", "ab/1"} {
		require.NoError(t, store.PutObject(t.Context(), name, int64(len(name)), func(output io.Writer) error {
			_, err := io.WriteString(output, name)
			return err
		}))
	}
	require.Error(t, store.PutObject(t.Context(), "a/4", 2, func(output io.Writer) error {
		_, _ = io.WriteString(output, "4")
		return io.ErrNoProgress
	}))
	require.NoError(t, store.DeleteBefore(t.Context(), "a", "3", func() {}))
	var names []string
	options := minio.ListObjectsOptions{Recursive: true}
	for object := range server.Client.ListObjectsIter(t.Context(), harness.S3Bucket, options) {
		names = append(names, object.Key)
	}
	require.Equal(t, []string{"prefix/a/3-x", "prefix/ab/1"}, names)
}

func TestPeriodsOfAStoppedS3AreNamed(t *testing.T) {
	t.Parallel()
	c, server := startWithS3(t)
	archived, start := sendRepeat(t, c, 1)
	waitForRelease(t, c, start)
	server.Kill()
	node := c.Nodes[1]
	statusCode, body := node.TryGet(t.Context(), "/api/v1/traces/"+archived[0].Trace.String()+"?recover=true")
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
	require.Contains(t, body, "the archive cannot be read")
	c.Nodes[2].Restart()

	missed, start := sendRepeat(t, c, 2)
	c.WaitUntilTime(start.Add(4*c.Window + c.Lookback + c.Bucket))
	window := "?recover=true&window_start=" + api.FormatTime(start)
	statusCode, body = node.TryGet(t.Context(), "/api/v1/traces/"+missed[0].Trace.String()+window)
	require.Equal(t, http.StatusOK, statusCode, "the nodes keep a trace that waits for the archive: %s", body)
	waitForRelease(t, c, start)
	server.Start()
	status := waitForArchive(t, c, func(status *api.Status) bool { return status.Health == api.HealthOK })
	period := status.Archive.Missed[0]
	require.True(t, period.From.Before(start) && period.To.After(start))
	require.Contains(t, harness.RunCommand(t, "status", "--api", node.API), "missed the spans that arrived from")
	waitForTrace(t, c, api.RecoverableTrace, archived[:2])
	statusCode, body = node.TryGet(t.Context(), "/api/v1/traces/"+missed[0].Trace.String()+"?recover=true")
	require.Equal(t, http.StatusNotFound, statusCode, body)
	require.Contains(t, body, "has missed the spans that arrived from "+api.FormatTime(period.From))
}

func TestBadArchiveIsRefusedBeforeAnyChange(t *testing.T) {
	t.Parallel()
	server, directory := harness.StartS3Server(t), filepath.Join(t.TempDir(), "data")
	port := harness.ReservePorts(t, 12)
	serve := []string{"serve"}
	for index, flag := range []string{"otlp-grpc", "otlp-http", "api", "peer", "seeds"} {
		serve = append(serve, fmt.Sprintf("--%s=127.0.0.1:%d", flag, port+index))
	}
	commands := [][]string{{"up", fmt.Sprint("--base-port=", port)}, serve}
	checkRefusal := func(secret, address, expected string) {
		for _, arguments := range commands {
			arguments = append(arguments, "--data-dir", directory, "--archive-url", address)
			output, err := exec.CommandContext(t.Context(), server.WrapBinary(secret), arguments...).CombinedOutput()
			require.Error(t, err)
			require.Contains(t, string(output), expected)
			require.NotContains(t, string(output), "hidden")
			require.NoDirExists(t, directory)
		}
	}
	bucket := "s3://" + harness.S3Bucket
	checkRefusal("hidden", bucket, "SignatureDoesNotMatch")
	checkRefusal("", bucket, "AWS_SECRET_ACCESS_KEY")
	checkRefusal(harness.S3Secret, "s3://user:hidden@traces", "no user")
	checkRefusal(harness.S3Secret, "file://relative/path", "absolute path")
	checkRefusal(harness.S3Secret, "file://"+harness.GetBinary(t), "not a directory")
	server.Kill()
	commands = commands[:1] // The node of serve may be a member whose disk was replaced.
	checkRefusal(harness.S3Secret, bucket, "is unavailable")
}

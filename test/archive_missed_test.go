package test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/objectstore"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

// degradedArchive rejects uploads and delays reads while isDegraded is true.
type degradedArchive struct {
	host.ObjectStore
	isDegraded atomic.Bool
}

func (a *degradedArchive) PutObject(ctx context.Context, name string, size int64, write func(io.Writer) error) error {
	if a.isDegraded.Load() {
		return errors.New("the archive rejects uploads")
	}
	return a.ObjectStore.PutObject(ctx, name, size, write)
}

func (a *degradedArchive) ReadRange(ctx context.Context, name string, offset int64, size int) ([]byte, error) {
	if a.isDegraded.Load() {
		_ = host.Sleep(ctx, 1700*time.Millisecond) // The read then fails with the error of ctx.
	}
	return a.ObjectStore.ReadRange(ctx, name, offset, size)
}

func TestNotFoundNamesAPeriodThatIsMissedDuringTheRead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		settings := model.Settings{Window: time.Second, Bucket: 2 * time.Second, Lookback: 3 * time.Second, ShardCount: 2}
		cluster := simcluster.New(t, settings)
		archive := &degradedArchive{ObjectStore: objectstore.NewDirectory(vfs.NewMem(), "/archive")}
		for index := range cluster.Hosts {
			cluster.Hosts[index].Archive = archive
		}
		cluster.StartNodes()
		cluster.WaitUntilReady()
		time.Sleep(15 * time.Second)
		archive.isDegraded.Store(true)
		ids := []model.TraceID{harness.NewTraceID(1), harness.NewTraceID(2)}
		arrival := cluster.SendSpans(harness.Span{Trace: ids[0], Name: "job"}, harness.Span{Trace: ids[1], Name: "job"})
		cluster.WaitUntilSealed(arrival)
		repeat := ids[0]
		if _, err := cluster.Client.GetTrace(t.Context(), repeat, nil); err == nil {
			repeat = ids[1]
		}
		var failure *api.Error
		for failure == nil || failure.StatusCode != http.StatusNotFound {
			require.Less(t, time.Since(arrival), 5*time.Minute, "the trace is still retained: %v", failure)
			time.Sleep(50 * time.Millisecond)
			_, err := cluster.Client.GetTrace(t.Context(), repeat, url.Values{"recover": {"true"}})
			failure, _ = errors.AsType[*api.Error](err)
		}
		containsArrival := func(period []string) bool {
			from, fromError := time.Parse(time.RFC3339, period[1])
			to, toError := time.Parse(time.RFC3339, period[2])
			require.NoError(t, errors.Join(fromError, toError))
			return !arrival.Before(from) && arrival.Before(to)
		}
		periods := regexp.MustCompile(`from (\S+Z) to (\S+Z)`).FindAllStringSubmatch(failure.Error(), -1)
		require.True(t, slices.ContainsFunc(periods, containsArrival), "the trace arrived at %s: %v", arrival, failure)
	})
}

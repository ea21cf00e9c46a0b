package query

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/host"
)

func TestRequestsShareOnlyARunThatBeganAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var runs sharedRuns
		var runCount atomic.Int64
		serve := runs.shareRoute(func(request *http.Request, output *ResponseStream) error {
			output.AppendText(strconv.FormatInt(runCount.Add(1), 10))
			return host.Sleep(request.Context(), 10*time.Second)
		})
		requests := []struct {
			url            string
			start, timeout int
			expected       string
		}{
			{"/a", 0, 99, "1"}, {"/a?b", 1, 99, "2"},
			{"/a", 2, 99, "3"}, {"/a", 3, 99, "3"}, {"/a", 4, 2, "failed"}, {"/a", 9, 99, "3"},
			// The client of run 4 leaves during it.
			{"/a", 11, 14, "failed"}, {"/a", 12, 99, "5"}, {"/a", 21, 99, "5"},
			{"/a", 60, 99, "6"},
		}
		var clients sync.WaitGroup
		results := make([]string, len(requests))
		for index, request := range requests {
			clients.Go(func() {
				time.Sleep(time.Duration(request.start) * time.Second)
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(request.timeout)*time.Second)
				defer cancel()
				var output ResponseStream
				results[index] = "failed"
				if serve(httptest.NewRequestWithContext(ctx, http.MethodGet, request.url, nil), &output) == nil {
					results[index] = string(output.Buffer)
				}
			})
		}
		clients.Wait()
		for index, request := range requests {
			require.Equal(t, request.expected, results[index], "%+v", request)
		}
		require.Empty(t, runs.byURL)
	})
}

package objectstore

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/host"
)

// openMockBucket returns a store whose requests go to handler.
func openMockBucket(t *testing.T, handler http.HandlerFunc) host.ObjectStore {
	t.Helper()
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	variables := map[string]string{
		"AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_REGION": "us-east-1",
		"AWS_ENDPOINT_URL": server.URL,
	}
	store, err := Open("s3://traces/prefix", func(name string) string { return variables[name] })
	require.NoError(t, err)
	return store
}

func serveObject(writer http.ResponseWriter, request *http.Request) {
	http.ServeContent(writer, request, "", time.Unix(1, 0), strings.NewReader("0123456789"))
}

func TestReadBeyondTheEndOfAnS3ObjectGivesEOF(t *testing.T) {
	t.Parallel()
	store := openMockBucket(t, serveObject)
	data, err := store.ReadRange(t.Context(), "object", 6, 4)
	require.NoError(t, err)
	require.Equal(t, "6789", string(data))
	for _, offset := range []int64{7, 10, 1 << 40} {
		_, err := store.ReadRange(t.Context(), "object", offset, 4)
		require.ErrorIs(t, err, io.EOF, "offset %d", offset)
		require.NotErrorIs(t, err, ErrUnavailable, "offset %d", offset)
	}
}

func TestInterruptedS3ResponseDoesNotGiveEOF(t *testing.T) {
	t.Parallel()
	const header = "HTTP/1.1 206 Partial Content\r\nLast-Modified: Thu, 01 Jan 1970 00:00:01 GMT\r\n"
	for _, response := range []string{
		"", header + "Content-Length: 4\r\n\r\n", header + "Content-Length: 4\r\n\r\n01", header + "\r\n",
	} {
		store := openMockBucket(t, func(writer http.ResponseWriter, _ *http.Request) {
			if connection, _, err := http.NewResponseController(writer).Hijack(); err == nil {
				_, _ = io.WriteString(connection, response)
				_ = connection.Close()
			}
		})
		_, err := store.ReadRange(t.Context(), "object", 0, 4)
		require.ErrorIs(t, err, ErrUnavailable, "response %q", response)
		require.NotErrorIs(t, err, io.EOF, "response %q", response)
	}
}

// S3 answers 403 for a missing object unless the client may list the bucket.
func TestAccessCheckRequiresThatAMissingObjectIsReportedAsMissing(t *testing.T) {
	t.Parallel()
	var missingStatus atomic.Int64
	store := openMockBucket(t, func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.Method == http.MethodPut:
		case request.URL.Query().Has("list-type"):
			_, _ = io.WriteString(writer, "<ListBucketResult></ListBucketResult>")
		case strings.HasSuffix(request.URL.Path, "/0"):
			serveObject(writer, request)
		default:
			writer.WriteHeader(int(missingStatus.Load()))
		}
	})
	missingStatus.Store(http.StatusNotFound)
	require.NoError(t, CheckAccess(t.Context(), store))
	missingStatus.Store(http.StatusForbidden)
	require.ErrorContains(t, CheckAccess(t.Context(), store), "s3:ListBucket")
}

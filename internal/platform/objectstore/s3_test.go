package objectstore

import (
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"path"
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

func writeS3Error(writer http.ResponseWriter, status int, code string) {
	writer.WriteHeader(status)
	_, _ = fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", code)
}

func writeDigits(output io.Writer) error {
	_, err := io.WriteString(output, "123456789")
	return err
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
		require.ErrorContains(t, err, "is unavailable", "response %q", response)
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
			status := int(missingStatus.Load())
			writeS3Error(writer, status, map[int]string{403: "AccessDenied", 404: "NoSuchKey"}[status])
		}
	})
	missingStatus.Store(http.StatusNotFound)
	require.NoError(t, CheckAccess(t.Context(), store))
	missingStatus.Store(http.StatusForbidden)
	require.ErrorContains(t, CheckAccess(t.Context(), store), "s3:ListBucket")
}

func TestNotFoundOfAProxyIsNoMissingObject(t *testing.T) {
	t.Parallel()
	_, err := openMockBucket(t, http.NotFound).ReadRange(t.Context(), "object", 0, 1)
	require.ErrorContains(t, err, "404 without an S3 error")
	require.NotErrorIs(t, err, fs.ErrNotExist)
}

func TestResponseForAnotherRangeIsRefused(t *testing.T) {
	t.Parallel()
	for _, servedRange := range []string{"", "bytes=0-3"} {
		store := openMockBucket(t, func(writer http.ResponseWriter, request *http.Request) {
			request.Header.Set("Range", servedRange)
			serveObject(writer, request)
		})
		_, err := store.ReadRange(t.Context(), "object", 2, 4)
		require.ErrorContains(t, err, "ignores the Range header")
	}
}

func TestOnlyAWrongURLOrCredentialIsASettingError(t *testing.T) {
	t.Parallel()
	for _, response := range []struct {
		status     int
		code       string
		isExpected bool
	}{
		{403, "InvalidAccessKeyId", true},
		{403, "SignatureDoesNotMatch", true},
		{404, "NoSuchBucket", true},
		{403, "RequestTimeTooSkewed", false},
		{403, "QuotaExceeded", false},
		{400, "XMinioAdminBucketQuotaExceeded", false},
		{400, "RequestTimeout", false},
		{400, "ExpiredToken", false},
		{403, "", false},
		{404, "", false},
	} {
		store := openMockBucket(t, func(writer http.ResponseWriter, _ *http.Request) {
			if response.code == "" {
				writer.WriteHeader(response.status)
			} else {
				writeS3Error(writer, response.status, response.code)
			}
		})
		err := store.PutObject(t.Context(), "object", 9, writeDigits)
		require.Error(t, err)
		require.Equal(t, response.isExpected, IsSettingError(err), "%v", err)
	}
}

func TestUploadWithoutTLSHasAChecksum(t *testing.T) {
	t.Parallel()
	received := make(chan string, 1)
	store := openMockBucket(t, func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		received <- request.Header.Get("X-Amz-Checksum-Crc32c") + " " + string(body)
	})
	require.NoError(t, store.PutObject(t.Context(), "object", 9, writeDigits))
	require.Equal(t, "4waSgw== 123456789", <-received) // 0xE3069283 is the check value of CRC-32C.
}

func TestDeletionCoversAnUnsortedListingAndContinuesAfterAnError(t *testing.T) {
	t.Parallel()
	deleted := make(chan string, 4)
	store := openMockBucket(t, func(writer http.ResponseWriter, request *http.Request) {
		switch base := path.Base(request.URL.Path); {
		case request.Method != http.MethodDelete:
			const entry = "<Contents><Key>prefix/a/%d</Key></Contents>"
			_, _ = fmt.Fprintf(writer, "<ListBucketResult>"+strings.Repeat(entry, 4)+"</ListBucketResult>", 7, 1, 9, 2)
		case base == "1":
			writeS3Error(writer, http.StatusForbidden, "AccessDenied")
		default:
			deleted <- base
			writer.WriteHeader(http.StatusNoContent)
		}
	})
	require.ErrorContains(t, store.DeleteBefore(t.Context(), "a", "5", func() {}), "prefix/a/1")
	require.Len(t, deleted, 1)
	require.Equal(t, "2", <-deleted)
}

func TestDeletionReadsOnlyTheStartOfASortedListing(t *testing.T) {
	t.Parallel()
	const pageCount = 5
	for isSorted, expectedCount := range map[bool]int64{true: 2, false: pageCount} {
		var requestCount atomic.Int64
		store := openMockBucket(t, func(writer http.ResponseWriter, _ *http.Request) {
			page := requestCount.Add(1)
			_, _ = fmt.Fprintf(writer, "<ListBucketResult><IsTruncated>%t</IsTruncated>"+
				"<NextContinuationToken>%d</NextContinuationToken>", page < pageCount, page)
			if !isSorted {
				page = pageCount + 1 - page
			}
			for index := range listingPageSize {
				_, _ = fmt.Fprintf(writer, "<Contents><Key>prefix/a/%d-%04d</Key></Contents>", page, index)
			}
			_, _ = io.WriteString(writer, "</ListBucketResult>")
		})
		progressCount := 0
		require.NoError(t, store.DeleteBefore(t.Context(), "a", "0", func() { progressCount++ }))
		require.Equal(t, expectedCount, requestCount.Load())
		require.GreaterOrEqual(t, progressCount, listingPageSize)
	}
}

package objectstore

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"flowdedup/internal/platform/host"
)

const (
	// maxSingleUploadSize is below the limit of S3. A single request needs no buffer, and leaves no parts after a crash.
	maxSingleUploadSize = 4 << 30
	partSize            = 64 << 20
	// maxIdleConnectionCount covers the concurrent reads of a search.
	maxIdleConnectionCount = 128
	attemptCount           = 3
	// A listing counts as sorted if its keys ascend over more than a page of listingPageSize keys.
	listingPageSize = 1000
)

// errTruncated is the error of a read beyond the end of an object.
var errTruncated = fmt.Errorf("the object is too short: %w", io.EOF)

type bucketStore struct {
	client         minio.Core
	bucket, prefix string
}

// openBucket uses static credentials only, so the client contacts nothing but the endpoint.
func openBucket(bucket, prefix string, getVariable func(string) string) (host.ObjectStore, error) {
	if err := s3utils.CheckValidBucketNameStrict(bucket); err != nil {
		return nil, fmt.Errorf("bucket %q: %w", bucket, err)
	}
	keyID, secret := getVariable("AWS_ACCESS_KEY_ID"), getVariable("AWS_SECRET_ACCESS_KEY")
	if keyID == "" || secret == "" {
		return nil, errors.New("S3 requires the variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	endpoint, err := url.Parse(cmp.Or(getVariable("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" ||
		strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("AWS_ENDPOINT_URL must be http://HOST[:PORT] or https://HOST[:PORT]")
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = maxIdleConnectionCount
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(keyID, secret, getVariable("AWS_SESSION_TOKEN")),
		Secure: endpoint.Scheme == "https", Region: getVariable("AWS_REGION"), Transport: transport,
		MaxRetries: attemptCount,
	})
	if err != nil {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL: %w", err)
	}
	return &bucketStore{client: *client, bucket: bucket, prefix: prefix}, nil
}

func (s *bucketStore) GetURL() string { return "s3://" + path.Join(s.bucket, s.prefix) }

// isFromS3 is false for a response of a proxy, for whose status minio-go invents a code such as NoSuchKey.
func isFromS3(response minio.ErrorResponse) bool {
	return response.XMLName.Local == "Error" || response.RequestID != ""
}

// describeError returns nil for a nil err.
func (s *bucketStore) describeError(action, name string, err error) error {
	response := minio.ToErrorResponse(err)
	switch status := response.StatusCode; {
	case err == nil:
		return nil
	case status == 0:
		// io.EOF would mean the end of the object, and not that of the connection.
		err = fmt.Errorf("%s is unavailable: %s", s.client.EndpointURL(), err.Error())
	case status == http.StatusRequestedRangeNotSatisfiable:
		err = errTruncated
	case !isFromS3(response):
		err = fmt.Errorf("%s is unavailable: it answers %d without an S3 error", s.client.EndpointURL(), status)
	case response.Code == minio.NoSuchKey:
		err = errMissing
	default:
		err = fmt.Errorf("%s answers %d %s: %w", s.client.EndpointURL(), status, response.Code, err)
	}
	return fmt.Errorf("%s %s/%s: %w", action, s.GetURL(), name, err)
}

func (s *bucketStore) PutObject(ctx context.Context, name string, size int64, write func(io.Writer) error) (err error) {
	// Signing the content would cost more than the rest of the upload.
	key, options := path.Join(s.prefix, name), minio.PutObjectOptions{DisableContentSha256: true}
	if size <= maxSingleUploadSize && s.client.EndpointURL().Scheme == "http" {
		// Without TLS, only this header makes the store refuse content that is damaged in transit.
		checksum, content := minio.ChecksumCRC32C.Hasher(), openPipe(ctx, write)
		if _, err := io.Copy(checksum, content); err != nil {
			return fmt.Errorf("write %s/%s: %w", s.GetURL(), name, err)
		}
		encoded := base64.StdEncoding.EncodeToString(checksum.Sum(nil))
		options.UserMetadata = map[string]string{minio.ChecksumCRC32C.Key(): encoded}
	}
	input := openPipe(ctx, write)
	defer input.Close()
	if size <= maxSingleUploadSize {
		_, err = s.client.PutObject(ctx, s.bucket, key, input, size, "", "", options)
	} else {
		options.PartSize, options.SendContentMd5 = partSize, true
		_, err = s.client.Client.PutObject(ctx, s.bucket, key, input, size, options)
	}
	return s.describeError("write", name, err)
}

// openPipe returns the output of write. A read fails once ctx has ended, even if write hangs.
func openPipe(ctx context.Context, write func(io.Writer) error) io.ReadCloser {
	input, output := io.Pipe()
	stop := context.AfterFunc(ctx, func() { output.CloseWithError(ctx.Err()) })
	go func() {
		defer stop()
		output.CloseWithError(write(output))
	}()
	return input
}

func (s *bucketStore) ReadRange(ctx context.Context, name string, offset int64, size int) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(size)-1); err != nil {
		return nil, err
	}
	body, info, header, err := s.client.GetObject(ctx, s.bucket, path.Join(s.prefix, name), options)
	if err != nil {
		return nil, s.describeError("read", name, err)
	}
	defer body.Close()
	// RFC 9110, section 14.2, lets a server ignore Range and send the whole object.
	contentRange := header.Get("Content-Range")
	isWhole := contentRange == "" && (info.Size < 0 || info.Size > int64(size))
	if isWhole && offset > 0 || contentRange != "" && !strings.HasPrefix(contentRange, fmt.Sprintf("bytes %d-", offset)) {
		return nil, fmt.Errorf("read %s/%s: %s ignores the Range header: Content-Range is %q for offset %d", s.GetURL(), name,
			s.client.EndpointURL(), contentRange, offset)
	}
	// S3 shortens a range that ends beyond the object. info.Size is the Content-Length, or -1.
	if 0 <= info.Size && info.Size < int64(size) {
		return nil, fmt.Errorf("read %s/%s: %w", s.GetURL(), name, errTruncated)
	}
	data := make([]byte, size)
	_, err = io.ReadFull(body, data)
	return data, s.describeError("read", name, err)
}

// DeleteBefore reads the whole listing unless it is sorted, which not every store does.
func (s *bucketStore) DeleteBefore(ctx context.Context, directory, base string, recordProgress func()) (failure error) {
	prefix := path.Join(s.prefix, directory) + "/"
	previousKey, isSorted, retainedCount := "", true, 0
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: prefix}) {
		if object.Err != nil || ctx.Err() != nil {
			return cmp.Or(failure, s.describeError("list", directory, cmp.Or(object.Err, ctx.Err())))
		}
		previousKey, isSorted = object.Key, isSorted && previousKey <= object.Key
		if object.Key < prefix+base {
			err := s.client.RemoveObject(ctx, s.bucket, object.Key, minio.RemoveObjectOptions{})
			failure = cmp.Or(failure, s.describeError("delete", path.Join(directory, path.Base(object.Key)), err))
		} else if retainedCount++; isSorted && retainedCount > listingPageSize {
			break
		}
		if failure == nil { // Otherwise the caller would learn of the failure only after an attempt for each object.
			recordProgress()
		}
	}
	return cmp.Or(failure, s.describeError("list", directory, ctx.Err()))
}

package objectstore

import (
	"cmp"
	"context"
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

// describeError returns nil for a nil err.
func (s *bucketStore) describeError(action, name string, err error) error {
	response := minio.ToErrorResponse(err)
	switch status := response.StatusCode; {
	case err == nil:
		return nil
	case response.Code == minio.NoSuchKey:
		err = errMissing
	case status == http.StatusRequestedRangeNotSatisfiable:
		err = errTruncated
	case status == 0 || status >= http.StatusInternalServerError || status == http.StatusTooManyRequests:
		err = fmt.Errorf("%s is %w: %w", s.client.EndpointURL(), ErrUnavailable, err)
	default:
		err = fmt.Errorf("%s answers %d %s: %w", s.client.EndpointURL(), status, response.Code, err)
	}
	return fmt.Errorf("%s %s/%s: %w", action, s.GetURL(), name, err)
}

func (s *bucketStore) PutObject(ctx context.Context, name string, size int64, write func(io.Writer) error) error {
	input, output := io.Pipe()
	defer input.Close()
	defer context.AfterFunc(ctx, func() { input.CloseWithError(ctx.Err()) })()
	go func() { output.CloseWithError(write(output)) }()
	// The content has checksums of its own, and signing it would cost more than the rest of the upload.
	options := minio.PutObjectOptions{DisableContentSha256: true, DisableMultipart: size <= maxSingleUploadSize}
	if !options.DisableMultipart {
		options.PartSize = partSize
	}
	_, err := s.client.Client.PutObject(ctx, s.bucket, path.Join(s.prefix, name), input, size, options)
	return s.describeError("write", name, err)
}

func (s *bucketStore) ReadRange(ctx context.Context, name string, offset int64, size int) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(size)-1); err != nil {
		return nil, err
	}
	body, info, _, err := s.client.GetObject(ctx, s.bucket, path.Join(s.prefix, name), options)
	if err != nil {
		return nil, s.describeError("read", name, err)
	}
	defer body.Close()
	// S3 shortens a range that ends beyond the object. info.Size is the Content-Length, or -1.
	if 0 <= info.Size && info.Size < int64(size) {
		return nil, fmt.Errorf("read %s/%s: %w", s.GetURL(), name, errTruncated)
	}
	data := make([]byte, size)
	_, err = io.ReadFull(body, data)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF // The connection has ended, not the object.
	}
	return data, s.describeError("read", name, err)
}

func (s *bucketStore) DeleteBefore(ctx context.Context, directory, base string) error {
	prefix := path.Join(s.prefix, directory) + "/"
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: prefix}) {
		if object.Err != nil || object.Key >= prefix+base {
			return s.describeError("list", directory, object.Err)
		}
		if err := s.client.RemoveObject(ctx, s.bucket, object.Key, minio.RemoveObjectOptions{}); err != nil {
			return s.describeError("delete", path.Join(directory, path.Base(object.Key)), err)
		}
	}
	return s.describeError("list", directory, ctx.Err())
}

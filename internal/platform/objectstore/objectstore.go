// Package objectstore implements host.ObjectStore on a directory and on S3.
package objectstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/minio/minio-go/v7"

	"flowdedup/internal/platform/host"
)

// settingErrorCodes lists the codes with which S3 answers a wrong URL, region or credential.
var settingErrorCodes = []string{
	minio.AccessDenied, minio.AuthorizationHeaderMalformed, minio.InvalidAccessKeyID, minio.NoSuchBucket,
	minio.SignatureDoesNotMatch, "InvalidToken", "PermanentRedirect",
}

// IsSettingError reports whether err, from CheckAccess, shows a wrong URL or credential. Any other error, such as a
// timeout, a quota or a wrong clock, can end without a change of the node's options.
func IsSettingError(err error) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return isFromS3(response) && slices.Contains(settingErrorCodes, response.Code) ||
		errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.ENOTDIR)
}

// Open returns the store at address, which is file:///DIRECTORY or s3://BUCKET/PREFIX, without accessing it. S3 is
// configured only by the variables that getVariable returns.
func Open(address string, getVariable func(name string) string) (host.ObjectStore, error) {
	parsed, err := url.Parse(address)
	switch {
	case err != nil:
		return nil, fmt.Errorf("not a URL: %w", errors.Unwrap(err)) // The outer error would repeat a password.
	case parsed.User != nil || parsed.RawQuery != "" || parsed.Fragment != "":
		return nil, errors.New("the URL must have no user, query or fragment; " +
			"S3 takes its credentials and its endpoint from AWS_* variables")
	case parsed.Scheme == "file" && parsed.Host == "" && path.IsAbs(parsed.Path):
		return NewDirectory(vfs.Default, path.Clean(parsed.Path)), nil
	case parsed.Scheme == "s3" && parsed.Host != "":
		return openBucket(parsed.Host, path.Clean("/" + parsed.Path)[1:], getVariable)
	}
	return nil, fmt.Errorf("%q is neither file:///DIRECTORY, with an absolute path, nor s3://BUCKET/PREFIX", address)
}

// CheckAccess writes, reads, lists and deletes an object. It tries again until ctx ends or IsSettingError is true.
func CheckAccess(ctx context.Context, store host.ObjectStore) error {
	const retryDelay = 500 * time.Millisecond
	directory := "check-" + rand.Text()
	err := checkDirectory(ctx, store, directory)
	for err != nil && !IsSettingError(err) && host.Sleep(ctx, retryDelay) == nil {
		if next := checkDirectory(ctx, store, directory); next == nil || ctx.Err() == nil {
			err = next
		}
	}
	return err
}

func checkDirectory(ctx context.Context, store host.ObjectStore, directory string) error {
	name := directory + "/0"
	err := store.PutObject(ctx, name, 2, func(output io.Writer) error {
		_, err := output.Write([]byte{0, 0})
		return err
	})
	if err == nil {
		_, err = store.ReadRange(ctx, name, 1, 1) // A server that ignores Range fails only for an offset above 0.
	}
	if err == nil {
		err = store.DeleteBefore(ctx, directory, "1", func() {})
	}
	if err != nil {
		return err
	}
	// Every upload begins with such a read.
	if _, err := store.ReadRange(ctx, directory+"/1", 0, 1); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read a missing object, which on S3 needs s3:ListBucket for the whole bucket: %w", err)
	}
	return nil
}

// Package objectstore implements host.ObjectStore on a directory and on S3.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path"

	"github.com/cockroachdb/pebble/v2/vfs"

	"flowdedup/internal/platform/host"
)

// ErrUnavailable marks a failure that does not show a wrong URL or credential, such as a timeout.
var ErrUnavailable = errors.New("unavailable")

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

// CheckAccess writes, reads, lists and deletes an object.
func CheckAccess(ctx context.Context, store host.ObjectStore) error {
	// Concurrent checks share the object. Its successor precedes the names of their temporary files.
	const directory, base, successor = "checks", "access", "access!"
	err := store.PutObject(ctx, directory+"/"+base, 1, func(output io.Writer) error {
		_, err := output.Write([]byte{0})
		return err
	})
	if err == nil {
		_, err = store.ReadRange(ctx, directory+"/"+base, 0, 1)
	}
	if errors.Is(err, errMissing) {
		err = nil // Another node's check has deleted it.
	}
	if err == nil {
		err = store.DeleteBefore(ctx, directory, successor)
	}
	return err
}

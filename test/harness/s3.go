package harness

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/node/localcluster"
)

// The bucket and the credentials of an S3Server.
const (
	S3Bucket = "traces"
	S3KeyID  = "test-key"
	S3Secret = "test-secret"
)

// S3Server is a SeaweedFS process on loopback, behind a proxy that injects faults.
type S3Server struct {
	// Delay, a time.Duration, precedes each request. IsFailing answers each with 503.
	Delay     atomic.Int64
	IsFailing atomic.Bool
	// Intercept, unless nil, reports whether it has answered a request itself.
	Intercept atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
	// Endpoint is the URL of the proxy.
	Endpoint string
	// Client bypasses the proxy.
	Client *minio.Client

	t       testing.TB
	argv    []string
	logFile string
	process *localcluster.Process
}

// StartS3Server returns a server that has S3Bucket. It skips the test unless the program weed is in PATH.
func StartS3Server(t testing.TB) *S3Server {
	program, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("SeaweedFS is not installed")
	}
	directory := t.TempDir()
	configFile := filepath.Join(directory, "s3.json")
	require.NoError(t, os.WriteFile(configFile, fmt.Appendf(nil, `{"identities": [{"name": "test", "actions": ["Admin"],
		"credentials": [{"accessKey": %q, "secretKey": %q}]}]}`, S3KeyID, S3Secret), 0o600))
	s := &S3Server{t: t, logFile: filepath.Join(directory, "weed.log"), argv: []string{
		program, "-logtostderr", "server", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1",
		"-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=100", "-volume.minFreeSpace=0",
		"-s3", "-s3.config=" + configFile, "-s3.port.iceberg=0",
	}}
	firstPort := ReservePorts(t, 8)
	for index, service := range []string{"s3", "master", "volume", "filer"} {
		s.argv = append(s.argv, fmt.Sprintf("-%s.port=%d", service, firstPort+2*index),
			fmt.Sprintf("-%s.port.grpc=%d", service, firstPort+2*index+1))
	}
	address := fmt.Sprint("127.0.0.1:", firstPort)
	s.Client, err = minio.New(address, &minio.Options{
		Creds: credentials.NewStaticV4(S3KeyID, S3Secret, ""), MaxRetries: 1,
	})
	require.NoError(t, err)
	s.startProxy(address)
	t.Cleanup(s.Kill)
	s.Start()
	WaitUntil(t, func(ctx context.Context) error { return s.Client.MakeBucket(ctx, S3Bucket, minio.MakeBucketOptions{}) })
	// The volume server starts later than the S3 port. The first upload creates a volume, after which the master reports
	// that it is warming up, and blocks further uploads, until it is 15 s old.
	s.waitForUpload()
	WaitUntil(t, func(ctx context.Context) error {
		address := fmt.Sprintf("http://127.0.0.1:%d/dir/assign?collection=%s", firstPort+2, S3Bucket)
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		if err == nil && response.StatusCode != http.StatusOK {
			err = errors.Join(fmt.Errorf("the master answers %s", response.Status), response.Body.Close())
		} else if err == nil {
			err = response.Body.Close()
		}
		return err
	})
	s.waitForUpload()
	return s
}

func (s *S3Server) waitForUpload() {
	WaitUntil(s.t, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		_, err := s.Client.PutObject(ctx, S3Bucket, "ready", strings.NewReader("0"), 1, minio.PutObjectOptions{})
		return errors.Join(err, s.Client.RemoveObject(ctx, S3Bucket, "ready", minio.RemoveObjectOptions{}))
	})
}

func (s *S3Server) startProxy(address string) {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(time.Duration(s.Delay.Load()))
		if s.IsFailing.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		if intercept := s.Intercept.Load(); intercept == nil || !(*intercept)(writer, request) {
			proxy.ServeHTTP(writer, request)
		}
	}))
	s.t.Cleanup(server.Close)
	s.Endpoint = server.URL
}

// Start runs the server on its earlier data, without waiting for it.
func (s *S3Server) Start() {
	var err error
	s.process, err = localcluster.StartProcess(s.argv, s.logFile)
	require.NoError(s.t, err)
}

// Kill sends SIGKILL and waits until the server has exited.
func (s *S3Server) Kill() {
	if s.process != nil {
		_ = s.process.Kill() // It may have exited.
		<-s.process.Done()
	}
}

// WrapBinary returns a value for Options.Executable that runs flowdedup with the server's endpoint and secret.
func (s *S3Server) WrapBinary(secret string) string {
	path := filepath.Join(s.t.TempDir(), "flowdedup")
	const script = `printf '#!/bin/sh\nexec env %s "%s" "$@"\n' "$1" "$2" >"$3" && chmod +x "$3"`
	variables := fmt.Sprintf(
		"AWS_ENDPOINT_URL=%s AWS_ACCESS_KEY_ID=%s AWS_SECRET_ACCESS_KEY=%s AWS_SESSION_TOKEN= AWS_REGION=",
		s.Endpoint, S3KeyID, secret)
	// A file that this process writes can be busy when it is executed, because concurrent forks inherit it.
	command := exec.CommandContext(s.t.Context(), "sh", "-c", script, "sh", variables, GetBinary(s.t), path)
	require.NoError(s.t, command.Run())
	return path
}

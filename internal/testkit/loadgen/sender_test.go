package loadgen

import (
	"context"
	"encoding/pem"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"
)

func sendEmptyRequest(t *testing.T, config Config) Response {
	config.applyDefaults()
	sender, closeSender, err := openSender(t.Context(), &config, 1)
	require.NoError(t, err)
	defer closeSender()
	response := sender.Send(t.Context(), 0, []byte{})
	require.Equal(t, response.Outcome == OutcomeAcknowledged, response.Err == nil)
	response.Err = nil
	return response
}

// sendOverTLS makes one attempt on a server that requires a bearer token and then calls handler.
func sendOverTLS(t *testing.T, protocol string, handler http.HandlerFunc) Response {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "Bearer secret" {
			writer.WriteHeader(http.StatusUnauthorized)
			return
		}
		handler(writer, request)
	}))
	server.EnableHTTP2 = protocol == ProtocolGRPC
	server.StartTLS()
	defer server.Close()
	var files CredentialFiles
	files.CAFile, files.TokenFile = filepath.Join(t.TempDir(), "ca"), filepath.Join(t.TempDir(), "token")
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	require.NoError(t, os.WriteFile(files.CAFile, certificate, 0o600))
	require.NoError(t, os.WriteFile(files.TokenFile, []byte("\ufeffsecret\r\n"), 0o600))
	config := Config{Endpoints: []string{server.Listener.Addr().String()}, Protocol: protocol}
	require.NoError(t, files.LoadCredentials(&config))
	return sendEmptyRequest(t, config)
}

func TestHTTPOutcomes(t *testing.T) {
	for statusCode, expected := range map[int]Response{
		http.StatusOK:                 {Outcome: OutcomeAcknowledged, ArrivalMs: 1234},
		http.StatusServiceUnavailable: {Outcome: OutcomeRefused, RetryDelay: 2 * time.Second},
		http.StatusGatewayTimeout:     {Outcome: OutcomeUnknown},
		http.StatusBadRequest:         {Outcome: OutcomeRejected},
	} {
		require.Equal(t, expected, sendOverTLS(t, ProtocolHTTP, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set(arrivalHeader, "1234")
			writer.Header().Set("Retry-After", "2")
			writer.WriteHeader(statusCode)
		}))
	}
}

func TestGRPCOutcomes(t *testing.T) {
	refusal, err := status.New(codes.Unavailable, "").WithDetails(
		&errdetails.RetryInfo{RetryDelay: durationpb.New(time.Second)})
	require.NoError(t, err)
	for result, expected := range map[*status.Status]Response{
		status.New(codes.OK, ""):               {Outcome: OutcomeAcknowledged, ArrivalMs: 1234},
		refusal:                                {Outcome: OutcomeRefused, RetryDelay: time.Second},
		status.New(codes.Unavailable, ""):      {Outcome: OutcomeUnknown},
		status.New(codes.DeadlineExceeded, ""): {Outcome: OutcomeUnknown},
		status.New(codes.InvalidArgument, ""):  {Outcome: OutcomeRejected},
	} {
		server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			if result.Code() != codes.OK {
				return result.Err()
			}
			return errors.Join(stream.SendHeader(metadata.Pairs(arrivalHeader, "1234")), stream.SendMsg(&emptypb.Empty{}))
		}))
		require.Equal(t, expected, sendOverTLS(t, ProtocolGRPC, server.ServeHTTP))
	}
}

func TestCompressedGRPCResponseIsAnAcknowledgement(t *testing.T) {
	const encoding = "zstd"
	server := grpc.NewServer(
		//nolint:staticcheck // The replacement would also register the decompressor for the client under test.
		grpc.RPCCompressor(precompressedEncoding(encoding)), grpc.RPCDecompressor(ignoredEncoding(encoding)),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			return stream.SendMsg(durationpb.New(time.Second)) // gRPC does not compress an empty message.
		}))
	defer server.Stop()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	config := Config{Endpoints: []string{listener.Addr().String()}, Protocol: ProtocolGRPC, Compression: encoding}
	require.Equal(t, OutcomeAcknowledged, sendEmptyRequest(t, config).Outcome)
}

func TestConnectionFailureOutcomes(t *testing.T) {
	for _, protocol := range []string{ProtocolGRPC, ProtocolHTTP} {
		require.Equal(t, Response{Outcome: OutcomeUnknown},
			sendOverTLS(t, protocol, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
		require.Equal(t, Response{Outcome: OutcomeNotSent}, sendEmptyRequest(t, Config{
			Endpoints: []string{"a:1"}, Protocol: protocol,
			Dial: func(context.Context, string) (net.Conn, error) { return nil, errors.New("connection refused") },
		}))
	}
}

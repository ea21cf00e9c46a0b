package ingest

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"flowdedup/internal/ingest/admission"
	"flowdedup/internal/ingest/grpcserver"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/otlptest"
	"flowdedup/test/knownissues"
)

// startStalledUpload sends size bytes of a larger request. The channel tells whether it has got UNAVAILABLE or 503.
func (f *fixture) startStalledUpload(t *testing.T, size int) <-chan bool {
	body, bodyWriter := io.Pipe()
	transport := &http.Transport{DisableKeepAlives: true}
	path, payload := tracesPath, make([]byte, size)
	if f.client.ContentType == otlptest.GRPC {
		path, transport.Protocols = otlp.ExportMethod, new(http.Protocols)
		transport.Protocols.SetUnencryptedHTTP2(true)
		binary.BigEndian.PutUint32(payload[1:], uint32(size))
	}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+f.client.Address+path, body)
	require.NoError(t, err)
	request.Header.Set("Content-Type", f.client.ContentType)
	t.Cleanup(func() { _ = body.Close() })
	isUnavailable := make(chan bool, 1)
	go func() {
		defer close(isUnavailable)
		if response, err := transport.RoundTrip(request); err == nil {
			isUnavailable <- response.StatusCode == http.StatusServiceUnavailable || response.Header.Get("Grpc-Status") == "14"
			_ = response.Body.Close()
		}
	}()
	_, _ = bodyWriter.Write(payload) // It fails if the response comes first.
	return isUnavailable
}

func TestStalledUploadsYieldTheirMemory(t *testing.T) {
	const limit, bufferSize = 4 << 20, 128 << 10
	var refusalCount atomic.Int64
	config := Config{MaxInFlightBytes: limit, TransferTimeout: time.Hour, RecordRefusal: func() { refusalCount.Add(1) }}
	runForEachProtocol(t, config, func(t *testing.T, f *fixture) {
		large := f.startStalledUpload(t, limit)
		require.Eventually(t, f.budget.hasExemptRequest.Load, time.Minute, time.Millisecond)
		oldest := f.startStalledUpload(t, bufferSize-1)
		require.Eventually(t, func() bool { return f.GetStatus().InFlightBytes >= bufferSize }, time.Minute, time.Millisecond)
		// These uploads need no sockets, so they fill the budget before any of them is slow.
		for f.GetStatus().InFlightBytes+requestOverhead <= f.budget.getAdmissionLimit() {
			stalled := new(export)
			require.NoError(t, f.admitExport(stalled, new(admission.Client), grpcserver.Header{Caller: waitingCaller{}}))
			defer stalled.releaseMemory()
			require.NoError(t, stalled.appendPayload(make([]byte, bufferSize)))
		}
		time.Sleep(2 * slowUploadDuration)
		f.sendAndSave(t, "identity", encodeRequest(0))
		require.True(t, <-oldest)
		f.sendAndSave(t, "identity", encodeRequest(limit))
		require.True(t, <-large)
		require.Zero(t, refusalCount.Load())
	})
}

func TestEvictionOfAProgressingUploadIsRecordedAsRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refusalCount := 0
		receiver := New(Config{
			MaxInFlightBytes: 1 << 20, GetLoad: func() admission.Load { return admission.Load{} },
			RecordRefusal: func() { refusalCount++ },
		})
		var uploads []*export
		admitUpload := func() {
			upload := new(export)
			require.NoError(t, receiver.admitExport(upload, new(admission.Client), grpcserver.Header{Caller: waitingCaller{}}))
			require.NoError(t, upload.appendPayload([]byte{0}))
			uploads = append(uploads, upload)
		}
		for receiver.GetStatus().InFlightBytes+requestOverhead <= receiver.budget.getAdmissionLimit() {
			admitUpload()
		}
		time.Sleep(2 * slowUploadDuration)
		for _, upload := range uploads {
			require.NoError(t, upload.appendPayload([]byte{0}))
		}
		admitUpload()
		require.Equal(t, refused, receiver.recordFailure(uploads[0].memory.reserveBytes(1)).outcome)
		require.Equal(t, 1, refusalCount)
		for _, upload := range uploads {
			upload.releaseMemory()
		}
		require.Zero(t, receiver.GetStatus().InFlightBytes)
		require.Zero(t, receiver.budget.uploadBytes.Load())
	})
}

func TestProgressingUploadsAreNoOverloadAndYieldToALargeRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 1 << 20
		budget := &memoryBudget{limit: limit}
		startUpload := func(size int64) (*reservation, error) {
			memory := new(reservation)
			require.NoError(t, budget.admitRequest(memory))
			memory.beginUpload(waitingCaller{})
			return memory, memory.reserveBytes(size - requestOverhead)
		}
		var uploads []*reservation
		for !budget.hasExemptRequest.Load() {
			upload, err := startUpload(limit / 8)
			require.NoError(t, err)
			uploads = append(uploads, upload)
		}
		time.Sleep(2 * slowUploadDuration)
		for _, upload := range uploads {
			upload.recordProgress()
		}
		growthError := uploads[0].reserveBytes(limit / 8)
		_, err := startUpload(limit / 8)
		require.NoError(t, err)
		require.Error(t, growthError)
		require.NotErrorIs(t, growthError, errMemoryBudget)
	})
}

// DEADLINE_EXCEEDED would mean that the request may be saved.
func TestUploadThatTimesOutIsUnavailable(t *testing.T) {
	runForEachProtocol(t, Config{TransferTimeout: 2 * time.Second}, func(t *testing.T, f *fixture) {
		require.True(t, <-f.startStalledUpload(t, 100))
	})
}

func (f *fixture) openConnection(t *testing.T, source net.IP) net.Conn {
	socket, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: source}}).DialContext(t.Context(), "tcp", f.client.Address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

func (f *fixture) openIdleConnections(t *testing.T, source net.IP, count int) {
	for index := range count {
		socket := f.openConnection(t, source)
		if index == count-1 {
			require.NoError(t, socket.SetDeadline(time.Now().Add(20*time.Second)))
			_, err := io.ReadAll(socket)
			require.NoError(t, err, "the last connection exceeds the limit")
		}
	}
}

func TestOneClientCannotOccupyAPort(t *testing.T) {
	runForEachProtocol(t, Config{MaxConnections: 8, HandshakeTimeout: time.Hour}, func(t *testing.T, f *fixture) {
		if runtime.GOOS != "linux" {
			t.Skip("only Linux has several loopback addresses")
		}
		f.openIdleConnections(t, net.IPv4(127, 0, 0, 2), 9)
		f.client.Send(t, "identity", []byte{0}).RequireStatus(t, codes.InvalidArgument, http.StatusBadRequest, "malformed")
	})
}

// startWithDescriptorLimit is startFixture while the process's RLIMIT_NOFILE is descriptorLimit.
func startWithDescriptorLimit(t *testing.T, contentType string, config Config, descriptorLimit uint64) *fixture {
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptorLimit, Max: original.Max}))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) }()
	return startFixture(t, contentType, config, nil)
}

func TestConnectionsLeaveDescriptorsForTheNode(t *testing.T) {
	const descriptorLimit = 400
	for _, contentType := range []string{otlptest.GRPC, otlptest.Protobuf} {
		f := startWithDescriptorLimit(t, contentType, Config{HandshakeTimeout: time.Hour}, descriptorLimit)
		f.openIdleConnections(t, net.IPv4(127, 0, 0, 1), descriptorLimit/4+1)
	}
}

// The ratio is that of the default MaxConnections to 65,536 descriptors.
func TestPortKeepsAConnectionLimitOfHalfOfTheDescriptors(t *testing.T) {
	const maxConnections = 200
	f := startWithDescriptorLimit(t, otlptest.GRPC, Config{MaxConnections: maxConnections}, 2*maxConnections)
	var failure error
	if count := f.config.MaxConnections; count < maxConnections {
		failure = fmt.Errorf("the port allows %d connections, expected %d", count, maxConnections)
	}
	knownissues.ExpectFailure(t, failure)
}

func TestFullPortIsReportedAndRecordsARefusal(t *testing.T) {
	for _, contentType := range []string{otlptest.GRPC, otlptest.Protobuf} {
		var refusalCount atomic.Int64
		config := Config{MaxConnections: 8, HandshakeTimeout: time.Hour, RecordRefusal: func() { refusalCount.Add(1) }}
		f := startFixture(t, contentType, config, nil)
		// The first connection keeps the address trusted. That of the request can close at any time.
		f.openConnection(t, net.IPv4(127, 0, 0, 1))
		f.sendAndSave(t, "identity", encodeRequest(0))
		require.False(t, f.HasFullPort())
		require.Zero(t, refusalCount.Load())
		for range 8 {
			f.openConnection(t, net.IPv4(127, 0, 0, 1))
		}
		isReported := func() bool { return f.HasFullPort() && refusalCount.Load() > 0 }
		require.Eventually(t, isReported, time.Minute, time.Millisecond)
	}
}

func TestClientThatFillsAPortWithoutExportingRecordsNoRefusal(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has several loopback addresses")
	}
	recordRefusal := func() { t.Error("a refusal was recorded") }
	config := Config{MaxConnections: 8, HandshakeTimeout: time.Hour, RecordRefusal: recordRefusal}
	runForEachProtocol(t, config, func(t *testing.T, f *fixture) {
		f.openIdleConnections(t, net.IPv4(127, 0, 0, 2), 9)
		f.sendAndSave(t, "identity", encodeRequest(0))
		require.False(t, f.HasFullPort())
	})
}

func TestOnlyConnectionOfAnAddressRecordsARefusalAtAFullPort(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has several loopback addresses")
	}
	var refusalCount atomic.Int64
	config := Config{MaxConnections: 1, HandshakeTimeout: time.Hour, RecordRefusal: func() { refusalCount.Add(1) }}
	f := startFixture(t, otlptest.Protobuf, config, nil)
	f.openConnection(t, net.IPv4(127, 0, 0, 1))
	f.openIdleConnections(t, net.IPv4(127, 0, 0, 2), 1)
	require.EqualValues(t, 1, refusalCount.Load())
}

package ingest

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"flowdedup/internal/ingest/admission"
	"flowdedup/internal/ingest/grpcserver"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/otlpjson"
	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/priority"
	"flowdedup/internal/platform/security"
	"flowdedup/internal/stream"
)

const testArrival = model.Time(1_700_000_000_123)

// appendCall is a call of StartAppend that waits for its result.
type appendCall struct {
	compression  otlp.Compression
	payload      []byte
	rulesVersion uint64
	result       chan error
}

// fixture is a running Receiver whose appends the test answers.
type fixture struct {
	*Receiver
	client      otlptest.Client
	calls       chan appendCall
	rulesFrom   atomic.Int64
	cancel      context.CancelFunc
	waitForExit func() error
	// ruleChangeCount is the number of coming appends that a change of the rules precedes.
	ruleChangeCount atomic.Int64
	allowsColumns   atomic.Bool
	isBusy          atomic.Bool
	dictionaries    otlp.Dictionaries
}

func (f *fixture) GetRules() model.EpochRules {
	return model.EpochRules{Current: &model.IdentityRules{From: model.Time(f.rulesFrom.Load())}}
}

func (f *fixture) GetDictionary(rules model.EpochRules) *otlp.Dictionary {
	if !f.allowsColumns.Load() {
		return nil
	}
	return f.dictionaries.GetDictionary(rules)
}

func (f *fixture) StartAppend(payload otlp.Payload, batch *summary.Batch) (stream.Commit, model.Time, error) {
	if f.ruleChangeCount.Add(-1) >= 0 {
		f.rulesFrom.Add(1000)
		return nil, 0, stream.ErrStaleRules
	}
	if batch.ArrivalDeadline != 0 && batch.ArrivalDeadline < testArrival {
		return nil, 0, stream.ErrPastDeadline
	}
	call := appendCall{payload.Compression, bytes.Clone(payload.Data), batch.RulesVersion, make(chan error, 1)}
	f.calls <- call
	return &call, testArrival, nil
}

func (c *appendCall) WaitForCommit(ctx context.Context) error {
	select {
	case err := <-c.result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// startBatcher returns a batcher that defers reads, and runs until the later cleanups of t have ended.
func startBatcher(t *testing.T) *host.ReadBatcher {
	ctx, cancel := context.WithCancel(context.WithoutCancel(t.Context()))
	t.Cleanup(cancel)
	batcher := host.NewReadBatcher()
	batcher.SetInterval(time.Millisecond)
	go func() { _ = batcher.Run(ctx) }()
	return batcher
}

func startFixture(t *testing.T, contentType string, config Config, serverTLS *tls.Config) *fixture {
	listener, err := host.NewSystemHost().Network.Listen("127.0.0.1:0")
	require.NoError(t, err)
	batcher := startBatcher(t)
	listener = batcher.WrapListener(listener)
	field, protocol := &config.HTTPListener, "http/1.1"
	if contentType == otlptest.GRPC {
		field, protocol = &config.GRPCListener, "h2"
	}
	if *field = listener; serverTLS != nil {
		*field = tls.NewListener(listener, &tls.Config{Certificates: serverTLS.Certificates, NextProtos: []string{protocol}})
	}
	ctx, cancel := context.WithCancel(t.Context())
	f := &fixture{calls: make(chan appendCall, 100), cancel: cancel}
	f.client = otlptest.Client{Address: listener.Addr().String(), ContentType: contentType}
	config.Appender, config.ReadBatcher, config.Metrics = f, batcher, prometheus.NewRegistry()
	config.GetTime = func() model.Time { return model.Time(time.Now().UnixMilli()) }
	if config.GetLoad == nil {
		config.GetLoad = func() admission.Load { return admission.Load{IsMemoryFull: f.isBusy.Load()} }
	}
	f.Receiver = New(config)
	done := make(chan error, 1)
	go func() { done <- f.Run(ctx) }()
	f.waitForExit = sync.OnceValue(func() error { return <-done })
	t.Cleanup(func() {
		require.NoError(t, f.waitForExit())
		require.Zero(t, f.GetStatus().InFlightBytes)
		require.False(t, f.budget.hasExemptRequest.Load())
	})
	return f
}

func runForEachProtocol(t *testing.T, config Config, check func(*testing.T, *fixture)) {
	t.Parallel()
	for _, contentType := range []string{otlptest.GRPC, otlptest.Protobuf} {
		t.Run(contentType, func(t *testing.T) { check(t, startFixture(t, contentType, config, nil)) })
	}
}

// sendAndSave requires that payload is appended and acknowledged, and returns the call of Append.
func (f *fixture) sendAndSave(t *testing.T, encoding string, payload []byte) appendCall {
	waitForResponse := f.client.StartRequest(t, encoding, payload)
	call := <-f.calls
	call.result <- nil
	response := waitForResponse()
	response.RequireStatus(t, codes.OK, http.StatusOK, "")
	require.EqualValues(t, testArrival, response.Arrival.UnixMilli())
	return call
}

// encodeRequest returns a request with one span and paddingSize more bytes.
func encodeRequest(paddingSize int) []byte {
	return otlptest.EncodeRequest(otlptest.EncodeSpan(1, 1, otlptest.EncodeField(5, make([]byte, 1+paddingSize))))
}

func TestCompressedPayloadIsAppendedAsReceived(t *testing.T) {
	runForEachProtocol(t, Config{}, func(t *testing.T, f *fixture) {
		for _, compression := range []otlp.Compression{otlp.Gzip, otlp.Zstd, otlp.Snappy} {
			payload := otlptest.Compress(t, compression.String(), encodeRequest(3<<20))
			call := f.sendAndSave(t, compression.String(), payload)
			require.Equal(t, compression, call.compression)
			require.True(t, bytes.Equal(payload, call.payload))
		}
		require.Equal(t, Status{SpansAccepted: 3}, f.GetStatus())
	})
}

type waitingCaller struct{}

func (waitingCaller) IsAbandoned() bool { return false }

func (waitingCaller) EndWait(error) {}

// blockedScan occupies a slot of a Gate until it is closed.
type blockedScan chan struct{}

func (s blockedScan) RunScan() { <-s }

// resultChannel implements grpcserver.Responder.
type resultChannel chan error

func (c resultChannel) QueueResponse(_ grpcserver.Response, err error) { c <- err }

func (resultChannel) SendResponse() {}

func TestConnectionIsReadDuringABacklogOfScans(t *testing.T) {
	t.Parallel()
	gate, scansEnd := priority.NewGate(), make(blockedScan)
	for range gate.GetCoreCount() + 2 {
		gate.QueueScan(scansEnd)
	}
	f := startFixture(t, otlptest.GRPC, Config{Gate: gate}, nil)
	call, err := f.newHandler().StartCall(grpcserver.Header{Method: otlp.ExportMethod, Caller: waitingCaller{}})
	require.NoError(t, err)
	result := make(resultChannel)
	call.EndMessage(result) // The connection's reader makes this call, so it must not wait for the other scans.
	close(scansEnd)
	go func() { (<-f.calls).result <- nil }()
	require.NoError(t, <-result)
}

func TestSmallerOfThePayloadAndItsColumnsIsAppended(t *testing.T) {
	runForEachProtocol(t, Config{}, func(t *testing.T, f *fixture) {
		f.allowsColumns.Store(true)
		random := make([]byte, 1000)
		_, _ = rand.NewChaCha8([32]byte{}).Read(random)
		for _, encoding := range []string{"identity", "gzip", "deflate", "zstd", "snappy"} {
			var spans []byte
			for number := range uint64(100) {
				spans = append(spans, otlptest.EncodeSpan(1, 1, otlptest.EncodeField(5, random),
					otlptest.EncodeFixed64(7, number), otlptest.EncodeFixed64(8, number))...)
			}
			f.ruleChangeCount.Store(2) // The later scans read the payload again, and find its template.
			payload := otlptest.Compress(t, encoding, otlptest.EncodeRequest(spans))
			call := f.sendAndSave(t, encoding, payload)
			require.Equal(t, otlp.Columns, call.compression, encoding)
			require.Less(t, len(call.payload), len(random), encoding)
		}
		call := f.sendAndSave(t, "identity", encodeRequest(0))
		require.Equal(t, otlp.None, call.compression)
		require.Equal(t, encodeRequest(0), call.payload)
	})
}

func TestLargeRequestIsEncodedOnlyWithinTheMemoryBudget(t *testing.T) {
	span := otlptest.EncodeSpan(1, 1, otlptest.EncodeField(5, make([]byte, 1000)),
		otlptest.EncodeFixed64(7, 1), otlptest.EncodeFixed64(8, 2))
	request := otlptest.EncodeRequest(bytes.Repeat(span, 3000))
	for budget, expected := range map[int64]otlp.Compression{4 << 20: otlp.None, 64 << 20: otlp.Columns} {
		f := startFixture(t, otlptest.GRPC, Config{MaxInFlightBytes: budget}, nil)
		f.allowsColumns.Store(true)
		require.Equal(t, expected, f.sendAndSave(t, "identity", request).compression, "budget of %d bytes", budget)
	}
}

func TestJSONIsAppendedAsProtobuf(t *testing.T) {
	document, err := otlpjson.AppendJSON(nil, encodeRequest(0))
	require.NoError(t, err)
	call := startFixture(t, otlptest.JSON, Config{}, nil).sendAndSave(t, "GZIP", otlptest.Compress(t, "gzip", document))
	require.Equal(t, otlp.None, call.compression)
	require.Equal(t, encodeRequest(0), call.payload)
}

func TestRequestWithOverriddenTraceIDIsAppendedInNormalForm(t *testing.T) {
	runForEachProtocol(t, Config{}, func(t *testing.T, f *fixture) {
		override := otlptest.NewTraceID(2)
		request := otlptest.EncodeRequest(otlptest.EncodeSpan(1, 1, otlptest.EncodeField(1, override[:])))
		call := f.sendAndSave(t, "identity", request)
		require.Equal(t, otlptest.EncodeRequest(otlptest.EncodeSpan(2, 1)), call.payload)
	})
}

func TestOnlyAnUnsavedRequestIsRefused(t *testing.T) {
	runForEachProtocol(t, Config{}, func(t *testing.T, f *fixture) {
		failAppends := func(results ...error) otlptest.Response {
			waitForResponse := f.client.StartRequest(t, "identity", encodeRequest(0))
			for _, result := range results {
				(<-f.calls).result <- result
			}
			return waitForResponse()
		}
		failAppends(fmt.Errorf("100%% full: %w", stream.ErrRefused)).RequireStatus(t, codes.Unavailable, 503, "100% full")
		f.ruleChangeCount.Store(maxScanAttempts)
		failAppends().RequireStatus(t, codes.Unavailable, 503, "")
		failAppends(errors.New("disk \xff\nerror")).RequireStatus(t, codes.DeadlineExceeded, 504, "disk ?\nerror")
		require.Equal(t, Status{RequestsRefused: 2}, f.GetStatus())
	})
}

func TestEveryFailureOfAnAppendIsRecordedAsRefusal(t *testing.T) {
	var refusalCount atomic.Int64
	f := startFixture(t, otlptest.Protobuf, Config{RecordRefusal: func() { refusalCount.Add(1) }}, nil)
	f.sendAndSave(t, "identity", encodeRequest(0))
	f.client.Send(t, "identity", []byte{0xff}).RequireStatus(t, codes.InvalidArgument, 400, "")
	require.Zero(t, refusalCount.Load())
	for index, cause := range []error{stream.ErrRefused, stream.ErrQueueFull, errors.New("timeout")} {
		waitForResponse := f.client.StartRequest(t, "identity", encodeRequest(0))
		(<-f.calls).result <- cause
		if errors.Is(cause, stream.ErrRefused) {
			waitForResponse().RequireStatus(t, codes.Unavailable, 503, "")
		} else {
			waitForResponse().RequireStatus(t, codes.DeadlineExceeded, 504, "")
		}
		require.EqualValues(t, index+1, refusalCount.Load())
	}
}

func TestStaleRulesCauseAnotherScan(t *testing.T) {
	runForEachProtocol(t, Config{}, func(t *testing.T, f *fixture) {
		f.ruleChangeCount.Store(1)
		payload := otlptest.Compress(t, "gzip", encodeRequest(0))
		call := f.sendAndSave(t, "gzip", payload)
		require.Equal(t, f.GetRules().GetVersion(), call.rulesVersion)
		require.Equal(t, payload, call.payload)
	})
}

func getLoadOfFullDisk() admission.Load { return admission.Load{Refusal: errors.New("disk full")} }

func TestAdmissionPrecedesDecoding(t *testing.T) {
	config := Config{GetLoad: getLoadOfFullDisk}
	runForEachProtocol(t, config, func(t *testing.T, f *fixture) {
		f.client.Send(t, "gzip", make([]byte, 8<<20)).RequireStatus(t, codes.Unavailable, 503, "disk full")
		require.Empty(t, f.calls)
	})
}

func TestWaitingRequestIsSavedOrRefused(t *testing.T) {
	runForEachProtocol(t, Config{}, func(t *testing.T, f *fixture) {
		startWaitingRequest := func(size int) func() otlptest.Response {
			f.isBusy.Store(true)
			waitForResponse := f.client.StartRequest(t, "identity", encodeRequest(size))
			require.Eventually(t, func() bool { return f.GetStatus().InFlightBytes > 0 }, time.Minute, time.Millisecond)
			require.Never(t, func() bool { return len(f.calls) > 0 }, 50*time.Millisecond, time.Millisecond)
			return waitForResponse
		}
		for _, size := range []int{0, 3 << 20} {
			waitForResponse := startWaitingRequest(size)
			f.isBusy.Store(false)
			(<-f.calls).result <- nil
			waitForResponse().RequireStatus(t, codes.OK, 200, "")
		}
		waitForResponse := startWaitingRequest(0)
		f.cancel()
		waitForResponse().RequireStatus(t, codes.Unavailable, 503, "overloaded")
	})
}

func TestMemoryBudget(t *testing.T) {
	const limit = 512 << 10
	runForEachProtocol(t, Config{MaxInFlightBytes: limit}, func(t *testing.T, f *fixture) {
		var calls []appendCall
		var responses []func() otlptest.Response
		startAppend := func(paddingSize int) {
			responses = append(responses, f.client.StartRequest(t, "identity", encodeRequest(paddingSize)))
			calls = append(calls, <-f.calls)
		}
		// One request may exceed the budget. It excludes a second one, but no ordinary request.
		startAppend(4 * limit)
		f.client.Send(t, "identity", encodeRequest(4*limit)).RequireStatus(t, codes.Unavailable, 503, "memory budget")
		for !f.budget.isFull() {
			startAppend(8 << 10)
		}
		f.client.Send(t, "identity", encodeRequest(0)).RequireStatus(t, codes.Unavailable, 503, "memory")
		require.LessOrEqual(t, f.GetStatus().InFlightBytes, int64(limit))
		require.Empty(t, f.calls)
		for index, call := range calls {
			call.result <- nil
			responses[index]().RequireStatus(t, codes.OK, 200, "")
		}
		f.sendAndSave(t, "identity", encodeRequest(4*limit))
	})
}

func TestShutdownFinishesRequestsInProgress(t *testing.T) {
	runForEachProtocol(t, Config{ShutdownTimeout: time.Hour}, func(t *testing.T, f *fixture) {
		waitForResponse := f.client.StartRequest(t, "identity", encodeRequest(0))
		call := <-f.calls
		f.cancel()
		require.Eventually(t, func() bool {
			socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", f.client.Address)
			return err != nil || socket.Close() != nil
		}, time.Minute, time.Millisecond)
		call.result <- nil
		waitForResponse().RequireStatus(t, codes.OK, 200, "")
	})
}

func TestShutdownTimeoutCancelsAppends(t *testing.T) {
	runForEachProtocol(t, Config{ShutdownTimeout: 1}, func(t *testing.T, f *fixture) {
		f.client.StartRequest(t, "identity", encodeRequest(0))
		<-f.calls
		f.cancel()
		require.NoError(t, f.waitForExit())
		require.EqualValues(t, 1, f.counters.requests[unconfirmed].Load())
	})
}

func TestAuthorizationOverTLS(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	config := Config{Authorize: func(authorization string, state *tls.ConnectionState, _ *security.Grant) error {
		switch {
		case authorization == "Bearer ingest" && state.HandshakeComplete:
			return nil
		case authorization == "Bearer read":
			return status.Error(codes.PermissionDenied, "no ingest right")
		}
		return errors.New("unknown token")
	}}
	config.RecordRefusal = func() { t.Error("a denied request must not mark records as may_be_partial") }
	for _, contentType := range []string{otlptest.GRPC, otlptest.Protobuf} {
		f := startFixture(t, contentType, config, certificateSource.TLS)
		f.client.TLS = certificateSource.Client().Transport.(*http.Transport).TLSClientConfig
		f.client.Send(t, "identity", encodeRequest(0)).RequireStatus(t, codes.Unavailable, 503, "unknown token")
		f.client.Authorization = "Bearer read"
		f.client.Send(t, "identity", encodeRequest(0)).RequireStatus(t, codes.Unavailable, 503, "no ingest right")
		for outcome, expected := range map[outcome]int{unauthenticated: 1, forbidden: 1, refused: 0} {
			require.EqualValues(t, expected, f.counters.requests[outcome].Load())
		}
		f.client.Authorization = "Bearer ingest"
		f.sendAndSave(t, "identity", encodeRequest(0))
	}
}

// readUntilClosed writes request on a new connection and returns all that the server sends before it closes it.
func readUntilClosed(t *testing.T, address, request string) string {
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	_, err = io.WriteString(socket, request)
	require.NoError(t, err)
	response, err := io.ReadAll(socket)
	require.NoError(t, err)
	return string(response)
}

func TestConnectionWithoutInputIsClosed(t *testing.T) {
	for _, f := range []*fixture{
		startFixture(t, otlptest.GRPC, Config{HandshakeTimeout: 10 * time.Millisecond}, nil),
		startFixture(t, otlptest.JSON, Config{IdleTimeout: 10 * time.Millisecond}, nil),
	} {
		readUntilClosed(t, f.client.Address, "")
	}
}

// HTTP clients keep a connection that they have dialed but not needed, and use it later.
func TestUnusedHTTPConnectionOutlastsHandshakeTimeout(t *testing.T) {
	f := startFixture(t, otlptest.JSON, Config{HandshakeTimeout: 10 * time.Millisecond}, nil)
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", f.client.Address)
	require.NoError(t, err)
	defer socket.Close()
	for _, part := range []string{httpRequestHead + "Connection: close\r\nContent-Length: 2\r\n\r\n", "{]"} {
		time.Sleep(200 * time.Millisecond)
		_, err = io.WriteString(socket, part)
		require.NoError(t, err)
	}
	response, err := io.ReadAll(socket)
	require.NoError(t, err)
	require.Contains(t, string(response), " 400 ", "the body must reach the parser")
}

const httpRequestHead = "POST /v1/traces HTTP/1.1\r\nHost: test\r\nContent-Type: Application/JSON; charset=utf-8\r\n"

func TestStalledHTTPBodyTimesOut(t *testing.T) {
	f := startFixture(t, otlptest.JSON, Config{TransferTimeout: 10 * time.Millisecond}, nil)
	require.Contains(t, readUntilClosed(t, f.client.Address, httpRequestHead+"Content-Length: 9\r\n\r\n{"), " 503 ")
}

func TestHTTPConnectionSurvivesARefusal(t *testing.T) {
	config := Config{GetLoad: getLoadOfFullDisk}
	f := startFixture(t, otlptest.JSON, config, nil)
	refusedRequest := httpRequestHead + "Content-Length: 1000000\r\n\r\n" + string(make([]byte, 1_000_000))
	lastRequest := "GET /v1/traces HTTP/1.1\r\nHost: test\r\nConnection: close\r\n\r\n"
	responses := readUntilClosed(t, f.client.Address, refusedRequest+refusedRequest+lastRequest)
	require.Regexp(t, `(?s) 503 .* 503 .* 405 `, responses)
}

func TestDeclaredSizeAloneTakesLittleMemory(t *testing.T) {
	receiver := New(Config{GetLoad: func() admission.Load { return admission.Load{} }})
	export := new(export)
	err := receiver.admitExport(export, new(admission.Client), grpcserver.Header{})
	require.NoError(t, err)
	require.NoError(t, export.setDeclaredSize(otlp.MaxRequestSize))
	require.NoError(t, export.appendPayload([]byte{0}))
	require.EqualValues(t, requestOverhead+minPayloadCapacity, receiver.GetStatus().InFlightBytes)
}

func TestRefusalForLackOfMemoryIsAnOverload(t *testing.T) {
	now := model.Time(1_000_000)
	receiver := New(Config{
		GetLoad: func() admission.Load { return admission.Load{} }, GetTime: func() model.Time { return now },
		MaxInFlightBytes: 1 << 20,
	})
	var refusal error
	for refusal == nil {
		require.False(t, receiver.IsOverloaded())
		export := new(export)
		err := receiver.admitExport(export, new(admission.Client), grpcserver.Header{})
		require.NoError(t, err)
		refusal = export.appendPayload(make([]byte, 1<<20))
		export.memory.endUpload()
	}
	require.ErrorContains(t, receiver.recordFailure(refusal), "overloaded")
	require.True(t, receiver.IsOverloaded())
	now = now.Add(12 * time.Second)
	require.False(t, receiver.IsOverloaded())
}

func TestInvalidRequestDuringAShortWaitIsNoOverload(t *testing.T) {
	receiver := New(Config{
		GetLoad: func() admission.Load { return admission.Load{IsMemoryFull: true} },
		GetTime: func() model.Time { return 1_000_000 },
	})
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/traces", nil)
	request.Header.Set("Content-Type", "text/plain")
	call, err := receiver.newHTTPHandler(nil, "").StartCall(request, 0, nil)
	require.Equal(t, http.StatusUnsupportedMediaType, call.Fail(err).Status)
	require.ErrorContains(t, err, "Content-Type")
	require.False(t, receiver.IsOverloaded())
}

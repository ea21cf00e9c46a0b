package ingest

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"flowdedup/internal/ingest/admission"
	"flowdedup/internal/ingest/agentapi"
	"flowdedup/internal/ingest/grpcserver"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/otlpjson"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/otlp/wire"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/prefetch"
	"flowdedup/internal/stream"
)

const (
	supportedEncodings = "gzip,deflate,zstd,snappy"

	// A payload's buffer is at most payloadGrowthFactor times the bytes received, or minPayloadCapacity, so that a
	// client cannot take memory by only declaring a size. Without spare memory, the factor is 2.
	minPayloadCapacity  = 16 << 10
	payloadGrowthFactor = 16

	maxPooledBatchSize = 1 << 20
	// The encoder's own buffers take about encoderSizeFactor times the request. Up to maxPooledRequestSize they are the
	// pooled ones of a scan, and above it they are charged to the memory budget.
	encoderSizeFactor     = 2
	maxPooledRequestSize  = 512 << 10
	maxEncodedRequestSize = 8 << 20
	// maxScanAttempts bounds the scans of a request whose rules change before it is appended.
	maxScanAttempts = 3
)

// export is a request that is admitted or waits for that. It ends with releaseMemory.
type export struct {
	receiver    *Receiver
	caller      grpcserver.Caller
	ticket      admission.Ticket
	isWaiting   bool
	memory      reservation
	compression otlp.Compression
	isJSON      bool
	// isMaskingRequested is true if the request has the header flowdedup-mask.
	isMaskingRequested bool
	// declaredSize is the size of the complete payload, or negative if it is unknown.
	declaredSize int
	// StartAppend gets encoded if that has data, and otherwise payload. Their buffers come from memory.
	payload []byte
	encoded otlp.Payload

	// findLimitedServices sets these. limitReason is empty unless it has rejected spans.
	isMeasured       bool
	limitedServices  map[string]bool
	limitReason      string
	offeredSpanCount int
	// sentNames maps each service.name that masking has changed to the normalized result.
	sentNames map[string]string

	// arrivalDeadline, unless zero, is the value of agentapi.DeadlineHeader.
	arrivalDeadline model.Time
	frame           frameCall
	// forwarded is set only for a Forwarder.
	forwarded ForwardedRequest

	// startedAt is the time of the headers, and receivedAt that of the last byte. appendedAt requires clockUncertainty.
	startedAt, receivedAt, appendedAt time.Time
	// clockUncertainty is CommitTracker.GetClockUncertainty at receivedAt.
	clockUncertainty time.Duration
	results          resultWriter
	// submitRequest sets these.
	scanResult  otlp.ScanResult
	spanCount   int
	payloadSize int
	commit      stream.Commit
	arrival     model.Time
	// nextInCommit is the next export that waits for commit.
	nextInCommit *export
}

func (r *Receiver) authorizeRequest(header grpcserver.Header) error {
	if r.config.Authorize == nil {
		return nil
	}
	switch err := r.config.Authorize(header.Authorization, header.TLS, header.Grant); {
	case status.Code(err) == codes.PermissionDenied:
		return &requestError{forbidden, err}
	case err != nil:
		return &requestError{unauthenticated, err}
	}
	return nil
}

// admitExport decides on a request from its headers, and initializes e. If that is then waiting, resumeExport must
// follow header.Caller.EndWait.
func (r *Receiver) admitExport(e *export, client *admission.Client, header grpcserver.Header) error {
	if err := r.authorizeRequest(header); err != nil {
		return err
	}
	if header.HasOnLimit {
		r.obsoleteClients.addClient(header.RemoteAddress)
	}
	compression, err := parseEncoding(header.Encoding)
	if err != nil {
		return &requestError{unsupported, err}
	}
	arrivalDeadline, err := strconv.ParseInt(cmp.Or(header.ArrivalDeadline, "0"), 10, 64)
	if err != nil {
		return fmt.Errorf("%s is %.40q, but must be an integer", agentapi.DeadlineHeader, header.ArrivalDeadline)
	}
	if e.isMaskingRequested = header.Mask != ""; e.isMaskingRequested && header.Mask != "card-numbers" {
		return fmt.Errorf("flowdedup-mask is %.40q, expected card-numbers", header.Mask)
	}
	if err := r.budget.admitRequest(&e.memory); err != nil {
		return err
	}
	e.receiver, e.caller, e.compression = r, header.Caller, compression
	e.arrivalDeadline, e.startedAt = model.Time(arrivalDeadline), e.memory.uploadStart
	e.ticket = admission.Ticket{Client: client, Timeout: header.Timeout, Waiter: header.Caller}
	e.isWaiting, err = r.queue.AddTicket(&e.ticket)
	if err != nil {
		e.releaseMemory()
		return &requestError{refused, err}
	}
	if e.isWaiting {
		e.memory.releaseBytes(requestOverhead - waitingOverhead)
	} else {
		e.memory.beginUpload(e.caller)
	}
	return nil
}

// resumeExport ends the wait for admission.
func (e *export) resumeExport(refusal error) error {
	if isEviction(refusal) {
		return refusal
	} else if refusal != nil {
		return &requestError{refused, refusal}
	}
	e.isWaiting = false
	e.memory.beginUpload(e.caller)
	return e.memory.reserveBytes(requestOverhead - waitingOverhead)
}

func parseEncoding(encoding string) (otlp.Compression, error) {
	switch strings.ToLower(encoding) {
	case "", "identity", "none":
		return otlp.None, nil
	case "gzip", "x-gzip":
		return otlp.Gzip, nil
	case "deflate":
		return otlp.Deflate, nil
	case "zstd":
		return otlp.Zstd, nil
	case "snappy", "x-snappy-framed":
		return otlp.Snappy, nil
	}
	return 0, fmt.Errorf("compression encoding %.40q is not supported: use one of %s", encoding, supportedEncodings)
}

func (e *export) setDeclaredSize(size int64) error {
	if size > otlp.MaxRequestSize {
		return otlp.ErrTooLarge
	}
	e.declaredSize = int(size)
	return nil
}

// growPayload makes room for count more bytes.
func (e *export) growPayload(count int) error {
	size := len(e.payload) + count
	if size <= cap(e.payload) {
		return nil
	}
	if size > otlp.MaxRequestSize {
		return otlp.ErrTooLarge
	}
	// Allocate rounds up to a power of two, so the buffer at least doubles.
	capacity := max(size, minPayloadCapacity)
	if e.declaredSize >= size && e.memory.budget.hasSpareUploadMemory() {
		capacity = min(max(capacity, size*payloadGrowthFactor), e.declaredSize)
	}
	buffer, err := e.memory.Allocate(capacity)
	if err != nil {
		return err
	}
	buffer = append(buffer[:0], e.payload...)
	e.memory.Free(e.payload)
	e.payload = buffer
	return nil
}

func (e *export) appendPayload(data []byte) error {
	e.memory.recordProgress()
	if err := e.growPayload(len(data)); err != nil {
		return err
	}
	e.payload = append(e.payload, data...)
	return nil
}

// replacePayload makes a copy of request, an uncompressed protobuf, the payload.
func (e *export) replacePayload(request []byte) error {
	e.memory.Free(e.payload)
	e.payload, e.compression, e.declaredSize = nil, otlp.None, len(request)
	return e.appendPayload(request)
}

func (e *export) releaseMemory() {
	e.memory.Free(e.payload)
	e.memory.releaseAll()
	e.receiver.queue.EndTicket(&e.ticket, !e.memory.isUploading())
}

// submitRequest scans the payload and starts its append.
func (e *export) submitRequest() error {
	// Queued requests hold no batch, so that a few batches serve all of them and stay in the CPU's cache.
	batch := e.receiver.batches.Get().(*summary.Batch)
	defer e.receiver.recycleBatch(batch)
	if e.receiver.config.Forwarder != nil {
		return e.prepareForwarding(batch)
	}
	err := e.startAppend(batch)
	e.spanCount, e.payloadSize = batch.SpanCount, len(e.getLoggedPayload().Data)
	if e.encoded.Data != nil {
		e.memory.Free(e.payload)
	}
	// The next request reuses the buffer while it is in the CPU's cache. Its charge remains, for the Appender's copy.
	bufferpool.Put(e.getLoggedPayload().Data)
	e.payload, e.encoded = nil, otlp.Payload{}
	return err
}

func (r *Receiver) recycleBatch(batch *summary.Batch) {
	if cap(batch.Runs) <= maxPooledBatchSize {
		r.batches.Put(batch)
	}
}

func (e *export) getLoggedPayload() otlp.Payload {
	if e.encoded.Data != nil {
		return e.encoded
	}
	return otlp.Payload{Compression: e.compression, Data: e.payload}
}

func (e *export) startAppend(batch *summary.Batch) (err error) {
	if e.caller.IsAbandoned() {
		return errAbandoned
	}
	for range maxScanAttempts {
		if e.scanResult, err = e.scanPayload(batch); err != nil {
			return err
		}
		if tracker := e.receiver.config.CommitTracker; tracker != nil {
			if err = tracker.CorrectSuspension(); err != nil {
				break
			}
		}
		// The client has sent an abandoned request elsewhere, so saving it too would only add late spans.
		if e.caller.IsAbandoned() {
			return errAbandoned
		}
		batch.ArrivalDeadline = e.arrivalDeadline
		e.commit, e.arrival, err = e.receiver.config.Appender.StartAppend(e.getLoggedPayload(), batch)
		if err == nil {
			return nil
		}
		if errors.Is(err, stream.ErrPastDeadline) {
			return e.recordLateAttempt(err)
		} else if !errors.Is(err, stream.ErrStaleRules) {
			break
		}
	}
	return &requestError{refused, err}
}

// recordLateAttempt classifies err, which is stream.ErrPastDeadline. It is a refusal if the node has caused the delay.
func (e *export) recordLateAttempt(err error) error {
	tracker := e.receiver.config.CommitTracker
	if tracker == nil || !tracker.HasMissedDeadline(e.arrivalDeadline, time.Since(e.receivedAt)) {
		return &requestError{abandoned, err}
	}
	tracker.RecordMissedDeadline(e.arrivalDeadline)
	return &requestError{refused, err}
}

func (e *export) countAcknowledgement() {
	counters := &e.receiver.counters
	counters.requests[accepted].Add(1)
	counters.spansAccepted.Add(uint64(e.spanCount))
	counters.spansRejected.Add(uint64(e.scanResult.RejectedSpans))
	counters.payloadBytes.Add(uint64(e.payloadSize))
	counters.latency.Observe(time.Since(e.receivedAt).Seconds())
}

// scanPayload fills batch, and leaves in encoded or else in payload what is to be logged.
func (e *export) scanPayload(batch *summary.Batch) (result otlp.ScanResult, err error) {
	if e.frame.isEncoded {
		err = e.decodeFrame(batch)
	}
	if err == nil && !e.frame.isEncoded {
		result, err = e.scanOTLP(batch)
	}
	if err != nil {
		return result, err
	}
	if batch.SpanCount == 0 {
		return result, e.replacePayload(nil) // the append only assigns the arrival time
	}
	return result, e.memory.reserveBytes(int64(len(batch.Runs)))
}

// scanOTLP frees the decompressed request, so that the next request reuses that buffer while it is in the CPU's cache.
func (e *export) scanOTLP(batch *summary.Batch) (result otlp.ScanResult, err error) {
	request := e.payload
	if e.compression != otlp.None && len(e.payload) > 0 {
		if request, err = otlp.DecompressWithAllocator(e.compression, e.payload, &e.memory); err != nil {
			return result, err
		}
		defer e.memory.Free(request)
	} else if !e.isJSON {
		// Another core may have read the request, and the scan would miss the cache at each span in turn.
		prefetch.LoadBytes(request, min(len(request), maxPooledRequestSize))
	}
	if e.isJSON {
		if err := e.transcodeJSON(request); err != nil {
			return result, err
		}
		request, e.isJSON = e.payload, false
	} else if e.compression == otlp.Deflate || e.compression != otlp.None && e.receiver.config.Forwarder != nil {
		if err := e.replacePayload(request); err != nil {
			return result, err
		}
		request = e.payload
	}
	result, err = e.scanRequest(request, batch)
	if errors.Is(err, otlp.ErrNeedsNormalization) {
		if request, err = wire.Normalize(request); err != nil {
			return result, err
		}
		if err := e.replacePayload(request); err != nil {
			return result, err
		}
		result, err = e.scanRequest(request, batch)
	}
	if err == nil {
		request, result, err = e.maskRequest(request, result, batch)
	}
	if err != nil {
		return result, err
	}
	limitedServices, err := e.findLimitedServices(len(request), batch, result)
	if limitedServices == nil {
		return result, err
	}
	if err := e.removeServices(request, limitedServices); err != nil {
		return result, err
	}
	return e.scanRequest(e.payload, batch)
}

// scanRequest scans the content of the payload. If memory allows it also encodes that, unless the result is larger than
// the payload.
func (e *export) scanRequest(request []byte, batch *summary.Batch) (otlp.ScanResult, error) {
	if e.receiver.config.Forwarder != nil {
		return e.encodeForForwarding(request, batch)
	}
	e.memory.Free(e.encoded.Data)
	rules := e.receiver.config.Appender.GetRules()
	e.encoded = otlp.Payload{Compression: otlp.Columns, Dictionary: e.receiver.config.Appender.GetDictionary(rules)}
	var buffer []byte
	budget, encoderSize := e.memory.budget, getEncoderSize(len(request))
	if e.encoded.Dictionary != nil && len(request) <= maxEncodedRequestSize &&
		budget.acquireBytes(encoderSize, budget.limit) {
		defer budget.usedBytes.Add(-encoderSize)
		buffer, _ = e.memory.Allocate(len(e.payload))
	}
	if buffer == nil {
		return e.receiver.scanner.Scan(request, rules, batch)
	}
	result, encoded, err := e.receiver.scanner.ScanAndEncode(request, rules, batch, e.encoded.Dictionary, buffer)
	if encoded != nil && len(encoded) < len(e.payload) && batch.SpanCount > 0 {
		e.encoded.Data, buffer = encoded, nil
	}
	e.memory.Free(buffer)
	return result, err
}

// getEncoderSize returns the bytes to charge for the encoder's buffers.
func getEncoderSize(requestSize int) int64 {
	if requestSize <= maxPooledRequestSize {
		return 0
	}
	return encoderSizeFactor * int64(requestSize)
}

func (e *export) transcodeJSON(document []byte) error {
	buffer, err := e.memory.Allocate(len(document))
	if err != nil {
		return err
	}
	defer e.memory.Free(buffer)
	request, err := otlpjson.TranscodeJSON(buffer[:0], document)
	if err != nil {
		return err
	}
	return e.replacePayload(request)
}

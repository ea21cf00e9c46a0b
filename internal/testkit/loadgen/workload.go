package loadgen

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"
)

// TraceNumber identifies a trace of a run: the shard index, followed by traceIndexBits bits of index in that shard.
type TraceNumber uint64

const traceIndexBits = 48

func (n TraceNumber) getIndex() uint64 { return uint64(n) & (1<<traceIndexBits - 1) }

// SpanSet is a set of spans of one trace. Bit i stands for the span with index i, or all spans of its loop.
// The root has index 0.
type SpanSet uint64

// Workload computes the traces and requests of one shard. It is immutable and safe for concurrent use.
type Workload struct {
	config        Config
	catalog       *catalog
	key           randomKey
	hostCount     int            // of this shard
	traceInterval float64        // nanoseconds between the starts of consecutive traces of this shard
	layout        *messageLayout // nil for EncoderPlain
	flood         *flood         // nil without Config.Flood
	traceIDPrefix []byte
}

// NewWorkload applies the defaults to config, validates it and builds the flows of its profile.
func NewWorkload(config Config) (*Workload, error) {
	config.applyDefaults()
	if err := config.validateRanges(); err != nil {
		return nil, err
	}
	w := &Workload{config: config, key: randomKey(config.Seed).deriveKey(0), hostCount: config.Hosts / config.ShardCount}
	if config.ShardIndex < config.Hosts%config.ShardCount {
		w.hostCount++
	}
	var err, layoutError, floodError error
	switch config.Profile {
	case ProfileFinchline:
		w.catalog = buildFinchlineCatalog(&config, w.key)
	case ProfileTarget:
		w.catalog = buildTargetCatalog(&config, w.key)
		if config.ShardCount > 1 {
			w.traceIDPrefix = binary.BigEndian.AppendUint16(nil, uint16(config.ShardIndex))
		}
	case ProfileLoops:
		w.catalog = buildLoopsCatalog(config.Flows, config.Services, w.key)
	case ProfileDemo:
		w.catalog = buildDemoCatalog()
	case ProfileCapture:
		w.catalog, err = buildCaptureCatalog(config.Captures)
	default:
		err = fmt.Errorf("profile is %q, expected finchline, target, loops, demo or capture", config.Profile)
	}
	w.layout, layoutError = newRequestLayout(config.Encoder)
	w.flood, floodError = newFlood(&w.config, randomKey(config.Seed).deriveKey(1))
	if err = errors.Join(err, layoutError, floodError); err != nil {
		return nil, err
	}
	w.traceInterval = float64(time.Second) * w.catalog.meanSpanCount * float64(config.ShardCount) / config.Rate
	return w, nil
}

// GetConfig returns the configuration with its defaults applied.
func (w *Workload) GetConfig() Config { return w.config }

func (w *Workload) String() string {
	config := &w.config
	return fmt.Sprintf("profile %s, seed %d: %.0f spans/s from %d hosts in batches of %d, "+
		"protocol %s, encoder %s, compression %s",
		config.Profile, config.Seed, config.Rate/float64(config.ShardCount), w.hostCount, config.BatchSize,
		config.Protocol, config.Encoder, config.Compression)
}

func (w *Workload) getTraceKey(trace TraceNumber) randomKey { return w.key.deriveKey(uint64(trace)) }

// GetTraceIDPrefix returns the bytes that start each trace ID of this shard, and none of another shard. It is empty
// unless the run has several shards and ProfileTarget.
func (w *Workload) GetTraceIDPrefix() []byte { return w.traceIDPrefix }

// GetTraceID returns the ID of trace: its random key, whose first bytes GetTraceIDPrefix replaces, followed by its
// number masked with a value derived from those eight bytes.
func (w *Workload) GetTraceID(trace TraceNumber) (id [16]byte) {
	binary.LittleEndian.PutUint64(id[:8], uint64(w.getTraceKey(trace)))
	copy(id[:], w.traceIDPrefix)
	binary.LittleEndian.PutUint64(id[8:], uint64(trace)^getNumberMask(&id))
	return id
}

func getNumberMask(id *[16]byte) uint64 {
	return uint64(randomKey(binary.LittleEndian.Uint64(id[:8])).deriveKey(saltTraceID))
}

// FindTrace is the inverse of GetTraceID. It returns false for an ID of another shard, seed or client.
func (w *Workload) FindTrace(id [16]byte) (TraceNumber, bool) {
	trace := TraceNumber(binary.LittleEndian.Uint64(id[8:]) ^ getNumberMask(&id))
	return trace, w.GetTraceID(trace) == id && int(trace>>traceIndexBits) == w.config.ShardIndex
}

// deriveSpanID returns a span ID that is never zero.
func deriveSpanID(traceKey randomKey, spanIndex int) uint64 {
	return max(1, uint64(traceKey.deriveKey(saltSpanID+uint64(spanIndex))))
}

// IsOnceOnly reports whether the root of trace has a name that no other trace has.
func (w *Workload) IsOnceOnly(trace TraceNumber) bool {
	return w.getTraceKey(trace).deriveFraction(saltOnceOnly) < w.config.OnceOnlyFraction
}

// getStartOffset returns the start of trace relative to the start of the run.
func (w *Workload) getStartOffset(trace TraceNumber) time.Duration {
	return time.Duration(float64(trace.getIndex()) * w.traceInterval)
}

// GetFlow returns the Flow of the fragments of trace.
func (w *Workload) GetFlow(trace TraceNumber) int32 {
	key := w.getTraceKey(trace)
	if flowIndex, isFailed := w.selectIncidentFlow(trace, key); isFailed {
		return flowIndex
	}
	flowIndex := w.catalog.selectFlow(key.deriveFraction(saltFlow))
	if change := w.catalog.regression; change != nil && flowIndex == change.baseFlow &&
		w.getStartOffset(trace) >= change.startOffset && key.deriveFraction(saltRegression) < change.fraction {
		return change.failingFlow
	}
	return flowIndex
}

// getTraceNanoseconds returns the duration of a trace. Unless it outlasts the window, it is from 1 ms to 50 ms per
// span index, with a median of 2 ms.
func (w *Workload) getTraceNanoseconds(traceKey randomKey, traceFlow *flow) float64 {
	return float64(w.getLongDuration(traceKey, traceFlow)) +
		float64(len(traceFlow.spans))*float64(time.Millisecond)/(1-0.98*traceKey.deriveFraction(saltDuration))
}

// GetSpanDuration returns the duration of the first span of trace at index, or 0 if it ends before its start.
func (w *Workload) GetSpanDuration(trace TraceNumber, index int) time.Duration {
	key, traceFlow := w.getTraceKey(trace), &w.catalog.flows[w.GetFlow(trace)]
	span := &traceFlow.spans[index]
	start, end := span.getOffsets(w.getTraceNanoseconds(key, traceFlow))
	start, end = span.getIterationTimes(0, deriveSpanID(key, index), start, end)
	return time.Duration(max(start, end) - start)
}

// selectHost returns the index, within the shard, of the host that serves visit in the trace with traceKey.
func (w *Workload) selectHost(traceKey randomKey, visit visit) int {
	service := &w.catalog.services[visit.service]
	position := service.hostOffset + service.spanShare*traceKey.deriveFraction(saltHost+uint64(visit.firstSpan))
	return min(int(position*float64(w.hostCount)), w.hostCount-1)
}

// Delays of spans, in windows.
const (
	maxStragglerDelay   = 0.7
	minLateDelay        = 1.0
	defaultMaxLateDelay = 1.5
)

// getVisitDelay returns the time by which the export of visit is delayed because it is a straggler or late.
func (w *Workload) getVisitDelay(traceKey randomKey, visit visit) time.Duration {
	kind := traceKey.deriveFraction(saltDelayKind + uint64(visit.firstSpan))
	if kind >= w.config.LateFraction+w.config.StragglerFraction {
		return 0
	}
	fraction := traceKey.deriveFraction(saltDelay + uint64(visit.firstSpan))
	if kind < w.config.LateFraction {
		return scaleDuration(w.config.Window, minLateDelay+fraction*(w.config.getMaxLateDelay()-minLateDelay))
	}
	return scaleDuration(w.config.Window, fraction*maxStragglerDelay)
}

// GetMaxOffset returns an upper bound of Request.Offset. Config.Duration must not be 0.
func (w *Workload) GetMaxOffset() time.Duration {
	config := &w.config
	offset := config.Duration + config.BatchTimeout
	if config.PairLinkFraction+config.BatchLinkFraction > 0 {
		offset += w.getMaxLinkDelay()
	}
	if config.OldLinkFraction > 0 {
		offset += w.getOldLinkDelay()
	}
	if config.LongFraction > 0 {
		offset += config.BatchTimeout + scaleDuration(config.Window, config.getMaxLateDelay())
	}
	if config.LateFraction > 0 {
		offset += scaleDuration(config.Window, config.getMaxLateDelay())
	} else if config.StragglerFraction > 0 {
		offset += scaleDuration(config.Window, maxStragglerDelay)
	}
	return offset
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

// HasService reports whether the profile has a service of that name. It does not know the services of a capture.
func (w *Workload) HasService(name string) bool {
	_, exists := w.catalog.serviceIndexes[name]
	return exists
}

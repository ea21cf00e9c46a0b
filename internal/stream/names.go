package stream

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

const (
	// maxSpanNameSize is the number of bytes of a span name that VisitNames reads.
	maxSpanNameSize = 256
	// A nameCache is replaced once its names, and cachedNameOverhead for each, exceed maxNameCacheSize bytes.
	maxNameCacheSize   = 8 << 20
	cachedNameOverhead = 32
	subjectSize        = 8
)

// readNamesMethod requires format version 6. In place of each fragment, its response has the size of a service's name
// (varint), that name and the span's name, or nothing if the span is lost.
var readNamesMethod = transport.Method[readNamesRequest, extractResponse]{
	Name: "stream.ReadNames", Lane: transport.BulkLane,
}

// readNamesRequest has the attachment of an extractRequest, followed by a result of computeSubject for each key.
type readNamesRequest struct {
	transport.Attachment
	Rules model.IdentityRules
}

// SpanLocation identifies a span of one trace in one request.
type SpanLocation struct {
	TraceID  model.TraceID
	Position model.Position
	Service  summary.ServiceHash
	// Label is zero if any span of Service is sufficient, and its name is not needed.
	Label uint64
}

// computeSubject returns the hash by which a holder finds the names of a SpanLocation.
func computeSubject(service summary.ServiceHash, label uint64) uint64 { return uint64(service) + label }

// VisitNames calls visit with the index, the service and the operation of each of spans that is not lost. Both are
// truncated, and valid during the call. rules are those of the labels. A holder reads its logs only for a label that
// no node has requested recently. The errors are those of ReadIndexes.
func (s *Service) VisitNames(
	ctx context.Context, spans []SpanLocation, rules *model.IdentityRules, visit func(index int, service, name []byte),
) error {
	read := &fragmentRead{maxSize: math.MaxInt32, nameRules: rules}
	results := make([][]byte, len(spans))
	for index, span := range spans {
		key, subject := fragmentKey{Position: span.Position, ID: span.TraceID}, computeSubject(span.Service, span.Label)
		read.addPending(pendingFragment{key: key, subject: subject, result: &results[index]})
	}
	defer read.releaseBuffers()
	if err := s.runFragmentRead(ctx, read); err != nil {
		return err
	}
	for index, names := range results {
		if service, size := protowire.ConsumeBytes(names); size > 0 {
			visit(index, service, names[size:])
		}
	}
	return nil
}

// nameCache holds names that were read from this node's logs. A subject always has the same names. It only grows, and
// is safe for concurrent use.
type nameCache struct {
	mutex sync.RWMutex
	// data has the size (varint) and the encoded names of each subject, at its element of offsets.
	offsets map[uint64]int
	data    []byte
}

// findNames returns nil if subject is not cached.
func (c *nameCache) findNames(subject uint64) []byte {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	offset, isCached := c.offsets[subject]
	if !isCached {
		return nil
	}
	names, _ := protowire.ConsumeBytes(c.data[offset:])
	return names
}

func (c *nameCache) isMissing(subject uint64) bool { return c.findNames(subject) == nil }

func (c *nameCache) addNames(subject uint64, service, name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isCached := c.offsets[subject]; !isCached {
		c.offsets[subject] = len(c.data)
		c.data = binary.AppendUvarint(c.data, uint64(protowire.SizeBytes(len(service))+len(name)))
		c.data = append(protowire.AppendString(c.data, service), name...)
	}
}

func (c *nameCache) isFull() bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return len(c.data)+cachedNameOverhead*len(c.offsets) > maxNameCacheSize
}

// getNameCache replaces a full cache. The calls that use that keep it.
func (s *Service) getNameCache() *nameCache {
	if current := s.names.Load(); current == nil || current.isFull() {
		s.names.CompareAndSwap(current, &nameCache{offsets: map[uint64]int{}})
	}
	return s.names.Load()
}

// nameRead is the fragmentConsumer of one call of readNamesMethod. All owners ask for a new label at about the same
// time, each with its own span, and only the first of those is read.
type nameRead struct {
	cache  *nameCache
	rules  *model.IdentityRules
	logger *slog.Logger
	// subjects has those of each key of the extractCall, in ascending order. isRead is also true for a lost key.
	subjects  [][]uint64
	isRead    []bool
	describer otlp.Describer
}

func (r *nameRead) needsFragments(from, to int) bool {
	return slices.ContainsFunc(r.subjects[from:to],
		func(subjects []uint64) bool { return slices.ContainsFunc(subjects, r.cache.isMissing) })
}

func (r *nameRead) consumeFragment(index int, fragment []byte) {
	service := summary.NewService("")
	addIfRequested := func(label uint64, name string) {
		subject := computeSubject(service.Hash, label)
		if _, isRequested := slices.BinarySearch(r.subjects[index], subject); isRequested {
			r.cache.addNames(subject, service.Name, name[:min(len(name), maxSpanNameSize)])
		}
	}
	r.isRead[index] = true
	err := r.describer.VisitSpans(fragment, r.rules, func(span *otlp.SpanDescription) {
		if span.Service != service.Name {
			service = summary.NewTruncatedService([]byte(span.Service))
		}
		addIfRequested(span.Label, span.Operation)
		addIfRequested(0, "")
	})
	if err != nil {
		r.logger.Warn("cannot read the names of logged spans", "error", err)
	}
}

func (s *Service) handleReadNames(ctx context.Context, request *readNamesRequest) (*extractResponse, error) {
	keys, subjects, err := decodeNameKeys(request.Data)
	if err != nil {
		return nil, err
	}
	read := &nameRead{cache: s.getNameCache(), rules: &request.Rules, logger: s.config.Logger}
	call := &extractCall{sizeLimit: math.MaxInt, consumer: read}
	// callIndexes has the index in call.keys of each of keys whose subject is missing.
	callIndexes, sorted := make([]int, len(keys)), slices.Clone(subjects)
	for from, to := 0, 0; from < len(keys); from = to {
		for ; to < len(keys) && keys[to] == keys[from]; to++ {
			callIndexes[to] = len(call.keys)
		}
		if slices.ContainsFunc(subjects[from:to], read.cache.isMissing) {
			slices.Sort(sorted[from:to])
			call.keys, read.subjects = append(call.keys, keys[from]), append(read.subjects, sorted[from:to])
		}
	}
	read.isRead = make([]bool, len(call.keys))
	s.extractFragments(ctx, call, true)
	answers := &extractCall{sizeLimit: maxResponseSize}
	for index, subject := range subjects {
		if names := read.cache.findNames(subject); names != nil || read.isRead[callIndexes[index]] {
			answers.addFragment(index, names)
		}
	}
	response := &extractResponse{IsPartial: call.isPartial() || answers.size >= answers.sizeLimit}
	response.Parts = answers.parts
	return response, nil
}

func decodeNameKeys(data []byte) (keys []fragmentKey, subjects []uint64, err error) {
	const pairSize = fragmentKeySize + subjectSize
	if len(data)%pairSize != 0 {
		return nil, nil, fmt.Errorf("keys and subjects have %d bytes, expected a multiple of %d", len(data), pairSize)
	}
	subjects = make([]uint64, len(data)/pairSize)
	keysSize := len(subjects) * fragmentKeySize
	for index := range subjects {
		subjects[index] = binary.LittleEndian.Uint64(data[keysSize+index*subjectSize:])
	}
	keys, err = decodeFragmentKeys(data[:keysSize])
	return keys, subjects, err
}

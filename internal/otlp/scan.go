package otlp

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/otlp/fieldlz"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// maxRetainedElements bounds the capacity of each buffer of a pooled scanState.
const maxRetainedElements = 4096

// minFieldOverhead is the size of a short tag and length prefix.
const minFieldOverhead = 2

// ErrNeedsNormalization is returned by Scan for a legal request in which readers of the log would miss a span: one
// that starts with a trace_id and overrides it with another, or one in the deprecated field 1000 of ResourceSpans.
// The caller scans and logs the result of Normalize instead.
var ErrNeedsNormalization = errors.New("the request has a deprecated field, or a span with several trace_id fields")

// Scanner validates and summarizes requests. The zero value is ready, and safe for concurrent use.
type Scanner struct {
	states sync.Pool
}

// ScanResult describes the spans that Scan rejected individually.
type ScanResult struct {
	RejectedSpans int
	// RejectionReason is the cause for the first rejected span. Without one, it is empty or a warning about an unknown
	// field in place of spans. It may quote the request.
	RejectionReason string
}

type scanState struct {
	spanParser
	labelerStorage [2]labeler
	serviceName    []byte
	// isServiceInBatch is true after the first accepted span of the current resource.
	isServiceInBatch bool
	batch            *summary.Batch
	result           ScanResult
	// isLogged is true in ScanLogged.
	isLogged bool

	// repeatedSize is the request's total toward maxRepeatedSize.
	repeatedSize int
	encoder      fieldlz.Encoder
}

// Scan validates an ExportTraceServiceRequest and replaces the content of batch with the summaries of its accepted
// spans. After an error the request must not be logged, and the content of batch is undefined.
func (s *Scanner) Scan(request []byte, rules model.EpochRules, batch *summary.Batch) (ScanResult, error) {
	result, _, err := s.ScanAndCompress(request, rules, batch, nil)
	return result, err
}

// ScanLogged is Scan for a request from a log. It ignores field 1000 of ResourceSpans, like the writers of format 3,
// whose logs can have it.
func (s *Scanner) ScanLogged(request []byte, rules model.EpochRules, batch *summary.Batch) error {
	_, _, err := s.scanRequest(request, rules, batch, nil, true)
	return err
}

// ScanAndCompress is Scan, and also compresses request with FieldLZ into the capacity of output. compressed is nil if
// it would not fit or not be smaller than request.
func (s *Scanner) ScanAndCompress(
	request []byte, rules model.EpochRules, batch *summary.Batch, output []byte,
) (result ScanResult, compressed []byte, err error) {
	return s.scanRequest(request, rules, batch, output, false)
}

func (s *Scanner) scanRequest(
	request []byte, rules model.EpochRules, batch *summary.Batch, output []byte, isLogged bool,
) (result ScanResult, compressed []byte, err error) {
	batch.Reset(rules)
	if len(request) > MaxRequestSize {
		return ScanResult{}, nil, ErrTooLarge
	}
	state, ok := s.states.Get().(*scanState)
	if !ok {
		state = new(scanState)
		state.boundaries = &state.encoder.Boundaries
	}
	defer s.releaseState(state)
	if err := state.setRules(rules); err != nil {
		return ScanResult{}, nil, err
	}
	state.batch, state.result, state.repeatedSize, state.isLogged = batch, ScanResult{}, 0, isLogged
	state.encoder.Reset(output, request)
	err = state.scanChildren(tracesDataMessage, request, tagResourceSpans, state.scanResourceSpans)
	batch.EndRun()
	return state.result, state.encoder.Finish(), err
}

func (s *Scanner) releaseState(state *scanState) {
	state.spanFields, state.batch = spanFields{}, nil
	if max(cap(state.linkTargets), cap(state.valueBuffer), cap(state.serviceName)) > maxRetainedElements {
		state.linkTargets, state.valueBuffer, state.serviceName = nil, nil, nil
	}
	s.states.Put(state)
}

func (s *scanState) setRules(rules model.EpochRules) error {
	s.keyFilter = keyFilter{}
	s.keyFilter.addKey(serviceNameKey)
	for index, identity := range [...]*model.IdentityRules{rules.Current, rules.Previous} {
		if identity == nil {
			break
		}
		s.labelers = s.labelerStorage[:index+1]
		if err := s.labelers[index].setRules(identity); err != nil {
			return err
		}
		for _, tag := range s.labelers[index].tags {
			s.keyFilter.addKey(tag.key)
		}
	}
	return nil
}

func (s *scanState) scanResourceSpans(data []byte) error {
	// The resource may follow the spans whose labels depend on it.
	resource := mergeOccurrences(data, tagContainerHeader)
	if err := validateMessage(resourceMessage, resource, 0); err != nil {
		return fmt.Errorf("resource: %w", err)
	}
	s.setResource(resource)
	return s.scanChildren(resourceSpansMessage, data, tagContainerChild, s.scanScopeSpans)
}

func (s *scanState) scanScopeSpans(data []byte) error {
	return s.scanChildren(scopeSpansMessage, data, tagContainerChild, s.scanSpan)
}

// scanChildren calls scan for the fields of data that have childTag, and validates the other fields.
func (s *scanState) scanChildren(message messageType, data []byte, childTag uint64, scan func([]byte) error) error {
	reader := fieldReader{data: data}
	contextSize, index := 0, 0
	for reader.readField() {
		if reader.tag != childTag {
			if reader.tag == tagDeprecatedScopeSpans && message == resourceSpansMessage && !s.isLogged {
				return ErrNeedsNormalization
			}
			s.addBoundary(data, reader.start)
			if message.findField(reader.tag>>3) != nil {
				contextSize += len(reader.getValue()) + minFieldOverhead
			}
			if err := reader.validateField(message, 0); err != nil {
				return err
			}
			continue
		}
		if err := scan(reader.getValue()); err != nil {
			return fmt.Errorf("%s[%d]: %w", message.findField(childTag>>3).name, index, err)
		}
		index++
	}
	if index == 0 && s.result.RejectionReason == "" {
		s.result.RejectionReason = describeIgnoredField(message, data)
	}
	if contextSize > exemptContextSize {
		s.repeatedSize += (contextSize - exemptContextSize) * max(countTraces(message, data)-1, 0)
		if s.repeatedSize > maxRepeatedSize {
			return ErrContextTooLarge
		}
	}
	return reader.getError()
}

// setResource passes the attributes of a valid resource to the labelers.
func (s *scanState) setResource(resource []byte) {
	for index := range s.labelers {
		s.labelers[index].beginResource()
	}
	s.serviceName, s.isServiceInBatch = append(s.serviceName[:0], UnknownService...), false
	var serviceTerm uint64
	for reader := (fieldReader{data: resource}); reader.findField(tagResourceAttribute); {
		attribute := reader.getValue()
		s.addBoundary(attribute, -minFieldOverhead)
		reader.end = skipPlainAttributes(resource, reader.end, tagResourceAttribute, &s.keyFilter, s.boundaries)
		key, scalar := splitAttribute(attribute)
		isService := serviceTerm == 0 && string(key) == serviceNameKey
		if !s.keyFilter.mayContain(key) {
			continue
		}
		value := s.getAttributeValue(attribute, scalar)
		if isService {
			s.serviceName, serviceTerm = appendValueText(s.serviceName[:0], value), xxh3.HashSeed(value, serviceSeed)
		}
		for index := range s.labelers {
			s.labelers[index].addResourceAttribute(key, value)
		}
	}
	for index := range s.labelers {
		s.labelers[index].setService(s.serviceName, serviceTerm)
	}
}

func (s *scanState) scanSpan(data []byte) error {
	s.encoder.EncodeFields()
	if err := s.parseSpan(data); err != nil {
		return err
	}
	if reason := s.getRejection(); reason != "" {
		if s.result.RejectedSpans++; s.result.RejectedSpans == 1 {
			s.result.RejectionReason = cmp.Or(findNote(data), reason)
		}
		return nil
	}
	traceID := model.TraceID(s.traceID)
	if leadingID := getLeadingTraceID(data); leadingID != nil && model.TraceID(leadingID) != traceID {
		return ErrNeedsNormalization
	}
	span := summary.Span{
		ID:         decodeSpanID(s.spanID),
		ParentID:   decodeSpanID(s.parentID),
		Label:      s.labelers[0].computeLabel(s.name, s.statusCode),
		TimeDigest: summary.NewTimeDigest(s.startTime, s.endTime),
		HasError:   s.statusCode == statusCodeError,
		IsEntry:    s.kind == serverKind || s.kind == consumerKind,
	}
	if len(s.labelers) > 1 {
		span.PreviousLabel = s.labelers[1].computeLabel(s.name, s.statusCode)
	}
	if !s.isServiceInBatch {
		s.batch.SetService(s.serviceName)
		s.isServiceInBatch = true
	}
	s.batch.AddSpan(&traceID, span, max(s.endTime, s.startTime)-s.startTime)
	for _, target := range s.linkTargets {
		s.batch.AddLink(traceID, target)
	}
	return nil
}

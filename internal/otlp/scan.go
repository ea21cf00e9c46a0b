package otlp

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/filter"
	"flowdedup/internal/otlp/otlpjson"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/otlp/wire"
	"flowdedup/internal/platform/model"
)

// maxRetainedElements bounds the capacity of each buffer of a pooled scanState.
const maxRetainedElements = 4096

// ErrNeedsNormalization is returned by Scan for a legal request in which readers of the log would miss a span: one
// that starts with a trace_id and overrides it with another, or one in the deprecated field 1000 of ResourceSpans.
// The caller scans and logs the result of Normalize instead.
var ErrNeedsNormalization = errors.New("the request has a deprecated field, or a span with several trace_id fields")

// Scanner validates and summarizes requests. The zero value is ready, and safe for concurrent use.
type Scanner struct {
	// FindReplacements, unless nil, gets each record of ScanAndEncode that has the whole request.
	FindReplacements func(*columns.Record, *Dictionary) *Replacements
	states           sync.Pool
}

// ScanResult describes the spans that Scan rejected individually.
type ScanResult struct {
	RejectedSpans int
	// RejectionReason is the cause for the first rejected span. Without one, it is empty or a warning about an unknown
	// field in place of spans. It may quote the request.
	RejectionReason string
	// Replacements is the result of Scanner.FindReplacements, if that was called.
	Replacements *Replacements
}

type scanState struct {
	spanParser
	spanEncoder
	labelerStorage [2]labeler
	keep           keepMatcher
	// maxFieldSize bounds an attribute that has a template.ValueSlot, in the format of the rules.
	maxFieldSize int
	// slotSummary is the result of applyLabelSlots.
	slotSummary templateSummary
	// serviceName is that of the last parsed resource, and savedResource is nil if that is the current one.
	serviceName   []byte
	savedResource *resourceSummary
	// isServiceInBatch is true after the first accepted span of the current resource.
	isServiceInBatch bool
	batch            *summary.Batch
	result           ScanResult
	// isLogged is true in ScanLogged.
	isLogged bool
	// hasOmissions is true after a container that has no children, or an unknown field.
	hasOmissions bool

	// repeatedSize is the request's total toward maxRepeatedSize, and discountedSize toward maxDiscountedSize.
	repeatedSize, discountedSize int
}

// resourceSummary is what a resource contributes to the summaries of its spans.
type resourceSummary struct {
	service summary.Service
	terms   [2]resourceTerms
	keep    filter.Resource
}

// Scan validates an ExportTraceServiceRequest and replaces the content of batch with the summaries of its accepted
// spans. After an error the request must not be logged, and the content of batch is undefined.
func (s *Scanner) Scan(request []byte, rules model.EpochRules, batch *summary.Batch) (ScanResult, error) {
	result, _, err := s.ScanAndEncode(request, rules, batch, nil, nil)
	return result, err
}

// ScanLogged is Scan for a request from a log. It ignores field 1000 of ResourceSpans, like the writers of format 3,
// whose logs can have it. It never returns ErrContextTooLarge.
func (s *Scanner) ScanLogged(request []byte, rules model.EpochRules, batch *summary.Batch) error {
	state := s.takeState()
	defer s.releaseState(state)
	return state.scanRequest(request, rules, batch, scanOptions{isLogged: true})
}

// ScanAndEncode is Scan, and also encodes the accepted spans as Columns into the capacity of output. encoded is nil if
// it would not fit. dictionary must be for rules. If it is nil, nothing is encoded.
func (s *Scanner) ScanAndEncode(
	request []byte, rules model.EpochRules, batch *summary.Batch, dictionary *Dictionary, output []byte,
) (result ScanResult, encoded []byte, err error) {
	if dictionary != nil && !dictionary.HasRules(rules) {
		panic("the dictionary has the label terms of other rules")
	}
	state := s.takeState()
	defer s.releaseState(state)
	err = state.scanRequest(request, rules, batch, scanOptions{dictionary: dictionary, writer: &state.ownWriter})
	if err == nil && dictionary != nil {
		if s.FindReplacements != nil && !state.hasOmissions && state.result.RejectedSpans == 0 {
			state.result.Replacements = s.FindReplacements(&state.writer.Record, dictionary)
		}
		encoded = encodeRecord(state.writer, output, dictionary)
	}
	return state.result, encoded, err
}

// EncodeLosslessly is ScanAndEncode for another process's log, under the rules of dictionary. It leaves the record in
// writer, and only the services and the span count in batch. isComplete is false if the record omits any content.
func (s *Scanner) EncodeLosslessly(
	request []byte, batch *summary.Batch, dictionary *Dictionary, writer *columns.Writer,
) (result ScanResult, isComplete bool, err error) {
	state := s.takeState()
	defer s.releaseState(state)
	err = state.scanRequest(request, dictionary.rules, batch, scanOptions{dictionary: dictionary, writer: writer})
	return state.result, err == nil && !state.hasOmissions && state.result.RejectedSpans == 0, err
}

type scanOptions struct {
	isLogged   bool
	dictionary *Dictionary
	writer     *columns.Writer
}

func (s *scanState) scanRequest(
	request []byte, rules model.EpochRules, batch *summary.Batch, options scanOptions,
) error {
	batch.Reset(rules)
	s.batch, s.result, s.isLogged, s.hasOmissions = batch, ScanResult{}, options.isLogged, false
	s.repeatedSize, s.discountedSize = 0, 0
	if len(request) > MaxRequestSize {
		return ErrTooLarge
	}
	if err := s.setRules(rules); err != nil {
		return err
	}
	s.dictionary, s.writer = options.dictionary, options.writer
	if s.dictionary != nil {
		s.writer.Reset()
		s.lookahead.setRequest(request, &s.dictionary.hints)
	}
	err := s.scanChildren(wire.TracesDataMessage, request, wire.TagResourceSpans, s.scanResourceSpans)
	batch.EndRun()
	return err
}

func (s *Scanner) takeState() *scanState {
	if state, isPooled := s.states.Get().(*scanState); isPooled {
		return state
	}
	return new(scanState)
}

func (s *Scanner) releaseState(state *scanState) {
	state.spanFields, state.batch, state.dictionary, state.lookahead = spanFields{}, nil, nil, lookahead{}
	state.resourceContext.Fields, state.scopeContext.Fields, state.writer = nil, nil, nil
	state.slotSummary = templateSummary{}
	state.trimBuffers()
	s.states.Put(state)
}

func (s *scanState) trimBuffers() {
	if max(cap(s.linkTargets), cap(s.valueBuffer), cap(s.serviceName), cap(s.resourceBuffer),
		cap(s.scopeBuffer), cap(s.spanBuffer)) > maxRetainedElements {
		s.linkTargets, s.valueBuffer, s.serviceName = nil, nil, nil
		s.resourceBuffer, s.scopeBuffer, s.spanBuffer = nil, nil, nil
	}
}

func (s *scanState) setRules(rules model.EpochRules) error {
	s.keyFilter, s.maxFieldSize = wire.KeyFilter{}, getMaxFieldSize(rules)
	s.keyFilter.AddKey(serviceNameKey)
	for index, identity := range [...]*model.IdentityRules{rules.Current, rules.Previous} {
		if identity == nil {
			break
		}
		s.labelers = s.labelerStorage[:index+1]
		if err := s.labelers[index].setRules(identity); err != nil {
			return err
		}
		for _, tag := range s.labelers[index].tags {
			s.keyFilter.AddKey(tag.key)
		}
	}
	return s.keep.setRules(&rules)
}

func (s *scanState) scanResourceSpans(data []byte) (err error) {
	// The resource may follow the spans whose labels depend on it.
	s.resourceContext, err = s.useContext(wire.ResourceSpansMessage, wire.GetContainerFields(data, &s.resourceBuffer))
	if err != nil {
		return err
	}
	s.isResourcePending = true
	err = s.scanChildren(wire.ResourceSpansMessage, data, wire.TagContainerChild, s.scanScopeSpans)
	if s.isServiceInBatch {
		s.batch.AddServiceSize(1 + protowire.SizeBytes(len(data)))
	}
	return err
}

func (s *scanState) scanScopeSpans(data []byte) (err error) {
	s.scopeContext, err = s.useContext(wire.ScopeSpansMessage, wire.GetContainerFields(data, &s.scopeBuffer))
	if err != nil {
		return err
	}
	if s.isScopePending = true; s.dictionary != nil {
		return s.scanChildren(wire.ScopeSpansMessage, data, wire.TagContainerChild, s.encodeSpan)
	}
	return s.scanChildren(wire.ScopeSpansMessage, data, wire.TagContainerChild, s.scanSpan)
}

// parseContext validates a result of GetContainerFields, and makes a resource the current one.
func (s *scanState) parseContext(message wire.MessageType, fields []byte) error {
	header := message.FindField(wire.TagContainerHeader >> 3)
	for reader := (wire.FieldReader{Data: fields}); reader.FindField(wire.TagContainerHeader); {
		if err := wire.ValidateMessage(header.Message, reader.GetValue(), 0); err != nil {
			return fmt.Errorf("%s: %w", header.Name, err)
		}
	}
	if message == wire.ResourceSpansMessage {
		s.setResource(wire.MergeOccurrences(fields, wire.TagContainerHeader))
		s.keep.setResource(fields)
	}
	return nil
}

// scanChildren calls scan for the fields of data that have childTag, and validates the other fields, except the
// header of a container.
func (s *scanState) scanChildren(
	message wire.MessageType, data []byte, childTag uint64, scan func([]byte) error,
) error {
	reader := wire.FieldReader{Data: data}
	contextSize, index := 0, 0
	for {
		if message == wire.ScopeSpansMessage && s.dictionary != nil {
			index += s.encodeHintedSpans(&reader)
		}
		if !reader.ReadField() {
			break
		}
		if reader.Tag != childTag {
			if reader.Tag == wire.TagDeprecatedScopeSpans && message == wire.ResourceSpansMessage && !s.isLogged {
				return ErrNeedsNormalization
			}
			contextSize += s.measureContextField(message, &reader)
			if reader.Tag == wire.TagContainerHeader {
				continue
			}
			if err := reader.ValidateField(message, 0); err != nil {
				return err
			}
			continue
		}
		if err := scan(reader.GetValue()); err != nil {
			return fmt.Errorf("%s[%d]: %w", message.FindField(childTag>>3).Name, index, err)
		}
		index++
	}
	s.hasOmissions = s.hasOmissions || index == 0
	if index == 0 && s.result.RejectionReason == "" {
		s.result.RejectionReason = wire.DescribeIgnoredField(message, data)
	}
	if contextSize > exemptContextSize && !s.isLogged {
		if err := s.chargeContext(contextSize, countTraces(message, data)); err != nil {
			return err
		}
	}
	return reader.GetError()
}

// measureContextField takes a field of a container that is no child. An unknown one is omitted, and has no size.
func (s *scanState) measureContextField(message wire.MessageType, reader *wire.FieldReader) int {
	if message.FindField(reader.Tag>>3) == nil {
		s.hasOmissions = true
		return 0
	}
	return len(reader.GetValue()) + wire.MinFieldOverhead
}

// setResource passes the attributes of a valid resource to the labelers.
func (s *scanState) setResource(resource []byte) {
	for index := range s.labelers {
		s.labelers[index].beginResource()
	}
	s.serviceName, s.savedResource, s.isServiceInBatch = append(s.serviceName[:0], UnknownService...), nil, false
	var serviceTerm uint64
	for reader := (wire.FieldReader{Data: resource}); reader.FindField(wire.TagResourceAttribute); {
		attribute := reader.GetValue()
		reader.End = wire.SkipPlainAttributes(resource, reader.End, wire.TagResourceAttribute, &s.keyFilter)
		key, scalar := splitAttribute(attribute)
		isService := serviceTerm == 0 && string(key) == serviceNameKey
		if !s.keyFilter.MayContain(key) {
			continue
		}
		value := s.getAttributeValue(attribute, scalar)
		if isService {
			s.serviceName, serviceTerm = otlpjson.AppendValueText(s.serviceName[:0], value), xxh3.HashSeed(value, serviceSeed)
		}
		for index := range s.labelers {
			s.labelers[index].addResourceAttribute(key, value)
		}
	}
	for index := range s.labelers {
		s.labelers[index].setService(s.serviceName, serviceTerm)
	}
}

// saveResource returns the summary of the last parsed resource, for restoreResource.
func (s *scanState) saveResource() *resourceSummary {
	saved := &resourceSummary{service: summary.NewTruncatedService(s.serviceName), keep: s.keep.resource}
	for index := range s.labelers {
		saved.terms[index] = s.labelers[index].saveResourceTerms()
	}
	return saved
}

func (s *scanState) restoreResource(saved *resourceSummary) {
	for index := range s.labelers {
		s.labelers[index].resource = &saved.terms[index]
	}
	s.savedResource, s.isServiceInBatch, s.keep.resource = saved, false, saved.keep
}

func (s *scanState) scanSpan(data []byte) error {
	_, err := s.summarizeSpan(data)
	return err
}

// summarizeSpan parses a span, and adds its summary or counts its rejection.
func (s *scanState) summarizeSpan(data []byte) (isAccepted bool, err error) {
	if err := s.parseSpan(data); err != nil {
		return false, err
	}
	if reason := s.getRejection(); reason != "" {
		if s.result.RejectedSpans++; s.result.RejectedSpans == 1 {
			s.result.RejectionReason = cmp.Or(wire.FindNote(data), reason)
		}
		return false, nil
	}
	traceID := model.TraceID(s.traceID)
	if leadingID := getLeadingTraceID(data); leadingID != nil && model.TraceID(leadingID) != traceID {
		return false, ErrNeedsNormalization
	}
	s.addServiceToBatch()
	span := s.batch.AddSpan(&traceID, uint64(GetSpanDuration(s.startTime, s.endTime)))
	span.ID, span.ParentID = wire.DecodeSpanID(s.spanID), wire.DecodeSpanID(s.parentID)
	span.Class, span.TimeDigest = s.getClass(), summary.NewTimeDigest(s.startTime, s.endTime)
	isIgnorable := canIgnoreSpan(span.ParentID, span.HasError())
	var isIgnored, wasIgnored bool
	span.Label, isIgnored = s.labelers[0].computeLabel(s.name, s.statusCode, isIgnorable)
	if len(s.labelers) > 1 {
		span.PreviousLabel, wasIgnored = s.labelers[1].computeLabel(s.name, s.statusCode, isIgnorable)
	}
	if s.batch.HasIgnoreFlags {
		span.SetIgnoreFlags(isIgnored, wasIgnored)
	}
	s.batch.AddMatches(s.keep.matchSpan(data))
	for _, target := range s.linkTargets {
		s.batch.AddLink(traceID, target)
	}
	return true, nil
}

// addServiceToBatch must precede each summary.
func (s *scanState) addServiceToBatch() {
	if !s.isServiceInBatch {
		s.setBatchService()
	}
}

func (s *scanState) setBatchService() {
	if s.isServiceInBatch = true; s.savedResource != nil {
		s.batch.SetKnownService(s.savedResource.service)
	} else {
		s.batch.SetService(s.serviceName)
	}
}

// GetSpanDuration returns -1 if a time is unset or negative, or the span ends before its start.
func GetSpanDuration(startTime, endTime uint64) time.Duration {
	if startTime == 0 || endTime < startTime || endTime > math.MaxInt64 {
		return -1
	}
	return time.Duration(endTime - startTime)
}

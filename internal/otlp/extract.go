package otlp

import (
	"errors"
	"slices"

	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/compact"
	"flowdedup/internal/otlp/wire"
	"flowdedup/internal/platform/model"
)

const (
	goldenRatio = 0x9e3779b97f4a7c15
	// MaxReusedFragmentSize bounds the memory for fragments that an Extractor keeps between requests. A larger fragment
	// belongs to its FragmentVisitor.
	MaxReusedFragmentSize = 1 << 20
)

// Extractor first selects the spans of some traces in a request, and then writes one trace after the other. It keeps
// its buffers between requests. The zero value is ready.
type Extractor struct {
	// GetTable, unless nil, makes VisitColumnTraces yield an encoded compact.Fragment in place of each TracesData. It
	// returns the table for the ID at index.
	GetTable       func(index int) *compact.Table
	compactBuilder compact.Builder

	traces traceSet
	// spans is in the request's order. lists has the spans of each ID of traces, unless that repeats an earlier ID.
	spans    []selectedSpan
	lists    []spanList
	contexts []wire.SpanContext

	// The spans are in requestSpans, or at spanIndexes in the record of decoder.
	parser       spanParser
	requestSpans [][]byte
	decoder      columnDecoder
	selections   []uint32
	spanIndexes  []uint32

	output []byte
}

// selectedSpan has indexes in Extractor.contexts and Extractor.spans.
type selectedSpan struct{ context, next int32 }

type spanList struct{ first, last, count int32 }

// FragmentVisitor receives the TracesData for the ID at index, which is valid during the call. It returns the lowest
// index that it still needs. Each fragment repeats its resources, so all together can far exceed their request.
type FragmentVisitor func(index int, fragment []byte) (nextIndex int)

// fragmentList has a fragment or nil for each ID.
type fragmentList [][]byte

func (l fragmentList) copyFragment(index int, fragment []byte) (nextIndex int) {
	l[index] = slices.Clone(fragment)
	return index + 1
}

// ExtractTraces returns a copy of each fragment of VisitTraces, and nil for the other IDs.
func (e *Extractor) ExtractTraces(request []byte, ids []model.TraceID) ([][]byte, error) {
	fragments := make(fragmentList, len(ids))
	return fragments, e.VisitTraces(request, ids, fragments.copyFragment)
}

// ExtractFromColumns is ExtractTraces for a record of Columns.
func (e *Extractor) ExtractFromColumns(
	record []byte, readDefinition DefinitionReader, ids []model.TraceID,
) ([][]byte, error) {
	fragments := make(fragmentList, len(ids))
	return fragments, e.VisitColumnTraces(record, readDefinition, ids, fragments.copyFragment)
}

// VisitTraces calls visit, in order, for each of ids that has spans which Scan accepted in request.
func (e *Extractor) VisitTraces(request []byte, ids []model.TraceID, visit FragmentVisitor) error {
	e.beginRequest(ids)
	iterator := wire.NewSpanIterator(request)
	for iterator.ReadSpan() {
		span := iterator.GetSpan()
		traceID := getLeadingTraceID(span)
		if traceID == nil {
			if traceID = wire.FindLastValue(span, wire.TagTraceID); len(traceID) != wire.TraceIDSize {
				continue
			}
		}
		selection := *e.traces.findSlot((*model.TraceID)(traceID))
		if selection == 0 {
			continue
		}
		if err := e.parser.parseSpan(span); err != nil {
			return err
		}
		if e.parser.getRejection() != "" {
			continue
		}
		if iterator.HasNewScope() {
			e.contexts = append(e.contexts, iterator.GetContext())
		}
		e.requestSpans = append(e.requestSpans, span)
		e.selectSpan(selection)
	}
	if err := iterator.GetError(); err != nil {
		return err
	}
	return e.writeFragments(visit, e.newJoiner(func(index int32) ([]byte, error) { return e.requestSpans[index], nil }))
}

// VisitColumnTraces is VisitTraces for a record of Columns. It rebuilds only the spans of ids.
func (e *Extractor) VisitColumnTraces(
	record []byte, readDefinition DefinitionReader, ids []model.TraceID, visit FragmentVisitor,
) error {
	e.beginRequest(ids)
	decoder := &e.decoder
	decoder.readDefinition = readDefinition
	defer decoder.Release()
	if err := decoder.DecodeRecord(record); err != nil {
		return err
	}
	for index := range decoder.TraceIDs {
		e.selections = append(e.selections, *e.traces.findSlot((*model.TraceID)(&decoder.TraceIDs[index])))
	}
	for index := range decoder.Groups {
		if err := e.selectGroup(&decoder.Groups[index]); err != nil {
			return err
		}
	}
	decoder.prefetchTemplates(e.spanIndexes)
	if e.GetTable != nil {
		return e.writeFragments(visit, e.buildCompactFragment)
	}
	return e.writeFragments(visit, e.newJoiner(func(index int32) ([]byte, error) {
		return decoder.decodeSpan(&decoder.Spans[e.spanIndexes[index]])
	}))
}

// selectGroup selects the spans of group whose trace IDs have an element in selections.
func (e *Extractor) selectGroup(group *columns.Group) error {
	decoder, hasContext := &e.decoder, false
	for index := group.Start; index < group.End; index++ {
		selection := e.selections[decoder.Spans[index].TraceIndex]
		if selection == 0 {
			continue
		}
		if !hasContext {
			resource, resourceError := decoder.decodeContext(&group.Resource)
			scope, scopeError := decoder.decodeContext(&group.Scope)
			if resourceError != nil || scopeError != nil {
				return errors.Join(resourceError, scopeError)
			}
			e.contexts, hasContext = append(e.contexts, wire.SpanContext{Resource: resource, Scope: scope}), true
		}
		e.spanIndexes = append(e.spanIndexes, index)
		e.selectSpan(selection)
	}
	return nil
}

func (e *Extractor) beginRequest(ids []model.TraceID) {
	e.traces.setIDs(ids)
	e.lists = append(e.lists[:0], make([]spanList, len(ids))...)
	e.spans, e.selections, e.spanIndexes = e.spans[:0], e.selections[:0], e.spanIndexes[:0]
	e.contexts, e.requestSpans = e.contexts[:0], e.requestSpans[:0]
}

// selectSpan adds the next span, which has the last context, to the trace with a slot's value of selection.
func (e *Extractor) selectSpan(selection uint32) {
	list, index := &e.lists[selection-1], int32(len(e.spans))
	e.spans = append(e.spans, selectedSpan{context: int32(len(e.contexts) - 1)})
	if list.count == 0 {
		list.first = index
	} else {
		e.spans[list.last].next = index
	}
	list.last, list.count = index, list.count+1
}

// fragmentBuilder returns the fragment of the ID at traceIndex, which has list. It may overwrite Extractor.output.
type fragmentBuilder func(traceIndex int, list spanList) ([]byte, error)

// newJoiner returns a builder of TracesData messages, which calls getSpan with indexes in e.spans.
func (e *Extractor) newJoiner(getSpan func(index int32) ([]byte, error)) fragmentBuilder {
	return func(_ int, list spanList) ([]byte, error) {
		builder := wire.TraceBuilder{Output: e.output[:0]}
		for index := list.first; list.count > 0; index, list.count = e.spans[index].next, list.count-1 {
			span, err := getSpan(index)
			if err != nil {
				return nil, err
			}
			builder.AddSpan(e.contexts[e.spans[index].context], span)
		}
		return builder.CloseContainers(), nil
	}
}

// writeFragments visits the fragments, and then drops the references to the request.
func (e *Extractor) writeFragments(visit FragmentVisitor, build fragmentBuilder) error {
	defer clear(e.contexts)
	defer clear(e.requestSpans)
	for traceIndex := 0; traceIndex < len(e.lists); {
		list := e.lists[*e.traces.findSlot(&e.traces.ids[traceIndex])-1]
		if list.count == 0 {
			traceIndex++
			continue
		}
		fragment, err := build(traceIndex, list)
		if err != nil {
			return err
		}
		if cap(fragment) <= MaxReusedFragmentSize {
			e.output = fragment
		}
		traceIndex = max(visit(traceIndex, fragment), traceIndex+1)
	}
	return nil
}

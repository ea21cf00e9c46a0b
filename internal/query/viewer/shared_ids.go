package viewer

import (
	"cmp"
	"slices"
	"strings"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/shape"
)

// SharedIDKey is the tag that has the stored ID of a span whose ID was replaced.
const SharedIDKey = "flowdedup.shared_span_id"

// IDRewriter gives distinct IDs to the spans of one trace that share an ID, and updates the references to them.
// Viewers identify a span by its ID alone.
type IDRewriter struct {
	// edits is empty if all IDs are distinct.
	edits []SpanEdit
}

// SpanEdit holds the ID and the parent ID of the span at position in stored order. Zero means unchanged.
type SpanEdit struct {
	position     int
	ID, ParentID uint64
}

// The memory for each span, for each that shares its ID or is a child of one that does, and for each service of those.
const (
	idMemory      = 24
	editMemory    = 384
	serviceMemory = 128
)

// NewIDRewriter reads trace in parts of maxPartSize bytes, and reads it again if spans share an ID. After each part
// it calls retainMemory with the size of what it has kept.
func NewIDRewriter(trace stored.Trace, maxPartSize int, retainMemory func(size int) error) (*IDRewriter, error) {
	var describer otlp.Describer
	rules := new(model.IdentityRules)
	visitSpans := func(visit func(*otlp.SpanDescription) (keptSize int)) error {
		return trace.VisitParts(maxPartSize, func(part []byte) error {
			keptSize := 0
			err := describer.VisitSpans(part, rules, func(span *otlp.SpanDescription) { keptSize += visit(span) })
			return cmp.Or(err, retainMemory(keptSize))
		})
	}
	var ids []uint64
	err := visitSpans(func(span *otlp.SpanDescription) int {
		ids = append(ids, span.ID)
		return idMemory
	})
	slices.Sort(ids)
	isShared := func(id uint64) bool {
		index, _ := slices.BinarySearch(ids, id)
		return index+1 < len(ids) && ids[index+1] == id
	}
	rewriter := new(IDRewriter)
	if err != nil || !slices.ContainsFunc(ids, isShared) {
		return rewriter, err
	}
	var spans []otlp.SpanDescription
	position, services := -1, map[string]string{}
	err = visitSpans(func(span *otlp.SpanDescription) int {
		position++
		if !isShared(span.ID) && !isShared(span.ParentID) {
			return 0
		}
		keptSize := editMemory
		service, isKnown := services[span.Service]
		if !isKnown {
			service = strings.Clone(span.Service)
			services[service], keptSize = service, keptSize+serviceMemory+len(service)
		}
		span.Name, span.Operation, span.Service = "", "", service
		spans, rewriter.edits = append(spans, *span), append(rewriter.edits, SpanEdit{position: position})
		return keptSize
	})
	rewriter.assignIDs(spans, ids)
	return rewriter, err
}

// assignIDs fills the edit of each of spans. usedIDs is sorted.
func (r *IDRewriter) assignIDs(spans []otlp.SpanDescription, usedIDs []uint64) {
	parents, isTaken := shape.ListParents(spans), map[uint64]bool{}
	var replacementCount uint64
	for index := range spans {
		span := &spans[index]
		// Of the two spans of a call, the client span keeps the ID.
		id, isUsed := span.ID, parents[index] >= 0 && parents[index] != index && spans[parents[index]].ID == span.ID
		for ; isUsed || isTaken[id]; _, isUsed = slices.BinarySearch(usedIDs, id) {
			replacementCount++
			id = model.MixBits(replacementCount)
		}
		isTaken[id] = true
		if id != span.ID {
			r.edits[index].ID = id
		}
	}
	for index, parent := range parents {
		if parent >= 0 {
			r.edits[index].ParentID = cmp.Or(r.edits[parent].ID, spans[parent].ID)
		}
	}
}

// TakeEdit returns the edit of the span at position in stored order. The positions of successive calls must ascend.
// A nil rewriter has no edits.
func (r *IDRewriter) TakeEdit(position int) (edit SpanEdit) {
	if r != nil && len(r.edits) > 0 && r.edits[0].position == position {
		edit, r.edits = r.edits[0], r.edits[1:]
	}
	return edit
}

package traffic

import (
	"context"
	"maps"
	"strings"

	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// maxNameSize is the number of bytes of a span name that a series keeps.
const maxNameSize = 256

// Example locates the spans of one trace in one request.
type Example struct {
	TraceID  model.TraceID
	Position model.Position
	// Rules are those of the labels.
	Rules *model.IdentityRules
}

// SpanName is what the logs tell of a label.
type SpanName struct {
	Label         uint64
	Service, Name string
}

// NameReader calls visit for each span of examples, except those that are lost or released.
type NameReader func(ctx context.Context, examples []Example, visit func(SpanName)) error

// readNames gives their names to the series that Collectors have added so far. A series whose example cannot be read
// counts as overflow until it occurs again.
func (t *Table) readNames(ctx context.Context, read NameReader) error {
	select {
	case t.naming <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-t.naming }()
	requested, examples := t.listExamples()
	if len(examples) == 0 {
		return nil
	}
	names, services := make(map[uint64]string, len(requested)), map[string]bool{}
	err := read(ctx, examples, func(span SpanName) {
		names[span.Label], services[span.Service] = span.Name[:min(len(span.Name), maxNameSize)], true
	})
	if err == nil {
		t.setNames(requested, names, services)
	}
	return err
}

// listExamples returns a copy of t.examples, and its distinct values.
func (t *Table) listExamples() (requested map[uint64]Example, distinct []Example) {
	t.mutex.RLock()
	requested = maps.Clone(t.examples)
	t.mutex.RUnlock()
	isListed := map[Example]bool{}
	for _, example := range requested {
		if !isListed[example] {
			isListed[example], distinct = true, append(distinct, example)
		}
	}
	return requested, distinct
}

func (t *Table) setNames(requested map[uint64]Example, names map[uint64]string, services map[string]bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for name := range services {
		described := summary.NewTruncatedService([]byte(name))
		if known, isUsed := t.services[described.Hash]; isUsed && !known.isNamed {
			t.services[described.Hash] = service{true, copyName(described.Name), known.seriesCount}
		}
	}
	for hash, example := range requested {
		found := t.findSlot(hash)
		named := &t.shards[found.shard][found.index]
		name, isFound := names[named.subject]
		if isFound {
			named.name = t.addName(strings.ToValidUTF8(name, ""))
		}
		found.isNamed = isFound || named.subject == overflowSubject && t.services[named.service].isNamed
		if found.isNamed || t.examples[hash] == example {
			delete(t.examples, hash)
		}
	}
	if len(t.examples) == 0 {
		t.examples = map[uint64]Example{} // A map keeps its memory.
	}
}

// copyName drops the part of a character that truncation has left.
func copyName(name string) string { return strings.Clone(strings.ToValidUTF8(name, "")) }

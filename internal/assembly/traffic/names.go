package traffic

import (
	"context"

	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// Example locates a span of a series.
type Example struct {
	TraceID  model.TraceID
	Position model.Position
	// The Table sets Service and Label. Label is zero if the series has no span name.
	Service summary.ServiceHash
	Label   uint64
	// Rules are those of the label.
	Rules *model.IdentityRules
}

// NameReader calls visit with the index and the names of each of examples, except those that are lost or released.
type NameReader func(ctx context.Context, examples []Example, visit func(index int, service, name []byte)) error

// hasSpanName is false for a series that stands for several span names.
func (id *seriesID) hasSpanName() bool {
	return id.subject != overflowSubject && id.subject != model.IgnoredLabel
}

func (e *Example) setSeries(id *seriesID) {
	e.Service = id.service
	if id.hasSpanName() {
		e.Label = id.subject
	}
}

// FindServiceName returns the name of a service, if a report has read it.
func (t *Table) FindServiceName(hash summary.ServiceHash) (name string, isNamed bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	known := t.services[hash]
	return known.name, known.isNamed
}

// readNames gives their names to the series that Collectors have added so far, unless the read with neededNumber or a
// later one has ended. So the reports of one interval share a read. A series whose example cannot be read counts as
// overflow until it occurs again.
func (t *Table) readNames(ctx context.Context, read NameReader, neededNumber int64) error {
	if t.endedRead.Load() >= neededNumber {
		return nil
	}
	select {
	case t.naming <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-t.naming }()
	if t.endedRead.Load() >= neededNumber {
		return nil
	}
	number, hashes, examples := t.beginRead()
	err := read(ctx, examples, func(index int, service, name []byte) { t.setNames(hashes[index], service, name) })
	if err == nil {
		t.removeExamples(hashes, examples)
		t.endedRead.Store(number)
	}
	return err
}

// beginRead returns the number of a new read, and the keys and the values of t.examples.
func (t *Table) beginRead() (number int64, hashes []uint64, examples []Example) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startedRead++
	hashes, examples = make([]uint64, 0, len(t.examples)), make([]Example, 0, len(t.examples))
	for hash, example := range t.examples {
		hashes, examples = append(hashes, hash), append(examples, example)
	}
	return t.startedRead, hashes, examples
}

func (t *Table) setNames(hash uint64, serviceName, spanName []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := t.findSlot(hash)
	named := &t.shards[found.shard][found.index]
	if known := t.services[named.service]; !known.isNamed {
		t.services[named.service] = service{true, string(serviceName), known.seriesCount}
	}
	if named.hasSpanName() {
		named.name = t.addName(string(spanName))
	}
	found.isNamed = true
	delete(t.examples, hash)
}

// removeExamples removes the results of beginRead that could not be read, unless newer ones have replaced them.
func (t *Table) removeExamples(hashes []uint64, examples []Example) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, hash := range hashes {
		if t.examples[hash] == examples[index] {
			delete(t.examples, hash)
		}
	}
	if len(t.examples) == 0 {
		t.examples = map[uint64]Example{} // A map keeps its memory.
	}
}

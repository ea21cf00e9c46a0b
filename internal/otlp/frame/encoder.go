package frame

import (
	"slices"
	"sync"
	"sync/atomic"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/mask"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/model"
)

const (
	// encoderDictionarySize holds about 3,000 templates.
	encoderDictionarySize = 4 << 20
	// maxRecordExcess is the size by which a record may exceed its request, as that of a few new spans does.
	maxRecordExcess = 256
)

// noRules is constant.
var noRules = model.EpochRules{Current: new(model.IdentityRules)}

// Frame is an immutable encoding of a request, for any number of Sessions.
type Frame struct {
	// record refers to entries[index] as index + columns.FirstEntryID.
	record      []byte
	entries     []frameEntry
	dictionary  *otlp.Dictionary
	requestSize int
}

// frameEntry is an entry of the encoder's dictionary.
type frameEntry struct {
	id   columns.EntryID
	role role
}

// Result is a scanned request.
type Result struct {
	otlp.ScanResult
	// MaskedRequest replaces the request, unless it is nil.
	MaskedRequest []byte
	// Frame is nil if the request must be sent as OTLP.
	Frame *Frame
}

// Encoder scans, masks and encodes the requests of one host. It is safe for concurrent use.
type Encoder struct {
	scanner      otlp.Scanner
	dictionaries otlp.Dictionaries
	// masker and checker may be nil.
	masker  *mask.Masker
	checker *mask.RecordChecker
	// rules is nil until SetTagKeys.
	rules atomic.Pointer[model.IdentityRules]
}

// NewEncoder returns an encoder that masks unless masker is nil.
func NewEncoder(masker *mask.Masker) *Encoder {
	encoder := &Encoder{masker: masker}
	encoder.dictionaries.MemoryBudget = encoderDictionarySize
	if masker != nil {
		encoder.checker = masker.NewRecordChecker()
	}
	return encoder
}

// SetTagKeys enables frames. Their templates have the values of the cluster's tagKeys as constants, so that a node
// labels their spans without parsing them. Wrong keys only cost time.
func (e *Encoder) SetTagKeys(tagKeys []string) {
	if current := e.rules.Load(); current == nil || !slices.Equal(current.TagKeys, tagKeys) {
		e.rules.Store(&model.IdentityRules{TagKeys: tagKeys})
	}
}

// EncodeRequest has the errors of otlp.Scanner.Scan. Only the services and the span count of batch are meaningful.
func (e *Encoder) EncodeRequest(request []byte, batch *summary.Batch) (result Result, err error) {
	result.ScanResult, result.Frame, err = e.scanRequest(request, batch)
	if err != nil || e.masker == nil ||
		result.Frame != nil && !e.checker.HasCardNumber(result.Frame.record, result.Frame.dictionary) {
		return finishResult(result), err
	}
	masked, err := e.masker.MaskRequest(request)
	if err != nil || len(masked) == 0 || &masked[0] == &request[0] {
		return finishResult(result), err
	}
	if result.Frame != nil {
		bufferpool.Put(result.Frame.record)
	}
	result.MaskedRequest = masked
	result.ScanResult, result.Frame, err = e.scanRequest(masked, batch)
	return finishResult(result), err
}

// scanRequest returns a frame for finishResult, whose record is from bufferpool and has the dictionary's IDs.
func (e *Encoder) scanRequest(request []byte, batch *summary.Batch) (otlp.ScanResult, *Frame, error) {
	rules := e.rules.Load()
	if rules == nil || len(request) > MaxRequestSize {
		result, err := e.scanner.Scan(request, noRules, batch)
		return result, nil, err
	}
	dictionary := e.dictionaries.GetDictionary(model.EpochRules{Current: rules})
	buffer := bufferpool.Get(len(request) + maxRecordExcess)
	result, record, err := e.scanner.EncodeLosslessly(request, batch, dictionary, buffer)
	if record == nil {
		bufferpool.Put(buffer)
		return result, nil, err
	}
	return result, &Frame{record: record, dictionary: dictionary, requestSize: len(request)}, nil
}

// idTables pools *idTable.
var idTables = sync.Pool{New: func() any { return new(idTable) }}

// idTable maps the IDs of an encoder's dictionary to those of one frame. It is all zero while it is in the pool.
type idTable struct {
	ids     []columns.EntryID
	entries []frameEntry
}

// finishResult numbers the entries of the result's frame.
func finishResult(result Result) Result {
	frame := result.Frame
	if frame == nil {
		return result
	}
	table := idTables.Get().(*idTable)
	defer idTables.Put(table)
	defer table.reset()
	defer bufferpool.Put(frame.record)
	var reader columns.Reader
	_ = reader.Reset(frame.record)
	for reader.ReadGroup() {
		table.addEntry(reader.Resource.ID, resourceRole)
		table.addEntry(reader.Scope.ID, scopeRole)
	}
	for id := range reader.IterateTemplateIDs {
		table.addEntry(id, templateRole)
	}
	if len(table.entries) > maxEntryCount {
		result.Frame = nil
		return result
	}
	frame.entries = slices.Clone(table.entries)
	frame.record = columns.AppendRenumbered(make([]byte, 0, reader.GetMaxRenumberedSize()), frame.record, 0, table.ids)
	return result
}

func (t *idTable) addEntry(id columns.EntryID, use role) {
	if addedCount := int(id) + 1 - len(t.ids); addedCount > 0 {
		t.ids = append(t.ids, make([]columns.EntryID, addedCount)...)
	}
	if t.ids[id] == columns.Inline && id != columns.Inline {
		t.ids[id] = columns.FirstEntryID + columns.EntryID(len(t.entries))
		t.entries = append(t.entries, frameEntry{id, use})
	}
}

func (t *idTable) reset() {
	for _, entry := range t.entries {
		t.ids[entry.id] = columns.Inline
	}
	t.entries = t.entries[:0]
}

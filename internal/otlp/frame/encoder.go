package frame

import (
	"slices"
	"sync"
	"sync/atomic"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/mask"
	"flowdedup/internal/otlp/summary"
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
	builder := frameBuilders.Get().(*frameBuilder)
	defer builder.release()
	result.ScanResult, err = e.scanRequest(request, batch, builder)
	if err == nil && e.masker != nil {
		result.MaskedRequest, err = e.maskRequest(request, builder)
	}
	if result.MaskedRequest != nil {
		result.ScanResult, err = e.scanRequest(result.MaskedRequest, batch, builder)
	}
	if err == nil && builder.record != nil {
		result.Frame = builder.buildFrame()
	}
	return result, err
}

// scanRequest sets the record of builder, or leaves none.
func (e *Encoder) scanRequest(
	request []byte, batch *summary.Batch, builder *frameBuilder,
) (result otlp.ScanResult, err error) {
	rules := e.rules.Load()
	if rules == nil || len(request) > MaxRequestSize {
		builder.record = nil
		return e.scanner.Scan(request, noRules, batch)
	}
	builder.dictionary = e.dictionaries.GetDictionary(model.EpochRules{Current: rules})
	builder.buffer, builder.requestSize = slices.Grow(builder.buffer, len(request)+maxRecordExcess), len(request)
	output := builder.buffer[: 0 : len(request)+maxRecordExcess]
	result, builder.record, err = e.scanner.EncodeLosslessly(request, batch, builder.dictionary, output)
	return result, err
}

// maskRequest returns nil if request, which builder has, needs no masking.
func (e *Encoder) maskRequest(request []byte, builder *frameBuilder) ([]byte, error) {
	if builder.record != nil && !e.checker.HasCardNumber(builder.record, builder.dictionary) {
		return nil, nil
	}
	masked, err := e.masker.MaskRequest(request)
	if len(masked) == 0 || &masked[0] == &request[0] {
		return nil, err
	}
	return masked, err
}

// frameBuilders pools *frameBuilder.
var frameBuilders = sync.Pool{New: func() any { return new(frameBuilder) }}

// frameBuilder turns a record with the IDs of an encoder's dictionary into a Frame.
type frameBuilder struct {
	// record is nil, or in the capacity of buffer.
	record, buffer []byte
	dictionary     *otlp.Dictionary
	requestSize    int
	// ids maps the IDs of dictionary to those of the frame. It is columns.Inline except for entries.
	ids     []columns.EntryID
	entries []frameEntry
}

// buildFrame returns nil if the record has too many entries.
func (b *frameBuilder) buildFrame() *Frame {
	var reader columns.Reader
	_ = reader.Reset(b.record)
	for reader.ReadGroup() {
		b.addEntry(reader.Resource.ID, resourceRole)
		b.addEntry(reader.Scope.ID, scopeRole)
	}
	for id := range reader.IterateTemplateIDs {
		b.addEntry(id, templateRole)
	}
	if len(b.entries) > maxEntryCount {
		return nil
	}
	return &Frame{
		record:  columns.AppendRenumbered(make([]byte, 0, reader.GetMaxRenumberedSize()), b.record, 0, b.ids),
		entries: slices.Clone(b.entries), dictionary: b.dictionary, requestSize: b.requestSize,
	}
}

func (b *frameBuilder) addEntry(id columns.EntryID, use role) {
	if addedCount := int(id) + 1 - len(b.ids); addedCount > 0 {
		b.ids = append(b.ids, make([]columns.EntryID, addedCount)...)
	}
	if b.ids[id] == columns.Inline && id != columns.Inline {
		b.ids[id] = columns.FirstEntryID + columns.EntryID(len(b.entries))
		b.entries = append(b.entries, frameEntry{id, use})
	}
}

func (b *frameBuilder) release() {
	for _, entry := range b.entries {
		b.ids[entry.id] = columns.Inline
	}
	b.record, b.dictionary, b.entries = nil, nil, b.entries[:0]
	frameBuilders.Put(b)
}

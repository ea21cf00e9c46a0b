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

// encoderDictionarySize holds about 2,000 templates.
const encoderDictionarySize = 4 << 20

// noRules is constant.
var noRules = model.EpochRules{Current: new(model.IdentityRules)}

// Frame is an immutable encoding of a request, for any number of Sessions.
type Frame struct {
	// body is the part of the record after its listing, whose elements entries has.
	body        []byte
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
	// masker may be nil.
	masker *mask.Masker
	// rules is nil until SetTagKeys.
	rules atomic.Pointer[model.IdentityRules]
}

// NewEncoder returns an encoder that masks unless masker is nil.
func NewEncoder(masker *mask.Masker) *Encoder {
	encoder := &Encoder{masker: masker}
	encoder.dictionaries.MemoryBudget = encoderDictionarySize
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
	if err == nil && builder.hasRecord && len(builder.Entries) <= maxEntryCount {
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
		builder.hasRecord = false
		return e.scanner.Scan(request, noRules, batch)
	}
	builder.dictionary, builder.requestSize = e.dictionaries.GetDictionary(model.EpochRules{Current: rules}), len(request)
	result, builder.hasRecord, err = e.scanner.EncodeLosslessly(request, batch, builder.dictionary, &builder.Writer)
	return result, err
}

// maskRequest returns nil if request, which builder has, needs no masking.
func (e *Encoder) maskRequest(request []byte, builder *frameBuilder) ([]byte, error) {
	if !builder.hasRecord {
		return e.masker.MaskFound(request, nil)
	}
	return e.masker.MaskFound(request, e.masker.FindReplacements(&builder.Record, builder.dictionary))
}

// frameBuilders pools *frameBuilder.
var frameBuilders = sync.Pool{New: func() any { return new(frameBuilder) }}

// frameBuilder has the record of a request, with the IDs of dictionary.
type frameBuilder struct {
	columns.Writer
	hasRecord   bool
	dictionary  *otlp.Dictionary
	requestSize int
}

func (b *frameBuilder) buildFrame() *Frame {
	entries := make([]frameEntry, len(b.Entries))
	for index, entry := range b.Entries {
		entries[index] = frameEntry{entry.ID, templateRole}
	}
	for _, group := range b.Groups {
		entries[group.Resource.EntryIndex].role, entries[group.Scope.EntryIndex].role = resourceRole, scopeRole
	}
	return &Frame{body: b.EncodeBody(columns.Zstd), entries: entries, dictionary: b.dictionary, requestSize: b.requestSize}
}

func (b *frameBuilder) release() {
	b.Reset()
	b.dictionary = nil
	frameBuilders.Put(b)
}

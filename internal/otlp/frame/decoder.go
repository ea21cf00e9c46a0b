package frame

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/otlp/template"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/prefetch"
)

// Decoder reads one frame on a node. It refers to the frame's memory until Close.
type Decoder struct {
	// RequestSize is the size that the frame declares for its request. It bounds the memory that decoding takes apart
	// from the Allocator's.
	RequestSize int
	// Receipt is for the sender's Session.AddReceipt. It stays valid after Close.
	Receipt []byte

	allocator otlp.Allocator
	batch     *summary.Batch
	target    *dictionary
	record    []byte
	// entries is indexed by the record's IDs. ids has their IDs in target.
	entries []*entry
	ids     []columns.EntryID
	// definitions is from allocator. hasExternalEntries is true if an entry refers to it, and is not in target.
	definitions        []byte
	hasExternalEntries bool

	validator otlp.Validator
	reader    columns.Reader
	rebuilder template.Rebuilder
}

// Input has the arguments of Store.OpenFrame.
type Input struct {
	Frame []byte
	Rules model.EpochRules
	// Batch receives the summaries.
	Batch     *summary.Batch
	Quota     Quota
	Allocator otlp.Allocator
}

// decoders pools *Decoder.
var decoders = sync.Pool{New: func() any { return new(Decoder) }}

// noEntry stands for an ID that names none. It is constant.
var noEntry = new(entry)

// OpenFrame resolves the entries of a frame, and adds its new ones to the store. The caller must close the result.
func (s *Store) OpenFrame(input Input) (*Decoder, error) {
	d := decoders.Get().(*Decoder)
	d.allocator, d.batch = input.Allocator, input.Batch
	if err := d.open(s, input); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

// Close releases the decoder.
func (d *Decoder) Close() {
	d.allocator.Free(d.definitions)
	clear(d.entries)
	_ = d.reader.Reset(nil) // It drops the frame, and fails.
	d.allocator, d.batch, d.target, d.record, d.definitions, d.hasExternalEntries = nil, nil, nil, nil, nil, false
	decoders.Put(d)
}

func (d *Decoder) open(store *Store, input Input) error {
	ids, compressed, err := d.splitFrame(input.Frame)
	if err != nil {
		return err
	}
	if err := d.validator.Reset(input.Rules, input.Batch); err != nil {
		return err
	}
	targetID := decodeDictionaryID(input.Frame[1:])
	d.target = store.findDictionary(targetID, input.Rules, len(compressed) > 0)
	if d.target == nil {
		return ErrUnknownDictionary
	}
	if err := d.decompressDefinitions(compressed); err != nil {
		return err
	}
	var known []*entry
	if targetID != (dictionaryID{}) {
		known = d.target.getEntries()
	}
	return d.resolveEntries(ids, known, func(use role, content []byte) *entry {
		return store.internEntry(d.target, use, content, input.Quota, &d.validator)
	})
}

// splitFrame sets RequestSize and record, and returns the table of IDs and the compressed definitions.
func (d *Decoder) splitFrame(frame []byte) (ids, compressed []byte, err error) {
	if len(frame) > 0 && frame[0] != Version {
		return nil, nil, newFormatError("its version is %d, expected %d", frame[0], Version)
	}
	if len(frame) < headerSize {
		return nil, nil, newFormatError("it has %d bytes, fewer than a header's %d", len(frame), headerSize)
	}
	requestSize := binary.LittleEndian.Uint32(frame[requestSizeOffset:])
	entryCount := int(binary.LittleEndian.Uint16(frame[entryCountOffset:]))
	compressedSize, body := binary.LittleEndian.Uint32(frame[definitionsSizeOffset:]), frame[headerSize:]
	switch {
	case requestSize > MaxRequestSize:
		return nil, nil, newFormatError("its request has %d bytes, above the limit of %d", requestSize, MaxRequestSize)
	case entryCount > maxEntryCount:
		return nil, nil, newFormatError("it has %d entries, above the limit of %d", entryCount, maxEntryCount)
	case int64(entryCount*idSize)+int64(compressedSize) > int64(len(body)):
		return nil, nil, newFormatError("its entries and definitions exceed its %d bytes", len(frame))
	}
	ids, body = body[:entryCount*idSize], body[entryCount*idSize:]
	d.RequestSize, d.record = int(requestSize), body[compressedSize:]
	return ids, body[:compressedSize], d.resetReader()
}

func (d *Decoder) resetReader() error {
	if err := d.reader.Reset(d.record); err != nil {
		return newFormatError("%w", err)
	}
	literalSize, err := d.reader.GetLiteralSize()
	if err != nil {
		return newFormatError("%w", err)
	}
	if literalSize > d.RequestSize {
		return newFormatError("its literals have %d bytes, more than its request's %d", literalSize, d.RequestSize)
	}
	return nil
}

func (d *Decoder) decompressDefinitions(compressed []byte) error {
	if len(compressed) == 0 {
		return nil
	}
	size, err := s2.DecodedLen(compressed)
	if err == nil && size > MaxRequestSize {
		err = fmt.Errorf("%d bytes exceed the limit of %d", size, MaxRequestSize)
	}
	if err != nil {
		return newFormatError("definitions: %w", err)
	}
	d.definitions, err = d.allocator.Allocate(size)
	if err != nil {
		return err
	}
	if _, err := s2.Decode(d.definitions, compressed); err != nil {
		return newFormatError("definitions: %w", err)
	}
	return nil
}

// resolveEntries sets entries, ids and Receipt. known has the entries that the frame may refer to, by ID.
func (d *Decoder) resolveEntries(ids []byte, known []*entry, intern func(role, []byte) *entry) error {
	d.entries, d.ids = append(d.entries[:0], noEntry, noEntry), append(d.ids[:0], columns.Inline, columns.Inline)
	d.Receipt = d.target.id.appendTo(make([]byte, 0, dictionaryIDSize))
	definitions := d.definitions
	for index := range len(ids) / idSize {
		id := decodeEntryID(ids, index)
		if id != columns.Inline {
			if id < columns.FirstEntryID || int(id) >= len(known) {
				return newFormatError("entry %d has the ID %d, which its dictionary lacks", index, id)
			}
			prefetch.LoadValue(known[id])
			d.entries, d.ids = append(d.entries, known[id]), append(d.ids, id)
			continue
		}
		content, size := protowire.ConsumeBytes(definitions[min(1, len(definitions)):])
		if size < 0 || role(definitions[0]) < templateRole || role(definitions[0]) > scopeRole {
			return newFormatError("entry %d has no valid role and definition", index)
		}
		defined := intern(role(definitions[0]), content)
		d.entries, d.ids, definitions = append(d.entries, defined), append(d.ids, defined.id), definitions[1+size:]
		d.Receipt = binary.LittleEndian.AppendUint16(d.Receipt, uint16(defined.id))
		d.hasExternalEntries = d.hasExternalEntries || defined.id == columns.Inline
	}
	if len(definitions) > 0 {
		return newFormatError("%d bytes follow the last definition", len(definitions))
	}
	return nil
}

// findEntry returns nil unless the record's id names an entry with that use.
func (d *Decoder) findEntry(id columns.EntryID, use role) *entry {
	if int(id) < len(d.entries) && d.entries[id].role == use {
		return d.entries[id]
	}
	return nil
}

// readContext returns the fields of a resource or a scope.
func (d *Decoder) readContext(context columns.Reference, use role) ([]byte, error) {
	if context.ID == columns.Inline {
		return d.reader.GetLiterals(context)
	}
	if found := d.findEntry(context.ID, use); found != nil {
		return found.content, nil
	}
	return nil, fmt.Errorf("a group refers to ID %d, which is no entry with role %d", context.ID, use)
}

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
	// IsOverQuota is true if Input.Quota has kept a definition out of the dictionary.
	IsOverQuota bool

	allocator otlp.Allocator
	batch     *summary.Batch
	target    *dictionary
	// listing and body are the parts of the record.
	listing columns.Listing
	body    []byte
	// entries is indexed like listing. ids has their IDs in target.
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

// inlineEntry stands for columns.Inline. It is constant.
var inlineEntry = new(entry)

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
	d.reader.Release()
	d.allocator, d.batch, d.target, d.listing, d.body = nil, nil, nil, nil, nil
	d.definitions, d.hasExternalEntries, d.IsOverQuota = nil, false, false
	decoders.Put(d)
}

func (d *Decoder) open(store *Store, input Input) error {
	compressed, err := d.splitFrame(input.Frame)
	if err != nil {
		return err
	}
	if err := d.validator.Reset(input.Rules, input.Batch); err != nil {
		return err
	}
	targetID := dictionaryID{binary.LittleEndian.Uint64(input.Frame[processOffset:]), d.listing.GetGeneration()}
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
	return d.resolveEntries(known, func(use role, content []byte) *entry {
		found, isOverQuota := store.internEntry(d.target, use, content, input.Quota, &d.validator)
		d.IsOverQuota = d.IsOverQuota || isOverQuota
		return found
	})
}

// splitFrame sets RequestSize, listing and body, and returns the compressed definitions.
func (d *Decoder) splitFrame(frame []byte) (compressed []byte, err error) {
	if len(frame) > 0 && frame[0] != Version {
		return nil, newFormatError("its version is %d, expected %d", frame[0], Version)
	}
	if len(frame) < headerSize {
		return nil, newFormatError("it has %d bytes, fewer than a header's %d", len(frame), headerSize)
	}
	requestSize := binary.LittleEndian.Uint32(frame[requestSizeOffset:])
	compressedSize, rest := binary.LittleEndian.Uint32(frame[definitionsSizeOffset:]), frame[headerSize:]
	if requestSize > MaxRequestSize {
		return nil, newFormatError("its request has %d bytes, above the limit of %d", requestSize, MaxRequestSize)
	}
	d.listing, d.body, err = columns.CutListing(rest[min(int64(compressedSize), int64(len(rest))):])
	if err != nil {
		return nil, newFormatError("its definitions and entries exceed its %d bytes", len(frame))
	}
	if entryCount := d.listing.GetCount(); entryCount > maxEntryCount {
		return nil, newFormatError("it has %d entries, above the limit of %d", entryCount, maxEntryCount)
	}
	d.RequestSize = int(requestSize)
	return rest[:compressedSize], nil
}

// decodeRecord fills reader.
func (d *Decoder) decodeRecord() error {
	if err := d.reader.DecodeBody(d.listing, d.body, d.RequestSize); err != nil {
		return err
	}
	return d.reader.ExpandValues()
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
func (d *Decoder) resolveEntries(known []*entry, intern func(role, []byte) *entry) error {
	d.entries, d.ids = d.entries[:0], d.ids[:0]
	d.Receipt = d.target.id.appendTo(make([]byte, 0, dictionaryIDSize))
	definitions := d.definitions
	for index := range d.listing.GetCount() {
		if id := d.listing.GetID(index); id != columns.Undefined {
			found := inlineEntry
			if id != columns.Inline {
				if int(id) >= len(known) {
					return newFormatError("entry %d has the ID %d, which its dictionary lacks", index, id)
				}
				found = known[id]
			}
			prefetch.LoadValue(found)
			d.entries, d.ids = append(d.entries, found), append(d.ids, id)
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

// readContext returns the fields of a resource or a scope.
func (d *Decoder) readContext(context columns.Reference, use role) ([]byte, error) {
	found := d.entries[context.EntryIndex]
	if found == inlineEntry {
		return d.reader.GetLiterals(context), nil
	}
	if found.role != use || len(d.reader.GetLiterals(context)) > 0 {
		return nil, fmt.Errorf("a group refers to entry %d, which has slots or lacks the role %d", context.EntryIndex, use)
	}
	return found.content, nil
}

// iterateResources yields the groups of each ResourceSpans.
func (d *Decoder) iterateResources(yield func([]columns.Group) bool) {
	for groups := d.reader.Groups; len(groups) > 0; {
		count := 1
		for count < len(groups) && !groups[count].HasNewResource {
			count++
		}
		if !yield(groups[:count]) {
			return
		}
		groups = groups[count:]
	}
}

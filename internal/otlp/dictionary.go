package otlp

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/template"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/model"
)

const (
	// A dictionary takes no further entry at its maxSize bytes or at maxEntryID. The last 1/reserveDivisor of both is
	// only for the templates that services share. Once it has reached that part, it is replaced, but not before
	// minDictionaryAge, so that a flood of new shapes cannot keep the usual ones from being learned and used.
	maxDictionarySize = 32 << 20
	maxEntryID        = math.MaxUint16
	reserveDivisor    = 4
	minDictionaryAge  = 30 * time.Second
	// EntryOverhead is charged for an entry's structures.
	EntryOverhead = 384
	// A smaller dictionary is not worth a huge page, and one with a lowered limit cannot afford its unused part.
	minArenaSize = 256 << 10
)

// Dictionary holds the templates, resources and scopes that a node's requests repeat, with their label terms under one
// set of rules. Entries are immutable. It is safe for concurrent use.
type Dictionary struct {
	// hints and sightings are empty in a result of NewDictionary.
	hints     hintTable
	sightings sightingTable

	generation uint32
	rules      model.EpochRules
	createdAt  time.Time
	maxSize    int
	// isNearlyFull is true if only the reserve is left, or nothing.
	isNearlyFull, isFull atomic.Bool

	mutex sync.RWMutex
	// templates is indexed by the hash of a shape, and contexts by that of their fields.
	templates map[uint64]*spanTemplate
	contexts  map[uint64]contextEntry
	// definitions is indexed by columns.EntryID.
	definitions [][]byte
	size        int
	// arena and freeTemplates are in huge pages.
	arena         template.Arena
	freeTemplates []spanTemplate
}

// contextEntry is a valid resource or scope.
type contextEntry struct {
	columns.Context
	// resource is nil for a scope.
	resource *resourceSummary
}

// Dictionaries provides a process's current Dictionary. The zero value is ready, and safe for concurrent use.
type Dictionaries struct {
	// MemoryBudget, unless it is zero, lowers the size limit of a dictionary, in bytes. It must not change after the
	// first call.
	MemoryBudget int64

	mutex          sync.Mutex
	current        *Dictionary
	nextGeneration uint32
}

// GetDictionary returns the dictionary for a scan under rules. Each new one has a higher generation.
func (d *Dictionaries) GetDictionary(rules model.EpochRules) *Dictionary {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	current := d.current
	if current == nil || !current.HasRules(rules) ||
		current.isNearlyFull.Load() && time.Since(current.createdAt) >= minDictionaryAge {
		maxSize := int(min(cmp.Or(d.MemoryBudget, maxDictionarySize), maxDictionarySize))
		d.current = d.createDictionary(rules, maxSize)
		d.current.hints, d.current.sightings = newHintTable(maxSize), newSightingTable(maxSize)
	}
	return d.current
}

// NewDictionary returns a further dictionary of up to maxSize bytes, with a generation of its own, for AddEntry.
func (d *Dictionaries) NewDictionary(rules model.EpochRules, maxSize int) *Dictionary {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.createDictionary(rules, maxSize)
}

func (d *Dictionaries) createDictionary(rules model.EpochRules, maxSize int) *Dictionary {
	d.nextGeneration++
	return &Dictionary{
		generation: d.nextGeneration - 1, rules: rules, createdAt: time.Now(), maxSize: maxSize,
		definitions: make([][]byte, columns.FirstEntryID),
		templates:   map[uint64]*spanTemplate{}, contexts: map[uint64]contextEntry{},
	}
}

// GetSize returns the bytes of the current dictionary's entries.
func (d *Dictionaries) GetSize() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.current == nil {
		return 0
	}
	return int64(d.current.GetSize())
}

// GetSize returns the bytes of the entries, each with EntryOverhead.
func (d *Dictionary) GetSize() int {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.size
}

// GetGeneration returns the number that distinguishes the dictionary from the others of its process.
func (d *Dictionary) GetGeneration() uint32 { return d.generation }

// GetDefinition returns the content of an existing entry.
func (d *Dictionary) GetDefinition(id columns.EntryID) []byte {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.definitions[id]
}

// AddEntry takes a valid definition, which must not change. It returns columns.Inline if the dictionary is full.
func (d *Dictionary) AddEntry(definition []byte) columns.EntryID {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.addDefinition(definition, 0)
}

// HasRules reports whether the entries have the label terms, the keep rules and the format of rules.
func (d *Dictionary) HasRules(rules model.EpochRules) bool {
	return haveEqualLabels(d.rules.Current, rules.Current) && haveEqualLabels(d.rules.Previous, rules.Previous) &&
		d.rules.KeepVersion == rules.KeepVersion && d.rules.IsVersion5 == rules.IsVersion5
}

// EncodeDefinitions returns the payload of a Definitions record, in memory from bufferpool.
func (d *Dictionary) EncodeDefinitions(ids []columns.EntryID) []byte {
	d.mutex.RLock()
	definitions := d.definitions
	d.mutex.RUnlock()
	return columns.EncodeDefinitions(d.generation, ids, definitions)
}

// findTemplate returns the template of shape. It is nil for a known shape that exceeds the limits of a template.
func (d *Dictionary) findTemplate(shape uint64) (found *spanTemplate, isKnown bool) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	found, isKnown = d.templates[shape]
	return found, isKnown
}

func (d *Dictionary) excludeShape(shape uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.addDefinition(nil, 0) != columns.Inline {
		d.templates[shape] = nil
	}
}

func (d *Dictionary) findContext(hash uint64) (entry contextEntry, isFound bool) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	entry, isFound = d.contexts[hash]
	return entry, isFound
}

// addTemplate assigns added, the compiled form of definition, its ID and makes it, or a copy, the template of shape. It
// returns that template, or nil if the dictionary is full.
func (d *Dictionary) addTemplate(shape uint64, added *spanTemplate, definition template.Definition) *spanTemplate {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if added.id = d.addDefinition(definition, added.matcher.GetMemorySize()); added.id == columns.Inline {
		return nil
	}
	if d.size > minArenaSize && d.maxSize == maxDictionarySize {
		if len(d.freeTemplates) == 0 {
			d.freeTemplates = bufferpool.AllocateHugePages[spanTemplate](bufferpool.HugePageSize)
		}
		d.arena.AddMatcher(&added.matcher)
		d.freeTemplates[0] = *added
		added, d.freeTemplates = &d.freeTemplates[0], d.freeTemplates[1:]
	}
	d.templates[shape] = added
	d.hints.templates[added.id].Store(added)
	return added
}

// addContext returns the context of added with its ID, which is columns.Inline if the dictionary is full.
func (d *Dictionary) addContext(hash uint64, added contextEntry) columns.Context {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if added.ID = d.addDefinition(added.Fields, 0); added.ID != columns.Inline {
		d.contexts[hash] = added
	}
	return added.Context
}

func (d *Dictionary) addDefinition(definition []byte, extraSize int) columns.EntryID {
	if d.isFull.Load() {
		return columns.Inline
	}
	d.definitions, d.size = append(d.definitions, definition), d.size+len(definition)+extraSize+EntryOverhead
	d.isFull.Store(d.size >= d.maxSize || len(d.definitions) > maxEntryID)
	d.isNearlyFull.Store(d.size >= d.maxSize-d.maxSize/reserveDivisor ||
		len(d.definitions) > maxEntryID-maxEntryID/reserveDivisor)
	return columns.EntryID(len(d.definitions) - 1)
}

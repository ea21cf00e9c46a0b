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
	// A dictionary takes no further entry at its maxSize bytes or at maxEntryID. It is then replaced, but not before
	// minDictionaryAge, so that a flood of new shapes cannot keep the usual ones from being learned and used.
	maxDictionarySize = 32 << 20
	maxEntryID        = math.MaxUint16
	minDictionaryAge  = 30 * time.Second
	// entryOverhead is charged for an entry's structures.
	entryOverhead = 384
	// A smaller dictionary is not worth a huge page, and one with a lowered limit cannot afford its unused part.
	minArenaSize = 256 << 10

	sightingBits = 15
)

// Dictionary holds the templates, resources and scopes that a node's requests repeat, with their label terms under one
// set of rules. Entries are immutable. It is safe for concurrent use.
type Dictionary struct {
	hints hintTable
	// sightings has recent hashes that have no entry. What occurs only once never gets one.
	sightings [1 << sightingBits]atomic.Uint32

	generation uint32
	rules      model.EpochRules
	createdAt  time.Time
	maxSize    int
	isFull     atomic.Bool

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

	mutex   sync.Mutex
	current *Dictionary
}

// GetDictionary returns the dictionary for a scan under rules. Each new one has a higher generation.
func (d *Dictionaries) GetDictionary(rules model.EpochRules) *Dictionary {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	current, generation := d.current, uint32(0)
	if current != nil {
		if current.hasRules(rules) && (!current.isFull.Load() || time.Since(current.createdAt) < minDictionaryAge) {
			return current
		}
		generation = current.generation + 1
	}
	d.current = &Dictionary{
		generation: generation, rules: rules, createdAt: time.Now(), definitions: make([][]byte, columns.FirstEntryID),
		templates: map[uint64]*spanTemplate{}, contexts: map[uint64]contextEntry{},
		maxSize: int(min(cmp.Or(d.MemoryBudget, maxDictionarySize), maxDictionarySize)),
	}
	return d.current
}

// GetSize returns the bytes of the current dictionary's entries.
func (d *Dictionaries) GetSize() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.current == nil {
		return 0
	}
	d.current.mutex.RLock()
	defer d.current.mutex.RUnlock()
	return int64(d.current.size)
}

func (d *Dictionary) hasRules(rules model.EpochRules) bool {
	return haveEqualLabels(d.rules.Current, rules.Current) && haveEqualLabels(d.rules.Previous, rules.Previous)
}

// EncodeDefinitions returns the payload of a Definitions record, in memory from bufferpool.
func (d *Dictionary) EncodeDefinitions(ids []columns.EntryID) []byte {
	d.mutex.RLock()
	definitions := d.definitions
	d.mutex.RUnlock()
	return columns.EncodeDefinitions(d.generation, ids, definitions)
}

// admitHash reports whether hash, which has no entry, should get one.
func (d *Dictionary) admitHash(hash uint64) bool {
	return !d.isFull.Load() && d.sightings[hash>>(64-sightingBits)].Swap(uint32(hash)) == uint32(hash)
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

// addTemplate assigns added its ID and makes it, or a copy, the template of shape. It returns that template, or nil if
// the dictionary is full.
func (d *Dictionary) addTemplate(shape uint64, added *spanTemplate) *spanTemplate {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if added.id = d.addDefinition(added.definition, added.matcher.GetMemorySize()); added.id == columns.Inline {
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
	d.definitions, d.size = append(d.definitions, definition), d.size+len(definition)+extraSize+entryOverhead
	d.isFull.Store(d.size >= d.maxSize || len(d.definitions) > maxEntryID)
	return columns.EntryID(len(d.definitions) - 1)
}

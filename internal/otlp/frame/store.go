package frame

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/template"
	"flowdedup/internal/platform/model"
)

const (
	// maxDictionarySize holds fewer entries than there are IDs.
	maxDictionarySize  = 24 << 20
	maxDictionaryCount = 6
	// No dictionary is evicted before minDictionaryAge, so a demand above the budget cannot make agents send all of
	// their definitions again and again.
	minDictionaryAge = 30 * time.Second

	// A client may add a quotaDivisor-th of a dictionary at once, and as much again in each quotaPeriod.
	quotaDivisor = 8
	quotaPeriod  = 3 * time.Minute
)

// Store holds a node's dictionaries for frames. It is safe for concurrent use.
//
// An agent stays with one dictionary, whose entries it shares with other agents. New agents get the newest one. That is
// succeeded once it is half full, which leaves room for the further entries of its agents. Agents change their node
// every few minutes, so the oldest dictionary has no users when it is evicted.
type Store struct {
	process        uint64
	hashSeed       maphash.Seed
	dictionarySize int
	newDictionary  func(rules model.EpochRules, maxSize int) *otlp.Dictionary

	mutex sync.Mutex
	// dictionaries has the oldest first.
	dictionaries []*dictionary
}

// dictionary is an otlp.Dictionary with the results of validating its entries.
type dictionary struct {
	*otlp.Dictionary
	id         dictionaryID
	createdAt  time.Time
	isVersion5 bool

	mutex sync.RWMutex
	// entries is indexed by ID, and entriesByHash by Store.hashEntry.
	entries       []*entry
	entriesByHash map[uint64]*entry
}

// entry is immutable.
type entry struct {
	// id is columns.Inline for an entry that is in no dictionary. Such an entry has only role and content.
	id       columns.EntryID
	role     role
	layout   template.Layout
	template otlp.ValidTemplate
	resource otlp.ValidResource
	content  []byte
}

// Quota bounds the entries that one client adds to a Store. It is safe for concurrent use.
type Quota struct{ limiter *rate.Limiter }

// DescribeExcess returns the message for a client whose frame has Decoder.IsOverQuota.
func (q Quota) DescribeExcess() string {
	return fmt.Sprintf("the connection has defined more than its quota of %d bytes of templates in %s, so further spans "+
		"are saved without one, at a higher cost: look for span names or attribute keys that contain IDs",
		q.limiter.Burst(), quotaPeriod)
}

// NewStore returns a store of up to memoryBudget bytes, or of its largest size for zero. newDictionary is
// otlp.Dictionaries.NewDictionary of the process that writes the log.
func NewStore(memoryBudget int64, newDictionary func(model.EpochRules, int) *otlp.Dictionary) *Store {
	size := maxDictionarySize
	if memoryBudget > 0 {
		size = int(min(memoryBudget/maxDictionaryCount, maxDictionarySize))
	}
	return &Store{
		process: rand.Uint64() | 1, hashSeed: maphash.MakeSeed(), dictionarySize: size, newDictionary: newDictionary,
	}
}

// NewQuota returns the quota of a new client.
func (s *Store) NewQuota() Quota {
	size := s.dictionarySize / quotaDivisor
	return Quota{rate.NewLimiter(rate.Limit(float64(size)/quotaPeriod.Seconds()), size)}
}

// GetSize returns the bytes of all entries.
func (s *Store) GetSize() (size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, held := range s.dictionaries {
		size += int64(held.GetSize())
	}
	return size
}

// findDictionary returns the dictionary for a frame that names id, or nil if its sender must start again.
func (s *Store) findDictionary(id dictionaryID, rules model.EpochRules, hasDefinitions bool) *dictionary {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if id == (dictionaryID{}) {
		return s.getOpenDictionary(rules)
	}
	index := slices.IndexFunc(s.dictionaries, func(held *dictionary) bool { return held.id == id })
	if index < 0 || !s.dictionaries[index].HasRules(rules) {
		return nil
	}
	found := s.dictionaries[index]
	if hasDefinitions && found.GetSize() >= s.dictionarySize && s.getOpenDictionary(rules) != found {
		return nil
	}
	return found
}

// getOpenDictionary returns the dictionary for new clients. It requires mutex.
func (s *Store) getOpenDictionary(rules model.EpochRules) *dictionary {
	// Those of other rules are of no further use.
	s.dictionaries = slices.DeleteFunc(s.dictionaries, func(held *dictionary) bool { return !held.HasRules(rules) })
	if count := len(s.dictionaries); count > 0 {
		newest, isAtLimit := s.dictionaries[count-1], count == maxDictionaryCount
		if newest.GetSize() < s.dictionarySize/2 || isAtLimit && time.Since(s.dictionaries[0].createdAt) < minDictionaryAge {
			return newest
		}
		if isAtLimit {
			s.dictionaries = slices.Delete(s.dictionaries, 0, 1)
		}
	}
	added := &dictionary{
		Dictionary: s.newDictionary(rules, s.dictionarySize), createdAt: time.Now(), isVersion5: rules.IsVersion5,
		entries: make([]*entry, columns.FirstEntryID), entriesByHash: map[uint64]*entry{},
	}
	added.id = dictionaryID{s.process, added.GetGeneration()}
	s.dictionaries = append(s.dictionaries, added)
	return added
}

// internEntry returns the entry of target with content. The result is in no dictionary, and refers to content, if that
// is invalid or exceeds quota or the dictionary.
func (s *Store) internEntry(
	target *dictionary, use role, content []byte, quota Quota, validator *otlp.Validator,
) (found *entry, isOverQuota bool) {
	hash := maphash.Bytes(s.hashSeed, content) + uint64(use)
	target.mutex.RLock()
	found = target.entriesByHash[hash]
	target.mutex.RUnlock()
	isNew := found == nil && target.GetSize() < s.dictionarySize
	isOverQuota = isNew && !quota.limiter.AllowN(time.Now(), len(content)+otlp.EntryOverhead)
	if isNew && !isOverQuota {
		added := &entry{role: use, content: bytes.Clone(content)}
		if added.validate(validator) {
			found = target.addEntry(hash, added)
		}
	}
	if found == nil || found.role != use || !bytes.Equal(found.content, content) {
		return &entry{role: use, content: content}, isOverQuota
	}
	return found, false
}

func (e *entry) validate(validator *otlp.Validator) (isValid bool) {
	switch e.role {
	case templateRole:
		e.template, isValid = validator.ValidateTemplate(e.content)
		if isValid {
			e.layout = template.NewLayout(e.content)
		}
	case resourceRole:
		isValid = validator.ValidateResource(e.content)
		if isValid {
			e.resource = validator.SaveResource()
		}
	case scopeRole:
		isValid = validator.ValidateScope(e.content)
	}
	return isValid
}

// addEntry returns the entry with hash, or nil if the dictionary is full.
func (d *dictionary) addEntry(hash uint64, added *entry) *entry {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if found := d.entriesByHash[hash]; found != nil {
		return found
	}
	added.id = d.AddEntry(added.content)
	if added.id == columns.Inline {
		return nil
	}
	d.entries, d.entriesByHash[hash] = append(d.entries, added), added
	return added
}

// getEntries returns the entries so far, by ID.
func (d *dictionary) getEntries() []*entry {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.entries
}

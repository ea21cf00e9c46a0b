package otlp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/otlp/wire"
	"flowdedup/internal/platform/model"
)

const (
	// StatusCodeKey is the tag key that stands for the span's status code.
	StatusCodeKey = "otel.status_code"
	// UnknownService is the name shown for a resource without service.name.
	UnknownService = "unknown_service"

	serviceNameKey = "service.name"

	// Seeds of a label's terms. The seed of an attribute's term is the hash of its key. XXH3 combines seed and
	// short input by XOR, so seeds that differ in few bits would make terms collide.
	serviceSeed = 0x243f6a8885a308d3
	nameSeed    = 0x13198a2e03707344
	statusSeed  = 0xa4093822299f31d0

	nameCacheSize = 1 << 15
	// maxMaskedTags is the number of tags up to which spanTerms can be used.
	maxMaskedTags = 64
)

// labeler computes label hashes under one set of rules. It is not safe for concurrent use.
//
// A label hash is the hash of a sum of terms: one each for the service, the span name, and every tag key that has
// a value. So it depends neither on the order of the keys nor on keys that the span lacks.
type labeler struct {
	rules *model.IdentityRules
	// tags has the distinct tag keys other than StatusCodeKey, in ascending order.
	tags          []tagState
	hasStatusCode bool
	patterns      []*regexp.Regexp
	// nameCache is a direct-mapped cache of the terms of rewritten names. It is allocated on first use.
	nameCache *[nameCacheSize]cachedName

	// resource points to parsedResource, or to a result of saveResourceTerms.
	resource       *resourceTerms
	parsedResource resourceTerms
	spanSum        uint64
	// generation identifies the current resource or span.
	generation uint64
	// keepsValues makes claimTag set tagState.value.
	keepsValues bool
}

// resourceTerms is what a resource contributes to the labels of its spans.
type resourceTerms struct {
	// sum includes serviceTerm.
	sum, serviceTerm uint64
	// tagTerms is indexed like labeler.tags, with zero for a key that the resource lacks. tagMask marks the others.
	tagTerms []uint64
	tagMask  uint64
	// serviceRules has the indexes of the name rules that apply.
	serviceRules []int
}

// cachedName is the result of the name rules for the service and span name that key identifies.
type cachedName struct {
	key, term uint64
	isIgnored bool
}

// spanTerms is what a span contributes to its label, whatever its resource.
type spanTerms struct {
	// sum excludes nameTerm, which holds if no name rule applies.
	sum, nameTerm uint64
	// tagMask marks the tags that the span has, by their index.
	tagMask uint64
	name    []byte
}

type tagState struct {
	key   string
	seed  uint64
	index int
	// generation is that of the last resource or span that had the key, and value its value in label form.
	generation uint64
	value      []byte
}

// ValidateRules returns an error that names the first unusable tag key or name rule.
func ValidateRules(rules *model.IdentityRules) error {
	for _, key := range rules.TagKeys {
		if key == "" {
			return errors.New("a tag key is empty")
		}
		// Attribute keys are matched as sent, so a key must not depend on the replacement of invalid UTF-8.
		if strings.ContainsRune(key, utf8.RuneError) {
			return fmt.Errorf("tag key %q has invalid UTF-8 or U+FFFD", key)
		}
	}
	for index, rule := range rules.NameRules {
		if rule.IsIgnored && rule.Replacement != "" {
			return fmt.Errorf("name rule %d has both ignore and a replacement", index+1)
		}
	}
	return new(labeler).setRules(rules)
}

// haveEqualLabels reports whether a and b are both nil, or give every span the same label.
func haveEqualLabels(a, b *model.IdentityRules) bool {
	return a == b || a != nil && b != nil && a.KeepsIgnoredLabels == b.KeepsIgnoredLabels &&
		slices.Equal(a.TagKeys, b.TagKeys) && slices.Equal(a.NameRules, b.NameRules)
}

// setRules compiles rules, unless they equal the labeler's.
func (l *labeler) setRules(rules *model.IdentityRules) error {
	if haveEqualLabels(l.rules, rules) {
		return nil
	}
	compiled := labeler{rules: rules}
	for _, key := range slices.Compact(slices.Sorted(slices.Values(rules.TagKeys))) {
		if key == StatusCodeKey {
			compiled.hasStatusCode = true
			continue
		}
		compiled.tags = append(compiled.tags, tagState{key: key, seed: xxh3.HashString(key), index: len(compiled.tags)})
	}
	for index, rule := range rules.NameRules {
		pattern, err := regexp.Compile(rule.Pattern)
		if err != nil {
			return fmt.Errorf("name rule %d: pattern %q: %w", index+1, rule.Pattern, err)
		}
		compiled.patterns = append(compiled.patterns, pattern)
	}
	compiled.parsedResource.tagTerms = make([]uint64, len(compiled.tags))
	*l = compiled
	l.resource = &l.parsedResource
	return nil
}

func (l *labeler) beginResource() {
	l.generation++
	l.resource = &l.parsedResource
	l.resource.sum, l.resource.tagMask = 0, 0
	clear(l.resource.tagTerms)
}

// addResourceAttribute takes value in label form.
func (l *labeler) addResourceAttribute(key, value []byte) {
	if tag := l.claimTag(key, value); tag != nil {
		l.resource.tagTerms[tag.index] = xxh3.HashSeed(value, tag.seed)
		l.resource.sum += l.resource.tagTerms[tag.index]
		l.resource.tagMask |= 1 << tag.index
	}
}

// setService selects the name rules of the service. term is zero for a resource without service.name.
func (l *labeler) setService(name []byte, term uint64) {
	resource := l.resource
	resource.sum, resource.serviceTerm, resource.serviceRules = resource.sum+term, term, resource.serviceRules[:0]
	for index, rule := range l.rules.NameRules {
		if rule.Service == "" || rule.Service == string(name) {
			resource.serviceRules = append(resource.serviceRules, index)
		}
	}
}

// saveResourceTerms returns an immutable copy of the current resource's terms.
func (l *labeler) saveResourceTerms() resourceTerms {
	saved := *l.resource
	saved.tagTerms, saved.serviceRules = slices.Clone(saved.tagTerms), slices.Clone(saved.serviceRules)
	return saved
}

func (l *labeler) beginSpan() {
	l.generation++
	l.spanSum = l.resource.sum
}

// addSpanAttribute takes value in label form.
func (l *labeler) addSpanAttribute(key, value []byte) {
	if tag := l.claimTag(key, value); tag != nil {
		l.spanSum += xxh3.HashSeed(value, tag.seed) - l.resource.tagTerms[tag.index]
	}
}

// saveSpanTerms returns the terms of the current span. They refer to the memory of name.
func (l *labeler) saveSpanTerms(name []byte, statusCode int32) spanTerms {
	saved := spanTerms{sum: l.spanSum - l.resource.sum + l.computeStatusTerm(statusCode), name: wire.RepairUTF8(name)}
	saved.nameTerm = hashName(saved.name)
	for index, tag := range l.tags {
		if tag.generation == l.generation {
			saved.sum, saved.tagMask = saved.sum+l.resource.tagTerms[index], saved.tagMask|1<<index
		}
	}
	return saved
}

// computeSavedLabel is computeLabel for span, which has terms, in the current resource.
func (l *labeler) computeSavedLabel(terms *spanTerms, span *summary.Span) (label uint64, isIgnored bool) {
	sum, nameTerm := l.resource.sum+terms.sum, terms.nameTerm
	for overridden := terms.tagMask & l.resource.tagMask; overridden != 0; overridden &= overridden - 1 {
		sum -= l.resource.tagTerms[bits.TrailingZeros64(overridden)]
	}
	if len(l.resource.serviceRules) > 0 {
		nameTerm, isIgnored = l.computeNameTerm(terms.name)
	}
	return l.applyIgnoreRules(hashSum(sum+nameTerm), isIgnored && canIgnoreSpan(span.ParentID, span.HasError()))
}

// applyIgnoreRules returns the results of computeLabel for a span whose own label hash is label.
func (l *labeler) applyIgnoreRules(label uint64, isIgnored bool) (uint64, bool) {
	if isIgnored && !l.rules.KeepsIgnoredLabels {
		return model.IgnoredLabel, true
	}
	return label, isIgnored
}

// claimTag returns the state of key if it is a tag key and this is its first occurrence in the resource or span.
func (l *labeler) claimTag(key, value []byte) *tagState {
	tag := l.findTag(key)
	if tag == nil || tag.generation == l.generation {
		return nil
	}
	if tag.generation = l.generation; l.keepsValues {
		tag.value = append(tag.value[:0], value...)
	}
	return tag
}

func (l *labeler) findTag(key []byte) *tagState {
	for index := range l.tags {
		if tag := &l.tags[index]; tag.key == string(key) {
			return tag
		}
	}
	return nil
}

// computeLabel returns the label hash of the current span, and whether a name rule ignores it.
func (l *labeler) computeLabel(name []byte, statusCode int32, isIgnorable bool) (label uint64, isIgnored bool) {
	nameTerm, isIgnored := l.computeNameTerm(wire.RepairUTF8(name))
	return l.applyIgnoreRules(l.combineTerms(nameTerm, statusCode), isIgnored && isIgnorable)
}

func (l *labeler) combineTerms(nameTerm uint64, statusCode int32) uint64 {
	return hashSum(l.spanSum + nameTerm + l.computeStatusTerm(statusCode))
}

func (l *labeler) computeStatusTerm(statusCode int32) uint64 {
	if !l.hasStatusCode || statusCode == 0 {
		return 0
	}
	var buffer [4]byte
	return xxh3.HashSeed(binary.LittleEndian.AppendUint32(buffer[:0], uint32(statusCode)), statusSeed)
}

func hashSum(sum uint64) uint64 {
	var buffer [8]byte
	return xxh3.Hash(binary.LittleEndian.AppendUint64(buffer[:0], sum))
}

func (l *labeler) computeNameTerm(name []byte) (term uint64, isIgnored bool) {
	if len(l.resource.serviceRules) == 0 {
		return hashName(name), false
	}
	if l.nameCache == nil {
		l.nameCache = new([nameCacheSize]cachedName)
	}
	key := xxh3.HashSeed(name, l.resource.serviceTerm)
	entry := &l.nameCache[key%nameCacheSize]
	if entry.key != key {
		rewritten := l.rewriteName(name)
		*entry = cachedName{key, hashName(rewritten), l.isIgnoredName(rewritten)}
	}
	return entry.term, entry.isIgnored
}

func hashName(name []byte) uint64 { return xxh3.HashSeed(name, nameSeed) }

// rewriteName applies the current service's name rules in order.
func (l *labeler) rewriteName(name []byte) []byte {
	for _, index := range l.resource.serviceRules {
		if rule := &l.rules.NameRules[index]; !rule.IsIgnored {
			name = l.patterns[index].ReplaceAll(name, []byte(rule.Replacement))
		}
	}
	return name
}

// canIgnoreSpan reports whether a name rule may ignore a span.
func canIgnoreSpan(parentID uint64, hasError bool) bool { return parentID != 0 && !hasError }

// isIgnoredName reports whether one of the current service's rules ignores a result of rewriteName.
func (l *labeler) isIgnoredName(name []byte) bool {
	return slices.ContainsFunc(l.resource.serviceRules, func(index int) bool {
		return l.rules.NameRules[index].IsIgnored && l.patterns[index].Match(name)
	})
}

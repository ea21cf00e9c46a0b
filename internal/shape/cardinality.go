package shape

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
)

const (
	maxExampleCount = 3
	// distinctPrefixLength is the number of leading Cause.values that are never appended again.
	distinctPrefixLength = 16
	// entrySize approximates the bytes of one map entry in a CardinalityAnalysis.
	entrySize = 48
	hashSize  = 8
)

// CauseKind is a part of the span label whose values distinguish flows.
type CauseKind uint8

// The values of CauseKind.
const (
	ServiceCause  CauseKind = iota // all span names of one service
	TemplateCause                  // the span names of one service that differ only in identifiers
	TagCause                       // the values of one tag key

	// broadTemplateCause is a TemplateCause under broadSyntax, until selectTemplates.
	broadTemplateCause
	// embeddedTemplateCause is a TemplateCause under embeddedSyntax, until selectEmbeddedTemplates.
	embeddedTemplateCause
	// tokenTemplateCause is a TemplateCause of suggestTokenRule, until selectTokenTemplates.
	tokenTemplateCause
)

// CauseKey identifies a Cause. Name is the template or the tag key.
type CauseKey struct {
	Kind          CauseKind
	Service, Name string
}

// Cause measures how one part of the span label multiplies flows.
type Cause struct {
	CauseKey
	// Rule removes a TemplateCause.
	Rule       model.NameRule
	ValueCount int
	// FlowCount counts the flows that contain one of the values.
	FlowCount int
	// ExcessFlowCount is the decrease in distinct flows if the values are ignored.
	ExcessFlowCount int
	Examples        []string

	// values has the hashes of the values, with repeats. Sorting it once is cheaper than a large set.
	values []uint64
	// variants has, for each of those flows, its hash with the values ignored.
	variants []uint64
	// lastFlow is the ordinal of the last flow added to variants.
	lastFlow int
	// longTokenCount counts the values of a template that have a long token.
	longTokenCount int
	// strictNames has the hashes of the values of an embeddedTemplateCause after the rule of strictSyntax, and stems has
	// those of the same names without digits.
	strictNames, stems []uint64
}

// effect says that ignoring cause adds delta to the hash of a label.
type effect struct {
	cause *Cause
	delta uint64
}

// labelEffect is an effect on the label of the current flow that has index label.
type labelEffect struct {
	effect
	label int
}

// CardinalityAnalysis finds what creates distinct flows. For each flow and each cause in it, it hashes
// the flow again without the cause; flows whose hashes then collide exist only because of the cause.
type CardinalityAnalysis struct {
	// MaxSiblingCount is that of the flows' identity rules. Set it before AddFlow.
	MaxSiblingCount int
	ConnectionSetup ConnectionSetup

	flowCount int
	byteCount int
	flows     map[uint64]bool
	// causes is indexed by a hash of CauseKey. Hashing and comparing the struct would be a fifth of the analysis.
	causes map[uint64]*Cause
	// templates has the effects of the templates by the hash of service and name, and plainNames has the
	// hashes of the span names without identifiers.
	templates  map[uint64][]effect
	plainNames map[uint64]bool
	// limitedFlows has the hash of each flow under each max_sibling_count, from 1.
	limitedFlows [maxMeasuredLimit][]uint64
	// repeated is indexed by the hash of service and name.
	repeated map[uint64]*RepeatedOperation

	effects                    []labelEffect
	labelHashes, variantHashes []uint64
	hasher                     Hasher
}

// NewCardinalityAnalysis returns an analysis of no flows.
func NewCardinalityAnalysis() *CardinalityAnalysis {
	return &CardinalityAnalysis{
		flows: map[uint64]bool{}, causes: map[uint64]*Cause{},
		templates: map[uint64][]effect{}, plainNames: map[uint64]bool{}, repeated: map[uint64]*RepeatedOperation{},
	}
}

// GetSize returns the approximate memory of the analysis in bytes.
func (a *CardinalityAnalysis) GetSize() int {
	return a.byteCount + entrySize*(len(a.flows)+len(a.templates)+len(a.plainNames))
}

// AddFlow adds one distinct flow. It keeps no reference to flow.
func (a *CardinalityAnalysis) AddFlow(flow *Shape) {
	a.flowCount++
	a.labelHashes, a.effects = a.labelHashes[:0], a.effects[:0]
	for index := range flow.Labels {
		hash := a.addOperation(index, &flow.Labels[index])
		for _, tag := range flow.Labels[index].Tags {
			hash += a.addTag(index, tag)
		}
		a.labelHashes = append(a.labelHashes, hash)
	}
	hash := a.hashVariant(flow, nil)
	a.flows[hash] = true
	a.addRepetition(flow, hash)
	a.ConnectionSetup.addFlow(flow)
	for _, effect := range a.effects {
		if cause := effect.cause; cause.lastFlow != a.flowCount {
			cause.lastFlow, cause.variants = a.flowCount, append(cause.variants, a.hashVariant(flow, cause))
			a.byteCount += hashSize
		}
	}
}

// hashVariant returns the hash of the current flow without ignored.
func (a *CardinalityAnalysis) hashVariant(flow *Shape, ignored *Cause) uint64 {
	a.variantHashes = append(a.variantHashes[:0], a.labelHashes...)
	for _, effect := range a.effects {
		if effect.cause == ignored {
			a.variantHashes[effect.label] += effect.delta
		}
	}
	return a.hasher.hashForest(flow, a.variantHashes, a.MaxSiblingCount) + flow.hashBand()
}

// addOperation appends the effects of the service and name of label, and returns their hash.
func (a *CardinalityAnalysis) addOperation(index int, label *Label) uint64 {
	hash, serviceHash := label.hashOperation(), xxh3.HashString(label.Service)
	service := a.addValue(CauseKey{Kind: ServiceCause, Service: label.Service}, serviceHash, label.Name, hash)
	a.effects = append(a.effects, labelEffect{effect{cause: service, delta: serviceHash - hash}, index})
	for _, template := range a.findTemplates(service.Service, label.Name, hash) {
		a.effects = append(a.effects, labelEffect{template, index})
	}
	return hash
}

// findTemplates returns nil for a name without identifiers. hash is that of service and name.
func (a *CardinalityAnalysis) findTemplates(service, name string, hash uint64) []effect {
	nameHash, templates := xxh3.HashString(name), a.templates[hash]
	if templates != nil || a.plainNames[nameHash] {
		return templates
	}
	addTemplate := func(kind CauseKind, suggested *suggestion) *Cause {
		if suggested == nil {
			return nil
		}
		key := CauseKey{Kind: kind, Service: service, Name: suggested.template}
		cause := a.addValue(key, hashPair(service, suggested.template)+suggested.tokenLength<<8, name, hash)
		if cause.Rule.Pattern == "" {
			cause.Rule = suggested.rule
			a.byteCount += len(cause.Rule.Pattern)
		}
		if suggested.hasLongToken {
			cause.longTokenCount++
		}
		templates = append(templates, effect{cause: cause, delta: hashPair(service, suggested.result) - hash})
		a.byteCount += 2 * hashSize
		return cause
	}
	strictName, strict := name, strictSyntax.suggestRule(service, name)
	if addTemplate(TemplateCause, strict) != nil {
		strictName = strict.result
	}
	if cause := addTemplate(embeddedTemplateCause, embeddedSyntax.suggestRule(service, name)); cause != nil {
		cause.strictNames = append(cause.strictNames, xxh3.HashString(strictName))
		cause.stems = append(cause.stems, xxh3.HashString(removeDigits(strictName)))
		a.byteCount += 2 * hashSize
	}
	addTemplate(tokenTemplateCause, suggestTokenRule(service, name))
	addTemplate(broadTemplateCause, broadSyntax.suggestRule(service, name))
	if templates == nil {
		a.plainNames[nameHash] = true
		return nil
	}
	a.templates[hash] = templates
	return templates
}

// selectTemplates keeps one cause for each template. One name does not show whether a long word with a digit is random.
// Many random tokens match strictSyntax too, so broadSyntax applies if a fifth of its names have such a token.
func (a *CardinalityAnalysis) selectTemplates() {
	for keyHash, broad := range a.causes {
		if broad.Kind != broadTemplateCause {
			continue
		}
		strict := a.causes[hashPair(broad.Service, broad.Name)+uint64(TemplateCause)]
		if strict != nil && strict.longTokenCount >= max(2, broad.ValueCount/5) {
			*strict = *broad
			strict.Kind = TemplateCause
		}
		delete(a.causes, keyHash)
	}
}

// selectEmbeddedTemplates applies embeddedSyntax where many words differ only in their digits. A fixed name, such as
// "ComputeSha256Digest", has few such variants.
func (a *CardinalityAnalysis) selectEmbeddedTemplates() {
	const minNamesPerStem = 10
	for keyHash, embedded := range a.causes {
		if embedded.Kind != embeddedTemplateCause {
			continue
		}
		delete(a.causes, keyHash)
		templateHash := hashPair(embedded.Service, embedded.Name) + uint64(TemplateCause)
		if selected := a.causes[templateHash]; (selected == nil || selected.ValueCount < embedded.ValueCount) &&
			countDistinct(embedded.strictNames) >= minNamesPerStem*countDistinct(embedded.stems) {
			embedded.Kind, a.causes[templateHash] = TemplateCause, embedded
		}
	}
}

// countDistinct overwrites hashes.
func countDistinct(hashes []uint64) int {
	slices.Sort(hashes)
	return len(slices.Compact(hashes))
}

// addTag appends the effect of tag and returns its hash.
func (a *CardinalityAnalysis) addTag(index int, tag otlp.Tag) uint64 {
	hash := hashTag(tag)
	cause := a.addValue(CauseKey{Kind: TagCause, Name: tag.Key}, xxh3.HashString(tag.Key), tag.Value, hash)
	a.effects = append(a.effects, labelEffect{effect{cause: cause, delta: -hash}, index})
	return hash
}

// addValue returns the cause for key after adding value, which hash identifies. keyHash identifies key
// within its Kind. It clones the strings that it keeps, because each refers to a whole encoded shape.
func (a *CardinalityAnalysis) addValue(key CauseKey, keyHash uint64, value string, hash uint64) *Cause {
	keyHash += uint64(key.Kind)
	cause := a.causes[keyHash]
	if cause == nil {
		key.Service, key.Name = strings.Clone(key.Service), strings.Clone(key.Name)
		cause = &Cause{CauseKey: key}
		a.causes[keyHash] = cause
		a.byteCount += 6*entrySize + len(key.Service) + 3*len(key.Name)
	}
	if slices.Contains(cause.values[:min(len(cause.values), distinctPrefixLength)], hash) {
		return cause
	}
	cause.values = append(cause.values, hash)
	a.byteCount += hashSize
	if len(cause.Examples) < maxExampleCount && !slices.Contains(cause.Examples, value) {
		cause.Examples = append(cause.Examples, strings.Clone(value))
		a.byteCount += len(value)
	}
	return cause
}

// ListCauses ends the analysis. It returns the causes by descending ExcessFlowCount and ValueCount,
// without the templates that stand for a single name.
func (a *CardinalityAnalysis) ListCauses() []*Cause {
	for _, cause := range a.causes {
		cause.FlowCount, cause.ExcessFlowCount = len(cause.variants), len(cause.variants)
		cause.ValueCount = countDistinct(cause.values)
		slices.Sort(cause.variants)
		for _, variant := range slices.Compact(cause.variants) {
			if !a.flows[variant] {
				cause.ExcessFlowCount--
			}
		}
	}
	a.selectTemplates()
	a.selectEmbeddedTemplates()
	a.selectTokenTemplates()
	maps.DeleteFunc(a.causes, func(_ uint64, cause *Cause) bool {
		return cause.Kind == TemplateCause && cause.ValueCount == 1
	})
	return slices.SortedFunc(maps.Values(a.causes), func(left, right *Cause) int {
		return cmp.Or(right.ExcessFlowCount-left.ExcessFlowCount, right.ValueCount-left.ValueCount,
			cmp.Compare(left.Service, right.Service), cmp.Compare(left.Name, right.Name))
	})
}

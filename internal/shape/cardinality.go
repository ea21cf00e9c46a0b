package shape

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"flowdedup/internal/model"
)

const (
	maxExampleCount = 3
	// entrySize approximates the bytes of one map entry or effect in a CardinalityAnalysis.
	entrySize = 48
)

// CauseKind is a part of the span label whose values distinguish flows.
type CauseKind uint8

// The values of CauseKind.
const (
	ServiceCause  CauseKind = iota // all span names of one service
	TemplateCause                  // the span names of one service that differ only in identifiers
	TagCause                       // the values of one tag key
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

	// variants has, for each of those flows, its hash with the values ignored.
	variants []uint64
	// lastFlow is the ordinal of the last flow added to variants.
	lastFlow int
}

// effect says that ignoring cause adds delta to the hash of a label.
type effect struct {
	cause *Cause
	delta uint64
}

type causeValue struct {
	cause *Cause
	term  uint64
}

// CardinalityAnalysis finds what creates distinct flows. For each flow and each cause in it, it hashes
// the flow again without the cause; flows whose hashes then collide exist only because of the cause.
type CardinalityAnalysis struct {
	flowCount int
	byteCount int
	flows     map[uint64]bool
	causes    map[CauseKey]*Cause
	values    map[causeValue]bool
	effects   map[uint64][]effect // by label hash

	labelEffects                              [][]effect
	labelHashes, variantHashes, subtreeHashes []uint64
}

// NewCardinalityAnalysis returns an analysis of no flows.
func NewCardinalityAnalysis() *CardinalityAnalysis {
	return &CardinalityAnalysis{
		flows: map[uint64]bool{}, causes: map[CauseKey]*Cause{},
		values: map[causeValue]bool{}, effects: map[uint64][]effect{},
	}
}

// GetSize returns the approximate memory of the analysis in bytes.
func (a *CardinalityAnalysis) GetSize() int { return a.byteCount }

// AddFlow adds one distinct flow. It keeps no reference to flow.
func (a *CardinalityAnalysis) AddFlow(flow *Shape) {
	a.flowCount++
	a.byteCount += entrySize
	a.labelHashes, a.labelEffects = flow.hashLabels(a.labelHashes), a.labelEffects[:0]
	a.flows[a.hashVariant(flow, nil)] = true
	for index, hash := range a.labelHashes {
		effects, isKnown := a.effects[hash]
		if !isKnown {
			effects = a.listEffects(&flow.Labels[index])
			a.effects[hash] = effects
		}
		a.labelEffects = append(a.labelEffects, effects)
	}
	for _, effects := range a.labelEffects {
		for _, effect := range effects {
			if cause := effect.cause; cause.lastFlow != a.flowCount {
				cause.lastFlow, cause.variants = a.flowCount, append(cause.variants, a.hashVariant(flow, cause))
				a.byteCount += 8
			}
		}
	}
}

// hashVariant returns the hash of the current flow without ignored.
func (a *CardinalityAnalysis) hashVariant(flow *Shape, ignored *Cause) (hash uint64) {
	a.variantHashes = append(a.variantHashes[:0], a.labelHashes...)
	for index, effects := range a.labelEffects {
		for _, effect := range effects {
			if effect.cause == ignored {
				a.variantHashes[index] += effect.delta
			}
		}
	}
	a.subtreeHashes, hash = flow.hashSubtrees(a.variantHashes, a.subtreeHashes)
	return hash
}

func (a *CardinalityAnalysis) listEffects(label *Label) []effect {
	term := label.hashOperation()
	service := a.addValue(CauseKey{Kind: ServiceCause, Service: label.Service}, term, label.Name)
	effects := []effect{{cause: service, delta: mixBits(hashPair(label.Service, "")) - term}}
	if suggested := suggestRule(service.Service, label.Name); suggested != nil {
		cause := a.addValue(CauseKey{Kind: TemplateCause, Service: label.Service, Name: suggested.template}, term, label.Name)
		cause.Rule = suggested.rule
		effects = append(effects, effect{cause: cause, delta: hashPair(label.Service, suggested.result) - term})
	}
	for _, tag := range label.Tags {
		term := hashTag(tag)
		cause := a.addValue(CauseKey{Kind: TagCause, Name: tag.Key}, term, tag.Value)
		effects = append(effects, effect{cause: cause, delta: -term})
	}
	a.byteCount += entrySize * (1 + len(effects))
	return effects
}

// addValue returns the cause for key after counting value, whose hash is term. It clones the strings
// that it keeps, because each refers to a whole encoded shape.
func (a *CardinalityAnalysis) addValue(key CauseKey, term uint64, value string) *Cause {
	cause := a.causes[key]
	if cause == nil {
		key.Service, key.Name = strings.Clone(key.Service), strings.Clone(key.Name)
		cause = &Cause{CauseKey: key}
		a.causes[key] = cause
		a.byteCount += 6*entrySize + len(key.Service) + 3*len(key.Name)
	}
	if !a.values[causeValue{cause, term}] {
		a.values[causeValue{cause, term}] = true
		if cause.ValueCount++; cause.ValueCount <= maxExampleCount {
			cause.Examples = append(cause.Examples, strings.Clone(value))
			a.byteCount += len(value)
		}
	}
	return cause
}

// ListCauses ends the analysis. It returns the causes by descending ExcessFlowCount and ValueCount,
// without the templates that stand for a single name.
func (a *CardinalityAnalysis) ListCauses() []*Cause {
	for key, cause := range a.causes {
		cause.FlowCount, cause.ExcessFlowCount = len(cause.variants), len(cause.variants)
		slices.Sort(cause.variants)
		for _, variant := range slices.Compact(cause.variants) {
			if !a.flows[variant] {
				cause.ExcessFlowCount--
			}
		}
		if key.Kind == TemplateCause && cause.ValueCount == 1 {
			delete(a.causes, key)
		}
	}
	return slices.SortedFunc(maps.Values(a.causes), func(left, right *Cause) int {
		return cmp.Or(right.ExcessFlowCount-left.ExcessFlowCount, right.ValueCount-left.ValueCount,
			cmp.Compare(left.Service, right.Service), cmp.Compare(left.Name, right.Name))
	})
}

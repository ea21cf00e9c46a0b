package summary

import (
	"encoding/binary"
	"slices"
	"time"

	"flowdedup/internal/platform/model"
)

// A run of format version 5 has whole digests, no matches, and of a span's class only errorFlag and entryFlag.
//
//	run: header without flags | durations (3 each) | IDs | time digests (8 each) | template or distance
//
// Only roots and orphans can give a trace its duration. So a run has a duration slot for its first root, and one for
// the longest child of each outer parent. A further root has the outer parent zero. A slot is big-endian, and
// the high bits of the first are sharedTemplateFlag and rootSlotFlag.
const (
	durationSize = 3
	digestSize   = 8
	rootSlotFlag = 0x40

	// A template's code is the index of the parent among the run's IDs, plus flags.
	parentIndexMask = 0x1f
	entryFlag       = 0x20
	hasParentFlag   = 0x40
	errorFlag       = 0x80
)

// TruncateDigests makes spans comparable that come from runs of both format versions.
func TruncateDigests(spans []Span) {
	for index := range spans {
		spans[index].TimeDigest &= ignoreFlags | (1<<digestBits - 1)
	}
}

// TrimTemplate returns the part of a run of kind Spans that precedes its template.
func (r Run) TrimTemplate() []byte { return r[:r.getTemplateOffset()] }

func (r Run) getVersion5TemplateOffset() int {
	return r.getIDOffset() + r.GetSpanCount()*(idSize+digestSize) + r.getParentCount()*idSize
}

// getIDOffset returns the offset of the first span ID.
func (r Run) getIDOffset() int {
	return flagsOffset + (r.getRootSlotCount()+r.getParentCount())*durationSize
}

// getRootSlotCount returns 1 if the first duration slot is for a root, and otherwise 0.
func (r Run) getRootSlotCount() int { return int(r[flagsOffset] / rootSlotFlag & 1) }

func (r Run) getDuration(slot int) model.DurationCode {
	word := binary.BigEndian.Uint32(r[flagsOffset-1+slot*durationSize:])
	return model.DurationCode(word & (1<<model.DurationCodeBits - 1))
}

// setDuration clears the flags if slot is zero.
func (r Run) setDuration(slot int, code model.DurationCode) {
	field := r[flagsOffset+slot*durationSize:][:durationSize]
	field[0], field[1], field[2] = byte(code>>16), byte(code>>8), byte(code)
}

// decodeVersion5Spans is decodeSpans. A duration is that of the run's longest span with the same ParentID, or of the
// span itself for a root. It is arbitrary if the parent is another span of the run. A consumer has the kind server.
func (r Run) decodeVersion5Spans(spans []Span, template []byte) {
	codes, labels := template[serviceHashSize:], template[serviceHashSize+len(spans):]
	ids, digests := r[r.getIDOffset():], r[r.getVersion5TemplateOffset()-len(spans)*digestSize:]
	slotBias := r.getRootSlotCount() - len(spans)
	for index := range spans {
		span, code := &spans[index], codes[index]
		span.Service = ServiceHash(getWord(template, 0)) & serviceHashMask
		span.ID, span.Label, span.PreviousLabel = getWord(ids, index), getWord(labels, index), 0
		span.ParentID = getWord(ids, int(code&parentIndexMask)) * uint64(code/hasParentFlag&1)
		span.TimeDigest = TimeDigest(getWord(digests, index))
		span.Duration = model.NewSpanDuration(r.getDuration(max(int(code&parentIndexMask)+slotBias, 0)))
		span.Class = NewClass(int32(code/entryFlag&1)*ServerKind, int32(code/errorFlag)*ErrorStatus)
	}
}

// encodeVersion5Spans is encodeSpans.
func (b *Batch) encodeVersion5Spans(run Run, codes *[maxRunSpans]byte) int {
	spans := b.openSpans[:b.openCount]
	var parents runParents
	parents.resolve(spans, &b.openDurations, codes)
	run[countsOffset] = byte(parents.outerCount<<spanCountBits + len(spans))
	parents.writeDurations(run)
	ids := run[run.getIDOffset():]
	for index, id := range parents.outerIDs[:parents.outerCount] {
		setWord(ids, len(spans)+index, id)
	}
	digests := ids[(len(spans)+parents.outerCount)*idSize:]
	for index := range spans {
		setWord(ids, index, spans[index].ID)
		setWord(digests, index, uint64(spans[index].TimeDigest))
	}
	return run.getVersion5TemplateOffset()
}

// runParents describes the parents of the spans of one run.
type runParents struct {
	outerCount int
	outerIDs   [maxRunSpans]uint64
	// durations has that of the first root, and then of the longest child of each outer parent. Negative means none.
	durations [1 + maxRunSpans]time.Duration
	hasRoot   bool
}

// resolve fills p, which is zero, and sets the parent codes.
func (p *runParents) resolve(spans []Span, durations *[maxRunSpans]time.Duration, codes *[maxRunSpans]byte) {
	for index := range spans {
		span, code := &spans[index], -1
		for candidate := range spans {
			if spans[candidate].ID == span.ParentID {
				code = candidate
			}
		}
		switch {
		case span.ParentID == 0 && !p.hasRoot:
			code, p.hasRoot, p.durations[0] = 0, true, durations[index]
		case code < 0 || span.ParentID == span.ID:
			code = hasParentFlag | (len(spans) + p.addOuterChild(span.ParentID, durations[index]))
		default:
			code |= hasParentFlag
		}
		if span.HasError() {
			code |= errorFlag
		}
		if span.IsEntry() {
			code |= entryFlag
		}
		codes[index] = byte(code)
	}
}

// addOuterChild returns the index of parentID among the outer parents.
func (p *runParents) addOuterChild(parentID uint64, duration time.Duration) int {
	index := slices.Index(p.outerIDs[:p.outerCount], parentID)
	if index < 0 || parentID == 0 {
		index = p.outerCount
		p.outerIDs[index], p.durations[1+index] = parentID, -1
		p.outerCount++
	}
	p.durations[1+index] = max(p.durations[1+index], duration)
	return index
}

// writeDurations writes the duration slots and rootSlotFlag. The flags need a slot even in a parent cycle.
func (p *runParents) writeDurations(run Run) {
	durations, flags := p.durations[1:1+p.outerCount], byte(0)
	if p.hasRoot || p.outerCount == 0 {
		durations, flags = p.durations[:1+p.outerCount], rootSlotFlag
	}
	for slot, duration := range durations {
		code := model.NoDuration
		if duration >= 0 {
			code = model.EncodeDuration(duration)
		}
		run.setDuration(slot, code)
	}
	run[flagsOffset] |= flags
}

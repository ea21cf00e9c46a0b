package registry

import (
	"math/rand/v2"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/model"
)

// minSharedSize is the size from which a pack has a resource or a scope only once. Reading a trace takes one more block
// for each reference, and the compression of a block removes most of a smaller one.
const minSharedSize = 512

// blockBuffer collects the blocks of a Writer's packs. Their keys are unique, and nothing refers to them before the
// Writer's last command, so they are attached rows.
type blockBuffer struct {
	full    []consensus.AttachedRows
	current consensus.AttachedRows
}

func (b *blockBuffer) addContent(id blockID, content []byte) {
	compressed := s2.Encode(bufferpool.Get(s2.MaxEncodedLen(len(content))), content)
	defer bufferpool.Put(compressed)
	// The margin for the key and the sizes keeps the rows within a pooled buffer of maxRowsSize.
	const margin = 64
	if b.current.GetSize()+len(compressed)+margin > maxRowsSize {
		b.full, b.current = append(b.full, b.current), consensus.AttachedRows{}
	}
	b.current.AddRow(id.getKey(), compressed)
}

// packWriter cuts a pack into blocks.
type packWriter struct {
	blocks *blockBuffer
	// block identifies pending.
	block   blockID
	pending []byte
	// sharedOffsets has the offset of each shared resource and scope by hash. It is nil if the pack has no references.
	sharedOffsets map[xxh3.Uint128]int
	// The remaining fields are the result of findReferences.
	references []reference
	encoded    []byte
	newHashes  []xxh3.Uint128
}

func newPackWriter(blocks *blockBuffer, time model.Time) packWriter {
	return packWriter{blocks: blocks, block: blockID{pack: packID{time: time, number: rand.Uint64()}}}
}

func (p *packWriter) getOffset() int { return p.block.index*blockSize + len(p.pending) }

func (p *packWriter) writeContent(linkTargets []model.TraceID, data []byte) Location {
	location := Location{pack: p.block.pack, offset: p.getOffset(), linkCount: len(linkTargets), size: len(data)}
	for index := range linkTargets {
		p.writeBytes(linkTargets[index][:])
	}
	if p.sharedOffsets != nil {
		p.findReferences(data)
	}
	location.referencesSize = len(p.encoded)
	p.writeBytes(p.encoded)
	for _, hash := range p.newHashes {
		p.sharedOffsets[hash] = p.getOffset() + ^p.sharedOffsets[hash]
	}
	for _, r := range p.references {
		p.writeBytes(data[:r.gap])
		data = data[r.gap+r.size:]
	}
	p.writeBytes(data)
	return location
}

// findReferences sets the references to the earlier traces' resources and scopes that data repeats. It adds the
// others to sharedOffsets, with the complement of their offset in the stored data.
func (p *packWriter) findReferences(data []byte) {
	p.references, p.encoded, p.newHashes = p.references[:0], p.encoded[:0], p.newHashes[:0]
	previousEnd, omittedSize := 0, 0
	otlp.VisitContexts(data, minSharedSize, func(offset, size int) {
		hash := xxh3.Hash128(data[offset : offset+size])
		switch sharedOffset, isKnown := p.sharedOffsets[hash]; {
		case !isKnown:
			p.sharedOffsets[hash], p.newHashes = ^(offset - omittedSize), append(p.newHashes, hash)
		case sharedOffset >= 0:
			p.references = append(p.references, reference{gap: offset - previousEnd, size: size, offset: sharedOffset})
			p.encoded = appendVarints(p.encoded, uint64(offset-previousEnd), uint64(size), uint64(sharedOffset))
			previousEnd, omittedSize = offset+size, omittedSize+size
		}
	})
}

func (p *packWriter) writeBytes(data []byte) {
	for len(data) > 0 {
		if p.pending == nil {
			p.pending = bufferpool.Get(blockSize)[:0]
		}
		size := min(len(data), blockSize-len(p.pending))
		if p.pending, data = append(p.pending, data[:size]...), data[size:]; len(p.pending) == blockSize {
			p.finishBlock()
		}
	}
}

func (p *packWriter) finishBlock() {
	if len(p.pending) > 0 {
		p.blocks.addContent(p.block, p.pending)
		bufferpool.Put(p.pending)
		p.pending = nil
		p.block.index++
	}
}

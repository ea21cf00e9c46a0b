package frame

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/otlp/template"
)

// frameParts is a frame without its compression and its sizes, so that an edit reaches the rules behind those.
type frameParts struct {
	// entrySizes has the packed size and the literal count of each entry.
	header, listing, entrySizes []byte
	// definitions has the role and the content of each.
	definitions, columns [][]byte
}

// These are indexes in frameParts.columns.
const spanIDColumn, packedColumn, literalColumn = 4, 5, 6

func decompressBlock(t testing.TB, block []byte) []byte {
	if len(block) == 0 {
		return nil
	}
	content, err := s2.Decode(nil, block)
	require.NoError(t, err)
	return content
}

func compressBlock(content []byte) []byte {
	if len(content) == 0 {
		return nil
	}
	return s2.Encode(nil, content)
}

// decodeColumn returns the content of a block of package columns.
func decodeColumn(t testing.TB, block []byte) []byte {
	if len(block) == 0 {
		return nil
	}
	_, prefixSize := binary.Uvarint(block[1:])
	switch data := block[1+prefixSize:]; columns.Compression(block[0]) {
	case columns.S2:
		return decompressBlock(t, data)
	case columns.Zstd:
		content, release, err := otlp.Decompress(otlp.Zstd, data)
		require.NoError(t, err)
		defer release()
		return slices.Clone(content)
	default:
		return slices.Clone(data)
	}
}

func encodeColumn(content []byte) []byte {
	if len(content) == 0 {
		return nil
	}
	block, compressed := binary.AppendUvarint([]byte{0}, uint64(len(content))), compressBlock(content)
	if len(compressed) < len(content) {
		block[0], content = byte(columns.S2), compressed
	}
	return append(block, content...)
}

func splitMessage(t testing.TB, message Message) (parts frameParts) {
	header := slices.Clone(message.Header)
	listingStart := headerSize + int(binary.LittleEndian.Uint32(header[definitionsSizeOffset:]))
	parts.header, parts.listing = header[:headerSize:headerSize], header[listingStart:]
	for rest := decompressBlock(t, header[headerSize:listingStart]); len(rest) > 0; {
		content, size := protowire.ConsumeBytes(rest[1:])
		parts.definitions, rest = append(parts.definitions, slices.Concat(rest[:1], content)), rest[1+size:]
	}
	parts.entrySizes = slices.Clone(message.Record[:2*columns.Listing(parts.listing).GetCount()])
	rest := message.Record[len(parts.entrySizes):]
	var sizes [literalColumn]uint64
	for index := range sizes {
		var prefixSize int
		sizes[index], prefixSize = binary.Uvarint(rest)
		rest = rest[prefixSize:]
	}
	for _, size := range sizes {
		parts.columns, rest = append(parts.columns, slices.Clone(rest[:size])), rest[size:]
	}
	parts.columns[packedColumn] = decodeColumn(t, parts.columns[packedColumn])
	parts.columns = append(parts.columns, decodeColumn(t, rest))
	return parts
}

func (p *frameParts) joinFrame() []byte {
	var definitions []byte
	for _, definition := range p.definitions {
		roleSize := min(1, len(definition))
		definitions = protowire.AppendBytes(append(definitions, definition[:roleSize]...), definition[roleSize:])
	}
	definitions = compressBlock(definitions)
	frame := slices.Concat(p.header, definitions, p.listing, p.entrySizes)
	binary.LittleEndian.PutUint32(frame[definitionsSizeOffset:], uint32(len(definitions)))
	sized := append(slices.Clone(p.columns[:packedColumn]), encodeColumn(p.columns[packedColumn]))
	for _, column := range sized {
		frame = binary.AppendUvarint(frame, uint64(len(column)))
	}
	return slices.Concat(frame, slices.Concat(sized...), encodeColumn(p.columns[literalColumn]))
}

const editSize = 5

// applyEdit interprets edit as a part, an operation, an offset of two bytes and a value.
func (p *frameParts) applyEdit(edit []byte) {
	part, offset := &p.listing, int(binary.LittleEndian.Uint16(edit[2:]))
	switch selector := int(edit[0]); {
	case selector < 128 && len(p.definitions) > 0:
		part = &p.definitions[selector%len(p.definitions)]
		if selector%2 == 0 {
			offset %= 48 // A template starts with its parts.
		}
	case selector < 244:
		part = &p.columns[selector%len(p.columns)]
	case selector < 250:
		part = &p.entrySizes
	}
	if len(*part) == 0 {
		*part = []byte{edit[4]}
		return
	}
	switch offset %= len(*part); edit[1] % 8 {
	case 0:
		*part = slices.Insert(*part, offset, edit[4])
	case 1:
		*part = slices.Delete(*part, offset, offset+1)
	case 2:
		clear((*part)[offset:min(offset+16, len(*part))])
	case 3:
		(*part)[offset] = edit[4]
	case 4, 5:
		(*part)[offset] += edit[4]%5 - 2
	default:
		(*part)[offset] ^= 1 << (edit[4] % 8)
	}
}

// buildSeedMessage returns a message of an agent that has learned templates, and has sent some of them.
func buildSeedMessage(t testing.TB, seed uint64) (*testAgent, Message) {
	agent := newTestNode(otlptest.NewVariationRules(), 0).newAgent(nil)
	variations := otlptest.SpanVariations{Rand: rand.New(rand.NewPCG(seed, 2))}
	var frame *Frame
	for _, spanCount := range []int{40, 3, 2} {
		request := drawValidRequest(variations, spanCount)
		if seed%2 == 1 {
			request = otlptest.ReverseIfValid(t, request)
		}
		if frame != nil && seed%4 == 0 {
			agent.sendFrame(t, frame)
		}
		frame = agent.encodeFrame(t, request)
	}
	return agent, agent.session.BuildMessage(frame)
}

// sendEditedMessage relies on the checks of receiveFrame.
func sendEditedMessage(t testing.TB, node *testNode, message Message, edits []byte) (*receivedFrame, error) {
	parts := splitMessage(t, message)
	binary.LittleEndian.PutUint32(parts.header[requestSizeOffset:], 1<<16)
	for ; len(edits) >= editSize; edits = edits[editSize:] {
		parts.applyEdit(edits)
	}
	return node.receiveFrame(t, parts.joinFrame(), node.NewQuota())
}

func drawEdits(random *rand.Rand) []byte {
	edits := make([]byte, editSize*(1+random.IntN(5)/2))
	for index := range edits {
		edits[index] = byte(random.Uint32())
	}
	return edits
}

func FuzzEditedFrames(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 3))
	for seed := range uint8(32) {
		f.Add(seed, drawEdits(random))
	}
	f.Fuzz(func(t *testing.T, seed uint8, edits []byte) {
		agent, message := buildSeedMessage(t, uint64(seed))
		_, _ = sendEditedMessage(t, agent.node, message, edits)
		received, err := sendEditedMessage(t, agent.node, message, nil)
		require.NoError(t, err)
		require.NotNil(t, received.payload.Data, "an edited frame has harmed the original")
	})
}

func TestEditedFramesAreSummarizedCorrectlyOrNotAtAll(t *testing.T) {
	var malformedCount, declinedCount, summarizedCount int
	for seed := range uint64(16) {
		agent, message := buildSeedMessage(t, seed)
		random := rand.New(rand.NewPCG(seed, 4))
		for range 1000 {
			switch received, err := sendEditedMessage(t, agent.node, message, drawEdits(random)); {
			case errors.Is(err, ErrUnknownDictionary):
			case err != nil:
				require.ErrorContains(t, err, "malformed frame")
				malformedCount++
			case received.payload.Data == nil:
				declinedCount++
			default:
				summarizedCount++
			}
		}
	}
	require.Greater(t, min(malformedCount, declinedCount, summarizedCount), 1000)
}

// encodeLongLiterals returns a frame that ends with a block of zstd.
func encodeLongLiterals(t testing.TB) *Frame {
	var spans []byte
	for index := range 40 {
		spans = append(spans, otlptest.EncodeSpan(1, 1, otlptest.EncodeString(5, fmt.Sprint("name ", index)),
			otlptest.EncodeFixed64(7, 1), otlptest.EncodeFixed64(8, 2),
			otlptest.EncodeAttribute(9, "a", otlptest.EncodeString(1, fmt.Sprint(make([]int, index), index*index))))...)
	}
	frame := newTestNode(otlptest.NewVariationRules(), 0).newAgent(nil).encodeFrame(t, otlptest.EncodeRequest(spans))
	require.Contains(t, string(frame.body), "\x28\xb5\x2f\xfd")
	return frame
}

func TestNodeLogsNoCompressedLiteralsThatAreDamagedOrPadded(t *testing.T) {
	node, frame := newTestNode(otlptest.NewVariationRules(), 0), joinMessage(BuildCompleteMessage(encodeLongLiterals(t)))
	// receiveFrame extracts the spans of whatever the node would log.
	for offset := bytes.Index(frame, []byte("\x28\xb5\x2f\xfd")) - 3; offset < len(frame); offset++ {
		damaged := slices.Clone(frame)
		damaged[offset] ^= 1 << (offset % 8)
		_, _ = node.receiveFrame(t, damaged, node.NewQuota())
		_, err := node.receiveFrame(t, frame[:offset], node.NewQuota())
		require.ErrorContains(t, err, "malformed frame")
	}
	// This is a skippable frame of zstd, with 64 KiB.
	padded := slices.Concat(frame, []byte{0x50, 0x2a, 0x4d, 0x18, 0, 0, 1, 0}, make([]byte, 1<<16))
	_, err := node.receiveFrame(t, padded, node.NewQuota())
	require.ErrorContains(t, err, "malformed frame")
}

func TestFrameIsRebuiltWhileTheLogHasFormatVersion5(t *testing.T) {
	rules := otlptest.NewVariationRules()
	rules.IsVersion5 = true
	received := newTestNode(rules, 0).newAgent(nil).sendFrame(t, encodeLongLiterals(t))
	require.Nil(t, received.payload.Data)
	require.NotEmpty(t, received.request)
}

func FuzzRawFrames(f *testing.F) {
	for seed := range uint64(4) {
		_, message := buildSeedMessage(f, 1+seed*2)
		frame := joinMessage(message)
		f.Add(frame)
		f.Add(frame[:len(frame)>>seed-1])
	}
	f.Add(joinMessage(BuildCompleteMessage(encodeLongLiterals(f))))
	f.Fuzz(func(t *testing.T, frame []byte) {
		node := newTestNode(otlptest.NewVariationRules(), 0)
		_, _ = node.receiveFrame(t, frame, node.NewQuota())
	})
}

func TestFrameBeyondALimitGetsAnErrorThatNamesIt(t *testing.T) {
	agent, message := buildSeedMessage(t, 1)
	for expected, edit := range map[string]func(*frameParts){
		"version is 2, expected 1":   func(p *frameParts) { p.header[0] = 2 },
		"above the limit of 4194304": func(p *frameParts) { p.header[requestSizeOffset+3] = 1 },
		"above the limit of 8192": func(p *frameParts) {
			p.listing = columns.AppendRecordListing(nil, 0, make([]columns.EntryID, maxEntryCount+1))
		},
		"exceed the limit of 4194304": func(p *frameParts) { p.definitions[0] = make([]byte, MaxRequestSize) },
		"more than its request's":     func(p *frameParts) { p.columns[literalColumn] = make([]byte, 64<<20) },
		"exceeds the declared size": func(p *frameParts) {
			p.definitions[0] = append(p.definitions[0], make([]byte, 1<<20)...)
		},
		"which its dictionary lacks":  func(p *frameParts) { p.listing[columns.GetListingSize(0)] = 2 },
		"that this node does not use": func(p *frameParts) { p.header[1] = 2 },
	} {
		parts := splitMessage(t, message)
		edit(&parts)
		_, err := agent.node.receiveFrame(t, parts.joinFrame(), agent.quota)
		require.ErrorContains(t, err, expected)
	}
}

// Random edits seldom keep the sizes consistent, which these values need in order to reach their checks.
func TestCraftedValuesThatAMatcherNeverReturnsAreDeclined(t *testing.T) {
	agent := newTestNode(newDefaultRules(), 0).newAgent(nil)
	var frame *Frame
	for size := range 6 {
		frame = agent.encodeFrame(t, otlptest.EncodeRequest(otlptest.EncodeSpan(1, 1, otlptest.EncodeFixed64(7, 1),
			otlptest.EncodeFixed64(8, 2), otlptest.EncodeAttribute(9, "key", otlptest.EncodeField(1, make([]byte, size))))))
	}
	sendEditedFrame := func(edit func(*frameParts)) (*receivedFrame, error) {
		parts := splitMessage(t, BuildCompleteMessage(frame))
		binary.LittleEndian.PutUint32(parts.header[requestSizeOffset:], 1<<16)
		edit(&parts)
		return agent.node.receiveFrame(t, parts.joinFrame(), agent.quota)
	}
	isSummarized := func(edit func(*frameParts)) bool {
		received, err := sendEditedFrame(edit)
		require.NoError(t, err)
		return received.payload.Data != nil
	}
	// The attribute has 9 bytes beside a text of under 126 bytes, and 11 beside a longer one.
	for _, firstSize := range []int{100, template.MaxFieldSize - 30} {
		for textSize := firstSize; textSize < firstSize+40; textSize++ {
			require.Equal(t, textSize+11 <= template.MaxFieldSize, isSummarized(func(p *frameParts) {
				p.columns[literalColumn] = protowire.AppendBytes(nil, otlptest.EncodeField(1, make([]byte, textSize)))
			}), textSize)
		}
	}
	_, err := sendEditedFrame(func(p *frameParts) {
		p.entrySizes[1], p.columns[literalColumn] = 1, append([]byte{1, 'x'}, p.columns[literalColumn]...)
	})
	require.ErrorContains(t, err, "malformed frame", "the resource's entry has no slot")
	setParentID := func(p *frameParts) { p.columns[spanIDColumn][15] = 1 }
	require.False(t, isSummarized(setParentID), "the template has no parent ID")
}

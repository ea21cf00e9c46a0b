package otlp_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	. "flowdedup/internal/otlp/otlptest" //nolint:revive // encoder calls nest deeply
	"flowdedup/internal/otlp/summary"
)

// appendPaddedVarint appends value with paddingSize bytes more than it needs, which protobuf permits.
func appendPaddedVarint(output []byte, value uint64, paddingSize int) []byte {
	output = protowire.AppendVarint(output, value)
	for range paddingSize {
		output[len(output)-1] |= 0x80
		output = append(output, 0)
	}
	return output
}

// mutateEncoding pads tags and lengths, and repeats, omits and moves fields, at every depth of message. Each change has
// a probability of 1/rarity. Equal generators change the same fields of similar messages.
func mutateEncoding(random *rand.Rand, message []byte, rarity int) []byte {
	var fields [][]byte
	for rest := message; len(rest) > 0; {
		number, wireType, size := protowire.ConsumeField(rest)
		if size < 0 {
			return message
		}
		choices := rand.New(rand.NewPCG(random.Uint64(), 0))
		drawSize := func() int { return max(choices.IntN(2*rarity)-2*rarity+3, 0) }
		_, _, tagSize := protowire.ConsumeTag(rest)
		field, value := appendPaddedVarint(nil, protowire.EncodeTag(number, wireType), drawSize()), rest[tagSize:size]
		if wireType == protowire.BytesType {
			content, _ := protowire.ConsumeBytes(value)
			paddingSize := drawSize()
			value = mutateEncoding(rand.New(rand.NewPCG(choices.Uint64(), 0)), content, rarity)
			field = appendPaddedVarint(field, uint64(len(value)), paddingSize)
		}
		index, copyCount := len(fields), 1
		switch choices.IntN(2 * rarity) {
		case 0:
			copyCount = 2 * choices.IntN(2)
		case 1:
			index = 0
		}
		fields, rest = slices.Insert(fields, index, slices.Repeat(append(field, value...), copyCount)), rest[size:]
	}
	return slices.Concat(fields...)
}

func checkMutatedEncodings(t *testing.T, seed uint64) {
	log, variations := newColumnLog(newVariationRules()), spanVariations{rand.New(rand.NewPCG(seed, 5))}
	for range 40 {
		span, mutationSeed := variations.drawSpan(), seed<<8|variations.Uint64N(3)
		if seed%2 == 1 {
			span = reverseIfValid(t, EncodeRequest(span))
		} else {
			span = EncodeRequest(span)
		}
		request := mutateEncoding(rand.New(rand.NewPCG(mutationSeed, 6)), span, 4<<(seed/2%4))
		for range 1 + 2*variations.IntN(2) {
			log.checkRequest(t, request)
		}
		var batch summary.Batch
		if _, err := log.scanner.Scan(request, log.rules, &batch); err == nil {
			checkStoredTraces(t, request, log.rules, decodeBatch(&batch))
		}
	}
}

func FuzzEncodeUnusualEncodings(f *testing.F) {
	for seed := range uint64(40) {
		f.Add(seed)
	}
	f.Fuzz(checkMutatedEncodings)
}

func TestLinkWithAPaddedTagIsSummarized(t *testing.T) {
	link := encodeLink(7)
	request := EncodeRequest(EncodeSpan(1, 1, EncodeFixed64(7, 1), EncodeFixed64(8, 2),
		appendPaddedVarint(nil, uint64(link[0]), 1), link[1:]))
	log := newColumnLog(newVariationRules())
	for range 4 {
		log.checkRequest(t, request)
	}
}

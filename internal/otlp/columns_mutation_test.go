package otlp_test

import (
	"math/rand/v2"
	"testing"

	. "flowdedup/internal/otlp/otlptest" //nolint:revive // encoder calls nest deeply
	"flowdedup/internal/otlp/summary"
)

func checkMutatedEncodings(t *testing.T, seed uint64) {
	log, variations := newColumnLog(NewVariationRules()), SpanVariations{Rand: rand.New(rand.NewPCG(seed, 5))}
	for range 40 {
		span, mutationSeed := variations.DrawSpan(), seed<<8|variations.Uint64N(3)
		if seed%2 == 1 {
			span = ReverseIfValid(t, EncodeRequest(span))
		} else {
			span = EncodeRequest(span)
		}
		request := MutateEncoding(rand.New(rand.NewPCG(mutationSeed, 6)), span, 4<<(seed/2%4))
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
	link := EncodeLink(7)
	request := EncodeRequest(EncodeSpan(1, 1, EncodeFixed64(7, 1), EncodeFixed64(8, 2),
		AppendPaddedVarint(nil, uint64(link[0]), 1), link[1:]))
	log := newColumnLog(NewVariationRules())
	for range 4 {
		log.checkRequest(t, request)
	}
}

package loadgen

// randomKey is a position in a SplitMix64 sequence. Unlike a stateful generator it gives random access: any value of
// any trace can be computed without computing the values before it.
type randomKey uint64

// deriveKey returns the independent key with the given index.
func (k randomKey) deriveKey(index uint64) randomKey {
	value := uint64(k) + (index+1)*0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return randomKey(value ^ value>>31)
}

// deriveFraction returns the uniform value in [0, 1) with the given index.
func (k randomKey) deriveFraction(index uint64) float64 {
	return float64(k.deriveKey(index)>>11) / (1 << 53)
}

// Indexes of the values derived from a trace's key. A per-span or per-visit value adds the span's index.
const (
	saltFlow = iota * maxTraceSpans
	saltRegression
	saltOnceOnly
	saltTraceID
	saltDuration
	saltLinkKind
	saltLinkDelay
	saltHost
	saltDelayKind
	saltDelay
	saltSpanID // The iterations of a loop use all higher indexes.
)

const saltLong = saltRegression + 1

package inflate

import "golang.org/x/sys/cpu"

// One decoder waits for each table lookup, and mispredicts each change between literals and matches. So several lanes
// decode a block at once, without branches, from evenly spaced bit positions. Only the first is known to start at a
// symbol, but Huffman codes synchronize themselves: a lane is correct from any position at which its predecessor also
// starts a literal or a match (journal/gzip-decoder.md).
const (
	laneCount = 6
	// The bounds on the distance between the starts of two lanes, in bytes.
	minLaneSpacing = 32
	maxLaneSpacing = 256
	// A step decodes one code in each lane. The lanes are compared after each stepGroupSize steps.
	stepGroupSize = 32
	maxStepCount  = 512

	// positionMask exceeds every position that a lane can reach, since two steps consume at most 48 bits.
	positionMask = token(exceptionFlag - 1)
	// maxLiteralRun is the number of match flags that an unaligned 8-byte load is sure to cover.
	maxLiteralRun = 56
	// writeSymbols copies up to copySize bytes too many, so it stops within outputMargin of the end of the output.
	copySize     = 64
	outputMargin = maxLiteralRun + maxMatchLength + copySize
	windowSize   = int(positionMask/8 + 1 + copySize)
)

// A token is the state of a lane: the sum of its first bit position in the window and of the entries since then. So
// it has the position in positionMask, and matchFlag if a distance is next. Two successive tokens differ by an entry.
type token uint32

// laneTokens has the token before each step, and room for reads past the last. A lane repeats its token at the end of
// the block and at an invalid code.
type laneTokens [maxStepCount + 2*stepGroupSize]token

type laneState struct {
	// window starts with the next input, and has room for every position, so the lanes need no bounds checks. Near the
	// end of the input's capacity it is windowCopy.
	window     *[windowSize]byte
	windowCopy [windowSize]byte
	tokens     [laneCount]laneTokens
	// literals and matchFlags have a byte and a bit for each step of the lane that writeSymbols is at.
	literals   [maxStepCount + copySize]byte //nolint:unused // assembly uses it
	matchFlags [maxStepCount/8 + 8]byte      //nolint:unused // assembly uses it
	// isDisabled selects the portable path in tests.
	isDisabled bool
}

// advanceLanes makes stepGroupSize steps from the tokens at index.
//
//go:noescape
func advanceLanes(d *Decoder, index int)

// writeSymbols appends to the output of s what the stepCount steps from first have decoded. It returns the number of
// steps that it has written, which is lower at the end of the output or at an invalid distance.
//
//go:noescape
func writeSymbols(l *laneState, s *stream, first *token, stepCount int) int

// decodeInLanes decodes a prefix of the block's symbols, usually all but the last.
func (d *Decoder) decodeInLanes(s *stream) {
	for hasMore := cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2 && !d.lanes.isDisabled; hasMore; {
		hasMore = d.decodeWindow(s)
	}
	d.lanes.window = nil
}

func (l *laneState) setWindow(input []byte) {
	if cap(input) >= windowSize {
		l.window = (*[windowSize]byte)(input[:windowSize])
		return
	}
	l.window = &l.windowCopy
	copy(l.windowCopy[:], input)
}

// decodeWindow runs the lanes once, and reports whether all of them were correct and the block continues.
func (d *Decoder) decodeWindow(s *stream) bool {
	position := 8*s.inputOffset - s.bitCount
	inputSize := len(s.input) - trailerSize - position/8
	spacing := min(inputSize/laneCount, maxLaneSpacing)
	if spacing < minLaneSpacing {
		return false
	}
	l := &d.lanes
	l.setWindow(s.input[position/8:])
	for lane := range l.tokens {
		l.tokens[lane][0] = token(position%8 + 8*spacing*lane)
	}
	ranges, rangeCount, hasMore := d.synchronizeLanes()
	end := l.tokens[0][0]
	for lane, steps := range ranges[:rangeCount] {
		tokens, index := &l.tokens[lane], steps.start
		if int(tokens[steps.end]&positionMask) <= 8*inputSize {
			index += writeSymbols(l, s, &tokens[index], steps.end-index)
		}
		if end = tokens[index]; index != steps.end {
			hasMore = false
			break
		}
	}
	s.seekBit(position&^7 + int(end&positionMask))
	return hasMore
}

// stepRange starts and ends at a token without matchFlag.
type stepRange struct{ start, end int }

// synchronizeLanes advances the lanes until each has met the next. It returns the steps of the first count lanes that
// together are the correct decoding.
func (d *Decoder) synchronizeLanes() (ranges [laneCount]stepRange, count int, hasMore bool) {
	for lane, last := 0, stepGroupSize; ; last += stepGroupSize {
		advanceLanes(d, last-stepGroupSize)
		for ; ; lane++ {
			tokens, end := &d.lanes.tokens[lane], last
			hasStopped := tokens[last] == tokens[last-1]
			if hasStopped {
				end = tokens.findPosition(tokens[last], last)
			}
			end -= int(tokens[end] / token(matchFlag) % 2)
			if ranges[lane].end = end; hasStopped || lane == laneCount-1 {
				return ranges, lane + 1, !hasStopped
			}
			if next := &d.lanes.tokens[lane+1]; tokens[end]&positionMask >= next[0] {
				ranges[lane+1].start = next.findPosition(tokens[end], last)
				if (next[ranges[lane+1].start]^tokens[end])&(positionMask|token(matchFlag)) == 0 {
					continue
				}
			}
			if last == maxStepCount {
				return ranges, lane + 1, lane > 0
			}
			break
		}
	}
}

// findPosition returns the first index, up to last, whose position is at least that of target.
func (t *laneTokens) findPosition(target token, last int) (index int) {
	for size := last + 1; size > 1; size -= size / 2 {
		isBelow := int(int32(t[index+size/2-1]&positionMask-target&positionMask) >> 31)
		index += size / 2 & isBelow
	}
	return index
}

func (s *stream) seekBit(position int) {
	s.inputOffset, s.bitBuffer, s.bitCount = position/8, 0, 0
	s.readBits(position % 8)
}

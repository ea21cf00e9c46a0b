package subset

import (
	"context"
	"math"
	"slices"

	"flowdedup/internal/platform/model"
)

// expiredLifetime starts after every candidate.
var expiredLifetime = model.TimeRange{From: math.MaxInt64, To: math.MaxInt64}

// Index is an immutable set of containers, in which one may occur twice. The zero value is empty. The methods call
// yield between small units of work.
type Index struct{ chunks []*chunk }

// AddContainers returns an index that also has containers, which it reorders. It merges them with the newest chunks
// while those are of similar size and have at most maxChunkSize bytes together. That bounds the memory of the call.
func (x Index) AddContainers(containers []Container, maxChunkSize int, yield func()) Index {
	chunks := slices.Clone(x.chunks)
	for part := range slices.Chunk(containers, maxChunkLength) {
		added := buildChunk(part, yield)
		for len(chunks) > 0 {
			last, addedSize := chunks[len(chunks)-1], added.getMemorySize()
			if last.spilled != nil || last.getMemorySize() > min(2*addedSize, maxChunkSize-addedSize) ||
				len(last.headers)+len(added.headers) > maxChunkLength {
				break
			}
			merged := mergeChunks(last, added, maxChunkSize, yield)
			if merged == nil {
				break
			}
			chunks, added = chunks[:len(chunks)-1], merged
		}
		chunks = append(chunks, added)
	}
	return Index{chunks: chunks}
}

// ExpireContainers returns an index without the containers that have no bucket from expiredBefore on. It passes the
// fingerprints whose lifetimes end by then to getLifetimes, which returns their current ones, or zero for those that
// have expired.
func (x Index) ExpireContainers(
	expiredBefore model.Time, getLifetimes func([]model.Fingerprint) []model.TimeRange,
) (Index, error) {
	chunks, buffer := slices.Clone(x.chunks), new(chunk)
	for index, previous := range chunks {
		var ranks []int
		for rank, lifetime := range previous.lifetimes {
			if lifetime.To <= expiredBefore {
				ranks = append(ranks, rank)
			}
		}
		if len(ranks) == 0 {
			continue
		}
		loaded, err := previous.loadArrays(buffer)
		if err != nil {
			return x, err
		}
		fingerprints := make([]model.Fingerprint, len(ranks))
		for position, rank := range ranks {
			fingerprints[position] = loaded.headers[rank].fingerprint
		}
		next := *previous
		next.lifetimes, chunks[index] = slices.Clone(next.lifetimes), &next
		for position, current := range getLifetimes(fingerprints) {
			// A shape that has expired and returned is another container.
			if lifetime := &next.lifetimes[ranks[position]]; current.To == 0 || current.From > lifetime.From {
				*lifetime, next.expiredCount = expiredLifetime, next.expiredCount+1
			} else {
				lifetime.To = current.To
			}
		}
	}
	return Index{chunks: chunks}, nil
}

// GetMemorySize returns the bytes of x that are not spilled.
func (x Index) GetMemorySize() (size int) {
	for _, c := range x.chunks {
		size += c.getMemorySize()
	}
	return size
}

// IsMostlyExpired reports whether over half of the containers that take memory have expired.
func (x Index) IsMostlyExpired() bool {
	excess := 0
	for _, c := range x.chunks {
		excess += 2*c.expiredCount - len(c.lifetimes)
	}
	return excess > 0
}

// FindMatches returns the best container of each of candidates. It fails once ctx has ended.
func (x Index) FindMatches(ctx context.Context, candidates []Candidate, yield func()) (_ []Match, err error) {
	var search chunkSearch
	matches, buffer := make([]Match, len(candidates)), new(chunk)
	for _, c := range x.chunks {
		search.chunk, err = c.loadArrays(buffer)
		if err != nil {
			return nil, err
		}
		search.truncated = search.findRankSet(truncatedToken)
		for index := range candidates {
			if index%yieldInterval == 0 {
				if err := ctx.Err(); err != nil {
					return nil, err
				}
				yield()
			}
			search.candidate, search.best = &candidates[index], &matches[index]
			search.searchByTokens()
			if search.truncated.count > 0 {
				search.searchTruncated()
			}
		}
	}
	return matches, nil
}

// yieldInterval is a number of candidates. Reading the clock costs as much as most searches of a chunk.
const yieldInterval = 16

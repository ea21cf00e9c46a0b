package registry

import (
	"context"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/subset"
)

const (
	// maxCandidateTokens limits a search to about 512 KiB, which every shard receives.
	maxCandidateTokens = 64 << 10
	// maxScannedBatches limits the batches of first records that one read examines.
	maxScannedBatches = 16
)

// CandidateSet has pending records whose shard has stored all earlier records.
type CandidateSet struct {
	Candidates []subset.Candidate
	// batches has the batches whose pending records are all in Candidates.
	batches    []coveredBatch
	tokenCount int
}

type coveredBatch struct {
	id BatchID
	// newestStart is that of its newest pending record, or zero.
	newestStart model.Time
}

// ListFinished returns the batches that the verdicts on the candidates that opened before end would finish.
func (c *CandidateSet) ListFinished(end model.Time) (finished []BatchID) {
	for _, batch := range c.batches {
		if batch.newestStart < end {
			finished = append(finished, batch.id)
		}
	}
	return finished
}

// WaitForCandidates returns the oldest candidates, or a set that only has batches to finish. It needs RunShapeIndex.
func (s *Shard) WaitForCandidates(ctx context.Context) (*CandidateSet, error) {
	for {
		index, changed := s.shapeIndex.watchVersion()
		set := new(CandidateSet)
		if index != nil {
			err := s.Read(func(snapshot *Snapshot) { snapshot.readCandidates(set, index, s.view.GetState().Identity) })
			if err != nil || len(set.Candidates)+len(set.batches) > 0 {
				return set, err
			}
		}
		if err := notify.Wait(ctx, changed); err != nil {
			return nil, err
		}
	}
}

// readCandidates takes only the batches that index has, because finishing a batch deletes it.
func (s *Snapshot) readCandidates(set *CandidateSet, index *indexVersion, identity model.IdentityHistory) {
	scannedCount := 0
	s.scanFirstRecords(func(id BatchID, members *decoder) bool {
		if id.Number < index.nextNumber {
			s.addBatch(set, id, listRecordKeys(members.readMembers()), index.storedTo, identity)
			scannedCount++
		}
		return scannedCount < maxScannedBatches && set.tokenCount < maxCandidateTokens
	})
}

func (s *Snapshot) addBatch(
	set *CandidateSet, id BatchID, keys []RecordKey, storedTo model.Time, identity model.IdentityHistory,
) {
	batch, headers, remainingCount := coveredBatch{id: id}, s.GetHeaders(keys), 0
	for index, header := range headers {
		if header == nil || header.Novelty != PendingFlow {
			headers[index] = nil
			continue
		}
		remainingCount, batch.newestStart = remainingCount+1, max(batch.newestStart, header.Representative.Start)
		if header.Representative.Start >= storedTo {
			headers[index] = nil
		}
	}
	s.visitShapes(headers, identity, func(index int, flow *shape.Shape) bool {
		if flow != nil { // A record without a shape gets no verdict, and every read of it fails.
			candidate := s.buildCandidate(keys[index].Fingerprint, headers[index], flow, identity)
			set.Candidates, set.tokenCount = append(set.Candidates, candidate), set.tokenCount+len(candidate.Tokens)
		}
		remainingCount--
		return set.tokenCount < maxCandidateTokens
	})
	if remainingCount == 0 {
		set.batches = append(set.batches, batch)
	}
}

// buildCandidate reads the labels of flow from header's representative if flow is truncated.
func (s *Snapshot) buildCandidate(
	fingerprint model.Fingerprint, header *Header, flow *shape.Shape, identity model.IdentityHistory,
) subset.Candidate {
	start := header.Representative.Start
	rules, labels := identity.GetRules(start), flow.CountKeys()
	if flow.IsTruncated() {
		var counter shape.KeyCounter
		if s.visitRepresentative(header, func(part []byte) error { return counter.AddSpans(part, rules) }) {
			labels = counter.CountKeys()
		}
	}
	return subset.NewCandidate(fingerprint, start, flow, labels, rules)
}

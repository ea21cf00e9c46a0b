package materialize

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/shape"
	"flowdedup/internal/store/registry"
)

// No node sees the spans that clients send to a silent machine, and marking every record for that long would hide all
// new flows. The traces that lack those spans are recognized as fragments of stored flows.

const (
	// fragmentSearchTimeout limits one search. A batch whose search fails marks all of its new flows.
	fragmentSearchTimeout = 5 * time.Second
	// Searches may take 1/fragmentSearchDivisor of a worker's time, so that storing keeps up with any number of flows.
	fragmentSearchDivisor = 4
	// maxCandidateParts bounds the request of a search. The flows beyond it are marked.
	maxCandidateParts = 256 << 10
)

// searchBudget is a token bucket for the duration of searches. The zero value is full.
type searchBudget struct {
	mutex  sync.Mutex
	fullAt time.Time
}

// spendTime reports whether time remains after subtracting duration.
func (b *searchBudget) spendTime(duration time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	debt := max(time.Until(b.fullAt), 0) + fragmentSearchDivisor*duration
	b.fullAt = time.Now().Add(debt)
	return debt < fragmentSearchDivisor*fragmentSearchTimeout
}

// markFragments marks the records of writer that opened near a silence, would be new, and may be fragments.
func (w *worker) markFragments(ctx context.Context, state *metadata.State, writer *registry.Writer) error {
	records, err := writer.ListFirstWholeRecords(state.IsNearSilence)
	if err != nil {
		return err
	}
	shapes := make([][]byte, len(records))
	for index, record := range records {
		shapes[index], record.Mark = record.Shape, registry.Partial
	}
	for _, index := range w.selectWholeShapes(ctx, shapes) {
		records[index].Mark = registry.Whole
	}
	return ctx.Err()
}

// selectWholeShapes returns the indexes of the encoded shapes that are certainly no fragments of stored flows.
func (w *worker) selectWholeShapes(ctx context.Context, shapes [][]byte) (whole []int) {
	var decoder shape.Decoder
	var candidates []shape.Parts
	var searched []int
	partCount := 0
	for index, encoded := range shapes {
		if flow, err := decoder.Decode(encoded); err == nil && partCount < maxCandidateParts {
			parts := flow.ListParts()
			candidates, searched, partCount = append(candidates, parts), append(searched, index), partCount+len(parts.Hashes)
		}
	}
	if len(candidates) == 0 || !w.searchBudget.spendTime(0) {
		return nil
	}
	start := time.Now()
	isFragment, err := w.findFragments(ctx, candidates)
	w.searchBudget.spendTime(time.Since(start))
	for position, index := range searched {
		if err == nil && !isFragment[position] {
			whole = append(whole, index)
		}
	}
	return whole
}

// findFragments returns the indexes of the candidates that may be fragments of a flow in any shard.
func (s *Service) findFragments(ctx context.Context, candidates []shape.Parts) (map[int]bool, error) {
	ctx, cancel := context.WithTimeout(ctx, fragmentSearchTimeout)
	defer cancel()
	var mutex sync.Mutex
	isFragment := map[int]bool{}
	searches, ctx := errgroup.WithContext(ctx)
	for shard := range model.Shard(s.settings.ShardCount) {
		searches.Go(func() error {
			return s.config.Shards.VisitFragments(ctx, shard, candidates, func(indexes []int) error {
				mutex.Lock()
				defer mutex.Unlock()
				for _, index := range indexes {
					isFragment[index] = true
				}
				return nil
			})
		})
	}
	return isFragment, searches.Wait()
}

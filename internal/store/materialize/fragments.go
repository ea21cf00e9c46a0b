package materialize

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/otlp"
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
	shapes := make([]uncertainShape, len(records))
	for index, record := range records {
		shapes[index], record.Mark = uncertainShape{record.Representative.Start, record.Shape}, registry.Partial
	}
	for _, index := range w.selectWholeShapes(ctx, state, shapes) {
		records[index].Mark = registry.Whole
	}
	return ctx.Err()
}

// uncertainShape is the encoded shape of a trace that opened at start, near a silence.
type uncertainShape struct {
	start   model.Time
	encoded []byte
}

// listCandidates returns the parts and the indexes of those of shapes that a search can show to be whole.
func listCandidates(state *metadata.State, shapes []uncertainShape) (candidates []shape.Parts, indexes []int) {
	var decoder shape.Decoder
	matchers, partCount := map[model.Time]func(service, name string) bool{}, 0
	for index, uncertain := range shapes {
		rules := state.Identity.GetRules(uncertain.start)
		if matchers[rules.From] == nil {
			matcher, err := otlp.NewIgnoreMatcher(rules)
			if err != nil {
				continue
			}
			matchers[rules.From] = matcher
		}
		// An ignored span counts once it is an orphan, and no whole flow shows it.
		flow, err := decoder.Decode(uncertain.encoded)
		if err == nil && partCount < maxCandidateParts && !flow.HasOrphan(matchers[rules.From]) {
			parts := flow.ListParts()
			parts.MergesSiblings = rules.MaxSiblingCount > 0
			candidates, indexes, partCount = append(candidates, parts), append(indexes, index), partCount+len(parts.Hashes)
		}
	}
	return candidates, indexes
}

// selectWholeShapes returns the indexes of the shapes that are certainly no fragments of stored flows.
func (w *worker) selectWholeShapes(ctx context.Context, state *metadata.State, shapes []uncertainShape) (whole []int) {
	candidates, searched := listCandidates(state, shapes)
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

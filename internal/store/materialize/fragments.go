package materialize

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/host"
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
	// maxCandidateParts bounds the request of a search.
	maxCandidateParts = 256 << 10
	// storedClaimsTimeout limits the wait for the other shards. The new flows then stay marked.
	storedClaimsTimeout      = 30 * time.Second
	storedClaimsPollInterval = 100 * time.Millisecond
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

// checkFragments finishes tasks, which are of one bucket, and unmarks the records of their members that are certainly
// no fragments.
func (w *worker) checkFragments(ctx context.Context, tasks []registry.Task) error {
	members, outcome := joinTasks(tasks)
	state, err := w.waitForMetadata(ctx, members)
	if err != nil {
		return err
	}
	var uncertain []registry.RecordKey
	var shapes []uncertainShape
	for _, member := range members {
		if start := member.Trace.Start; state.IsNearSilence(start) {
			uncertain = append(uncertain, member.Record)
			shapes = append(shapes, uncertainShape{fingerprint: member.Record.Fingerprint, start: start})
		} else {
			outcome.WholeRecords = append(outcome.WholeRecords, member.Record)
		}
	}
	if len(uncertain) > 0 && w.waitForStoredClaims(ctx, w.settings.GetBucket(tasks[0].ID.Anchor)) {
		err := w.shard.Read(func(snapshot *registry.Snapshot) {
			for index, header := range snapshot.GetHeaders(uncertain) {
				if header != nil {
					shapes[index].encoded = snapshot.GetShape(header)
				}
			}
		})
		if err != nil {
			return err
		}
		for _, index := range w.selectWholeShapes(ctx, state, shapes) {
			outcome.WholeRecords = append(outcome.WholeRecords, uncertain[index])
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return w.shard.NewWriter(0, outcome.Finished...).Commit(ctx, outcome)
}

// waitForStoredClaims reports whether all shards have stored the records of bucket within storedClaimsTimeout.
func (s *Service) waitForStoredClaims(ctx context.Context, bucket model.TimeRange) bool {
	ctx, cancel := context.WithTimeout(ctx, storedClaimsTimeout)
	defer cancel()
	for shard := model.Shard(0); shard < model.Shard(s.settings.ShardCount); {
		if summary, err := s.config.Shards.GetSummary(ctx, shard, bucket); err == nil && summary.HasStoredClaims(bucket) {
			shard++
		} else if host.Sleep(ctx, storedClaimsPollInterval) != nil {
			return false
		}
	}
	return true
}

// uncertainShape is the encoded shape of a trace that opened at start, near a silence.
type uncertainShape struct {
	fingerprint model.Fingerprint
	start       model.Time
	encoded     []byte
}

// listCandidates returns the parts and the indexes of those of shapes that a search can show to be whole. It starts
// at the index from, and stops at maxCandidateParts or where the identity rules change.
func listCandidates(
	state *metadata.State, shapes []uncertainShape, from int,
) (candidates []shape.Parts, indexes []int) {
	var decoder shape.Decoder
	matchers, partCount := map[model.Time]func(service, name string) bool{}, 0
	for index := from; index < len(shapes) && partCount < maxCandidateParts; index++ {
		uncertain := shapes[index]
		rules := state.Identity.GetRules(uncertain.start)
		if len(indexes) > 0 && rules.From != state.Identity.GetRules(shapes[indexes[0]].start).From {
			break
		}
		if matchers[rules.From] == nil {
			matcher, err := otlp.NewIgnoreMatcher(rules)
			if err != nil {
				continue
			}
			matchers[rules.From] = matcher
		}
		// An ignored span counts once it is an orphan, and no whole flow shows it.
		flow, err := decoder.Decode(uncertain.encoded)
		if err == nil && !flow.HasOrphan(matchers[rules.From]) {
			parts := flow.ListParts()
			parts.Fingerprint, parts.MergesSiblings = uncertain.fingerprint, rules.MaxSiblingCount > 0
			candidates, indexes, partCount = append(candidates, parts), append(indexes, index), partCount+len(parts.Hashes)
		}
	}
	return candidates, indexes
}

// selectWholeShapes returns the indexes of the shapes that are certainly no fragments of stored flows.
func (w *worker) selectWholeShapes(ctx context.Context, state *metadata.State, shapes []uncertainShape) (whole []int) {
	for from := 0; w.searchBudget.spendTime(0); {
		candidates, searched := listCandidates(state, shapes, from)
		if len(candidates) == 0 {
			break
		}
		start := time.Now()
		isFragment, err := w.findFragments(ctx, registry.FragmentQuery{
			Candidates: candidates, NameRules: state.Identity.GetRules(shapes[searched[0]].start).NameRules,
			DelayedServices: listDelayedServices(state, shapes, searched),
		})
		w.searchBudget.spendTime(time.Since(start))
		for position, index := range searched {
			if from = index + 1; err == nil && !isFragment[position] {
				whole = append(whole, index)
			}
		}
	}
	return whole
}

// listDelayedServices returns registry.FragmentQuery.DelayedServices for the shapes at indexes.
func listDelayedServices(state *metadata.State, shapes []uncertainShape, indexes []int) []string {
	union := map[string]bool{}
	for _, index := range indexes {
		services, mayBeAny := state.ListDelayedServices(shapes[index].start)
		if mayBeAny {
			return nil
		}
		for _, service := range services {
			union[service] = true
		}
	}
	return slices.Sorted(maps.Keys(union))
}

// findFragments returns the indexes of the candidates that may be fragments of a flow in any shard.
func (s *Service) findFragments(ctx context.Context, query registry.FragmentQuery) (map[int]bool, error) {
	ctx, cancel := context.WithTimeout(ctx, fragmentSearchTimeout)
	defer cancel()
	var mutex sync.Mutex
	isFragment := map[int]bool{}
	searches, ctx := errgroup.WithContext(ctx)
	for shard := range model.Shard(s.settings.ShardCount) {
		searches.Go(func() error {
			return s.config.Shards.VisitFragments(ctx, shard, query, func(indexes []int) error {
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

package registry

import (
	"context"
	"math"
	"slices"

	"golang.org/x/sync/semaphore"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/shape"
)

var findFragmentsMethod = newReadMethod[scan, page[int]]("registry.FindFragments")

// FragmentQuery describes a search for fragments.
type FragmentQuery struct {
	Candidates []shape.Parts
	// NameRules are those of Candidates.
	NameRules []model.NameRule
	// DelayedServices, unless empty, names like a limit the only services whose spans Candidates may lack.
	DelayedServices []string
}

// VisitFragments passes the indexes of the candidates that may be fragments of a stored flow of shard to visit. It
// needs model.FormatVersion5, and each candidate must be stored.
func (c *Client) VisitFragments(
	ctx context.Context, shard model.Shard, query FragmentQuery, visit func([]int) error,
) error {
	rows := newFlowScan()
	rows.Candidates, rows.NameRules, rows.DelayedServices = query.Candidates, query.NameRules, query.DelayedServices
	return visitPages(ctx, c, findFragmentsMethod, shard, rows, visit)
}

func (s *Snapshot) findFragments(rows scan) page[int] {
	if !s.mayHaveWhole(rows.Candidates, rows.NameRules) {
		return page[int]{}
	}
	search, renamer := shape.NewFragmentSearch(rows.Candidates), shape.NewRenamer(rows.NameRules)
	if len(rows.DelayedServices) > 0 {
		search.MayBeMissing = func(service string) bool {
			return slices.ContainsFunc(rows.DelayedServices, func(name string) bool { return quota.IsNamedBy(service, name) })
		}
	}
	addFlow := func(fingerprint model.Fingerprint, flow *shape.Shape) {
		for _, variant := range renamer.ListVariants(flow) {
			search.AddFlow(fingerprint, variant)
		}
	}
	next := s.visitKeyedShapes(rows, model.TimeRange{To: math.MaxInt64}, selectEveryFlow, addFlow)
	return page[int]{Items: search.Found, Next: next}
}

// maxFilterBacklog is the number of additions above which a partFilter is built again instead of updated.
const maxFilterBacklog = 16 << 10

// partFilter saves the scan of all flows for a candidate that has a span which none of them has.
type partFilter struct {
	// lock is held during reads of the disk.
	lock *semaphore.Weighted
	// parts, unless nil, covers the flows of the additions before nextSequence.
	parts        *shape.PartFilter
	nextSequence uint64
	// parts also covers the variants of renamer, which applies rules.
	rules   []model.NameRule
	renamer *shape.Renamer
}

func (f *partFilter) addFlow(flow *shape.Shape) {
	for _, variant := range f.renamer.ListVariants(flow) {
		f.parts.AddFlow(variant)
	}
}

// mayHaveWhole is false only if none of candidates is a fragment of a flow of the shard.
func (s *Snapshot) mayHaveWhole(candidates []shape.Parts, rules []model.NameRule) bool {
	filter := &s.machine.partFilter
	_ = filter.lock.Acquire(context.Background(), 1) // It fails only when the context ends.
	defer filter.lock.Release(1)
	if filter.parts == nil || filter.nextSequence+maxFilterBacklog < s.State.NextSequence ||
		!slices.Equal(filter.rules, rules) {
		filter.rules, filter.renamer = rules, shape.NewRenamer(rules)
		filter.parts, filter.nextSequence = new(shape.PartFilter), s.State.NextSequence
		for rows := newFlowScan(); len(rows.Lower) > 0 && s.err == nil; {
			rows.Lower = s.visitFlowShapes(rows, model.TimeRange{To: math.MaxInt64}, selectEveryFlow, filter.addFlow)
		}
	}
	for filter.nextSequence < s.State.NextSequence && s.err == nil {
		s.extendFilter(filter)
	}
	if s.err != nil {
		filter.parts = nil
		return true
	}
	return slices.ContainsFunc(candidates, func(candidate shape.Parts) bool {
		shard := candidate.Fingerprint.GetShard(s.machine.settings.ShardCount)
		return filter.parts.MayHaveWhole(candidate, shard == s.State.Progress.Shard)
	})
}

// extendFilter adds one page of additions to filter.
func (s *Snapshot) extendFilter(filter *partFilter) {
	additions := s.listAdditions(filter.nextSequence)
	filter.nextSequence = s.State.NextSequence
	var keys []RecordKey
	for _, addition := range additions {
		if filter.nextSequence = addition.Sequence + 1; addition.IsRepresentative {
			keys = append(keys, addition.Member.Record)
		}
	}
	var shapes shape.Decoder
	for _, header := range s.GetHeaders(keys) {
		if header != nil {
			flow, err := shapes.Decode(s.GetShape(header))
			if s.recordError(err); err == nil {
				filter.addFlow(flow)
			}
		}
	}
}

// selectEveryFlow includes incomplete shapes, because the whole trace of some requests always has an orphan.
func selectEveryFlow(*Flow) bool { return true }

func newFlowScan() scan { return scan{Lower: newKey(flowTable), Upper: newKey(flowTable).getEnd()} }

package analysis

import (
	"context"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/records"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
)

// changeKind is the list or the count of api.Changes to which a fingerprint belongs.
type changeKind int

const (
	// The first three kinds are flows that the baseline lacks.
	newFlow changeKind = iota
	subsetFlow
	// unjudgedFlow waits for its verdict, or has only records that were marked before model.FormatVersion6.
	unjudgedFlow
	vanishedFlow
	// incompleteShape is in the range, and firstIncompleteShape is also absent from the baseline.
	incompleteShape
	firstIncompleteShape
)

// flowChange is a flow with its presence in the range that has it.
type flowChange struct {
	records.Presence
	kind changeKind
	// isAnnounced and shape are from registry.Flow.
	isAnnounced bool
	shape       []byte
}

// comparedRanges are the two ranges of buckets of a request for changes.
type comparedRanges struct{ current, baseline model.TimeRange }

func (r *reader) newChangeSource(selection *changeSelection, ranges comparedRanges) query.PageSource[flowChange] {
	changed := registry.FlowSelection{
		Buckets: ranges.current, Baseline: ranges.baseline, Labels: shape.Filter{Service: selection.labels.Service},
	}
	source := func(ctx context.Context, shard model.Shard, emit func([]registry.Flow) error) error {
		return r.Registry.VisitSelectedFlows(ctx, shard, changed, emit)
	}
	return query.ConvertPages(source, func(ctx context.Context, flows []registry.Flow) ([]flowChange, error) {
		classifier := &changeClassifier{reader: r, comparedRanges: ranges}
		err := classifier.addFlows(ctx, flows)
		return classifier.changes, err
	})
}

// changeClassifier classifies one page of flows, on the goroutine of their shard.
type changeClassifier struct {
	*reader
	comparedRanges
	changes []flowChange
}

func (c *changeClassifier) addChange(flow *registry.Flow, kind changeKind, buckets model.TimeRange) {
	c.changes = append(c.changes, flowChange{c.GetPresence(flow, buckets), kind, flow.IsAnnounced, flow.Shape})
}

func (c *changeClassifier) isPresent(flow *registry.Flow, buckets model.TimeRange) bool {
	return c.GetPresence(flow, buckets).BucketCount > 0
}

// addFlows overwrites flows. A record of the baseline that is a fragment, or that FindUnmarked counts as marked, is
// evidence of a flow only if that has another record by then.
func (c *changeClassifier) addFlows(ctx context.Context, flows []registry.Flow) error {
	for index := range flows {
		if flow := &flows[index]; !flow.IsAnnounced && c.isPresent(flow, c.current) {
			c.addIncompleteShape(flow)
		}
	}
	flows = slices.DeleteFunc(flows, func(flow registry.Flow) bool { return !flow.IsAnnounced })
	flows, err := c.separateEarlyFragments(ctx, flows)
	if err != nil {
		return err
	}
	hasUnmarked, err := c.FindUnmarked(ctx, flows, model.TimeRange{To: c.baseline.To})
	if err != nil {
		return err
	}
	unknown := flows[:0]
	for index := range flows {
		flow := &flows[index]
		isKnown := (hasUnmarked[index] || flow.FirstWhole != 0 && flow.FirstWhole < c.baseline.To) &&
			c.isPresent(flow, c.baseline)
		switch isPresent := c.isPresent(flow, c.current); {
		case isKnown && !isPresent:
			c.addChange(flow, vanishedFlow, c.baseline)
		case !isKnown && isPresent:
			unknown = append(unknown, *flow)
		}
	}
	return c.addUnknownFlows(ctx, unknown)
}

func (c *changeClassifier) addIncompleteShape(flow *registry.Flow) {
	if c.isPresent(flow, c.baseline) {
		c.addChange(flow, incompleteShape, c.current)
	} else {
		c.addChange(flow, firstIncompleteShape, c.current)
	}
}

// addUnknownFlows takes the announced flows of the range that the baseline lacks.
func (c *changeClassifier) addUnknownFlows(ctx context.Context, flows []registry.Flow) error {
	hasUnmarked, err := c.FindUnmarked(ctx, flows, c.current)
	if err != nil {
		return err
	}
	var unmarked, others []registry.Flow
	for index, flow := range flows {
		if hasUnmarked[index] {
			unmarked = append(unmarked, flow)
		} else {
			others = append(others, flow)
		}
	}
	verdicts, err := c.readRangeVerdicts(ctx, unmarked, c.current)
	if err != nil {
		return err
	}
	for index, verdict := range verdicts {
		c.addChange(&unmarked[index], getChangeKind(verdict), c.current)
	}
	isMarked, err := c.FindOnlyMarked(ctx, others, c.current)
	if err != nil {
		return err
	}
	for index := range others {
		if isMarked[index] {
			c.addChange(&others[index], unjudgedFlow, c.current)
		} else { // The range has only fragments with the fingerprint of a flow with an external parent.
			c.addIncompleteShape(&others[index])
		}
	}
	return nil
}

func getChangeKind(verdict records.FlowVerdict) changeKind {
	switch verdict.Novelty {
	case registry.SubsetFlow:
		return subsetFlow
	case registry.PendingFlow:
		return unjudgedFlow
	default:
		return newFlow
	}
}

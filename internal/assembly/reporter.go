package assembly

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/stream"
)

const (
	// maxReportEntries is the number of claims and late counts at which a report takes no more partitions.
	maxReportEntries = 16384
	reportTimeout    = 30 * time.Second
	// maxServiceNames bounds the cache of service names.
	maxServiceNames = 4096
)

// errCursorRegressed means that a shard lost applied reports, as it can when replicas are declared lost.
var errCursorRegressed = errors.New("a shard needs reports that it had acknowledged")

// reporter sends the output of all of the node's partitions to one shard, in order.
type reporter struct {
	*Service
	shard model.Shard
}

// reportPlan is the input of one report. outputs has an element for each partition, nil if the
// partition has no content in timeRange.
type reportPlan struct {
	timeRange  model.TimeRange
	partitions []*partition
	outputs    []*intervalOutput
}

func (r *reporter) run(ctx context.Context) {
	for ctx.Err() == nil {
		r.mutex.Lock()
		plan, progressed := r.planReport(), r.progressed.WatchNext()
		r.mutex.Unlock()
		if len(plan.partitions) == 0 {
			_ = notify.Wait(ctx, progressed)
		} else if err := r.sendReport(ctx, plan); err != nil && host.Sleep(ctx, retryDelay) == nil {
			r.config.Logger.Debug("retrying a report", "shard", r.shard, "from", plan.timeRange.From, "error", err)
		}
	}
}

// planReport selects the partitions with the lowest cursor among those that have something to report.
func (r *reporter) planReport() reportPlan {
	plan := reportPlan{timeRange: model.TimeRange{From: math.MaxInt64, To: math.MaxInt64}}
	for _, p := range r.partitions {
		cursor := p.cursors[r.shard]
		if p.failure != nil || cursor >= p.completeTo || cursor > plan.timeRange.From {
			continue
		}
		if cursor < plan.timeRange.From {
			plan.timeRange.From, plan.partitions = cursor, plan.partitions[:0]
		}
		plan.partitions = append(plan.partitions, p)
	}
	plan.outputs = make([]*intervalOutput, len(plan.partitions))
	for index, p := range plan.partitions {
		end := p.completeTo
		if output := p.findOutput(plan.timeRange.From); output != nil && output.interval.From == plan.timeRange.From {
			plan.outputs[index], end = output, output.interval.To
		} else if output != nil {
			end = output.interval.From
		}
		plan.timeRange.To = min(plan.timeRange.To, end)
	}
	return plan
}

// sendReport submits the report for plan and records the cursors in the reply.
func (r *reporter) sendReport(ctx context.Context, plan reportPlan) error {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	report, err := r.buildReport(ctx, plan)
	if err != nil {
		return err
	}
	cursors, err := r.config.Registry.SubmitReport(ctx, r.shard, report)
	if err != nil {
		return err
	}
	if len(cursors) != len(report.Partitions) {
		return fmt.Errorf("the reply has %d cursors for %d partitions", len(cursors), len(report.Partitions))
	}
	if !slices.ContainsFunc(cursors, func(cursor model.Time) bool { return cursor != report.Range.From }) {
		return errors.New("the shard changed no cursor")
	}
	r.metrics.reports.Inc()
	r.metrics.claims.Add(float64(len(report.Claims)))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, cursor := range cursors {
		if p := plan.partitions[index]; !p.setCursor(r.shard, cursor) {
			r.failPartition(p, errCursorRegressed)
		}
	}
	if r.hasPausedGroup {
		r.schedulerWakeup.NotifyOne()
	}
	return nil
}

// buildReport combines the outputs of a prefix of plan.partitions.
func (r *reporter) buildReport(ctx context.Context, plan reportPlan) (*model.Report, error) {
	report := &model.Report{Range: plan.timeRange}
	claims := claimSet{indexes: map[model.Fingerprint]int32{}}
	late := map[summary.ServiceHash]*lateService{}
	for index, p := range plan.partitions {
		if len(claims.claims)+len(late) >= maxReportEntries {
			break
		}
		report.Partitions = append(report.Partitions, p.id)
		output := plan.outputs[index]
		if output == nil {
			continue
		}
		r.config.Gate.YieldToRequests()
		for _, batch := range output.batches {
			claims.addDecisions(batch.getDecisions(r.shard))
		}
		if int(p.id)%r.settings.ShardCount == int(r.shard) {
			report.SpanCount += output.spanCount
			mergeLateServices(late, output.late)
		}
	}
	report.Claims = claims.claims
	slices.SortFunc(report.Claims, func(a, b model.Claim) int { return a.Fingerprint.Compare(b.Fingerprint) })
	for _, hash := range slices.Sorted(maps.Keys(late)) {
		service := late[hash]
		name, err := r.getServiceName(ctx, hash, service)
		if err != nil {
			return nil, err
		}
		service.count.Service = name
		if !r.config.View.GetState().AllowsFormat(model.FormatVersion4) {
			// A replica of version 3 would ignore the field, and diverge from the others.
			service.count.ErrorCount = 0
		}
		report.Late = append(report.Late, service.count)
	}
	return report, nil
}

// mergeLateServices adds sources to totals without modifying or referencing sources.
func mergeLateServices(totals, sources map[summary.ServiceHash]*lateService) {
	for hash, source := range sources {
		if totals[hash] == nil {
			totals[hash] = &lateService{stream: source.stream, epoch: source.epoch}
		}
		totals[hash].count.Merge(&source.count)
	}
}

// getServiceName returns the name for hash. It returns "" if the index has been released, which
// means that every shard has already applied another owner's report.
func (r *reporter) getServiceName(ctx context.Context, hash summary.ServiceHash, service *lateService) (string, error) {
	r.mutex.Lock()
	name, isCached := r.serviceNames[hash]
	r.mutex.Unlock()
	if isCached {
		return name, nil
	}
	services, err := r.config.Indexes.ListServices(ctx, service.stream, service.epoch)
	if err != nil && !errors.Is(err, stream.ErrReleased) {
		return "", err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.serviceNames == nil || len(r.serviceNames) > maxServiceNames {
		r.serviceNames = map[summary.ServiceHash]string{}
	}
	for _, listed := range services {
		r.serviceNames[listed.Hash] = listed.Name
	}
	return r.serviceNames[hash], nil
}

// claimSet combines decisions into one claim for each fingerprint.
type claimSet struct {
	claims  []model.Claim
	indexes map[model.Fingerprint]int32
}

func (s *claimSet) addDecisions(decisions []decision) {
	for index := range decisions {
		added := &decisions[index]
		claimIndex, isKnown := s.indexes[added.fingerprint]
		if !isKnown {
			claimIndex = int32(len(s.claims))
			s.indexes[added.fingerprint] = claimIndex
			s.claims = append(s.claims,
				model.Claim{Fingerprint: added.fingerprint, IsComplete: added.isComplete, Trace: added.trace})
		}
		claim := &s.claims[claimIndex]
		if added.trace.Start <= claim.Trace.Start && added.trace.Compare(claim.Trace) < 0 {
			claim.Trace = added.trace
		}
		claim.TraceCount++
		claim.ErrorCount += uint64(convertToInt(added.hasError))
		if added.duration != model.NoDuration {
			claim.Durations.Add(added.duration.GetBinIndex(), 1)
		}
	}
}

package assembly

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
)

const (
	// maxReportEntries is the number of claims and late counts at which a report takes no more partitions.
	maxReportEntries = 64 << 10
	reportTimeout    = 30 * time.Second
	// coresPerReportBuild limits the reports that are built at once. All shards' reports are due together, and in turns
	// they would each need buffers of their own, and evict each other from the processor's cache.
	coresPerReportBuild = 4
)

// errCursorRegressed means that a shard lost applied reports, as it can when replicas are declared lost.
var errCursorRegressed = errors.New("a shard needs reports that it had acknowledged")

// reporter sends the output of all of the node's partitions to one shard, in order.
type reporter struct {
	*Service
	shard model.Shard
	// buildSlots is shared by the reporters of all shards.
	buildSlots *semaphore.Weighted
	// traffic is that of the last report.
	traffic traffic.Combiner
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
	if err := r.buildSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	// Building has no timeout, which would discard its progress. Its reads retry by themselves.
	report, err := r.buildReport(ctx, plan)
	r.buildSlots.Release(1)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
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
	if slices.Min(cursors) >= report.Range.To {
		r.traffic.ConfirmNames()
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
	claims := claimSets.Get().(*claimSet)
	defer claimSets.Put(claims)
	late := map[summary.ServiceHash]*lateService{}
	r.traffic = traffic.Combiner{Shard: r.shard, From: plan.timeRange.From}
	for index, p := range plan.partitions {
		if len(claims.flows)+len(late) >= maxReportEntries {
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
		for _, samples := range output.traffic {
			r.traffic.AddSamples(samples)
		}
		if int(p.id)%r.settings.ShardCount == int(r.shard) {
			report.SpanCount += output.spanCount
		}
		for _, match := range output.matches {
			if match.Trace.GetKeptShard(r.settings.ShardCount) == r.shard {
				report.Matches = append(report.Matches, match)
			}
		}
		r.mergeLateServices(late, p.id, output)
	}
	report.Claims = claims.takeClaims()
	var err error
	report.Traffic, err = r.traffic.BuildReport(ctx, r.readSpanNames, r.config.Gate.YieldToRequests)
	if err == nil {
		report.Late, err = r.listLateCounts(ctx, late)
	}
	return report, err
}

// mergeLateServices adds the shard's part of output to totals, without modifying or referencing output. All owners of
// a partition must divide an interval alike. Dividing it by service gives a service one row instead of one per shard.
func (r *reporter) mergeLateServices(
	totals map[summary.ServiceHash]*lateService, partition model.Partition, output *intervalOutput,
) {
	state, key := r.config.View.GetState(), uint64(partition)
	isByService := output.interval.From >= state.Version4From
	for hash, source := range output.late {
		if isByService {
			key = uint64(hash)
		}
		if key%uint64(r.settings.ShardCount) != uint64(r.shard) {
			continue
		}
		if totals[hash] == nil {
			totals[hash] = &lateService{index: source.index}
		}
		totals[hash].count.Merge(&source.count)
	}
}

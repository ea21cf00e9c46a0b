package assembly

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sync/semaphore"

	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/platform/prefetch"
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
	traffic    traffic.Combiner
}

func newReporter(service *Service, shard model.Shard, buildSlots *semaphore.Weighted) *reporter {
	return &reporter{Service: service, shard: shard, buildSlots: buildSlots, traffic: traffic.Combiner{Shard: shard}}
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
	if err := r.beginTraffic(ctx); err != nil {
		return err
	}
	if err := r.buildSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	report, late := r.buildReport(plan)
	r.buildSlots.Release(1)
	var err error
	// The listing has no timeout, which would discard its progress. Its reads retry by themselves.
	report.Late, err = r.listLateCounts(ctx, late, plan.timeRange.From)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	result, err := r.config.Registry.SubmitReport(ctx, r.shard, report)
	if err == nil && result.Traffic != nil {
		err = r.traffic.SetNumbers(result.Traffic)
	}
	if err != nil || result.Traffic != nil && result.Traffic.IsStale {
		return err
	}
	return r.recordCursors(plan, report, result.Cursors)
}

// beginTraffic starts the traffic of a report, and asks the shard for the numbers that it can already give.
func (r *reporter) beginTraffic(ctx context.Context) error {
	r.mutex.Lock()
	series := r.series
	r.mutex.Unlock()
	r.traffic.BeginReport(series)
	for query := r.traffic.BuildQuery(series); query != nil; query = r.traffic.BuildQuery(series) {
		reply, err := r.config.Registry.QueryTraffic(ctx, r.shard, query)
		if err == nil {
			err = r.traffic.SetNumbers(reply)
		}
		if err != nil || !reply.IsStale {
			return err
		}
	}
	return nil
}

// recordCursors takes the shard's reply to report, which was built for plan.
func (r *reporter) recordCursors(plan reportPlan, report *model.Report, cursors []model.Time) error {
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

// buildReport combines the outputs of a prefix of plan.partitions. It returns the late counts apart, without names.
func (r *reporter) buildReport(plan reportPlan) (*model.Report, map[summary.ServiceHash]*lateService) {
	report := &model.Report{Range: plan.timeRange}
	claims := claimSets.Get().(*claimSet)
	defer claimSets.Put(claims)
	late := map[summary.ServiceHash]*lateService{}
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
		// Each batch was written seconds ago. These two loops let the cache misses of all overlap.
		for _, batch := range output.batches {
			decisions := batch.getDecisions(r.shard)
			prefetch.LoadBytes(decisions, min(len(decisions)*int(unsafe.Sizeof(decision{})), slicePrefetchSize))
		}
		r.traffic.AddSamples(output.traffic)
		for _, batch := range output.batches {
			claims.addDecisions(batch.getDecisions(r.shard))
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
	report.Claims, report.Traffic = claims.takeClaims(), r.traffic.BuildReport(r.config.Gate.YieldToRequests)
	return report, late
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

package node

import (
	"context"
	"errors"
	"time"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/ingest"
	"flowdedup/internal/ingest/admission"
	"flowdedup/internal/platform/notify"
)

// maxRequestDiskPercent is the disk usage at which a node refuses requests.
const maxRequestDiskPercent = 80

// adjustBackgroundShare passes each state's lag to the Gate, until ctx ends.
func (p *pipeline) adjustBackgroundShare(ctx context.Context) error {
	for {
		state, changed := p.node.metadata.WatchState()
		p.node.Gate.SetExcessLag(state.GetExcessLag(), p.admission.IsHeavilyOverloaded())
		if err := notify.Wait(ctx, changed); err != nil {
			return err
		}
	}
}

// checkAdmission returns the reason for which the cluster or this node refuses every request, if any.
func (p *pipeline) checkAdmission() error {
	if state := p.node.metadata.GetState(); state.Refusal != "" {
		return errors.New(state.Refusal)
	}
	return p.disk.checkRequestSpace()
}

// admitRequest returns the reason for which one request is refused, if any.
func (p *pipeline) admitRequest(clientAddress string) error {
	if err := p.checkAdmission(); err != nil {
		return err
	}
	return p.admission.AdmitRequest(p.ranker.RankRequest(clientAddress, p.node.metadata.GetTime()))
}

// getReadPause is positive while the next requests of a refused connection are very likely to be refused too.
func (p *pipeline) getReadPause() time.Duration {
	if p.admission.IsHeavilyOverloaded() && p.ranker.HasTurns() {
		return ingest.RetryDelay
	}
	return 0
}

func (p *pipeline) getLoad() admission.Load {
	load := p.receiver.GetLoad()
	load.QueueDelay, load.SchedulerDelay = p.streams.GetQueueDelay(), p.node.Gate.GetSchedulerDelay()
	if p.streams.IsQueueFull() {
		load.MemoryUsage = 1
	}
	return load
}

// getUsageReport returns metadata.NodeStatus.Usage.
func (p *pipeline) getUsageReport(streamBytes, assemblyBytes int64) *quota.Report {
	report, diskLimit := p.usage.GetReport(), p.disk.latest.Load().getLimit()
	freeBytes := max(diskLimit*maxRequestDiskPercent/100-p.disk.latest.Load().usedBytes, 1)
	// If small logs lack space, something else has filled the disk.
	if streamBytes > p.node.DiskBudget/100 {
		report.LogFill = float64(streamBytes) / float64(streamBytes+freeBytes)
	}
	report.MemoryFill = float64(assemblyBytes) / float64(p.node.MemoryBudget/assemblyMemoryDivisor)
	report.StoreCapacity = float64(min(p.node.DiskBudget/storeDiskDivisor, diskLimit))
	report.CoreCount = p.node.Gate.GetCoreCount()
	return &report
}

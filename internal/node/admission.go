package node

import (
	"context"
	"errors"

	"flowdedup/internal/assembly"
	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/ingest/admission"
	"flowdedup/internal/platform/notify"
)

// checkAdmission returns the reason for which the cluster or this node refuses every request, if any.
func (p *pipeline) checkAdmission() error {
	if state := p.node.metadata.GetState(); state.Refusal != "" {
		return errors.New(state.Refusal)
	}
	return p.disk.checkRequestSpace()
}

// adjustBackgroundShare raises the share only in an overload, because a failover's lag must not delay requests.
func (p *pipeline) adjustBackgroundShare(ctx context.Context) error {
	for {
		state, changed := p.node.metadata.WatchState()
		switch {
		case state.Refusal != "":
			p.node.Gate.SetUrgency(1)
		case p.receiver.IsOverloaded():
			p.node.Gate.SetUrgency(state.GetUrgency())
		default:
			p.node.Gate.SetUrgency(0)
		}
		if err := notify.Wait(ctx, changed); err != nil {
			return err
		}
	}
}

func (p *pipeline) getLoad() admission.Load {
	return admission.Load{
		Delay: p.streams.GetQueueDelay(), IsMemoryFull: p.streams.IsQueueFull(),
		MaxSpanRate: p.node.metadata.GetState().MaxSpanRate, Refusal: p.checkAdmission(),
	}
}

// getUsageReport returns state.NodeStatus.Usage. logBytes includes the checkpoints.
func (p *pipeline) getUsageReport(logBytes int64, assembler assembly.Status) *quota.Report {
	report, disk := p.usage.GetReport(p.registry.GetWrittenBytes()), p.disk.latest.Load()
	fills := disk.getFills()
	// If small logs lack space, something else has filled the disk.
	if logBytes > p.node.DiskBudget/100 {
		report.LogFill = disk.getLogFill(logBytes)
	}
	report.MemoryFill = float64(assembler.MemoryBytes) / float64(assembler.MemoryLimit)
	report.StoreCapacity, report.StoreFill, report.DiskFill = fills.StoreCapacity, fills.StoreFill, fills.DiskFill
	report.AreLinksBehind = p.materializer.AreLinksBehind()
	report.CoreCount = p.node.Gate.GetCoreCount()
	return &report
}

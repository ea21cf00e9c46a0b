package control

import (
	"fmt"
	"maps"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// ServiceLimitChange is an operator's choice for one service.
type ServiceLimitChange struct {
	Service string
	// Mode quota.Automatic deletes the service's limit.
	Mode           quota.Mode
	SpansPerSecond float64
}

func setServiceLimit(state *state.State, change *ServiceLimitChange) error {
	name, manualCount := quota.NormalizeName(change.Service), 0
	for other, limit := range state.ServiceLimits {
		if other != name && limit.Mode != quota.Automatic {
			manualCount++
		}
	}
	switch {
	case change.Mode == quota.Automatic:
		delete(state.ServiceLimits, name)
	case manualCount >= quota.MaxLimitCount:
		return fmt.Errorf("operators have set the limits of %d services, which is the maximum", manualCount)
	case change.Mode == quota.Fixed && change.SpansPerSecond == 0:
		state.ServiceLimits[name] = &quota.Limit{Mode: quota.Fixed, Since: state.Time}
	default:
		state.ServiceLimits[name] = &quota.Limit{
			Mode: change.Mode, Since: state.Time, SpansPerSecond: change.SpansPerSecond, AdmittedShare: 1,
		}
	}
	return nil
}

// addDeliveries counts each report of node once, however many heartbeats have it.
func (c *Controller) addDeliveries(node *observedNode, report *quota.Report) {
	if report == nil || report.EndTime <= node.usageEnd {
		return
	}
	if report.EndTime > c.previousLeaderEnd { // Otherwise that leader has counted the report.
		for name, delivery := range report.Deliveries {
			c.deliveries.Add(name, delivery)
		}
	}
	node.usageEnd = report.EndTime
}

func (c *Controller) updateServiceLimits(current *state.State) {
	report := &quota.Report{Services: map[string]*quota.Usage{}}
	for _, member := range current.ListMembers() {
		node := c.nodes[member.Process.Node]
		if node == nil || node.status.Usage == nil {
			if !member.IsDown && !c.hasUsage {
				return // A new leader would take the missing capacity for a shortage.
			}
		} else if !member.IsDown {
			report.Add(node.status.Usage)
		}
	}
	c.hasUsage, report.Deliveries, c.deliveries = true, c.deliveries, nil
	previous := maps.Clone(current.ServiceLimits)
	input := quota.Input{
		Time: current.Time, Settings: current.Settings, Retention: current.Limits.Retention, Cursor: current.Cursor,
		IsStoringBehind: current.IsBehind() && current.IsLagInStoring(), Snapshot: current.ServiceHistory, Report: report,
		CompleteCursor: current.CompleteCursor, OwedBytes: current.OwedBytes,
	}
	current.ServiceHistory = c.quotas.UpdateLimits(input, current.ServiceLimits)
	if current.AllowsFormat(model.FormatVersion7) {
		current.OwedBytes = c.quotas.GetOwedBytes(input)
	}
	for name, limit := range state.DiffMaps(previous, current.ServiceLimits) {
		if limit.IsActive() != previous[name].IsActive() {
			c.logger.Warn("a service's limit changed", "service", name, "is_limited", limit.IsActive(),
				"reason", limit.GetReason())
		}
	}
}

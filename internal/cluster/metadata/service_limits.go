package metadata

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"flowdedup/internal/cluster/quota"
)

// ServiceLimitChange is an operator's choice for one service.
type ServiceLimitChange struct {
	Service string
	// Mode quota.Automatic deletes the service's limit.
	Mode           quota.Mode
	SpansPerSecond float64
}

// SetServiceLimit replaces the limit of a service.
func (s *Service) SetServiceLimit(ctx context.Context, change ServiceLimitChange) error {
	_, err := s.executeOperation(ctx, operation{SetServiceLimit: &change})
	return err
}

func (s *State) setServiceLimit(change *ServiceLimitChange) error {
	name, manualCount := quota.NormalizeName(change.Service), 0
	for other, limit := range s.ServiceLimits {
		if other != name && limit.Mode != quota.Automatic {
			manualCount++
		}
	}
	switch {
	case change.Mode == quota.Automatic:
		delete(s.ServiceLimits, name)
	case manualCount >= quota.MaxLimitCount:
		return fmt.Errorf("operators have set the limits of %d services, which is the maximum", manualCount)
	case change.Mode == quota.Fixed && change.SpansPerSecond == 0:
		s.ServiceLimits[name] = &quota.Limit{Mode: quota.Fixed, Since: s.Time}
	default:
		s.ServiceLimits[name] = &quota.Limit{
			Mode: change.Mode, Since: s.Time, SpansPerSecond: change.SpansPerSecond, AdmittedShare: 1,
		}
	}
	return nil
}

// ListLimitedServices returns the names of the services whose limits reject spans, in ascending order.
func (s *State) ListLimitedServices() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.ServiceLimits)), func(name string) bool {
		return !s.ServiceLimits[name].IsActive()
	})
}

// addDeliveries counts each report of node once, however many heartbeats have it.
func (c *controller) addDeliveries(node *observedNode, report *quota.Report) {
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

func (c *controller) updateServiceLimits(state *State) {
	report := &quota.Report{Services: map[string]*quota.Usage{}}
	for _, member := range state.listMembers() {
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
	previous := maps.Clone(state.ServiceLimits)
	state.ServiceHistory = c.quotas.UpdateLimits(quota.Input{
		Time: state.Time, Settings: state.Settings, Retention: state.Limits.Retention, Cursor: state.Cursor,
		IsStoringBehind: state.IsBehind() && state.isLagInStoring(), Snapshot: state.ServiceHistory, Report: report,
	}, state.ServiceLimits)
	for name, limit := range diffMaps(previous, state.ServiceLimits) {
		if limit.IsActive() != previous[name].IsActive() {
			c.logger.Warn("a service's limit changed", "service", name, "is_limited", limit.IsActive(),
				"reason", limit.GetReason())
		}
	}
}

package metadata

import (
	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/metric"
)

func (s *Service) registerMetrics() {
	factory := metric.NewFactory(s.config.Metrics, "flowdedup_")
	addGauge := func(name, help string, getValue func(*state.State) float64) {
		factory.AddGauge(name, help, func() float64 { return getValue(s.GetState()) })
	}
	addGauge("cluster_members", "Members of the cluster.",
		func(state *state.State) float64 { return float64(len(state.Members)) })
	addGauge("cluster_members_down", "Members that send no heartbeats or report a failed disk.",
		func(state *state.State) (count float64) {
			for _, member := range state.Members {
				count += metric.ConvertBool(member.IsDown)
			}
			return count
		})
	addGauge("cluster_degraded_streams", "Streams that lack a copy on a live node.",
		func(state *state.State) float64 { return float64(control.CountDegradedStreams(state)) })
	addGauge("cluster_lost_ranges", "Ranges of arrival time in which acknowledged spans may be lost.",
		func(state *state.State) float64 { return float64(len(state.ListLostRanges())) })
	addGauge("cluster_lost_seconds", "Total length of the ranges in which acknowledged spans may be lost.",
		func(state *state.State) (seconds float64) {
			for _, loss := range state.ListLostRanges() {
				seconds += loss.To.Sub(loss.From).Seconds()
			}
			return seconds
		})
	addGauge("cluster_refusing", "1 while the whole cluster refuses requests.",
		func(state *state.State) float64 { return metric.ConvertBool(state.Refusal != "") })
	addGauge("cluster_max_span_rate", "Spans per second that each node may accept while decisions lag, or 0.",
		func(state *state.State) float64 { return state.MaxSpanRate })
	addGauge("cluster_owed_bytes", "Estimated size of one replica of the records that the acknowledged spans will add.",
		func(state *state.State) float64 { return float64(state.OwedBytes) })
	addGauge("cluster_limited_services", "Services whose spans are rejected by their limits.",
		func(state *state.State) float64 { return float64(len(state.ListLimitedServices())) })
	factory.AddGaugeVector("service_limited", "1 for each service whose spans are rejected by its limit.",
		[]string{"service", "mode", "reason"}, func(emit func(float64, ...string)) {
			state := s.GetState()
			for _, name := range state.ListLimitedServices() {
				emit(1, name, string(state.ServiceLimits[name].Mode), state.ServiceLimits[name].GetReason())
			}
		})
	addGauge("cluster_assembly_lag_seconds", "Time since the close of the oldest unreported window.",
		func(state *state.State) float64 { return state.GetLag(state.Reported).Seconds() })
	addGauge("cluster_decision_lag_seconds", "Time since the close of the oldest window that is not fully decided.",
		s.getDecisionLagSeconds)
	addGauge("cluster_release_lag_seconds", "Time since the close of the oldest window that still retains its streams.",
		func(state *state.State) float64 { return state.GetLag(state.Cursor).Seconds() })
	addGauge("cluster_checkpoint_lag_seconds", "Time since the close of the oldest window that a takeover would replay.",
		func(state *state.State) float64 {
			if state.Settings.EpochLength == 0 { // The node has not joined yet.
				return 0
			}
			return state.GetLag(max(state.CheckpointTime, state.Settings.GetEpochStart(state.GetIndexWatermark()))).Seconds()
		})
	addGauge("metadata_is_leader", "1 while this node leads the metadata group.",
		func(*state.State) float64 { return metric.ConvertBool(s.leader.Load() != nil) })
	addGauge("metadata_has_leader", "1 while the metadata leader answers this node's heartbeats.",
		func(*state.State) float64 { return metric.ConvertBool(s.hasLeaderContact()) })
	addGauge("clock_skew_seconds", "This node's wall clock minus cluster time.",
		func(*state.State) float64 { return s.getClockSkew().Seconds() })
}

// getDecisionLagSeconds keeps growing without a leader, while State.Time stands still.
func (s *Service) getDecisionLagSeconds(state *state.State) float64 {
	lag := state.GetLag(state.CompleteCursor)
	if state.Version > 0 && !s.hasLeaderContact() {
		lag += max(s.GetTime().Sub(state.Time), 0)
	}
	return lag.Seconds()
}

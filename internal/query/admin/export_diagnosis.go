package admin

import (
	"fmt"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
)

const (
	// maxExportLag is far above the time for which the export waits for a trace's other groups.
	maxExportLag = 5 * time.Minute
	// A skip in the export is a problem for exportSkipProblemTime, and then a notice for the length of the retention.
	exportSkipProblemTime = time.Hour
)

// diagnoseExport adds the problems of the export to an otherwise complete status.
func diagnoseExport(status *api.Status, cluster *state.ClusterStatus, current *state.State) {
	var unconfigured []model.NodeID
	var lag time.Duration
	var skips state.ExportSkips
	isExporting, problemCount := false, len(status.Problems)
	for _, node := range cluster.Nodes {
		switch export := node.Status.Export; {
		case export == nil || node.Member.IsDown:
		case export.IsEnabled:
			isExporting, lag = true, max(lag, export.Lag)
			skips.Add(export.Skips)
		default:
			unconfigured = append(unconfigured, node.Member.Process.Node)
		}
	}
	if isExporting && len(unconfigured) > 0 {
		addProblem(status, "Restart them with the --export-endpoint of the other nodes. The export then catches up.",
			"Nodes %q have no export endpoint, so the traces of the shards that they lead are not exported.", unconfigured)
	}
	if lag > maxExportLag {
		addProblem(status, "Repair the backend before retention removes those traces. The nodes' logs have its answers.",
			"The export is %s behind.", lag.Round(time.Second))
	}
	switch age := cluster.Time.Sub(skips.LastSkippedAt); {
	case skips.LastSkippedAt == 0:
	case age < exportSkipProblemTime:
		status.Problems = append(status.Problems, describeExportSkips(skips))
	case age < current.Limits.Retention:
		status.Notices = append(status.Notices, describeExportSkips(skips))
	}
	if len(status.Problems) > problemCount && status.Health == api.HealthOK {
		status.Health, status.IsOnlyExportDegraded = api.HealthDegraded, true
		status.Summary += " Some stored traces have not reached the export backend."
	}
}

func describeExportSkips(skips state.ExportSkips) api.Problem {
	return api.Problem{
		Description: fmt.Sprintf("The export has skipped data, last at %s. Traces that the backend kept rejecting: %d. "+
			"Spans that it rejected through partial success: %d. Memberships of traces that expired first: %d.",
			api.FormatTime(skips.LastSkippedAt.UTC()), skips.RejectedTraces, skips.RejectedSpans,
			skips.ExpiredMemberships),
		Remedy: "The nodes' logs name each rejected trace. Repair the backend, and send it what is still retained with " +
			"`flowdedup dump` and `flowdedup send`.",
	}
}

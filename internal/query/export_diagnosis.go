package query

import (
	"time"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
)

// maxExportLag is far above the time for which the export waits for a trace's other groups.
const maxExportLag = 5 * time.Minute

// diagnoseExport adds the problems of the export to an otherwise complete status.
func diagnoseExport(status *api.Status, cluster *metadata.ClusterStatus) {
	var unconfigured []model.NodeID
	var lag time.Duration
	isExporting, problemCount := false, len(status.Problems)
	for _, node := range cluster.Nodes {
		switch export := node.Status.Export; {
		case export == nil || node.Member.IsDown:
		case export.IsEnabled:
			isExporting, lag = true, max(lag, export.Lag)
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
	if len(status.Problems) > problemCount && status.Health == api.HealthOK {
		status.Health, status.IsOnlyExportDegraded = api.HealthDegraded, true
		status.Summary += " Some stored traces have not reached the export backend."
	}
}

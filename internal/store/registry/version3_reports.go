package registry

import (
	"slices"

	"flowdedup/internal/platform/model"
)

// convertReportToVersion3 returns a copy of report whose lateness histograms are coarse. The durations of its claims
// already are, because they come from indexes of version 3.
func convertReportToVersion3(report *model.Report) *model.Report {
	converted := *report
	converted.Late = slices.Clone(report.Late)
	for index := range converted.Late {
		converted.Late[index].Lateness = report.Late[index].Lateness.ConvertToCoarse()
	}
	return &converted
}

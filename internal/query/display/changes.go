package display

import (
	"fmt"

	"flowdedup/internal/query/api"
)

// maxPrintedCauses limits the table of causes.
const maxPrintedCauses = 20

func (p *Printer) printCauses(changes *api.Changes) {
	if len(changes.Causes) == 0 {
		return
	}
	groupedCount := 0
	for _, cause := range changes.Causes {
		groupedCount += cause.FlowCount
	}
	p.PrintRow()
	p.Printf("Causes of %d of the %d new flows: %d", groupedCount, changes.NewCount, len(changes.Causes))
	p.PrintRow("FLOWS", "TRACES", "EXAMPLE", "CAUSE")
	for _, cause := range changes.Causes[:min(len(changes.Causes), maxPrintedCauses)] {
		p.PrintRow(cause.FlowCount, cause.TraceCount, cause.Fingerprints[0], cause.Description)
	}
	if len(changes.Causes) > maxPrintedCauses {
		p.Printf("--json lists the other causes.")
	}
}

func (p *Printer) printShiftedFlows(changes *api.Changes) {
	p.PrintRow()
	p.Printf("Flows whose durations have shifted: %d", changes.ShiftedCount)
	if changes.ShiftedCount > 0 {
		p.PrintRow("FINGERPRINT", "PERCENTILE", "RATIO", "P50 BEFORE", "P50", "P99 BEFORE", "P99", "SERVICE", "OPERATION")
	}
	for _, flow := range changes.Shifted {
		p.PrintRow(flow.Fingerprint, flow.Percentile, fmt.Sprintf("~%.2f", flow.Ratio),
			formatBounds(flow.BaselineDuration.P50BoundsSeconds), formatBounds(flow.Duration.P50BoundsSeconds),
			formatBounds(flow.BaselineDuration.P99BoundsSeconds), formatBounds(flow.Duration.P99BoundsSeconds),
			shortenText(flow.RootService), shortenText(flow.RootName))
	}
}

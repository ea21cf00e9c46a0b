package assembly

import "flowdedup/internal/otlp/summary"

// reconcileFormats lets the loaded trace recognize copies whose runs have different format versions.
func (w *workspace) reconcileFormats(source *cohort, trace *groupedTrace) {
	lastPart := w.groupedRuns[trace.endRun-1].part
	if source.parts[0].source.rules.IsVersion5 && !source.parts[lastPart].source.rules.IsVersion5 {
		summary.TruncateDigests(w.spans)
	}
}

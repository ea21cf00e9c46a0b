package display

import (
	"fmt"

	"flowdedup/internal/query/api"
)

// PrintErasurePreview prints the stored traces that an erasure selects.
func (p *Printer) PrintErasurePreview(preview *api.ErasurePreview) {
	if len(preview.Traces) > 0 {
		p.PrintSearchResult(&api.SearchResult{Traces: preview.Traces})
		p.PrintRow()
	}
	p.Printf("%s", DescribeErasurePreview(preview))
	p.printRemainders(preview.NotErased)
}

// DescribeErasurePreview returns a sentence about what the erasure deletes.
func DescribeErasurePreview(preview *api.ErasurePreview) string {
	count := fmt.Sprint(len(preview.Traces))
	if preview.HasMore {
		count = "over " + count
	}
	return "The erasure permanently removes the attributes, events and status messages of the matching traces, " +
		"also of recent and archived repeats. Stored matches: " + count + "."
}

// PrintErasures prints the progress of each erasure.
func (p *Printer) PrintErasures(list *api.ErasureList) {
	if len(list.Erasures) == 0 {
		p.Printf("There is no erasure.")
		return
	}
	p.PrintRow("ERASURE", "TIME", "STATE", "TRACES")
	var waitingFor []string
	for _, erasure := range list.Erasures {
		state, selection := "complete", erasure.Where
		if !erasure.IsComplete {
			state = "running"
		}
		if len(erasure.TraceIDs) == 1 {
			selection = erasure.TraceIDs[0].String()
		} else if len(erasure.TraceIDs) > 1 {
			selection = fmt.Sprint(len(erasure.TraceIDs), " IDs")
		}
		p.PrintRow(erasure.ID, api.FormatTime(erasure.Time), state, selection)
		// A later erasure waits for at least as much.
		waitingFor = erasure.WaitingFor
	}
	p.printList("Waiting for:", waitingFor)
	p.printRemainders(list.NotErased)
}

func (p *Printer) printRemainders(remainders []string) { p.printList("Not erased:", remainders) }

func (p *Printer) printList(heading string, items []string) {
	if len(items) > 0 {
		p.PrintRow()
		p.Printf("%s", heading)
	}
	for _, item := range items {
		p.Printf("  %s", item)
	}
}

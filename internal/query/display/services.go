package display

import (
	"fmt"

	"flowdedup/internal/query/api"
)

// PrintServices prints a table of services, and the reason and the remedy of each active limit.
func (p *Printer) PrintServices(list *api.ServiceList) {
	var problems []api.Problem
	p.Printf("Estimates since %s", api.FormatTime(list.From))
	if len(list.MissingNodes) > 0 {
		p.Printf("The counts lack the traffic of nodes that did not answer: %v", list.MissingNodes)
	}
	p.PrintRow()
	p.PrintRow("SERVICE", "SPANS ACCEPTED", "SPANS REFUSED", "RECORDS STORED", "LIMIT")
	for _, service := range list.Services {
		limit := service.Mode
		if service.SpansPerSecond != nil {
			limit = fmt.Sprintf("%.0f spans/s", *service.SpansPerSecond)
		}
		if service.Limited != "" {
			limit += ", limited"
			problems = append(problems, api.Problem{
				Description: fmt.Sprintf("Service %q is limited: %s.", service.Name, service.Limited), Remedy: service.Remedy,
			})
		}
		p.PrintRow(service.Name, service.SpansAccepted, service.SpansRefused, service.RecordsStored, limit)
	}
	p.PrintProblems(problems)
}

package main

import (
	"context"

	"flowdedup/internal/query/display"
)

type lateCommand struct {
	apiFlags
	rangeFlags
	Service string `help:"Only this service."`
}

func (c *lateCommand) Run(ctx context.Context) error {
	parameters := c.getParameters()
	setParameter(parameters, "service", c.Service)
	setParameter(parameters, "summary", !c.JSON)
	report, err := c.newClient().GetLateReport(ctx, parameters)
	if err != nil {
		return err
	}
	return printResult(&c.apiFlags, report, (*display.Printer).PrintLateReport)
}

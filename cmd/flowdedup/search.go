package main

import (
	"context"

	"flowdedup/internal/query/display"
)

type searchCommand struct {
	apiFlags
	rangeFlags
	Filter string `arg:"" help:"A span filter, such as '{ span.payment.id = \"p_7\" }'."`
	Limit  uint   `default:"20" help:"Number of traces."`
	After  string `placeholder:"NEXT" help:"Continue after the page that printed this value."`
}

func (c *searchCommand) Run(ctx context.Context) error {
	parameters := c.getParameters()
	setParameter(parameters, "q", c.Filter)
	setParameter(parameters, "limit", c.Limit)
	setParameter(parameters, "after", c.After)
	result, err := c.newClient().SearchTraces(ctx, parameters)
	if err != nil {
		return err
	}
	return printResult(&c.apiFlags, result, (*display.Printer).PrintSearchResult)
}

package main

import (
	"context"
	"time"

	"flowdedup/internal/query/display"
)

type changesCommand struct {
	apiFlags
	rangeFlags
	BaselineFrom time.Time `placeholder:"TIME" help:"Start of the range to compare with. Default: the oldest bucket."`
	BaselineTo   time.Time `placeholder:"TIME" help:"End of the range to compare with. Default: --from."`
	Service      string    `help:"Only flows with a span of this service."`
	Offset       uint      `help:"Number of flows to skip in each list."`
	Limit        uint      `default:"50" help:"Number of flows in each list."`
}

func (c *changesCommand) Run(ctx context.Context) error {
	parameters := c.getParameters()
	setTimeParameter(parameters, "baseline_from", c.BaselineFrom)
	setTimeParameter(parameters, "baseline_to", c.BaselineTo)
	setParameter(parameters, "service", c.Service)
	setParameter(parameters, "offset", c.Offset)
	setParameter(parameters, "limit", c.Limit)
	changes, err := c.newClient().GetChanges(ctx, parameters)
	if err != nil {
		return err
	}
	return printResult(&c.apiFlags, changes, (*display.Printer).PrintChanges)
}

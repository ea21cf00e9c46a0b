package main

import (
	"context"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/display"
)

type servicesCommand struct {
	List    servicesListCommand    `cmd:"" default:"withargs" help:"List the limited and the most active services."`
	Limit   servicesLimitCommand   `cmd:"" help:"Limit a service to a fixed rate."`
	Unlimit servicesUnlimitCommand `cmd:"" help:"Lift a service's limit, and exempt it from automatic ones."`
	Reset   servicesResetCommand   `cmd:"" help:"Lift a service's limit, and allow automatic ones."`
}

type servicesListCommand struct{ apiFlags }

func (c *servicesListCommand) Run(ctx context.Context) error {
	list, err := c.newClient().ListServices(ctx)
	if err != nil {
		return err
	}
	return printResult(&c.apiFlags, list, (*display.Printer).PrintServices)
}

// serviceArguments are the arguments of the commands that change a limit.
type serviceArguments struct {
	apiFlags
	Service string `arg:"" help:"The service.name."`
}

func (a *serviceArguments) setLimit(ctx context.Context, mode quota.Mode, spansPerSecond *float64) error {
	limit := api.ServiceLimit{Service: a.Service, Mode: string(mode), SpansPerSecond: spansPerSecond}
	if err := a.newClient().SetServiceLimit(ctx, limit); err != nil {
		return err
	}
	return printResult(&a.apiFlags, limit, func(printer *display.Printer, limit api.ServiceLimit) {
		printer.Printf("The limit of service %q is now %s.", limit.Service, limit.Mode)
	})
}

type servicesLimitCommand struct {
	serviceArguments
	SpansPerSecond float64 `required:"" placeholder:"N" help:"Cluster-wide rate. 0 rejects all of its spans."`
}

func (c *servicesLimitCommand) Run(ctx context.Context) error {
	return c.setLimit(ctx, quota.Fixed, &c.SpansPerSecond)
}

type servicesUnlimitCommand struct{ serviceArguments }

func (c *servicesUnlimitCommand) Run(ctx context.Context) error {
	return c.setLimit(ctx, quota.Unlimited, nil)
}

type servicesResetCommand struct{ serviceArguments }

func (c *servicesResetCommand) Run(ctx context.Context) error {
	return c.setLimit(ctx, quota.Automatic, nil)
}

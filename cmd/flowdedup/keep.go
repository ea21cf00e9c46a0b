package main

import (
	"context"
	"net/url"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/display"
)

type pinCommand struct {
	apiFlags
	TraceID     model.TraceID `arg:"" help:"The trace ID, as 32 hex digits or as a traceparent."`
	WindowStart time.Time     `placeholder:"TIME" help:"The window of a trace ID that has several."`
}

func (c *pinCommand) Run(ctx context.Context) error {
	parameters := url.Values{}
	setTimeParameter(parameters, "window_start", c.WindowStart)
	pin, err := c.newClient().PinTrace(ctx, c.TraceID, parameters)
	if err != nil {
		return err
	}
	return printResult(&c.apiFlags, pin, (*display.Printer).PrintPin)
}

type keepCommand struct {
	List   keepListCommand   `cmd:"" default:"withargs" help:"List the rules and count their matches."`
	Add    keepAddCommand    `cmd:"" help:"Keep the traces with a span that matches a filter."`
	Remove keepRemoveCommand `cmd:"" help:"Remove a rule. Its traces stay."`
	Traces keepTracesCommand `cmd:"" help:"List the traces of a rule, or the pinned ones."`
}

type keepListCommand struct{ apiFlags }

func (c *keepListCommand) Run(ctx context.Context) error {
	list, err := c.newClient().ListKeepRules(ctx)
	if err != nil {
		return err
	}
	return printResult(&c.apiFlags, list, (*display.Printer).PrintKeepRules)
}

type keepAddCommand struct {
	apiFlags
	Name         string        `arg:"" help:"The rule's name."`
	Where        string        `required:"" placeholder:"FILTER" help:"A span filter, such as '{ status = error }'."`
	For          *api.Duration `placeholder:"DURATION" help:"End the rule after this time, such as 2h."`
	MaxPerSecond *int          `placeholder:"N" help:"Cluster-wide limit on its kept traces. Default: 100."`
}

func (c *keepAddCommand) Run(ctx context.Context) error {
	request := api.KeepRuleRequest{Name: c.Name, Where: c.Where, For: c.For, MaxPerSecond: c.MaxPerSecond}
	rule, err := c.newClient().AddKeepRule(ctx, request)
	if err != nil {
		return err
	}
	return printResult(&c.apiFlags, rule, func(printer *display.Printer, rule *api.KeepRule) {
		printer.Printf("Rule %s applies to the spans that arrive from %s on.", rule.Name, api.FormatTime(rule.EffectiveAt))
	})
}

type keepRemoveCommand struct {
	apiFlags
	Name string `arg:"" help:"The rule's name."`
}

func (c *keepRemoveCommand) Run(ctx context.Context) error {
	rule, err := c.newClient().RemoveKeepRule(ctx, c.Name)
	if err != nil {
		return err
	}
	return printResult(&c.apiFlags, rule, func(printer *display.Printer, rule *api.KeepRule) {
		printer.Printf("Rule %s applies to no span that arrives from %s on.", rule.Name, api.FormatTime(rule.EndsAt))
	})
}

type keepTracesCommand struct {
	apiFlags
	rangeFlags
	Name  string `arg:"" optional:"" help:"The rule's name. Without it, the pinned traces are listed."`
	Limit int    `default:"100" help:"The most traces to list."`
	After string `placeholder:"NEXT" help:"Continue an earlier list."`
}

func (c *keepTracesCommand) Run(ctx context.Context) error {
	parameters := c.getParameters()
	setParameter(parameters, "rule", c.Name)
	setParameter(parameters, "limit", c.Limit)
	setParameter(parameters, "after", c.After)
	list, err := c.newClient().ListKeptTraces(ctx, parameters)
	if err != nil {
		return err
	}
	return printResult(&c.apiFlags, list, (*display.Printer).PrintKeptTraces)
}

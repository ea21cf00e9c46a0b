package main

import (
	"context"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/display"
)

type explainCommand struct {
	apiFlags
	TraceID model.TraceID `arg:"" help:"The trace ID, as 32 hex digits or as a traceparent."`
}

func (c *explainCommand) Run(ctx context.Context) error {
	explanation, err := c.newClient().ExplainTrace(ctx, c.TraceID)
	if err != nil {
		return err
	}
	return printResult(&c.apiFlags, explanation, (*display.Printer).PrintExplanation)
}

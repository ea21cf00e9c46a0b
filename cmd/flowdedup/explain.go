package main

import (
	"context"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/display"
)

type explainCommand struct {
	apiFlags
	TraceID model.TraceID `arg:"" help:"The trace ID, as 32 hex digits or as a traceparent."`
	Time    time.Time     `placeholder:"TIME" help:"About when the trace ran. It speeds up a search of the archive."`
}

func (c *explainCommand) Run(ctx context.Context) error {
	explanation, err := c.newClient().ExplainTraceAt(ctx, c.TraceID, c.Time)
	if err != nil {
		return err
	}
	return printResult(&c.apiFlags, explanation, (*display.Printer).PrintExplanation)
}

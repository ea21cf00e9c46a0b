package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/display"
)

type traceCommand struct {
	apiFlags
	TraceID     model.TraceID `arg:"" help:"The trace ID, as 32 hex digits."`
	WindowStart time.Time     `placeholder:"TIME" help:"The window of a trace ID that was stored more than once."`
}

func (c *traceCommand) Run(ctx context.Context) error {
	parameters := url.Values{}
	setTimeParameter(parameters, "window_start", c.WindowStart)
	data, err := c.newClient().GetTrace(ctx, c.TraceID, parameters)
	if err != nil {
		return err
	}
	printer := display.NewPrinter(os.Stdout)
	if c.JSON {
		return errors.Join(printer.PrintJSON(json.RawMessage(data)), printer.Flush())
	}
	trace, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(data)
	if err != nil {
		return fmt.Errorf("decode trace %s: %s", c.TraceID, display.EscapeText(err.Error()))
	}
	printer.PrintTrace(trace)
	return printer.Flush()
}

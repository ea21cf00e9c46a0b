package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/display"
)

type eraseCommand struct {
	Traces eraseTracesCommand `cmd:"" default:"withargs" help:"The default: erase by --trace or --where."`
	Status eraseStatusCommand `cmd:"" help:"Say whether the erased spans have left every node's disk."`
}

type eraseTracesCommand struct {
	apiFlags
	Trace  []model.TraceID `xor:"selection" placeholder:"ID" help:"The trace IDs, separated by commas."`
	Where  string          `xor:"selection" placeholder:"FILTER" help:"Equalities, such as '{ span.user.id = \"u_7\" }'."`
	DryRun bool            `help:"List the stored matches, and change nothing."`
	Yes    bool            `help:"Erase without asking."`
}

func (c *eraseTracesCommand) Run(ctx context.Context) error {
	if len(c.Trace) == 0 && c.Where == "" {
		return errors.New("an erasure needs --trace or --where")
	}
	client, request := c.newClient(), api.ErasureRequest{TraceIDs: c.Trace, Where: c.Where}
	preview, err := client.PreviewErasure(ctx, request)
	var description string
	switch failure, isAnswer := errors.AsType[*api.Error](err); {
	case err == nil && c.DryRun:
		return printResult(&c.apiFlags, preview, (*display.Printer).PrintErasurePreview)
	case err == nil:
		description = display.DescribeErasurePreview(preview)
	case !c.DryRun && isAnswer && failure.StatusCode == http.StatusServiceUnavailable:
		// A shard without a leader must not keep the others from hiding a leak.
		description = fmt.Sprintf("The erasure is permanent. Its matches cannot be counted: %q", err)
	default:
		return err
	}
	if err := confirmDeletion(ctx, description, c.Yes); err != nil {
		return err
	}
	erasure, err := client.AddErasure(ctx, request)
	if err != nil {
		return err
	}
	return printResult(&c.apiFlags, erasure, func(printer *display.Printer, erasure *api.Erasure) {
		printer.Printf("Erasure %d applies to all reads. `flowdedup erase status` says when the disks are clean.", erasure.ID)
		if slices.Contains(erasure.WaitingFor, api.LateSearchObstacle) {
			printer.Printf("It still waits for %s.", api.LateSearchObstacle)
		}
	})
}

type eraseStatusCommand struct{ apiFlags }

func (c *eraseStatusCommand) Run(ctx context.Context) error {
	list, err := c.newClient().ListErasures(ctx)
	if err != nil {
		return err
	}
	return printResult(&c.apiFlags, list, (*display.Printer).PrintErasures)
}

package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/display"
)

type nodeCommand struct {
	List        nodeListCommand        `cmd:"" default:"withargs" help:"List the members."`
	Drain       nodeDrainCommand       `cmd:"" help:"Move all work and data off nodes."`
	Undrain     nodeUndrainCommand     `cmd:"" help:"Cancel a drain."`
	Remove      nodeRemoveCommand      `cmd:"" help:"Remove drained nodes from the cluster."`
	DeclareLost nodeDeclareLostCommand `cmd:"" help:"Continue without failed nodes and their data. Needs no quorum."`
}

type nodeListCommand struct{ apiFlags }

func (c *nodeListCommand) Run(ctx context.Context) error {
	status, err := c.newClient().GetStatus(ctx)
	if err != nil {
		return err
	}
	return printResult(&c.apiFlags, status.Nodes, (*display.Printer).PrintNodes)
}

// nodeArguments are the arguments of the commands that change members.
type nodeArguments struct {
	apiFlags
	Nodes []model.NodeID `arg:"" name:"node" help:"Node IDs."`
}

// printOutcome prints one line for each node: its ID and outcome.
func (a *nodeArguments) printOutcome(outcome string) error {
	return printResult(&a.apiFlags, api.NodeList{Nodes: a.Nodes}, func(printer *display.Printer, list api.NodeList) {
		for _, id := range list.Nodes {
			printer.Printf("%s %s", id, outcome)
		}
	})
}

func (a *nodeArguments) applyAction(ctx context.Context, action api.NodeAction, outcome string) error {
	if err := a.newClient().ChangeNodes(ctx, action, a.Nodes...); err != nil {
		return err
	}
	return a.printOutcome(outcome)
}

type nodeDrainCommand struct {
	nodeArguments
	Wait bool `default:"true" negatable:"" help:"Wait until the nodes are drained."`
}

func (c *nodeDrainCommand) Run(ctx context.Context) error {
	if !c.Wait {
		return c.applyAction(ctx, api.DrainNodes, "is draining; `flowdedup node list` shows the progress.")
	}
	client := c.newClient()
	if err := client.ChangeNodes(ctx, api.DrainNodes, c.Nodes...); err != nil {
		return err
	}
	isPending := func(member api.Node) bool {
		return member.State != api.NodeDrained && slices.Contains(c.Nodes, member.ID)
	}
	for {
		status, err := client.GetStatus(ctx)
		if err == nil {
			// Without a leader, the status may list no node at all.
			if status.Leader != "" && !slices.ContainsFunc(status.Nodes, isPending) {
				return c.printOutcome("is drained; `flowdedup node remove` removes it.")
			}
			err = host.Sleep(ctx, time.Second)
		}
		if err != nil {
			return fmt.Errorf("stopped waiting, but the drain continues: %w", err)
		}
	}
}

type nodeUndrainCommand struct{ nodeArguments }

func (c *nodeUndrainCommand) Run(ctx context.Context) error {
	return c.applyAction(ctx, api.UndrainNodes, "takes work again.")
}

type nodeRemoveCommand struct{ nodeArguments }

func (c *nodeRemoveCommand) Run(ctx context.Context) error {
	return c.applyAction(ctx, api.RemoveNodes, "is removed.")
}

type nodeDeclareLostCommand struct{ nodeArguments }

func (c *nodeDeclareLostCommand) Run(ctx context.Context) error {
	return c.applyAction(ctx, api.DeclareNodesLost,
		"is declared lost; `flowdedup buckets` marks the buckets that may have lost spans.")
}

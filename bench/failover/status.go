//go:build linux

package main

import (
	"context"
	"fmt"
	"time"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/query/api"
)

const statusInterval = 3 * time.Second

// printStatusChanges prints the decision lag and the problems whenever the latter change, until ctx ends.
func printStatusChanges(ctx context.Context, client *api.Client) {
	for previous := ""; host.Sleep(ctx, statusInterval) == nil; {
		status, err := client.GetStatus(ctx)
		if err != nil {
			continue
		}
		text := fmt.Sprintf("%s, catching up: %t", status.Health, status.IsCatchingUp)
		for _, problem := range status.Problems {
			text += "; " + problem.Description
		}
		if text != previous {
			fmt.Printf("status: lag %.0f s, %s\n", status.DecisionLagSeconds, text)
		}
		previous = text
	}
}

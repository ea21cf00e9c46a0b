//go:build linux

package main

import (
	"context"
	"fmt"
	"strings"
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
		parts := []string{fmt.Sprintf("%s, catching up: %t", status.Health, status.IsCatchingUp)}
		for _, problem := range status.Problems {
			parts = append(parts, problem.Description)
		}
		text := strings.Join(parts, "; ")
		if text != previous {
			fmt.Printf("status: lag %.0f s, %s\n", status.DecisionLagSeconds, text)
		}
		previous = text
	}
}

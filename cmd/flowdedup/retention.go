package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/term"

	"flowdedup/internal/query/api"
)

// describeDeletion says what setting retention would delete. It returns "" if the change can delete nothing.
func describeDeletion(ctx context.Context, client *api.Client, retention api.Duration) (string, error) {
	config, err := client.GetConfig(ctx)
	if err != nil {
		return "", err
	}
	current := max(config.Retention, config.EffectiveRetention)
	if retention >= current {
		return "", nil
	}
	buckets, err := client.ListBuckets(ctx)
	if err != nil {
		return "", err
	}
	horizon, recordCount := time.Now().Add(-time.Duration(retention)), uint64(0)
	buckets = slices.DeleteFunc(buckets, func(bucket api.Bucket) bool {
		return bucket.End.After(horizon) || bucket.FlowCount+bucket.IncompleteCount == 0
	})
	for _, bucket := range buckets {
		recordCount += bucket.FlowCount + bucket.IncompleteCount
	}
	if len(buckets) == 0 {
		return fmt.Sprintf("A retention of %v instead of %v deletes no record now, but all of them earlier.",
			retention, current), nil
	}
	// The bound is not exact, because the cluster's downtime ages no bucket.
	return fmt.Sprintf("A retention of %v permanently deletes the buckets from %s to %s. Records: up to %d.", retention,
		api.FormatTime(buckets[0].Start), api.FormatTime(buckets[len(buckets)-1].End), recordCount), nil
}

// confirmRetention shows what retention would delete, and has that confirmed.
func confirmRetention(ctx context.Context, client *api.Client, retention api.Duration, isConfirmed bool) error {
	description, err := describeDeletion(ctx, client, retention)
	if err != nil {
		// A shorter retention is the remedy for full disks, so it must not depend on reads.
		description = fmt.Sprintf("A retention of %v permanently deletes all older records. They cannot be counted: %q",
			retention, err)
	}
	if description == "" {
		return nil
	}
	return confirmDeletion(ctx, description, isConfirmed)
}

// confirmDeletion shows description. It fails unless isConfirmed, or the user agrees on a terminal.
func confirmDeletion(ctx context.Context, description string, isConfirmed bool) error {
	fmt.Fprintln(os.Stderr, description)
	if isConfirmed {
		return nil
	}
	if !term.IsTerminal(int(os.Stdin.Fd())) {
		return errors.New("nothing was changed: standard input is not a terminal, so pass --yes to confirm")
	}
	fmt.Fprint(os.Stderr, "Continue? [y/N] ")
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n') // The end of the input means no.
		answers <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-answers:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-ctx.Done():
	}
	return errors.New("nothing was changed")
}

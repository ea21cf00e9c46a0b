package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"flowdedup/internal/query/api"
)

type initCommand struct {
	addressFlag
	Timeout     time.Duration `default:"30s" help:"How long to wait until every seed answers."`
	IfNotExists bool          `help:"Succeed also if a cluster exists. Never run this at every start of a node."`
}

func (c *initCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	lastReason := ""
	err := c.newClient().CreateCluster(ctx, func(reason error) {
		if reason.Error() != lastReason {
			lastReason = reason.Error()
			fmt.Fprintf(os.Stderr, "Waiting: %q\n", lastReason)
		}
	})
	failure, hasAnswered := errors.AsType[*api.Error](err)
	switch {
	case err == nil:
		fmt.Println("Created the cluster. `flowdedup status --wait` returns once it is ready.")
	case hasAnswered && failure.StatusCode == http.StatusConflict && c.IfNotExists:
		fmt.Println("A cluster exists already, so nothing was changed.")
	default:
		return err
	}
	return nil
}

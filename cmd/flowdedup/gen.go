package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"time"

	"flowdedup/internal/testkit/agentfleet"
	"flowdedup/internal/testkit/loadgen"
	"flowdedup/internal/testkit/verify"
)

// genCommand sends synthetic load and optionally verifies the cluster's answers.
type genCommand struct {
	Load        loadgen.Config          `embed:"" group:"Load"`
	Credentials loadgen.CredentialFiles `embed:"" group:"Credentials"`

	Agents agentfleet.Fleet `group:"Load" embed:""`

	Verify bool          `group:"Verification" help:"Check P1 to P5 and the counts. Exit non-zero on a violation."`
	Checks verify.Config `group:"Verification" embed:""`
	Ledger string        `group:"Verification" placeholder:"FILE" help:"Write this shard's result for --merge."`
	Merge  bool          `group:"Verification" help:"Send nothing; complete a sharded check from its ledgers."`

	Progress   time.Duration `group:"Output" default:"5s" help:"Interval of progress lines on stderr. 0 prints none."`
	TimeSeries string        `group:"Output" placeholder:"FILE" help:"Write one JSON line of counters per second."`
	JSON       bool          `group:"Output" help:"Print the result as JSON."`

	Ledgers []string `arg:"" optional:"" help:"With --merge: the ledger files of all shards."`
}

// genResult is the output of --json.
type genResult struct {
	Seed         uint64           `json:"seed"`
	Load         *loadgen.Summary `json:"load,omitempty"`
	Verification *verify.Report   `json:"verification,omitempty"`
}

// Validate is called by the command-line parser.
func (c *genCommand) Validate() error {
	switch isSharded := c.Load.ShardCount > 1; {
	case c.Merge != (len(c.Ledgers) > 0):
		return errors.New("--merge and ledger file arguments must be used together")
	case isSharded && c.Load.Seed == 0:
		return errors.New("--shard-count requires --seed, with the same value on all shards")
	case isSharded && c.Verify && c.Ledger == "":
		return errors.New("--verify with --shard-count requires --ledger")
	case c.Verify && c.Load.IsFloodOnly():
		return errors.New("--verify with --flood requires --flood-ratio, because the spans of a flood are not verified")
	case c.Ledger != "" && !c.Verify:
		return errors.New("--ledger requires --verify")
	}
	return nil
}

func (c *genCommand) Run(ctx context.Context) (err error) {
	if c.Merge {
		return c.mergeLedgers()
	}
	if err := c.resolveOptions(ctx); err != nil {
		return err
	}
	samples, err := loadgen.NewSampleWriter(os.Stderr, c.Progress, c.TimeSeries)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, samples.Close()) }()
	c.Load.OnSample = samples.WriteSample
	generator, err := loadgen.New(c.Load)
	if err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, generator.GetWorkload())
	result := genResult{Seed: c.Load.Seed}
	if c.Verify {
		result.Verification, err = c.verifyLoad(ctx, generator)
	} else {
		err = generator.Run(ctx)
	}
	summary := generator.GetSummary()
	if result.Load = &summary; err == nil && summary.AcknowledgedRequests == 0 {
		err = errors.New("no request was acknowledged")
	}
	return errors.Join(err, c.printResult(result))
}

// resolveOptions sets the defaults that depend on files, on the cluster or on chance.
func (c *genCommand) resolveOptions(ctx context.Context) error {
	c.Load.Seed = cmp.Or(c.Load.Seed, 1+rand.Uint64N(1<<48))
	if len(c.Load.Endpoints) == 0 {
		c.Load.Endpoints = []string{"127.0.0.1:4318"}
		if c.Load.Protocol == loadgen.ProtocolGRPC {
			c.Load.Endpoints = []string{"127.0.0.1:4317"}
		}
	}
	if err := c.Credentials.LoadCredentials(&c.Load); err != nil {
		return err
	}
	if err := c.Agents.Configure(&c.Load, &c.Credentials.ClientFlags); err != nil {
		return err
	}
	if len(c.Checks.APIs) == 0 {
		if !c.Verify {
			return nil
		}
		c.Checks.APIs = []string{"127.0.0.1:4380"}
	}
	c.Checks.Logger, c.Checks.IsMasked = slog.Default(), c.Checks.IsMasked || c.Agents.IsEnabled
	return verify.FetchSettings(ctx, &c.Load, &c.Checks)
}

// verifyLoad returns no report for a sharded run. The first signal ends the load, and the check still completes.
func (c *genCommand) verifyLoad(ctx context.Context, generator *loadgen.Generator) (*verify.Report, error) {
	if c.Ledger != "" {
		// This fails early for an invalid path, and leaves no ledger of an earlier run if this one fails.
		if err := os.WriteFile(c.Ledger, nil, 0o644); err != nil {
			return nil, err
		}
	}
	ledger, err := verify.RunShard(context.WithoutCancel(ctx), ctx, generator, c.Checks)
	if err != nil {
		return nil, err
	}
	if c.Ledger != "" {
		if err := verify.WriteLedger(c.Ledger, ledger); err != nil {
			return nil, err
		}
	}
	if ledger.ShardCount > 1 {
		fmt.Fprintln(os.Stderr, "to check the counts, run `flowdedup gen --merge` with the ledgers of all shards")
		return nil, ledger.Violations.GetError()
	}
	return verify.MergeLedgers([]*verify.Ledger{ledger})
}

func (c *genCommand) mergeLedgers() error {
	var ledgers []*verify.Ledger
	for _, path := range c.Ledgers {
		ledger, err := verify.ReadLedger(path)
		if err != nil {
			return err
		}
		ledgers = append(ledgers, ledger)
	}
	report, err := verify.MergeLedgers(ledgers)
	if err != nil {
		return err
	}
	return c.printResult(genResult{Seed: ledgers[0].Seed, Verification: report})
}

// printResult prints result and returns its violations as an error.
func (c *genCommand) printResult(result genResult) (err error) {
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(result)
	} else if result.Load != nil {
		fmt.Println(result.Load)
	}
	if result.Verification == nil {
		return err
	}
	if !c.JSON {
		fmt.Println(result.Verification)
	}
	return errors.Join(err, result.Verification.GetError())
}

package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/testkit/loadgen"
)

// Config describes the cluster and the strictness of a check. The window, the lookback, the dialer and the
// credentials come from the generator's configuration. The struct tags define the command-line flags.
type Config struct {
	// isExpansionDisabled makes a test use ExpectedSubsets for every uncertain trace.
	isExpansionDisabled bool

	APIs   []string      `name:"api" env:"FLOWDEDUP_API" help:"Read API addresses or URLs, comma-separated."`
	Bucket time.Duration `help:"The cluster's bucket length. Default: from the API."`
	// TagKeys is read from the API if it is nil. An empty slice means no keys.
	TagKeys []string `help:"The cluster's tag keys. Default: from the API."`

	Deadline     time.Duration `help:"P2's limit after a bucket closes. Negative: not checked. Default: 2m."`
	SealTimeout  time.Duration `help:"Time to wait for sealing after the last bucket closes. Default: 10m."`
	HasFaults    bool          `name:"faults" help:"Nodes fail during the run: late spans may count twice."`
	MaxSaveDelay time.Duration `help:"Time after a failed attempt in which a paused node may save it. Default: 2m."`
	SampleSize   int           `help:"Records per bucket that are read repeatedly during the run. Default: 1000."`
	HasKeepRules bool          `name:"keep-rules" help:"Add two keep rules for the run, and check their traces."`
	HasArchive   bool          `name:"archive" help:"Wait for the lookback. Check archived traces and the links to them."`
	HasPins      bool          `name:"pins" help:"Read and pin a trace by ID each second, and check both."`
	IsMasked     bool          `name:"masked" help:"The endpoints mask a capture's card numbers. Implied by --agents."`

	// ArchivedLinkTimeout defaults to the lesser of SealTimeout and MaxArchivedLinkDelay.
	ArchivedLinkTimeout time.Duration `kong:"-"`
	// WaitForSpools must be set if the endpoints are agents with spools. It follows the load, and returns once those are
	// empty.
	WaitForSpools func() `kong:"-"`
	// HasOtherClients allows late spans of services that the workload does not have.
	HasOtherClients bool `kong:"-"`
	// IsWorking reports whether the node of an element of APIs must answer reads after the load. By default every node
	// must, unless HasFaults is true.
	IsWorking func(address string) bool `kong:"-"`
	Logger    *slog.Logger              `kong:"-"`
}

// clockToleranceMs bounds the difference between the cluster times of two nodes. It is at most 100 ms on
// a healthy network.
const clockToleranceMs = 500

// FetchSettings sets load.Window, load.Lookback, config.Bucket and config.TagKeys from the read API where they are
// not set.
func FetchSettings(ctx context.Context, load *loadgen.Config, config *Config) error {
	if len(config.APIs) == 0 {
		return errors.New("at least one API address is required")
	}
	if load.Window != 0 && load.Lookback != 0 && config.Bucket != 0 && config.TagKeys != nil {
		return nil
	}
	client := newAPIClient(load, config)
	defer client.closeConnections()
	var settings struct {
		Window   duration `json:"window"`
		Bucket   duration `json:"bucket"`
		Lookback duration `json:"lookback"`
		TagKeys  []string `json:"tag_keys"`
		Mask     string   `json:"mask"`
	}
	err := retryUntil(ctx, startTimeout, func() error { return client.getJSON(ctx, "/api/v1/config", &settings) })
	if err != nil {
		return fmt.Errorf("read the cluster's settings: %w", err)
	}
	load.Window = cmp.Or(load.Window, settings.Window.Duration)
	load.Lookback = cmp.Or(load.Lookback, settings.Lookback.Duration)
	config.Bucket = cmp.Or(config.Bucket, settings.Bucket.Duration)
	config.IsMasked = config.IsMasked || settings.Mask == "card-numbers"
	if config.TagKeys == nil {
		config.TagKeys = append([]string{}, settings.TagKeys...)
	}
	return nil
}

func (c *Config) applyDefaults(ctx context.Context, load loadgen.Config) error {
	c.Deadline = cmp.Or(c.Deadline, 2*time.Minute)
	c.SealTimeout = cmp.Or(c.SealTimeout, 10*time.Minute)
	c.ArchivedLinkTimeout = cmp.Or(c.ArchivedLinkTimeout, min(c.SealTimeout, MaxArchivedLinkDelay))
	c.MaxSaveDelay = cmp.Or(c.MaxSaveDelay, 2*time.Minute)
	c.SampleSize = cmp.Or(c.SampleSize, 1000)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if c.IsWorking == nil {
		c.IsWorking = func(string) bool { return !c.HasFaults }
	}
	if err := FetchSettings(ctx, &load, c); err != nil {
		return err
	}
	if c.Bucket < time.Millisecond || c.MaxSaveDelay < 0 {
		return fmt.Errorf("bucket is %s and max-save-delay is %s, expected positive durations", c.Bucket, c.MaxSaveDelay)
	}
	if c.HasKeepRules && load.ShardCount > 1 {
		return errors.New("keep rules cannot be checked in a run with several shards")
	}
	if index := slices.IndexFunc(c.TagKeys, loadgen.IsVariableKey); index >= 0 {
		return fmt.Errorf("tag key %q has a random value in generated spans and cannot be verified", c.TagKeys[index])
	}
	return nil
}

// Run runs generator, which must be the only shard, and checks the cluster. An error means that the check could not
// be made; violations are in the report.
func Run(ctx context.Context, generator *loadgen.Generator, config Config) (*Report, error) {
	ledger, err := RunShard(ctx, ctx, generator, config)
	if err != nil {
		return nil, err
	}
	return MergeLedgers([]*Ledger{ledger})
}

// RunShard runs generator, waits until its last bucket is sealed, and checks the records of its traces. Cancelling
// loadContext only ends the load early; cancelling ctx abandons the check. Pass the result to MergeLedgers.
func RunShard(ctx, loadContext context.Context, generator *loadgen.Generator, config Config) (*Ledger, error) {
	load := generator.GetWorkload().GetConfig()
	if err := config.applyDefaults(ctx, load); err != nil {
		return nil, err
	}
	v := &verifier{
		config:   config,
		workload: generator.GetWorkload(),
		history:  generator.GetHistory(),
		client:   newAPIClient(&load, &config),
		timing:   timing{load.Window.Milliseconds(), load.Lookback.Milliseconds(), config.Bucket.Milliseconds()},
		buckets:  map[int64]*observedBucket{},
		ledger:   &Ledger{Seed: load.Seed, ShardIndex: load.ShardIndex, ShardCount: load.ShardCount},

		otherLateCounts: map[int64]lateCount{},
	}
	defer v.client.closeConnections()
	var err error
	if v.ledger.LateSpansBefore, v.ledger.LateErrorsBefore, err = v.fetchLateCounts(ctx, startTimeout); err != nil {
		return nil, err
	}
	if v.identities, err = v.client.fetchIdentityHistory(ctx, startTimeout); err != nil {
		return nil, err
	}
	v.hasAllDurations = v.identities.FormatVersion >= 4
	if config.HasKeepRules {
		v.keepRules = newKeepRules(load)
		defer v.removeKeepRules(ctx)
		if err := v.changeKeepRules(ctx, true, startTimeout); err != nil {
			return nil, err
		}
	}
	if err := v.observeRun(ctx, loadContext, generator); err != nil {
		return nil, err
	}
	config.Logger.Info("replaying the workload")
	outcomes := v.replayWorkload()
	v.checkRecoveries(outcomes)
	if config.HasArchive {
		if err := v.checkArchive(ctx, outcomes); err != nil {
			return nil, err
		}
	}
	v.checkRecords(outcomes)
	v.checkKeptTraces(outcomes)
	v.ledger.HasFaults = config.HasFaults
	v.ledger.Violations = v.violations.Violations
	return v.ledger, nil
}

// verifier is the state of one shard's check.
type verifier struct {
	config     Config
	workload   *loadgen.Workload
	history    *loadgen.History
	client     *apiClient
	timing     timing
	startTime  time.Time
	buckets    map[int64]*observedBucket // by start
	violations violationLog
	ledger     *Ledger

	// endMs is the end of the last bucket that is checked.
	endMs int64
	// retainedFromMs, unless 0, is the start of the oldest listed bucket, once one of the run has expired.
	retainedFromMs int64
	// otherLateCounts has, by bucket, the late spans for which isOtherService is true.
	otherLateCounts map[int64]lateCount

	// keepRules is empty unless Config.HasKeepRules. The buckets from keptFromMs on have all their keptRecords.
	keepRules   []*keepRule
	keptRecords []*observedRecord
	keptFromMs  int64
	// recoveries is empty unless Config.HasPins.
	recoveries []*recovery

	// traffic is nil unless the traffic metrics are checked.
	traffic       *trafficModel
	archiveSample archiveSample

	// identities is read before the load. Its Applied is updated whenever a bucket is sealed.
	identities identityHistory
	// hasAllDurations is false if the cluster had format version 3, in which only roots have durations.
	hasAllDurations bool
	shapes          sync.Map // from shapeKey to shape
}

// observeRun runs generator, and reads everything that the checks need.
func (v *verifier) observeRun(ctx, loadContext context.Context, generator *loadgen.Generator) error {
	if err := v.beginTrafficCheck(ctx); err != nil {
		return err
	}
	if err := v.observeLoad(ctx, loadContext, generator); err != nil {
		return err
	}
	if err := v.observeFinalState(ctx); err != nil {
		return err
	}
	if err := v.updateIdentities(ctx, v.config.SealTimeout); err != nil {
		return err
	}
	if err := v.observeKeptTraces(ctx); err != nil {
		return err
	}
	v.observePins(ctx)
	return v.observeTraffic(ctx)
}

// observeLoad runs generator and polls the API until the load ends.
func (v *verifier) observeLoad(ctx, loadContext context.Context, generator *loadgen.Generator) error {
	runContext, cancel := context.WithCancel(ctx)
	defer context.AfterFunc(loadContext, cancel)()
	v.startTime = time.Now()
	var load errgroup.Group
	load.Go(func() error {
		defer cancel()
		err := generator.Run(runContext)
		if err == nil && v.config.WaitForSpools != nil {
			v.config.WaitForSpools()
		}
		return err
	})
	if v.config.HasPins {
		load.Go(func() error {
			v.observeRecoveries(runContext)
			return nil
		})
	}
	for loadgen.SleepContext(runContext, v.getPollInterval()) == nil {
		_ = v.pollBuckets(runContext) // Reads may fail during faults. The final read must succeed.
	}
	if err := cmp.Or(load.Wait(), ctx.Err()); err != nil {
		return err
	}
	summary := generator.GetSummary()
	if summary.MissingArrivalCount > 0 {
		return fmt.Errorf("%d acknowledgements have no arrival time header", summary.MissingArrivalCount)
	}
	if summary.AcknowledgedRequests == 0 {
		return errors.New("no request was acknowledged")
	}
	v.ledger.Totals.AcknowledgedSpans = summary.AcknowledgedSpans
	return nil
}

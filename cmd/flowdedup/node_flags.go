package main

import (
	"fmt"
	"math"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
)

// nodeFlagGroup is the kong group in which commands embed nodeFlags.
const nodeFlagGroup = "Settings"

// nodeFlags are the flags of serve that up passes to every node. A zero value selects the default.
type nodeFlags struct {
	Window     positiveDuration `help:"Completion window of a trace, fixed at creation. Default: 30s."`
	Bucket     positiveDuration `help:"Bucket length, fixed at creation. Default: 10m."`
	Lookback   positiveDuration `help:"Time for which a closed trace stays recoverable, fixed at creation. Default: 5m."`
	Partitions int              `help:"Number of trace partitions, fixed at creation. Default: by cluster size."`
	Shards     int              `help:"Number of registry shards, fixed at creation. Default: by cluster size."`

	TagKeys               *string          `list:"" placeholder:"KEY,..." help:"Tags of flow identity. May be empty."`
	MaxSiblingCount       *siblingCount    `placeholder:"N" help:"Equal sibling subtrees that count. Default: 0, for all."`
	DurationThresholds    *durationList    `list:"" placeholder:"DURATION,..." help:"Durations that split flows by band."`
	Retention             positiveDuration `help:"How long buckets are kept. Only config set shortens it. Default: 7d."`
	MaxGroupTraces        positiveCount    `help:"Limit on the members of a link group. Default: 100000."`
	MaxBucketLinkedTraces positiveCount    `help:"Budget of a bucket for indirect members. Default: 2000000."`

	MaxCommitDelay   time.Duration `help:"Time for which requests may accumulate before a commit. Default: 50ms."`
	MaxConnectionAge time.Duration `help:"Time after which an OTLP/HTTP client is asked to reconnect. Default: 3m."`

	ExportEndpoint string `placeholder:"URL" help:"OTLP backend for stored traces: grpc[s]://HOST:PORT or an HTTP URL."`

	ArchiveURL       string           `placeholder:"URL" help:"Keep all spans in file:///DIRECTORY or s3://BUCKET/PREFIX."`
	ArchiveRetention positiveDuration `help:"How long archived spans stay recoverable. Default: 24h."`

	MemoryBudget byteCount `placeholder:"SIZE" help:"Memory per node. Default: 75% of the machine or container."`
	DiskBudget   byteCount `placeholder:"SIZE" help:"Disk space per node. Default: 90% of the file system."`
	logFlags
	AuditLog string `placeholder:"FILE" help:"Append a JSON line to FILE for each change and each read of spans."`
	Pprof    bool   `help:"Serve /debug/pprof/ on the API address of a node without credentials."`
}

func (f *nodeFlags) getSettings() model.Settings {
	return model.Settings{
		Window: time.Duration(f.Window), Bucket: time.Duration(f.Bucket), Lookback: time.Duration(f.Lookback),
		PartitionCount: f.Partitions, ShardCount: f.Shards,
	}
}

func (f *nodeFlags) getLimits() model.Limits {
	return model.Limits{
		Retention:             time.Duration(f.Retention),
		MaxGroupTraces:        int(f.MaxGroupTraces),
		MaxBucketLinkedTraces: int(f.MaxBucketLinkedTraces),
	}
}

// parseList returns nil if the flag is absent, and an empty slice if its value is empty.
func parseList(flag *string) []string {
	if flag == nil {
		return nil
	}
	elements := []string{}
	for element := range strings.SplitSeq(*flag, ",") {
		if element = strings.TrimSpace(element); element != "" {
			elements = append(elements, element)
		}
	}
	return elements
}

// positiveDuration is a flag for which an explicit zero would silently select the default.
type positiveDuration api.Duration

func (d *positiveDuration) UnmarshalText(text []byte) error {
	if err := (*api.Duration)(d).UnmarshalText(text); err != nil || *d > 0 {
		return err
	}
	return fmt.Errorf("%q is not a positive duration", text)
}

func (d positiveDuration) String() string { return api.Duration(d).String() }

// positiveCount is positiveDuration for a number.
type positiveCount int

func (c *positiveCount) UnmarshalText(text []byte) error {
	count, err := strconv.ParseInt(string(text), 0, 0)
	if *c = positiveCount(count); err != nil || count <= 0 {
		return fmt.Errorf("%q is not a positive number", text)
	}
	return nil
}

// siblingCount is a value of max_sibling_count.
type siblingCount int

func (c *siblingCount) UnmarshalText(text []byte) error {
	count, err := strconv.ParseUint(string(text), 10, 31)
	if err != nil {
		return fmt.Errorf("%q is neither a positive number nor 0 for no limit", text)
	}
	*c = siblingCount(count)
	return nil
}

// durationList is a value of duration_thresholds, such as 1s,10s.
type durationList struct{ thresholds []time.Duration }

func (l *durationList) UnmarshalText(text []byte) (err error) {
	l.thresholds = []time.Duration{}
	for _, element := range parseList(new(string(text))) {
		var threshold api.Duration
		if err := threshold.UnmarshalText([]byte(element)); err != nil {
			return err
		}
		l.thresholds = append(l.thresholds, time.Duration(threshold))
	}
	l.thresholds, err = model.SortDurationThresholds(l.thresholds)
	return err
}

func (l durationList) String() string { return model.FormatDurations(l.thresholds) }

// getThresholds returns nil if the flag is absent, and an empty slice if its value is empty.
func (l *durationList) getThresholds() []time.Duration {
	if l == nil {
		return nil
	}
	return l.thresholds
}

// formatNodeFlags returns the arguments that reproduce the nonzero nodeFlags of the parsed command.
func formatNodeFlags(parsed *kong.Context) []string {
	var arguments []string
	for _, flag := range parsed.Flags() {
		if flag.Group != nil && flag.Group.Key == nodeFlagGroup && !flag.Target.IsZero() {
			arguments = append(arguments, fmt.Sprintf("--%s=%v", flag.Name, reflect.Indirect(flag.Target)))
		}
	}
	return arguments
}

// byteCount is a size such as 512MiB or 2GB.
type byteCount int64

func (c *byteCount) UnmarshalText(text []byte) error {
	count, err := humanize.ParseBytes(string(text))
	if err != nil || count > math.MaxInt64 {
		return fmt.Errorf("%q is not a size such as 512MiB or 2GB", text)
	}
	*c = byteCount(count)
	return nil
}

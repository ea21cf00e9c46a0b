// Package archivelink follows the unresolved links of stored groups into the archive, and to older stored traces.
//
// It runs on the leader of each shard, in passes. A pass takes the groups that registry.ArchiveWork names, searches the
// archive for the targets that their new members lack, stores those traces, and adds them in one commit. That commit
// names the groups again, so the next pass follows the links of the added traces. A pass keeps no state outside the
// shard, and holds no cursor, so sealing and the release of logs never wait for it.
package archivelink

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"flowdedup/internal/assembly"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp/erasure"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/metric"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/priority"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/stream"
)

const (
	// MaxBucketLookups is a bucket's budget: the number of link targets of its groups that are searched for.
	MaxBucketLookups = 100_000
	// periodsPerRound is the number of the archive's periods whose links are searched for together. A target that is not
	// there costs a read of every period, which the links of a round share.
	periodsPerRound = 3
	// pollsPerPeriod divides the period into the time between two checks for work.
	pollsPerPeriod = 4
	// A pass follows one link of a path, and asks every shard. Beyond a burst that suffices for a group that is never cut,
	// a shard starts one pass per sustainedPassInterval, so that an endless chain costs little.
	passBurstCount        = registry.GuaranteedGroupSize
	sustainedPassInterval = time.Second
)

// Archive reads archived traces. archive.Service implements it.
type Archive interface {
	GetUnreadableVersion() uint64
	AttributeFailure(ctx context.Context, id model.TraceID, start model.Time, err error) error
	FindWindows(
		ctx context.Context, ids []model.TraceID, starts model.TimeRange,
	) (map[model.TraceID][]assembly.Window, error)
	FetchTraces(ctx context.Context, locations []stream.TraceLocation, maxSize int) ([]stream.FetchedTrace, error)
}

// Shards divides the budgets of a bucket among the shards, and reads their traces. registry.Client implements it.
type Shards interface {
	FindStoredWindows(ctx context.Context, ids []model.TraceID) (map[model.TraceKey]registry.Membership, error)
	SelectAbsentMembers(ctx context.Context, members []registry.Member) ([]bool, error)
	SelectLateMarks(ctx context.Context, traces []model.TraceKey) (map[model.TraceKey]bool, error)
	CopyTraces(
		ctx context.Context, writer *registry.Writer, traces []model.TraceKey, isErased func(model.TraceKey) (bool, error),
	) (map[model.TraceKey]registry.CopiedTrace, error)
	ReserveBudget(ctx context.Context, reservation registry.Reservation) (grantedCount int, err error)
}

// GroupEditor calls plan while nothing else changes the shard's groups, and commits its result, whose Links must be
// set, with the writer that it has passed.
type GroupEditor func(ctx context.Context, plan func(*registry.Writer) (registry.Outcome, error)) error

// Config holds the dependencies of a Service.
type Config struct {
	// Archive is nil if this node has none.
	Archive Archive
	Shards  Shards
	// MatchLateSpans reports whether erasures select window by one of its late spans.
	MatchLateSpans func(ctx context.Context, erasures *erasure.Set, window model.TraceKey) (bool, error)
	View           state.View
	Gate           *priority.Gate
	Logger         *slog.Logger
	Metrics        prometheus.Registerer
}

// Service is what the shards that one node leads share.
type Service struct {
	Config
	// One search and one fetch run at a time, which bounds their memory and leaves the archive to clients.
	searchSlot, fetchSlot                     *semaphore.Weighted
	lookupCount, overBudgetCount, memberCount prometheus.Counter
	erasures                                  erasure.Cache
}

// New registers the metrics.
func New(config Config) *Service {
	factory := metric.NewFactory(config.Metrics, "flowdedup_archive_")
	return &Service{
		Config: config, searchSlot: semaphore.NewWeighted(1), fetchSlot: semaphore.NewWeighted(1),
		lookupCount: factory.NewCounter("link_lookups_total",
			"Unresolved links that were searched for in the archive and the shards."),
		overBudgetCount: factory.NewCounter("links_over_budget_total",
			"Unresolved links that were not searched for, because their bucket's budget was spent."),
		memberCount: factory.NewCounter("linked_traces_total",
			"Members that groups have taken from the archive or from older groups."),
	}
}

// RunShard runs passes for shard, which this node leads, until ctx ends or the shard fails.
func (s *Service) RunShard(ctx context.Context, shard *registry.Shard, editGroups GroupEditor) error {
	passes := rate.NewLimiter(rate.Every(sustainedPassInterval), passBurstCount)
	for progress := new(sweep); ; {
		current := s.View.GetState()
		period := current.GetArchivePeriod(0)
		p := &pass{Service: s, shard: shard, current: current, periodLength: period.To.Sub(period.From), sweep: progress}
		if err := shard.Read(p.takeWork); err != nil {
			return err
		}
		var err error
		if len(p.finishedWork) > 0 {
			err = cmp.Or(p.run(ctx, editGroups), passes.Wait(ctx))
		}
		if err != nil && ctx.Err() == nil {
			s.Logger.Warn("cannot follow links to archived or stored traces", "shard", p.shardID, "error", err)
		}
		if err != nil || len(p.finishedWork) == 0 {
			if err := host.Sleep(ctx, p.periodLength/pollsPerPeriod); err != nil {
				return err
			}
		}
	}
}

// pass is one batch of a shard's work.
type pass struct {
	*Service
	shard        *registry.Shard
	shardID      model.Shard
	current      *state.State
	periodLength time.Duration
	sweep        *sweep
	// readTo is the time before which the archive, or else the shards, have the arrivals, and the link worker has followed
	// the windows.
	readTo       model.Time
	finishedWork [][]byte
	groups       []*group
	// unfinished lists the groups that the pass has no room for.
	unfinished []registry.RecordKey
	// lookupCounts has the new result of registry.Snapshot.GetArchiveLookupCount for the buckets that have links.
	lookupCounts    map[model.Time]int
	overBudgetLinks int
	// locations has the traces that the pass has stored.
	locations map[model.TraceKey]registry.Location
	// storedWindows has the windows of the links' targets that the shards had before the pass.
	storedWindows map[model.TraceKey]registry.Membership
	// hasLateMark has those of locations that the shards have marked as having late spans.
	hasLateMark map[model.TraceKey]bool
}

// group is one record's part of a pass.
type group struct {
	record registry.RecordKey
	// progress is what the pass commits.
	progress registry.ArchiveProgress
	links    []*link
}

// link stands for the unresolved links of a group's members to one target.
type link struct {
	target model.TraceID
	// sourceStarts has the window starts of the members for which the search continues. findTargets sorts it.
	sourceStarts []model.Time
	// allSourceStarts is sourceStarts at the start of the search.
	allSourceStarts []model.Time
	// sources has those members, and is empty for a deferred link.
	sources []model.TraceKey
	// isDirect is true if one of the members is the representative.
	isDirect bool
	// windows has those that the link means, the latest first.
	windows []*assembly.Window
	// unreadTo is zero unless the link needs an object that cannot be read. See registry.DeferredLink.
	unreadTo model.Time
	// isUncertain is true if such an object has failed only briefly, and may have a later window than windows.
	isUncertain bool
}

func (p *pass) run(ctx context.Context, editGroups GroupEditor) error {
	p.locations = map[model.TraceKey]registry.Location{}
	for _, step := range []func(context.Context) error{
		p.reserveLookups, p.findTargets, p.findStoredTargets, p.storeTargets, p.copyStoredTargets, p.findLateMarks,
	} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	memberCount := 0
	err := editGroups(ctx, func(writer *registry.Writer) (outcome registry.Outcome, err error) {
		outcome.Links, memberCount, err = p.planCommit(ctx, writer)
		return outcome, err
	})
	if err == nil {
		for _, g := range p.groups {
			p.lookupCount.Add(float64(len(g.links)))
		}
		p.overBudgetCount.Add(float64(p.overBudgetLinks))
		p.memberCount.Add(float64(memberCount))
	}
	return err
}

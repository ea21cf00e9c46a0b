package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/otlp/filter"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/store/eraser"
)

const diskReportTimeout = 3 * time.Second

var getDiskReportMethod = transport.Method[transport.Empty, DiskReport]{
	Name: "query.GetDiskReport", Lane: transport.BulkLane,
}

// DiskReport describes the files of one node that can have span content.
type DiskReport struct {
	// OldestLogs has the start of the oldest epoch in each directory that has logs.
	OldestLogs map[string]model.Time
	// Quarantines lists the paths of the damaged stores that the node has set aside with stored traces in them.
	Quarantines []string
	Shards      []eraser.ShardProgress
}

// memberReport has report or err.
type memberReport struct {
	node   model.NodeID
	report *DiskReport
	err    error
}

// listErasures asks the members each time, so a node that returns with an old disk makes an erasure incomplete again.
func (s *server) listErasures(ctx context.Context, current *state.State) api.ErasureList {
	erasures := current.Erasures.ListErasures()
	list := api.ErasureList{IsComplete: true, Erasures: []api.Erasure{}, NotErased: []string{}}
	if len(erasures) == 0 {
		return list
	}
	reports := s.fetchDiskReports(ctx, current)
	for _, erasure := range erasures {
		waitingFor := listObstacles(current, erasure, reports)
		list.Erasures = append(list.Erasures, describeErasure(erasure, waitingFor))
		list.IsComplete = list.IsComplete && len(waitingFor) == 0
	}
	list.NotErased = listRemainders(current, erasures)
	return list
}

func (s *server) fetchDiskReports(ctx context.Context, current *state.State) []memberReport {
	ctx, cancel := context.WithTimeout(ctx, diskReportTimeout)
	defer cancel()
	reports := make([]memberReport, len(current.Members))
	var calls sync.WaitGroup
	for index, member := range current.ListMembers() {
		calls.Go(func() {
			report, err := getDiskReportMethod.Call(ctx, s.config.Transport, member.GetPeer(), &transport.Empty{})
			reports[index] = memberReport{member.Process.Node, report, err}
		})
	}
	calls.Wait()
	return reports
}

func describeLogRelease(current *state.State, erasure *model.Erasure) string {
	delay := 2*current.Settings.Window + current.Settings.Lookback
	return fmt.Sprintf("the release of the logs, after %s", erasure.Time.Add(2*delay).Truncate(time.Second))
}

// listObstacles returns what keeps erasure from being complete.
func listObstacles(current *state.State, erasure *model.Erasure, reports []memberReport) (obstacles []string) {
	isDue := erasure.WrittenBefore != 0 && erasure.WrittenBefore <= current.GetLookbackStart()
	if !isDue {
		obstacles = append(obstacles, describeLogRelease(current, erasure))
	}
	if !erasure.HasAllMatches() || isDue && erasure.IsSearching() {
		obstacles = append(obstacles, api.LateSearchObstacle)
	}
	for _, member := range reports {
		if member.err != nil {
			obstacles = append(obstacles,
				fmt.Sprintf("%s, which does not answer: start it, or declare it lost and wipe its disk", member.node))
			continue
		}
		for _, path := range member.report.Quarantines {
			obstacles = append(obstacles,
				fmt.Sprintf("the deletion of %s on %s, which only an operator does", path, member.node))
		}
		if isDue {
			obstacles = append(obstacles, member.listUnpurgedFiles(erasure)...)
		}
	}
	return obstacles
}

func (m *memberReport) listUnpurgedFiles(erasure *model.Erasure) (obstacles []string) {
	for directory, oldest := range m.report.OldestLogs {
		if oldest < erasure.WrittenBefore {
			obstacles = append(obstacles, fmt.Sprintf("the logs in %s on %s", directory, m.node))
		}
	}
	slices.Sort(obstacles)
	var shards []int
	for shard, progress := range m.report.Shards {
		if progress.PurgedNumber < erasure.Number && progress.Failure != "" {
			obstacles = append(obstacles, fmt.Sprintf("shard %d on %s, which has failed: %s", shard, m.node, progress.Failure))
		} else if progress.PurgedNumber < erasure.Number {
			shards = append(shards, shard)
		}
	}
	if len(shards) > 0 {
		obstacles = append(obstacles, fmt.Sprintf("the files of shards %v on %s", shards, m.node))
	}
	return obstacles
}

// listRemainders describes the data that erasures, in ascending order, leave although it may have their values.
func listRemainders(current *state.State, erasures []*model.Erasure) []string {
	var tagKeys []string
	for _, rules := range current.Identity {
		tagKeys = append(tagKeys, rules.TagKeys...)
	}
	tagKeys = slices.Compact(slices.Sorted(slices.Values(tagKeys)))
	remainders := []string{
		"Backups, the export's backend, agents' spools and the disks of removed nodes.",
		"The names of services, spans and scopes, scope versions, schema URLs and trace states, and the IDs and times " +
			"of spans and links.",
		"Traces that open later, also if their spans are sent again. Later late spans of an erased trace stay in the " +
			"logs and the archive until those expire, but reads omit their content.",
		"Blocks that the file system has freed.",
	}
	if len(tagKeys) > 0 {
		remainders = append(remainders, fmt.Sprintf("In the shapes of flows, the values of the tag keys %s.",
			strings.Join(tagKeys, ", ")))
	}
	if slices.ContainsFunc(erasures, func(erasure *model.Erasure) bool { return erasure.Filter != "" }) {
		remainders = append(remainders, "Traces that have a filter's value only in the attributes of a link or a scope, "+
			"which no filter reads, or only in a late span that had expired. Erase those by --trace.")
	}
	remainders = append(remainders, "Hashes of the erased values, in the search index and in the filters, against which "+
		"whoever has a disk can test a guess.")
	for _, erasure := range erasures {
		remainders = append(remainders, listFilterRemainders(current, erasure, tagKeys)...)
	}
	remainders = append(remainders, listArchiveRemainders(current, erasures[len(erasures)-1])...)
	if current.Version4From > current.Expiry.DeletedBefore {
		remainders = append(remainders, fmt.Sprintf("Traces from before %s, which format version 3 stored in the database "+
			"itself, until it has compacted them.", current.Version4From))
	}
	return remainders
}

// listFilterRemainders names the shapes and the keep rules that have a value of erasure's filter.
func listFilterRemainders(current *state.State, erasure *model.Erasure, tagKeys []string) (remainders []string) {
	concealed, err := filter.ParseConcealed(erasure.Filter)
	if err != nil { // The erasure has no filter.
		return nil
	}
	where := filter.OmitHashes(erasure.Filter)
	if concealed.ReadsField(filter.Name, nil) || slices.ContainsFunc(append(tagKeys, "service.name"), concealed.ReadsKey) {
		remainders = append(remainders, fmt.Sprintf("A value of %s itself, because it is a name or a tag of shapes.", where))
	}
	isUnsearched := erasure.Search == nil && (erasure.Number != 0 || !current.AllowsFormat(model.FormatVersion7))
	if isUnsearched || erasure.Search != nil && erasure.Search.HasGap {
		remainders = append(remainders, fmt.Sprintf("Stored traces that match %s only by a late span, which were not all "+
			"searched for. Repeat the erasure once every node is upgraded, with a narrower filter if it is broad.", where))
	}
	for _, rule := range current.KeepRules.ListRules() {
		if parsed, err := filter.ParseStored(rule.Filter); err == nil && concealed.SharesValue(parsed) {
			remainders = append(remainders,
				fmt.Sprintf("A value of %s itself, because the filter of the keep rule %s has it.", where, rule.Name))
		}
	}
	return remainders
}

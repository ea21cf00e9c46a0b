package admin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
)

// diagnoseArchive describes the archive in an otherwise complete status.
func diagnoseArchive(status *api.Status, cluster *state.ClusterStatus, current *state.State) {
	archive, problemCount := current.Archive, len(status.Problems)
	if archive != nil {
		diagnoseReplacementURL(status, cluster, archive)
	}
	if !archive.IsEnabled() {
		return
	}
	start := max(archive.From, current.Settings.Origin)
	status.Archive = &api.Archive{
		URL: archive.URL, RetentionSeconds: archive.Retention.Seconds(), From: start.UTC(),
		To: max(archive.Cursor, start).UTC(), Missed: []api.MissedPeriod{},
	}
	for _, gap := range archive.ListGaps() {
		status.Archive.Missed = append(status.Archive.Missed, api.MissedPeriod{From: gap.From.UTC(), To: gap.To.UTC()})
	}
	for missed := range slices.Chunk(archive.Missed, 1) {
		addPeriodsNotice(status, "The archive has missed the spans that arrived %s.", missed,
			"None. Only the stored traces of that period can be read.")
	}
	addPeriodsNotice(status, "The archive has missed the spans that arrived %s and whose every copy was lost.",
		archive.Incomplete, "None. The other spans of that time can be read.")
	diagnoseArchiveNodes(status, cluster, archive)
	if len(status.Problems) > problemCount && status.Health == api.HealthOK {
		status.Health, status.IsOnlyExportDegraded = api.HealthDegraded, true
		status.Summary += " The archive needs attention."
	}
}

// diagnoseReplacementURL names the first node whose --archive-url cannot replace archive.
func diagnoseReplacementURL(status *api.Status, cluster *state.ClusterStatus, archive *state.Archive) {
	for _, node := range cluster.Nodes {
		reported := node.Status.Archive
		if !node.Member.IsDown && reported != nil && reported.URL != archive.URL && reported.URLFailure != "" {
			status.Notices = append(status.Notices, api.Problem{
				Description: fmt.Sprintf("The --archive-url %s of node %q cannot replace %s: %s", reported.URL,
					node.Member.Process.Node, archive.URL, reported.URLFailure),
				Remedy: "Correct the URL, or the node's access to it.",
			})
			return
		}
	}
}

// addPeriodsNotice adds nothing if periods is empty. format has one verb, for them.
func addPeriodsNotice(status *api.Status, format string, periods []model.TimeRange, remedy string) {
	if len(periods) > 0 {
		description := fmt.Sprintf(format, formatPeriods(periods))
		status.Notices = append(status.Notices, api.Problem{Description: description, Remedy: remedy})
	}
}

func diagnoseArchiveNodes(status *api.Status, cluster *state.ClusterStatus, archive *state.Archive) {
	var unconfigured, withoutAccess []model.NodeID
	accessFailure, isLasting := "", false
	var unreadable, damaged state.UnreadableObjects
	for _, node := range cluster.Nodes {
		switch id, reported := node.Member.Process.Node, node.Status.Archive; {
		case node.Member.IsDown || node.Status.MemoryBudget == 0:
		case reported == nil || reported.URL != archive.URL:
			unconfigured = append(unconfigured, id)
		default:
			if slices.Index(archive.Nodes, id) == 0 {
				diagnoseCoordinator(status, reported, cluster.Time.Sub(archive.Cursor))
			}
			if reported.AccessFailure != "" {
				withoutAccess, accessFailure = append(withoutAccess, id), reported.AccessFailure
				isLasting = isLasting || reported.IsAccessFailureLasting
			} else {
				addUnreadableObjects(&unreadable, reported.Unreadable, id)
			}
			addUnreadableObjects(&damaged, reported.Damaged, id)
		}
	}
	access := api.Problem{
		Description: fmt.Sprintf("Nodes %q cannot read the archive: %s", withoutAccess, accessFailure),
		Remedy:      "Check their mount, route, credentials and clock. Their links to archived traces wait.",
	}
	if isLasting {
		status.Problems = append(status.Problems, access)
	} else if len(withoutAccess) > 0 {
		status.Notices = append(status.Notices, access)
	}
	if len(unreadable.Periods) > 0 {
		addProblem(status, "Repair or restore the objects. Reads and links that need them fail or wait until then.",
			"The archive has unreadable objects with the spans that arrived %s: %s", formatPeriods(unreadable.Periods),
			unreadable.Failure)
	}
	addPeriodsNotice(status, "The archive has damaged objects with the spans that arrived %s.", damaged.Periods,
		"None. Reads that need them fail, and links to their traces stay unresolved. One error is "+damaged.Failure)
	if len(unconfigured) > 0 {
		addProblem(status, "Restart them with that URL.",
			"Nodes %q lack --archive-url %s, so they neither upload nor read archived spans.", unconfigured, archive.URL)
	}
}

func formatPeriods(periods []model.TimeRange) string {
	var parts []string
	for _, period := range periods {
		parts = append(parts, "from "+api.FormatTime(period.From.UTC())+" to "+api.FormatTime(period.To.UTC()))
	}
	return strings.Join(parts, " and ")
}

func addUnreadableObjects(union *state.UnreadableObjects, added state.UnreadableObjects, node model.NodeID) {
	for _, period := range added.Periods {
		union.Periods, union.Failure = model.AddRange(union.Periods, period), fmt.Sprintf("%s: %s", node, added.Failure)
	}
}

func diagnoseCoordinator(status *api.Status, reported *state.ArchiveStatus, lag time.Duration) {
	if reported.Failure != "" {
		addProblem(status, "Repair the archive before the nodes give up the periods that wait for it.",
			"The archive is %s behind: %s", lag.Round(time.Second), reported.Failure)
	}
	if reported.BypassedFailure != "" && reported.Failure == "" {
		addProblem(status, "Repair that node's access to the archive. Other nodes upload for it meanwhile.",
			"A node cannot write to the archive: %s", reported.BypassedFailure)
	}
	if reported.DeletionFailure != "" {
		addProblem(status, "Repair the archive, which meanwhile keeps spans beyond its retention.",
			"The archive's expired objects are not deleted: %s", reported.DeletionFailure)
	}
}

// listArchiveRemainders names the archives that may have content which latest, or an earlier erasure, selects.
func listArchiveRemainders(current *state.State, latest *model.Erasure) (remainders []string) {
	archive := current.Archive
	if archive == nil {
		return nil
	}
	abandoned, end := archive.FormerURLs, latest.Time.Add(current.Settings.Window)
	switch {
	case archive.DeletedBefore > end:
	case archive.IsDisabled:
		abandoned = append(slices.Clip(abandoned), archive.URL)
	case archive.From > end:
		remainders = append(remainders,
			fmt.Sprintf("The objects in the archive %s, which have expired but are not deleted yet.", archive.URL))
	default:
		remainders = append(remainders, fmt.Sprintf("The objects in the archive %s, until they expire at about %s. "+
			"Reads from it omit the erased content.", archive.URL, end.Add(archive.Retention).Truncate(time.Second)))
	}
	for _, url := range abandoned {
		remainders = append(remainders,
			fmt.Sprintf("The objects in the former archive %s, which only an operator deletes.", url))
	}
	return remainders
}

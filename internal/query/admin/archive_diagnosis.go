package admin

import (
	"fmt"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
)

// diagnoseArchive describes the archive in an otherwise complete status.
func diagnoseArchive(status *api.Status, cluster *state.ClusterStatus, current *state.State) {
	archive, problemCount := current.Archive, len(status.Problems)
	if !archive.IsEnabled() {
		return
	}
	start := max(archive.From, current.Settings.Origin)
	status.Archive = &api.Archive{
		URL: archive.URL, RetentionSeconds: archive.Retention.Seconds(), From: start.UTC(),
		To: max(archive.Cursor, start).UTC(), Missed: []api.MissedPeriod{},
	}
	for _, missed := range archive.Missed {
		period := api.MissedPeriod{From: missed.From.UTC(), To: missed.To.UTC()}
		status.Archive.Missed = append(status.Archive.Missed, period)
		status.Notices = append(status.Notices, api.Problem{
			Description: fmt.Sprintf("The archive has missed the spans that arrived from %s to %s.",
				api.FormatTime(period.From), api.FormatTime(period.To)),
			Remedy: "None. Only the stored traces of that period can be read.",
		})
	}
	var unconfigured []model.NodeID
	for _, node := range cluster.Nodes {
		switch id, reported := node.Member.Process.Node, node.Status.Archive; {
		case node.Member.IsDown || node.Status.MemoryBudget == 0:
		case reported == nil || reported.URL != archive.URL:
			unconfigured = append(unconfigured, id)
		case slices.Index(archive.Nodes, id) == 0:
			diagnoseCoordinator(status, reported, cluster.Time.Sub(archive.Cursor))
		}
	}
	if len(unconfigured) > 0 {
		addProblem(status, "Restart them with that URL.",
			"Nodes %q lack --archive-url %s, so they neither upload nor read archived spans.", unconfigured, archive.URL)
	}
	if len(status.Problems) > problemCount && status.Health == api.HealthOK {
		status.Health, status.IsOnlyExportDegraded = api.HealthDegraded, true
		status.Summary += " The archive needs attention."
	}
}

func diagnoseCoordinator(status *api.Status, reported *state.ArchiveStatus, lag time.Duration) {
	if reported.Failure != "" {
		addProblem(status, "Repair the archive before the nodes give up the periods that wait for it.",
			"The archive is %s behind: %s", lag.Round(time.Second), reported.Failure)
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

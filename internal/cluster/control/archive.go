package control

import (
	"reflect"
	"slices"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// maxArchiveDelay is the number of periods for which the archive can delay the release of logs.
const maxArchiveDelay = 5

// updateArchive follows the nodes' archive options, and advances the archive's cursor over the periods that are
// uploaded or given up.
func (c *Controller) updateArchive(current *state.State) {
	if !current.AllowsFormat(model.FormatVersion6) {
		return
	}
	archive := c.configureArchive(current)
	if archive == nil {
		return
	}
	if archive.IsEnabled() {
		c.advanceArchive(current, archive)
	}
	expiry := current.GetArchivePeriod(current.Time.Add(-archive.Retention - current.Settings.Window)).From
	archive.From = max(archive.From, min(expiry, archive.Cursor))
	archive.Missed = archive.ListMissed(model.TimeRange{From: archive.From, To: archive.Cursor})
	if len(archive.Missed) == 0 {
		archive.Missed = nil
	}
	if !reflect.DeepEqual(current.Archive, archive) {
		current.Archive = archive
	}
}

// configureArchive returns a copy of current.Archive that agrees with the options of the live members. Only options
// that all of them share replace or disable an archive.
func (c *Controller) configureArchive(current *state.State) *state.Archive {
	statuses, areAllKnown := map[model.NodeID]*state.ArchiveStatus{}, true
	var urls []string
	for _, member := range current.ListMembers() {
		switch node := c.nodes[member.Process.Node]; {
		case member.IsDown:
		case node == nil || node.status.MemoryBudget == 0:
			areAllKnown = false
		case node.status.Archive != nil:
			statuses[member.Process.Node], urls = node.status.Archive, append(urls, node.status.Archive.URL)
		}
	}
	if current.Archive == nil && len(urls) == 0 {
		return nil
	}
	var archive state.Archive
	if current.Archive != nil {
		archive = *current.Archive
	}
	if len(urls) > 0 && !slices.Contains(urls, archive.URL) && (areAllKnown || !current.Archive.IsEnabled()) {
		start := getArchiveStart(current)
		archive = state.Archive{URL: urls[0], From: start, Cursor: start}
	}
	if archive.IsDisabled && len(urls) > 0 {
		archive.IsDisabled = false
		skipPeriods(&archive, getArchiveStart(current))
	}
	if len(urls) == 0 && areAllKnown && len(current.Members) > current.CountDownMembers() {
		archive.IsDisabled = true
	}
	archive.Nodes = nil
	for node, status := range statuses {
		if status.URL != archive.URL {
			continue
		}
		if archive.Nodes == nil && areAllKnown {
			archive.Retention = 0
		}
		archive.Nodes, archive.Retention = append(archive.Nodes, node), max(archive.Retention, status.Retention)
	}
	slices.Sort(archive.Nodes)
	return &archive
}

// getArchiveStart returns the start of the first period of which nothing is released or has format version 5.
func getArchiveStart(current *state.State) model.Time {
	start := current.GetLookbackStart()
	if current.Version6From > current.Settings.Origin {
		start = max(start, current.Settings.GetCheckpointInterval(current.Version6From).To)
	}
	if start <= current.Settings.Origin {
		return current.GetArchivePeriod(current.Settings.Origin).From
	}
	return current.GetArchivePeriod(start - 1).To
}

// advanceArchive gives up the periods that have delayed their release for too long, or at all if a disk is filling.
func (c *Controller) advanceArchive(current *state.State, archive *state.Archive) {
	period := current.GetArchivePeriod(archive.Cursor)
	deadline := current.GetLookbackStart() - maxArchiveDelay*(period.To-period.From)
	var uploaded []model.TimeRange
	for id, node := range c.nodes {
		if current.IsLive(id) && node.status.DiskUsagePercent > diskLowWatermarkPercent {
			deadline = current.GetLookbackStart()
		}
		if status := node.status.Archive; status != nil && status.URL == archive.URL {
			uploaded = append(uploaded, status.Uploaded...)
		}
	}
	for ; ; period = current.GetArchivePeriod(archive.Cursor) {
		switch {
		case slices.ContainsFunc(uploaded, period.Overlaps):
			archive.Cursor = period.To
		case max(period.From, current.Settings.Origin) < deadline:
			skipPeriods(archive, period.To)
		default:
			return
		}
	}
}

func skipPeriods(archive *state.Archive, end model.Time) {
	if end > archive.Cursor {
		archive.Missed = model.AddRange(archive.Missed, model.TimeRange{From: archive.Cursor, To: end})
		archive.Cursor = end
	}
}

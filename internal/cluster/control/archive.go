package control

import (
	"reflect"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// maxArchiveDelay is the number of periods for which the archive can delay the release of logs.
const maxArchiveDelay = 5

// lookbackSample is State.GetLookbackStart at one moment.
type lookbackSample struct {
	observedAt time.Duration
	start      model.Time
}

// getDelayedLookbackStart returns State.GetLookbackStart as of delay ago, or zero if this leader is younger. After a
// stop or a stall the lookback jumps, and the archive then needs that time too.
func (c *Controller) getDelayedLookbackStart(current *state.State, now, delay time.Duration) model.Time {
	samples, start := c.lookbackSamples, current.GetLookbackStart()
	if len(samples) == 0 || samples[len(samples)-1].start != start {
		samples = append(samples, lookbackSample{now, start})
	}
	for len(samples) > 1 && now-samples[1].observedAt >= delay {
		samples = samples[1:]
	}
	c.lookbackSamples = samples
	if now-samples[0].observedAt < delay {
		return 0
	}
	return samples[0].start
}

// updateArchive follows the nodes' archive options, and advances the archive's cursor over the periods that are
// uploaded or given up.
func (c *Controller) updateArchive(current *state.State, now time.Duration) {
	if !current.AllowsFormat(model.FormatVersion6) {
		return
	}
	archive := c.configureArchive(current)
	if archive == nil {
		return
	}
	expiry := current.GetArchivePeriod(current.Time.Add(-archive.Retention - current.Settings.Window)).From
	archive.From = max(archive.From, min(expiry, current.GetArchivePeriod(current.Reported).From))
	archive.Cursor = max(archive.Cursor, archive.From)
	if archive.IsEnabled() {
		c.advanceArchive(current, archive, now)
	}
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
		start, former := getArchiveStart(current), listFormerURLs(current.Archive, urls[0])
		archive = state.Archive{URL: urls[0], From: start, Cursor: start, FormerURLs: former}
	}
	if archive.IsDisabled && len(urls) > 0 {
		archive.IsDisabled = false
		skipPeriods(&archive, getArchiveStart(current))
	}
	if len(urls) == 0 && areAllKnown && len(current.Members) > current.CountDownMembers() {
		archive.IsDisabled = true
	}
	archive.Nodes = nil
	var retention time.Duration
	for node, status := range statuses {
		if status.URL == archive.URL {
			archive.Nodes, retention = append(archive.Nodes, node), max(retention, status.Retention)
			archive.DeletedBefore = max(archive.DeletedBefore, min(status.DeletedBefore, archive.From))
		}
	}
	// Any member that has not reported a retention for this archive may have the longest one.
	if retention > archive.Retention || retention > 0 && len(archive.Nodes) == len(current.Members) {
		archive.Retention = retention
	}
	slices.Sort(archive.Nodes)
	return &archive
}

// listFormerURLs returns state.Archive.FormerURLs for the archive at url, which succeeds replaced.
func listFormerURLs(replaced *state.Archive, url string) []string {
	if replaced == nil {
		return nil
	}
	former := append(slices.Clone(replaced.FormerURLs), replaced.URL)
	return slices.DeleteFunc(former, func(other string) bool { return other == url })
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
func (c *Controller) advanceArchive(current *state.State, archive *state.Archive, now time.Duration) {
	period := current.GetArchivePeriod(archive.Cursor)
	deadline := c.getDelayedLookbackStart(current, now, maxArchiveDelay*period.To.Sub(period.From))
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

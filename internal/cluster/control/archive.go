package control

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

const (
	// maxArchiveDelay is the number of periods for which the archive can delay the release of logs.
	maxArchiveDelay = 5
	// maxReleasingDiskPercent is the usage up to which state.Archive.ReleasingNode keeps the indexes of the waiting
	// periods. A node refuses requests from 80% on.
	maxReleasingDiskPercent = 75
)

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
	removeExpiredRanges(archive)
	if !reflect.DeepEqual(current.Archive, archive) {
		current.Archive = archive
	}
}

func removeExpiredRanges(archive *state.Archive) {
	selectRetained := func(ranges []model.TimeRange) (retained []model.TimeRange) {
		for _, periods := range ranges {
			if periods.To > archive.From {
				retained = append(retained, periods)
			}
		}
		return retained
	}
	archive.Missed, archive.Incomplete = selectRetained(archive.Missed), selectRetained(archive.Incomplete)
	archive.Empty = selectRetained(archive.Empty)
	writerPeriods := archive.WriterPeriods
	archive.WriterPeriods = nil
	for id, ranges := range writerPeriods {
		for _, periods := range selectRetained(ranges) {
			addWriterPeriods(archive, id, periods)
		}
	}
}

// addWriterPeriods replaces archive.WriterPeriods, which earlier versions of the state share.
func addWriterPeriods(archive *state.Archive, id uint64, periods model.TimeRange) {
	if id != 0 {
		added := map[uint64][]model.TimeRange{}
		maps.Copy(added, archive.WriterPeriods)
		added[id] = model.AddRange(added[id], periods)
		archive.WriterPeriods = added
	}
}

// configureArchive returns a copy of current.Archive that agrees with the options of the live members. Only options
// that all of them share replace or disable an archive, and only a URL that works replaces it.
func (c *Controller) configureArchive(current *state.State) *state.Archive {
	statuses, areAllKnown := map[model.NodeID]*state.ArchiveStatus{}, true
	var urls, usableURLs []string
	for _, member := range current.ListMembers() {
		switch node := c.nodes[member.Process.Node]; {
		case member.IsDown:
		case node == nil || node.status.MemoryBudget == 0:
			areAllKnown = false
		case node.status.Archive != nil:
			statuses[member.Process.Node], urls = node.status.Archive, append(urls, node.status.Archive.URL)
			if current.Archive == nil || node.status.Archive.URLFailure == "" {
				usableURLs = append(usableURLs, node.status.Archive.URL)
			}
		}
	}
	if current.Archive == nil && len(urls) == 0 {
		return nil
	}
	var archive state.Archive
	if current.Archive != nil {
		archive = *current.Archive
	}
	if len(usableURLs) > 0 && !slices.Contains(urls, archive.URL) && (areAllKnown || !current.Archive.IsEnabled()) {
		start, former := getArchiveStart(current), listFormerURLs(current.Archive, usableURLs[0])
		archive = state.Archive{URL: usableURLs[0], From: start, Cursor: start, FormerURLs: former}
	}
	if archive.IsDisabled && slices.Contains(urls, archive.URL) {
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
			// The ID is not derived from the incarnation, because two restores can have the same name.
			if status.IncarnationID != archive.IncarnationID && current.AllowsFormat(model.FormatVersion7) {
				archive.IncarnationID, archive.PreviousWriterID = status.IncarnationID, archive.WriterID
				archive.WriterID = rand.Uint64() | 1
			}
		}
	}
	// Any member that has not reported a retention for this archive may have the longest one.
	if retention > archive.Retention || retention > 0 && len(archive.Nodes) == len(current.Members) {
		archive.Retention = retention
	}
	sortArchiveNodes(&archive, statuses)
	return &archive
}

// sortArchiveNodes orders archive.Nodes, and sets archive.NodesWithoutAccess.
func sortArchiveNodes(archive *state.Archive, statuses map[model.NodeID]*state.ArchiveStatus) {
	slices.Sort(archive.Nodes)
	lacksAccess := func(node model.NodeID) bool { return statuses[node].AccessFailure != "" }
	archive.NodesWithoutAccess = nil
	for _, node := range archive.Nodes {
		if lacksAccess(node) {
			archive.NodesWithoutAccess = append(archive.NodesWithoutAccess, node)
		}
	}
	archive.Nodes = append(slices.DeleteFunc(archive.Nodes, lacksAccess), archive.NodesWithoutAccess...)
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

// advanceArchive gives up the periods that have delayed their release for too long, or at all if disks are filling.
func (c *Controller) advanceArchive(current *state.State, archive *state.Archive, now time.Duration) {
	period := current.GetArchivePeriod(archive.Cursor)
	deadline := c.getDelayedLookbackStart(current, now, maxArchiveDelay*period.To.Sub(period.From))
	var statuses []*state.ArchiveStatus
	if !c.relieveFillingDisks(current, archive) {
		deadline = current.GetLookbackStart()
	}
	for _, node := range c.nodes {
		if status := node.status.Archive; status != nil && status.URL == archive.URL && status.WriterID == archive.WriterID {
			statuses = append(statuses, status)
		}
	}
	for ; ; period = current.GetArchivePeriod(archive.Cursor) {
		index := slices.IndexFunc(statuses, func(status *state.ArchiveStatus) bool {
			return slices.ContainsFunc(status.Uploaded, period.Overlaps)
		})
		switch {
		case index >= 0:
			addCompletePeriod(current, archive, period, statuses[index])
		case max(period.From, current.Settings.Origin) < deadline:
			skipPeriods(archive, period.To)
		default:
			return
		}
	}
}

// relieveFillingDisks reports whether the archive may delay the release of logs. A single node whose disk is filling
// releases its own copies, because each log has another holder.
func (c *Controller) relieveFillingDisks(current *state.State, archive *state.Archive) bool {
	var filling []model.NodeID
	for id, node := range c.nodes {
		if current.IsLive(id) && node.status.DiskUsagePercent > diskLowWatermarkPercent {
			filling = append(filling, id)
		}
	}
	if len(filling) == 0 || current.GetLookbackStart() <= archive.Cursor {
		return true
	}
	if len(filling) > 1 || filling[0] != archive.ReleasingNode && archive.ReleasedTo > archive.Cursor ||
		c.nodes[filling[0]].status.DiskUsagePercent > maxReleasingDiskPercent || !current.AllowsFormat(model.FormatVersion7) {
		return false
	}
	archive.ReleasingNode, archive.ReleasedTo = filling[0], current.GetLookbackStart()
	return true
}

// addCompletePeriod advances archive.Cursor over period, which status reports.
func addCompletePeriod(
	current *state.State, archive *state.Archive, period model.TimeRange, status *state.ArchiveStatus,
) {
	switch {
	case slices.ContainsFunc(status.Empty, period.Overlaps):
		archive.Empty = model.AddRange(archive.Empty, period)
	case slices.ContainsFunc(status.Inherited, period.Overlaps):
		addWriterPeriods(archive, archive.PreviousWriterID, period)
	default:
		addWriterPeriods(archive, archive.WriterID, period)
	}
	if slices.ContainsFunc(current.Losses, period.Overlaps) {
		archive.Incomplete = model.AddRange(archive.Incomplete, period)
	}
	archive.Cursor = period.To
}

func skipPeriods(archive *state.Archive, end model.Time) {
	if end > archive.Cursor {
		archive.Missed = model.AddRange(archive.Missed, model.TimeRange{From: archive.Cursor, To: end})
		archive.Cursor = end
	}
}

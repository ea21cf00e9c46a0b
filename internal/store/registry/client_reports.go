package registry

import (
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
)

// maxReportPartSize limits the content that one report command carries, in bytes.
const maxReportPartSize = 4 << 20

// reportPart is the body of a reportCommand. The parts before the last are only staged, so that a
// report of any size is applied atomically.
type reportPart struct {
	Partitions []model.Partition
	Range      model.TimeRange
	// Acknowledged is a time before which the metadata has every report as applied, so none is sent
	// again. A cursor is behind it only after declare-lost, and then skips to it.
	Acknowledged model.Time
	// Content is a slice of an encoded reportContent. It is empty in a report without content.
	Content codec.View `cbor:",omitempty"`
	// Digest is the hash of the whole content, if LastIndex is not zero.
	Digest    uint64 `cbor:",omitempty"`
	Index     int    `cbor:",omitempty"`
	LastIndex int    `cbor:",omitempty"`
	// CountsLimit is the argument of countsCache.isFull. It is zero before model.FormatVersion6.
	CountsLimit int `cbor:",omitempty"`
}

type reportContent struct {
	// Claims is a concatenation of the results of appendClaim.
	Claims    codec.View
	Late      []model.LateCount
	SpanCount uint64
	Matches   []*ruleMatches `cbor:",omitempty"`
	// Traffic is absent before model.FormatVersion6.
	Traffic *model.TrafficReport `cbor:",omitempty"`
}

// SubmitReport applies report to shard.
// A report with content applies only if the cursors of all its partitions equal report.Range.From. A report
// without content advances each cursor that is in report.Range.
func (c *Client) SubmitReport(
	ctx context.Context, shard model.Shard, report *model.Report,
) (model.ReportResult, error) {
	var last model.ReportResult
	allowsExternalParents := report.Range.From >= c.view.GetState().GetStoredMarksStart()
	for _, part := range splitReport(report, allowsExternalParents, groupMatches(c.view.GetState(), report.Matches)) {
		current := c.view.GetState()
		part.Acknowledged, part.CountsLimit = min(current.Reported, report.Range.From), getCountsLimit(current, shard)
		result, err := c.proposeCommand(ctx, shard, reportCommand, part)
		if err != nil {
			return model.ReportResult{}, err
		}
		last = model.ReportResult{Cursors: result.Cursors, Traffic: result.Traffic}
	}
	return last, nil
}

func splitReport(report *model.Report, allowsExternalParents bool, matches []*ruleMatches) []reportPart {
	part := reportPart{Partitions: report.Partitions, Range: report.Range}
	if report.IsEmpty() {
		return []reportPart{part}
	}
	const typicalClaimSize = 48
	claims := make([]byte, 0, typicalClaimSize*len(report.Claims))
	for _, claim := range report.Claims {
		claim.HasExternalParent = claim.HasExternalParent && allowsExternalParents
		claims = appendClaim(claims, &claim, report.Range.From)
	}
	fields := reportContent{Claims: claims, Late: report.Late, SpanCount: report.SpanCount, Matches: matches}
	if len(report.Traffic.Counts) > 0 {
		fields.Traffic = &report.Traffic
	}
	content := codec.Encode(fields)
	if part.LastIndex = (len(content) - 1) / maxReportPartSize; part.LastIndex > 0 {
		part.Digest = xxh3.Hash(content)
	}
	var parts []reportPart
	for part.Content = range slices.Chunk(content, maxReportPartSize) {
		part.Index = len(parts)
		parts = append(parts, part)
	}
	return parts
}

package display

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
)

// PrintStatus prints whether the promises hold, each problem with its remedy, and the members.
func (p *Printer) PrintStatus(status *api.Status) {
	p.Printf("%s: %s", strings.ToUpper(string(status.Health)), status.Summary)
	p.PrintProblems(slices.Concat(status.Problems, status.Notices))
	if len(status.Nodes) == 0 {
		return
	}
	p.PrintRow()
	if status.Leader != "" {
		p.Printf("Cluster time %s, metadata leader %s, decision lag %s, format version %d",
			api.FormatTime(status.Time), status.Leader, formatSeconds(status.DecisionLagSeconds), status.FormatVersion)
		if archive := status.Archive; archive != nil {
			p.Printf("Archive %s, from %s to %s", archive.URL, api.FormatTime(archive.From), api.FormatTime(archive.To))
		}
		p.PrintRow()
	}
	p.PrintNodes(status.Nodes)
}

// PrintProblems prints each description and its remedy.
func (p *Printer) PrintProblems(problems []api.Problem) {
	for _, problem := range problems {
		p.PrintRow()
		p.Printf("- %s", problem.Description)
		if problem.Remedy != "" {
			p.Printf("  %s", problem.Remedy)
		}
	}
}

// PrintNodes prints a table of members.
func (p *Printer) PrintNodes(nodes []api.Node) {
	p.PrintRow("NODE", "STATE", "API", "MACHINE", "ZONE", "PARTITIONS", "REPLICAS", "STREAMS", "LOG", "STORE")
	for _, node := range nodes {
		counts, sizes := []any{"-", "-", "-"}, []any{"-", "-"}
		if node.HasCounts {
			counts = []any{node.PartitionCount, node.ReplicaCount, node.StreamCount}
		}
		if node.HasSizes {
			sizes = []any{humanize.IBytes(uint64(node.StreamBytes)), humanize.IBytes(uint64(node.StoreBytes))}
		}
		identity := []any{node.ID, node.State, node.APIAddress, node.Machine, cmp.Or(node.Zone, "-")}
		p.PrintRow(slices.Concat(identity, counts, sizes)...)
	}
}

// PrintConfig prints the settings and the scheduled identity changes.
func (p *Printer) PrintConfig(config *api.Config) {
	p.PrintRow("window", config.Window)
	p.PrintRow("bucket", config.Bucket)
	p.PrintRow("lookback", config.Lookback)
	p.PrintRow("partition_count", config.PartitionCount)
	p.PrintRow("shard_count", config.ShardCount)
	p.PrintRow("retention", config.Retention)
	p.PrintRow("max_group_traces", config.MaxGroupTraces)
	p.PrintRow("max_bucket_linked_traces", config.MaxBucketLinkedTraces)
	p.PrintRow("mask", config.Mask)
	p.PrintRow("mask_exempt_keys", cmp.Or(strings.Join(config.MaskExemptKeys, ","), "(none)"))
	p.printIdentity(&config.IdentitySettings)
	for _, identity := range config.Scheduled {
		p.PrintRow()
		p.Printf("From the bucket that starts at %s:", api.FormatTime(identity.From))
		p.printIdentity(&identity.IdentitySettings)
	}
}

func (p *Printer) printIdentity(identity *api.IdentitySettings) {
	p.PrintRow("max_sibling_count", identity.MaxSiblingCount)
	thresholds := model.FormatDurations(api.ConvertDurations[time.Duration](identity.DurationThresholds))
	p.PrintRow("duration_thresholds", cmp.Or(thresholds, "(none)"))
	p.PrintRow("tag_keys", cmp.Or(strings.Join(identity.TagKeys, ","), "(none)"))
	if len(identity.NameRules) == 0 {
		p.PrintRow("name_rules", "(none)")
		return
	}
	p.PrintRow()
	p.PrintRow("NAME RULE", "SERVICE", "PATTERN", "REPLACEMENT")
	for index, rule := range identity.NameRules {
		if rule.IsIgnored {
			rule.Replacement = "(ignored)"
		}
		p.PrintRow(index+1, cmp.Or(rule.Service, "(all)"), rule.Pattern, rule.Replacement)
	}
}

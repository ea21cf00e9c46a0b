package analysis

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/records"
	"flowdedup/internal/store/registry"
)

const (
	maxListedVersions = 20
	// maxVersionTextSize limits a service and its version together.
	maxVersionTextSize = 512
)

// setServiceVersions reads the representatives of the flows that changes lists as added.
func (r *reader) setServiceVersions(ctx context.Context, changes *api.Changes) error {
	var flows []*api.ChangedFlow
	for index := range changes.New {
		flows = append(flows, &changes.New[index])
	}
	for index := range changes.Subsets {
		flows = append(flows, &changes.Subsets[index].ChangedFlow)
	}
	for index := range changes.NewIncomplete {
		flows = append(flows, &changes.NewIncomplete[index].ChangedFlow)
	}
	keys := make([]registry.RecordKey, len(flows))
	for index, flow := range flows {
		keys[index] = getRecordKey(&flow.Flow)
	}
	if err := r.RetainMemory(ctx, query.TracePageMemory+len(flows)*query.RecordMemory); err != nil {
		return err
	}
	rules := &model.IdentityRules{TagKeys: []string{"service.version"}}
	return r.Registry.VisitRepresentatives(ctx, keys, func(index int, _ model.Time, trace stored.Trace) error {
		var describer otlp.Describer
		return trace.VisitParts(records.MaxPartSize, func(part []byte) error {
			r.Gate.YieldToRequests()
			r.RecordProgress()
			return describer.VisitSpans(part, rules, func(span *otlp.SpanDescription) {
				flows[index].ServiceVersions = addVersion(flows[index].ServiceVersions, span)
			})
		})
	})
}

// addVersion keeps versions sorted and distinct. The only tag of span is its version.
func addVersion(versions []api.ServiceVersion, span *otlp.SpanDescription) []api.ServiceVersion {
	if len(span.Tags) == 0 || len(versions) == maxListedVersions {
		return versions
	}
	service, version := span.Service, span.Tags[0].Value
	position, isListed := slices.BinarySearchFunc(versions, service, func(listed api.ServiceVersion, _ string) int {
		return cmp.Or(strings.Compare(listed.Service, service), strings.Compare(listed.Version, version))
	})
	if isListed || len(service)+len(version) > maxVersionTextSize {
		return versions
	}
	added := api.ServiceVersion{Service: strings.Clone(service), Version: strings.Clone(version)}
	return slices.Insert(versions, position, added)
}

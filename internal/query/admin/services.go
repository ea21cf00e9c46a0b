package admin

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/ingest/usage"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
)

// getServices lists the services that have a limit first, even those without recent traffic.
func (r *reader) getServices(ctx context.Context) (any, error) {
	counts, from, missing := r.Usage.ListServices(ctx)
	limits := r.State.ServiceLimits
	list := &api.ServiceList{
		From: from.UTC(), To: r.GetTime().UTC(), Services: []api.Service{}, MissingNodes: query.EnsureNotNil(missing),
	}
	for _, name := range slices.Sorted(maps.Keys(limits)) {
		service := usage.Counts{Name: name}
		if index := slices.IndexFunc(counts, func(other usage.Counts) bool { return other.Name == name }); index >= 0 {
			service = counts[index]
		}
		list.Services = append(list.Services, describeService(service, limits[name]))
	}
	for _, service := range counts {
		if limits[service.Name] == nil {
			list.Services = append(list.Services, describeService(service, nil))
		}
	}
	return list, nil
}

func describeService(counts usage.Counts, limit *quota.Limit) api.Service {
	service := api.Service{
		Name: counts.Name, SpansAccepted: counts.SpansAccepted, SpansRefused: counts.SpansRefused,
		RecordsStored: counts.RecordsStored, Limited: limit.GetReason(), Mode: string(quota.Automatic),
	}
	if limit.IsActive() {
		service.Remedy, service.LimitedSince = limit.GetRemedy(), limit.Since.UTC()
	}
	if limit != nil {
		service.Mode = string(limit.Mode)
		if limit.Mode == quota.Fixed {
			service.SpansPerSecond = &limit.SpansPerSecond
		}
	}
	return service
}

func (s *server) changeServiceLimit(request *http.Request, output *query.ResponseStream) error {
	var body api.ServiceLimit
	if err := decodeRequest(request, &body); err != nil {
		return err
	}
	change := control.ServiceLimitChange{Service: body.Service, Mode: quota.Mode(body.Mode)}
	switch isFixed := change.Mode == quota.Fixed; {
	case body.Service == "":
		return query.NewError(http.StatusBadRequest, "the request names no service")
	case !isFixed && change.Mode != quota.Automatic && change.Mode != quota.Unlimited:
		return query.NewError(http.StatusBadRequest, "mode is %.40q, expected automatic, fixed or unlimited", body.Mode)
	case isFixed != (body.SpansPerSecond != nil):
		return query.NewError(http.StatusBadRequest, "spans_per_second is required with mode fixed, and only with it")
	case isFixed && *body.SpansPerSecond < 0:
		return query.NewError(http.StatusBadRequest, "spans_per_second is %v, but must not be negative", *body.SpansPerSecond)
	case isFixed:
		change.SpansPerSecond = *body.SpansPerSecond
	}
	if !s.handler.HasClients() {
		return query.ErrNotJoined
	}
	ctx, cancel := context.WithTimeout(request.Context(), adminTimeout)
	defer cancel()
	if err := s.config.Commands.SetServiceLimit(ctx, change); err != nil {
		return fmt.Errorf("change the limit of service %q: %w", body.Service, err)
	}
	s.distributeState(ctx)
	return output.AppendJSON(body)
}

// diagnoseServices adds a notice for each limited service. Health is unaffected, because a node may be restarted.
func diagnoseServices(status *api.Status, state *state.State) {
	status.LimitedServices = state.ListLimitedServices()
	for _, name := range status.LimitedServices {
		limit := state.ServiceLimits[name]
		status.Notices = append(status.Notices, api.Problem{
			Description: fmt.Sprintf("Service %q is limited, and its spans are rejected: %s.", name, limit.GetReason()),
			Remedy:      limit.GetRemedy(),
		})
	}
	if len(status.LimitedServices) > 0 {
		status.Summary += fmt.Sprintf(" Spans of the limited services %q are not acknowledged.", status.LimitedServices)
	}
}

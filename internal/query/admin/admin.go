package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"flowdedup/internal/cluster/admin"
	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
)

// adminTimeout limits a change, which may include the forced reconfiguration of every Raft group.
const adminTimeout = 30 * time.Second

// maxRequestSize also bounds the identity rules, which every node holds.
const maxRequestSize = 64 << 10

func decodeRequest(request *http.Request, destination any) error {
	decoder := json.NewDecoder(http.MaxBytesReader(nil, request.Body, maxRequestSize))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(destination); err != nil {
		return query.NewError(http.StatusBadRequest, "expected a JSON object of at most %d KiB: %v", maxRequestSize>>10, err)
	}
	return nil
}

// adaptCommand adds the handling of api.BaseVersionHeader to serve.
func adaptCommand(serve query.Route) query.Route {
	return func(request *http.Request, output *query.ResponseStream) error {
		if text := request.Header.Get(api.BaseVersionHeader); text != "" {
			version, err := strconv.ParseUint(text, 10, 64)
			if err != nil {
				return query.NewError(http.StatusBadRequest,
					"%s is %.40q, expected an unsigned integer", api.BaseVersionHeader, text)
			}
			request = request.WithContext(admin.WithBaseVersion(request.Context(), version))
		}
		err := serve(request, output)
		if stale, isStale := errors.AsType[*admin.StaleBaseError](err); isStale {
			output.SetHeader(api.BaseVersionHeader, strconv.FormatUint(stale.Version, 10))
			return query.NewError(http.StatusConflict, "%v", err)
		}
		return err
	}
}

// describePartialChange adds the applied part of a request to the error of its remainder. It hides a
// admin.StaleBaseError, after which the client would apply that part again.
func describePartialChange(err error, appliedPart string) error {
	if _, isStale := errors.AsType[*admin.StaleBaseError](err); isStale {
		err = errors.New("another command or a change of the metadata leader interrupted the request")
	}
	return fmt.Errorf("%w; %s", err, appliedPart)
}

func (r *reader) getConfig(context.Context) (any, error) {
	return describeConfig(r.State, r.GetTime()), nil
}

func describeConfig(state *state.State, now model.Time) *api.Config {
	config := &api.Config{
		Window:                api.Duration(state.Settings.Window),
		Bucket:                api.Duration(state.Settings.Bucket),
		Lookback:              api.Duration(state.Settings.Lookback),
		Retention:             api.Duration(state.Limits.Retention),
		EffectiveRetention:    api.Duration(state.GetEffectiveRetention()),
		MaxGroupTraces:        state.Limits.MaxGroupTraces,
		MaxBucketLinkedTraces: state.Limits.MaxBucketLinkedTraces,
		PartitionCount:        state.Settings.PartitionCount,
		ShardCount:            state.Settings.ShardCount,
		FormatVersion:         int(state.FormatVersion),
		IdentitySettings:      describeIdentity(state.Identity.GetRules(now)),
		Scheduled:             []api.Identity{},
	}
	describeMasking(config, state.Masking)
	for _, rules := range state.Identity {
		identity := api.Identity{From: rules.From.UTC(), IdentitySettings: describeIdentity(rules)}
		if rules.From > now {
			config.Scheduled = append(config.Scheduled, identity)
		} else {
			config.Applied = append(config.Applied, identity)
		}
	}
	return config
}

func describeIdentity(rules *model.IdentityRules) api.IdentitySettings {
	return api.IdentitySettings{
		TagKeys: query.EnsureNotNil(rules.TagKeys), NameRules: query.EnsureNotNil(rules.NameRules),
		MaxSiblingCount:    rules.MaxSiblingCount,
		DurationThresholds: query.EnsureNotNil(api.ConvertDurations[api.Duration](rules.DurationThresholds)),
	}
}

func (s *server) changeConfig(request *http.Request, output *query.ResponseStream) error {
	var change api.ConfigChange
	if err := decodeRequest(request, &change); err != nil {
		return err
	}
	limits, identity, err := convertChange(&change)
	masking, maskingError := convertMasking(&change)
	if err = cmp.Or(err, maskingError); err != nil {
		return query.NewError(http.StatusBadRequest, "%v", err)
	}
	if !s.handler.HasClients() {
		return query.ErrNotJoined
	}
	hasMasking := masking != control.MaskingChange{}
	if err := s.config.Metadata.GetState().RequireFormat(model.FormatVersion6, "masking"); hasMasking && err != nil {
		return query.NewError(http.StatusBadRequest, "%v", err)
	}
	ctx, cancel := context.WithTimeout(request.Context(), adminTimeout)
	defer cancel()
	if limits.Retention != 0 && request.Header.Get(api.BaseVersionHeader) == "" {
		err = s.applySettingsWithoutDeletion(ctx, limits, identity, output)
	} else {
		err = s.applySettings(ctx, limits, identity)
	}
	if err == nil && hasMasking {
		err = s.applyMasking(ctx, masking, limits != model.Limits{} || identity != control.IdentityChange{})
	} else if err == nil {
		s.distributeState(ctx)
	}
	if err != nil {
		return err
	}
	return output.AppendJSON(describeConfig(s.config.Metadata.GetState(), s.config.Metadata.GetTime()))
}

// applySettingsWithoutDeletion serves a request that has no base version, and so may be older than the last change. The
// version that it has checked becomes the base, so that no longer retention can come in between.
func (s *server) applySettingsWithoutDeletion(
	ctx context.Context, limits model.Limits, identity control.IdentityChange, output *query.ResponseStream,
) error {
	for {
		state, err := s.config.Metadata.FetchState(ctx)
		if err != nil {
			return fmt.Errorf("change the settings: %w", err)
		}
		if current := state.GetEffectiveRetention(); limits.Retention < current {
			output.SetHeader(api.BaseVersionHeader, strconv.FormatUint(state.Version, 10))
			return query.NewError(http.StatusPreconditionRequired,
				"a retention of %v instead of %v deletes data: to confirm it, repeat the request with the header %s: %d",
				api.Duration(limits.Retention), api.Duration(current), api.BaseVersionHeader, state.Version)
		}
		err = s.applySettings(admin.WithBaseVersion(ctx, state.Version), limits, identity)
		if _, isStale := errors.AsType[*admin.StaleBaseError](err); !isStale {
			return err
		}
	}
}

func (s *server) applySettings(ctx context.Context, limits model.Limits, identity control.IdentityChange) error {
	limitsContext := ctx
	if limits != (model.Limits{}) && identity != (control.IdentityChange{}) {
		state, err := s.config.Metadata.FetchState(ctx)
		if err = cmp.Or(err, control.CheckSettings(state, limits, identity)); err != nil {
			return fmt.Errorf("change the settings: %w", err)
		}
		limitsContext = admin.WithLaterIdentityChange(ctx)
	}
	if limits != (model.Limits{}) {
		if err := s.config.Commands.SetLimits(limitsContext, limits); err != nil {
			return fmt.Errorf("change limits: %w", err)
		}
	}
	if identity != (control.IdentityChange{}) {
		if _, err := s.config.Commands.ChangeIdentity(ctx, identity); err != nil {
			if limits != (model.Limits{}) {
				err = describePartialChange(err, "the other settings were applied")
			}
			return fmt.Errorf("change flow identity: %w", err)
		}
	}
	return nil
}

// convertChange validates change and splits it into the two metadata operations.
func convertChange(change *api.ConfigChange) (limits model.Limits, identity control.IdentityChange, err error) {
	thresholds, err := model.SortDurationThresholds(api.ConvertDurations[time.Duration](change.DurationThresholds))
	err = errors.Join(err, otlp.ValidateRules(&model.IdentityRules{TagKeys: change.TagKeys, NameRules: change.NameRules}))
	if thresholds != nil {
		identity.DurationThresholds = &thresholds
	}
	identity.MaxSiblingCount = change.MaxSiblingCount
	if change.MaxSiblingCount != nil && *change.MaxSiblingCount < 0 {
		err = fmt.Errorf("max_sibling_count is %d, but must be positive, or 0 for no limit", *change.MaxSiblingCount)
	}
	limits = model.Limits{
		Retention:             time.Duration(getPositive("retention", change.Retention, &err)),
		MaxGroupTraces:        getPositive("max_group_traces", change.MaxGroupTraces, &err),
		MaxBucketLinkedTraces: getPositive("max_bucket_linked_traces", change.MaxBucketLinkedTraces, &err),
	}
	if change.TagKeys != nil {
		identity.TagKeys = &change.TagKeys
	}
	if change.NameRules != nil {
		identity.NameRules = &change.NameRules
	}
	if err == nil && limits == (model.Limits{}) && identity == (control.IdentityChange{}) &&
		change.Mask == nil && change.MaskExemptKeys == nil {
		err = errors.New("the request names no setting to change")
	}
	if change.ExpectedNameRules != nil {
		identity.ExpectedNameRules = &change.ExpectedNameRules
	}
	return limits, identity, err
}

// getPositive returns *value, or zero for nil. It sets *err if *value is not positive.
func getPositive[Value int | api.Duration](name string, value *Value, err *error) Value {
	if value == nil {
		return 0
	}
	if *value <= 0 {
		*err = fmt.Errorf("%s is %v, but must be positive", name, *value)
	}
	return *value
}

func (s *server) changeNodes(request *http.Request, output *query.ResponseStream) error {
	var list api.NodeList
	if err := decodeRequest(request, &list); err != nil {
		return err
	}
	if len(list.Nodes) == 0 {
		return query.NewError(http.StatusBadRequest, "the request names no node")
	}
	ctx, cancel := context.WithTimeout(request.Context(), adminTimeout)
	defer cancel()
	if err := s.applyNodeAction(ctx, api.NodeAction(request.PathValue("action")), list.Nodes); err != nil {
		return err
	}
	return output.AppendJSON(list)
}

func (s *server) applyNodeAction(ctx context.Context, action api.NodeAction, nodes []model.NodeID) (err error) {
	nodes = listDistinctNodes(nodes)
	if action == api.DeclareNodesLost {
		return s.config.Commands.DeclareLost(ctx, nodes)
	}
	if !slices.Contains([]api.NodeAction{api.DrainNodes, api.UndrainNodes, api.RemoveNodes}, action) {
		return query.NewError(http.StatusNotFound, "action %.80q is not drain, undrain, remove or declare-lost", action)
	}
	if len(nodes) > 1 {
		if err := s.checkNodeAction(ctx, action, nodes); err != nil {
			return fmt.Errorf("%s nodes %q: %w", action, nodes, err)
		}
	}
	// This node stops once it is removed.
	if index := slices.Index(nodes, s.config.Node); index >= 0 {
		nodes = append(slices.Delete(nodes, index, index+1), s.config.Node)
	}
	for index, node := range nodes {
		ctx := admin.WithLaterNodeChanges(ctx, nodes[index+1:])
		if action == api.RemoveNodes {
			err = s.config.Commands.RemoveNode(ctx, node)
		} else {
			err = s.config.Commands.SetDraining(ctx, node, action == api.DrainNodes)
		}
		if err != nil && index > 0 {
			err = describePartialChange(err, fmt.Sprintf("the action was applied to %q", nodes[:index]))
		}
		if err != nil {
			return fmt.Errorf("%s node %q: %w", action, node, err)
		}
	}
	return nil
}

func listDistinctNodes(nodes []model.NodeID) (distinct []model.NodeID) {
	for _, node := range nodes {
		if !slices.Contains(distinct, node) {
			distinct = append(distinct, node)
		}
	}
	return distinct
}

func (s *server) checkNodeAction(ctx context.Context, action api.NodeAction, nodes []model.NodeID) error {
	switch state, err := s.config.Metadata.FetchState(ctx); {
	case err != nil:
		return err
	case action == api.RemoveNodes:
		return control.CheckRemoval(state, nodes)
	default:
		return control.CheckDraining(state, nodes, action == api.DrainNodes)
	}
}

package query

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

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
)

// maxRequestSize also bounds the identity rules, which every node holds.
const maxRequestSize = 64 << 10

func decodeRequest(request *http.Request, destination any) error {
	decoder := json.NewDecoder(http.MaxBytesReader(nil, request.Body, maxRequestSize))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(destination); err != nil {
		return newError(http.StatusBadRequest, "expected a JSON object of at most %d KiB: %v", maxRequestSize>>10, err)
	}
	return nil
}

// adaptCommand adds the handling of api.BaseVersionHeader to serve.
func adaptCommand(serve route) route {
	return func(request *http.Request, output *responseStream) error {
		if text := request.Header.Get(api.BaseVersionHeader); text != "" {
			version, err := strconv.ParseUint(text, 10, 64)
			if err != nil {
				return newError(http.StatusBadRequest, "%s is %.40q, expected an unsigned integer", api.BaseVersionHeader, text)
			}
			request = request.WithContext(metadata.WithBaseVersion(request.Context(), version))
		}
		err := serve(request, output)
		if stale, isStale := errors.AsType[*metadata.StaleBaseError](err); isStale {
			output.setHeader(api.BaseVersionHeader, strconv.FormatUint(stale.Version, 10))
			return newError(http.StatusConflict, "%v", err)
		}
		return err
	}
}

// describePartialChange adds the applied part of a request to the error of its remainder. It hides a
// metadata.StaleBaseError, after which the client would apply that part again.
func describePartialChange(err error, appliedPart string) error {
	if _, isStale := errors.AsType[*metadata.StaleBaseError](err); isStale {
		err = errors.New("another command or a change of the metadata leader interrupted the request")
	}
	return fmt.Errorf("%w; %s", err, appliedPart)
}

func (r *reader) getConfig(context.Context) (any, error) {
	return describeConfig(r.state, r.getTime()), nil
}

func describeConfig(state *metadata.State, now model.Time) *api.Config {
	config := &api.Config{
		Window:                api.Duration(state.Settings.Window),
		Bucket:                api.Duration(state.Settings.Bucket),
		Lookback:              api.Duration(state.Settings.Lookback),
		Retention:             api.Duration(state.Limits.Retention),
		MaxGroupTraces:        state.Limits.MaxGroupTraces,
		MaxBucketLinkedTraces: state.Limits.MaxBucketLinkedTraces,
		PartitionCount:        state.Settings.PartitionCount,
		ShardCount:            state.Settings.ShardCount,
		FormatVersion:         int(state.FormatVersion),
		IdentitySettings:      describeIdentity(state.Identity.GetRules(now)),
		Scheduled:             []api.Identity{},
	}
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
		TagKeys: ensureNotNil(rules.TagKeys), NameRules: ensureNotNil(rules.NameRules),
		MaxSiblingCount:    rules.MaxSiblingCount,
		DurationThresholds: ensureNotNil(api.ConvertDurations[api.Duration](rules.DurationThresholds)),
	}
}

func (h *Handler) changeConfig(request *http.Request, output *responseStream) error {
	var change api.ConfigChange
	if err := decodeRequest(request, &change); err != nil {
		return err
	}
	limits, identity, err := convertChange(&change)
	if err != nil {
		return newError(http.StatusBadRequest, "%v", err)
	}
	if h.clients.Load() == nil {
		return errNotJoined
	}
	ctx, cancel := context.WithTimeout(request.Context(), adminTimeout)
	defer cancel()
	if limits.Retention != 0 && request.Header.Get(api.BaseVersionHeader) == "" {
		err = h.applySettingsWithoutDeletion(ctx, limits, identity, output)
	} else {
		err = h.applySettings(ctx, limits, identity)
	}
	if err != nil {
		return err
	}
	return output.appendJSON(describeConfig(h.config.Metadata.GetState(), h.config.Metadata.GetTime()))
}

// applySettingsWithoutDeletion serves a request that has no base version, and so may be older than the last change. The
// version that it has checked becomes the base, so that no longer retention can come in between.
func (h *Handler) applySettingsWithoutDeletion(
	ctx context.Context, limits model.Limits, identity metadata.IdentityChange, output *responseStream,
) error {
	for {
		state, err := h.config.Metadata.FetchState(ctx)
		if err != nil {
			return fmt.Errorf("change the settings: %w", err)
		}
		if current := state.GetEffectiveRetention(); limits.Retention < current {
			output.setHeader(api.BaseVersionHeader, strconv.FormatUint(state.Version, 10))
			return newError(http.StatusPreconditionRequired,
				"a retention of %v instead of %v deletes data: to confirm it, repeat the request with the header %s: %d",
				api.Duration(limits.Retention), api.Duration(current), api.BaseVersionHeader, state.Version)
		}
		err = h.applySettings(metadata.WithBaseVersion(ctx, state.Version), limits, identity)
		if _, isStale := errors.AsType[*metadata.StaleBaseError](err); !isStale {
			return err
		}
	}
}

func (h *Handler) applySettings(ctx context.Context, limits model.Limits, identity metadata.IdentityChange) error {
	limitsContext := ctx
	if limits != (model.Limits{}) && identity != (metadata.IdentityChange{}) {
		state, err := h.config.Metadata.FetchState(ctx)
		if err = cmp.Or(err, state.CheckSettings(limits, identity)); err != nil {
			return fmt.Errorf("change the settings: %w", err)
		}
		limitsContext = metadata.WithLaterIdentityChange(ctx)
	}
	if limits != (model.Limits{}) {
		if err := h.config.Metadata.SetLimits(limitsContext, limits); err != nil {
			return fmt.Errorf("change limits: %w", err)
		}
	}
	if identity != (metadata.IdentityChange{}) {
		if _, err := h.config.Metadata.ChangeIdentity(ctx, identity); err != nil {
			if limits != (model.Limits{}) {
				err = describePartialChange(err, "the other settings were applied")
			}
			return fmt.Errorf("change flow identity: %w", err)
		}
	}
	return nil
}

// convertChange validates change and splits it into the two metadata operations.
func convertChange(change *api.ConfigChange) (limits model.Limits, identity metadata.IdentityChange, err error) {
	thresholds, err := model.SortDurationThresholds(api.ConvertDurations[time.Duration](change.DurationThresholds))
	err = errors.Join(err, otlp.ValidateRules(&model.IdentityRules{TagKeys: change.TagKeys, NameRules: change.NameRules}))
	if thresholds != nil {
		identity.DurationThresholds = &thresholds
	}
	if identity.MaxSiblingCount = change.MaxSiblingCount; change.MaxSiblingCount != nil && *change.MaxSiblingCount < 0 {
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
	if err == nil && limits == (model.Limits{}) && identity == (metadata.IdentityChange{}) {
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

func (h *Handler) changeNodes(request *http.Request, output *responseStream) error {
	var list api.NodeList
	if err := decodeRequest(request, &list); err != nil {
		return err
	}
	if len(list.Nodes) == 0 {
		return newError(http.StatusBadRequest, "the request names no node")
	}
	ctx, cancel := context.WithTimeout(request.Context(), adminTimeout)
	defer cancel()
	if err := h.applyNodeAction(ctx, api.NodeAction(request.PathValue("action")), list.Nodes); err != nil {
		return err
	}
	return output.appendJSON(list)
}

func (h *Handler) applyNodeAction(ctx context.Context, action api.NodeAction, nodes []model.NodeID) (err error) {
	nodes = listDistinctNodes(nodes)
	if action == api.DeclareNodesLost {
		return h.config.Metadata.DeclareLost(ctx, nodes)
	}
	if !slices.Contains([]api.NodeAction{api.DrainNodes, api.UndrainNodes, api.RemoveNodes}, action) {
		return newError(http.StatusNotFound, "action %.80q is not drain, undrain, remove or declare-lost", action)
	}
	if len(nodes) > 1 {
		if err := h.checkNodeAction(ctx, action, nodes); err != nil {
			return fmt.Errorf("%s nodes %q: %w", action, nodes, err)
		}
	}
	// This node stops once it is removed.
	if index := slices.Index(nodes, h.config.Node); index >= 0 {
		nodes = append(slices.Delete(nodes, index, index+1), h.config.Node)
	}
	for index, node := range nodes {
		ctx := metadata.WithLaterNodeChanges(ctx, nodes[index+1:])
		if action == api.RemoveNodes {
			err = h.config.Metadata.RemoveNode(ctx, node)
		} else {
			err = h.config.Metadata.SetDraining(ctx, node, action == api.DrainNodes)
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

func (h *Handler) checkNodeAction(ctx context.Context, action api.NodeAction, nodes []model.NodeID) error {
	switch state, err := h.config.Metadata.FetchState(ctx); {
	case err != nil:
		return err
	case action == api.RemoveNodes:
		return state.CheckRemoval(nodes)
	default:
		return state.CheckDraining(nodes, action == api.DrainNodes)
	}
}

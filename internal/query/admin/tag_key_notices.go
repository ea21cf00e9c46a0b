package admin

import (
	"slices"
	"strings"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/display"
)

// listTagKeyNotices names the default tag keys that the newest identity rules lack. An upgrade adds none, because that
// changes fingerprints.
func listTagKeyNotices(state *state.State) []api.Problem {
	keys := state.Identity[len(state.Identity)-1].TagKeys
	missing := slices.DeleteFunc(model.GetDefaultTagKeys(), func(key string) bool { return slices.Contains(keys, key) })
	if len(missing) == 0 {
		return nil
	}
	argument := display.QuoteForShell(strings.Join(slices.Concat(keys, missing), ","))
	return []api.Problem{{
		Description: "The tag keys lack these defaults, so a trace that differs only in them is dropped as a repeat: " +
			strings.Join(missing, ", ") + ".",
		Remedy: "To add them, run `flowdedup config set --tag-keys " + argument + "`. " +
			"Flows that have them are then new once.",
	}}
}

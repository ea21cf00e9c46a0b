package agentapi

import (
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// offersFrames is false until a rolling upgrade from format version 5 is complete.
func offersFrames(state *state.State) bool { return state.AllowsFormat(model.FormatVersion6) }

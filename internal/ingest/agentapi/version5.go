package agentapi

import (
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// offersFrames is false until a rolling upgrade from format version 5 is complete.
func offersFrames(state *state.State) bool { return state.AllowsFormat(model.FormatVersion6) }

// knowsAllNodes is false until then too, because the old nodes send no reports. Agents would prefer the listed ones.
func knowsAllNodes(state *state.State) bool { return state.AllowsFormat(model.FormatVersion6) }

package stream

import (
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// allowsPackedRuns is false while a release of format version 5 may read the runs.
func allowsPackedRuns(current *state.State) bool { return current.AllowsFormat(model.FormatVersion6) }

// isFromVersion5 reports whether response is that of a release of format version 5, which confirms no arrival time.
func isFromVersion5(response *appendResponse) bool { return *response == appendResponse{} }

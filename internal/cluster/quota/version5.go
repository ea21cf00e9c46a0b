package quota

import "maps"

// deleteVersion5Limits deletes the limits with which a leader of format version 5 has deferred delayed spans. Their
// Threshold is no signal of their cause, so hasEnded cannot end them.
func deleteVersion5Limits(limits map[string]*Limit) {
	maps.DeleteFunc(limits, func(_ string, limit *Limit) bool { return limit.Cause == "backlog" })
}

package upstream

import "slices"

// mayBeDrillOfOtherRelease reports whether only one of the agent and the new connection c knows its incarnation, and
// nothing else excludes a restored copy. A rolling upgrade from format version 6 mixes both kinds of nodes, so the
// address of a node that the latest topology lists as live is trusted. It requires mutex.
func (p *Pool) mayBeDrillOfOtherRelease(c *connection, reached incarnation) bool {
	return c.target.isLearned && c.probedAt.IsZero() &&
		reached.id != p.incarnation.id && reached.id != reached.clusterID &&
		!slices.ContainsFunc(p.learned, func(live target) bool { return live.Address == c.target.Address })
}

package metadata

import "flowdedup/internal/cluster/state"

// getFailureDomains caches its result, because one control step can need it for most nodes of a large cluster.
func (c *controller) getFailureDomains(state *state.State) state.FailureDomains {
	if c.domainsState != state {
		c.domains, c.domainsState = state.FindFailureDomains(), state
	}
	return c.domains
}

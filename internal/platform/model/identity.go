package model

// IdentityRules define span labels for the traces whose windows open at or after From. A value is
// immutable, and From identifies it within a cluster.
type IdentityRules struct {
	// From is a bucket boundary, or zero for the cluster's first rules.
	From      Time
	TagKeys   []string
	NameRules []NameRule
}

// NameRule rewrites span names for flow identity. Stored spans keep their names.
type NameRule struct {
	// Service restricts the rule to one service.name. Empty matches every service.
	Service string `json:"service,omitempty"`
	// Pattern is an RE2 expression. Every match is replaced.
	Pattern     string `json:"pattern"`
	Replacement string `json:"replacement"`
}

// IdentityHistory lists a cluster's rules in ascending order of From. It is never empty, and
// successive entries are more than one window and one epoch apart.
type IdentityHistory []*IdentityRules

// EpochRules are the rules under which the spans of one epoch are labelled. For one window after
// a change, a span may belong to a trace on either side of it, so it gets two labels.
type EpochRules struct {
	Current *IdentityRules
	// Previous is nil unless a trace that opened before Current.From can be open in the epoch.
	Previous *IdentityRules
}

// GetDefaultTagKeys returns the tag_keys setting of a new cluster.
func GetDefaultTagKeys() []string {
	return []string{
		"otel.status_code", "error.type", "http.response.status_code", "http.status_code", "rpc.grpc.status_code",
		"service.namespace", "deployment.environment.name", "deployment.environment",
	}
}

// GetRules returns the rules for a trace whose window opens at start.
func (h IdentityHistory) GetRules(start Time) *IdentityRules {
	index := len(h) - 1
	for index > 0 && h[index].From > start {
		index--
	}
	return h[index]
}

// GetEpochRules returns the rules for the spans that arrive in epoch.
func (h IdentityHistory) GetEpochRules(settings Settings, epoch Epoch) EpochRules {
	rules := EpochRules{Current: h.GetRules(settings.GetEpochStart(epoch+1) - 1)}
	if oldest := h.GetRules(settings.GetEpochStart(epoch).Add(-settings.Window)); oldest != rules.Current {
		rules.Previous = oldest
	}
	return rules
}

// GetVersion returns a number that is equal for equal rules of one cluster.
func (r EpochRules) GetVersion() uint64 {
	version := uint64(r.Current.From) << 1
	if r.Previous != nil {
		version |= 1
	}
	return version
}

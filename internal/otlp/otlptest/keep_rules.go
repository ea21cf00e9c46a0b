package otlptest

import (
	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/model"
)

// AddKeepRules returns rules with a keep rule for each of filters.
func AddKeepRules(rules model.EpochRules, filters ...string) model.EpochRules {
	rules.KeepRules = &model.KeepRules{}
	for slot, text := range filters {
		rule := &model.KeepRule{ID: xxh3.HashString(text), Filter: text, Slot: slot}
		rules.KeepRules.Rules = append(rules.KeepRules.Rules, rule)
	}
	rules.KeepVersion = rules.KeepRules.GetVersion(rules.Start)
	return rules
}

// AddBenchmarkKeepRules adds ten rules. Every generated span has the variable values user.id and request.id.
func AddBenchmarkKeepRules(rules model.EpochRules) model.EpochRules {
	return AddKeepRules(rules,
		`{ status = error && resource.service.name =~ "payment-.*" }`,
		`{ duration > 5s }`,
		`{ span.user.id = "usr_0123456789abcdef" }`,
		`{ .request.id = "0123456789abcdef0123456789abcdef" && kind = server }`,
		`{ span.http.response.status_code >= 500 && span.http.route =~ ".*/refunds?.*" }`,
		`{ resource.service.name = "gateway" && (span.merchant.id = "m_7" || status = error) }`,
		`{ event.exception.type = "OutOfMemoryError" }`,
		`{ span.db.system = "postgresql" && duration > 500ms }`,
		`{ name = "POST /v1/payouts" }`,
		`{ span.url.query =~ ".*debug=true.*" }`)
}

package records

import (
	"context"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
)

// prefixPattern matches an abbreviated fingerprint in lower case. Its first 8 digits determine the shard.
var prefixPattern = regexp.MustCompile(`^[0-9a-f]{8,32}$`)

// readFingerprint returns the fingerprint that the parameter name gives, whole or abbreviated. It fails if any
// parameter read so far is invalid.
func (r *Reader) readFingerprint(ctx context.Context, name string) (fingerprint model.Fingerprint, _ error) {
	prefix := strings.ToLower(r.Parameters.GetText(name))
	if !prefixPattern.MatchString(prefix) {
		r.Parameters.RejectRequest("%s %.80q is not a fingerprint of 8 to 32 hex digits", name, r.Parameters.GetText(name))
	}
	if r.Parameters.Err != nil {
		return fingerprint, r.Parameters.Err
	}
	missingCount := 2*len(fingerprint) - len(prefix)
	err := fingerprint.UnmarshalText([]byte(prefix + strings.Repeat("0", missingCount)))
	if err != nil || missingCount == 0 {
		return fingerprint, err
	}
	candidates, err := r.Registry.ListFingerprints(ctx, fingerprint, len(prefix)/2)
	if err != nil {
		return fingerprint, err
	}
	return selectFingerprint(candidates, prefix)
}

// selectFingerprint returns the only one of candidates that starts with prefix.
func selectFingerprint(candidates []model.Fingerprint, prefix string) (model.Fingerprint, error) {
	matches := slices.DeleteFunc(candidates, func(candidate model.Fingerprint) bool {
		return !strings.HasPrefix(candidate.String(), prefix)
	})
	switch len(matches) {
	case 0:
		return model.Fingerprint{}, query.NewError(http.StatusNotFound,
			"no retained flow's fingerprint starts with %s", prefix)
	case 1:
		return matches[0], nil
	}
	return model.Fingerprint{}, query.NewError(http.StatusBadRequest,
		"%d fingerprints start with %s, such as %s and %s; give more digits", len(matches), prefix, matches[0], matches[1])
}

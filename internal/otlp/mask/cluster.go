package mask

import (
	"cmp"
	"sync/atomic"

	"flowdedup/internal/platform/model"
)

// FollowSettings returns a function that returns the Masker for the result of getSettings. That is nil while the
// settings are nil or not enabled, unless isRequested. The function is safe for concurrent use.
func FollowSettings(
	getSettings func() *model.Masking, onMask func(service, key string),
) func(isRequested bool) *Masker {
	type configured struct {
		settings *model.Masking
		masker   *Masker
	}
	var latest atomic.Pointer[configured]
	defaultSettings := new(model.Masking)
	return func(isRequested bool) *Masker {
		settings := cmp.Or(getSettings(), defaultSettings)
		if !settings.IsEnabled && !isRequested {
			return nil
		}
		current := latest.Load()
		if current == nil || current.settings != settings {
			current = &configured{settings, New(Config{ExemptKeys: settings.ExemptKeys, OnMask: onMask})}
			latest.Store(current)
		}
		return current.masker
	}
}

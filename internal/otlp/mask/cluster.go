package mask

import (
	"sync/atomic"

	"flowdedup/internal/platform/model"
)

// FollowSettings returns a function that returns the Masker for the result of getSettings, or nil while that is nil or
// not enabled. The function is safe for concurrent use.
func FollowSettings(getSettings func() *model.Masking, onMask func(service, key string)) (getMasker func() *Masker) {
	type configured struct {
		settings *model.Masking
		masker   *Masker
	}
	var latest atomic.Pointer[configured]
	return func() *Masker {
		settings := getSettings()
		if settings == nil || !settings.IsEnabled {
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

package metadata

import (
	"fmt"
	"time"
)

// A bucket's last window closes one window after the bucket's end, and its flows are due 2 minutes after that end.
// The window and the lag share this time.

const (
	// maxWindowPlusLag leaves 30 s for the normal lag and a failover.
	maxWindowPlusLag = 90 * time.Second
	// MaxWindow applies to new clusters. Earlier releases have created clusters with longer windows.
	MaxWindow = time.Minute
)

// checkNewWindow returns an error if a cluster with window could not meet the deadline.
func checkNewWindow(window time.Duration) error {
	if window > MaxWindow {
		return fmt.Errorf("window %v exceeds %v, so flows could not be stored within 2 minutes of a bucket's end",
			window, MaxWindow)
	}
	return nil
}

// getRefusalLag returns the excess lag above which the cluster refuses all spans.
func (s *State) getRefusalLag() time.Duration {
	return min(maxWindowPlusLag-min(s.Settings.Window, MaxWindow), maxExcessLag)
}

// getTargetLag returns the expected excess lag at which the cluster accepts spans as fast as it finishes them.
func (s *State) getTargetLag() time.Duration { return s.getRefusalLag() / 2 }

// isSealingBehind reports whether the excess lag of Cursor exceeds getTargetLag. Unlike IsBehind, it covers incomplete
// shapes, fragment checks and links.
func (s *State) isSealingBehind() bool { return s.getLag(s.Cursor)-getNormalLag(s) > s.getTargetLag() }

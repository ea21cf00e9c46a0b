package state

import (
	"fmt"
	"time"
)

// A bucket's last window closes one window after the bucket's end, and its flows are due 2 minutes after that end.
// The window and the lag share this time.

const (
	// MaxWindowPlusLag leaves 30 s for the normal lag and a failover.
	MaxWindowPlusLag = 90 * time.Second
	// MaxWindow applies to new clusters. Earlier releases have created clusters with longer windows.
	MaxWindow = time.Minute
)

// CheckNewWindow returns an error if a cluster with window could not meet the deadline.
func CheckNewWindow(window time.Duration) error {
	if window > MaxWindow {
		return fmt.Errorf("window %v exceeds %v, so flows could not be stored within 2 minutes of a bucket's end",
			window, MaxWindow)
	}
	return nil
}

// GetRefusalLag returns the admission lag above which the cluster refuses all spans.
func (s *State) GetRefusalLag() time.Duration {
	return min(MaxWindowPlusLag-min(s.Settings.Window, MaxWindow), MaxExcessLag)
}

// GetAdmissionLag returns the part of the excess lag that paces and refuses spans. Most flows are stored at the start
// of a bucket, long before they are due, and a refusal would only tear traces into further ones. So storing may lag by
// a fifth of the time that is left of its bucket. More would make a lasting flood late (journal/target-run.md).
func (s *State) GetAdmissionLag() time.Duration {
	slack := max(s.Settings.GetBucket(s.CompleteCursor).To.Sub(s.Time)/5, 0)
	return max(0, s.GetExcessLag()-min(slack, max(s.Reported.Sub(s.CompleteCursor), 0)))
}

// GetTargetLag returns the expected excess lag at which the cluster accepts spans as fast as it finishes them.
func (s *State) GetTargetLag() time.Duration { return s.GetRefusalLag() / 2 }

// IsSealingBehind reports whether the excess lag of Cursor exceeds GetTargetLag. Unlike IsBehind, it covers incomplete
// shapes, subset checks and links.
func (s *State) IsSealingBehind() bool { return s.GetLag(s.Cursor)-GetNormalLag(s) > s.GetTargetLag() }

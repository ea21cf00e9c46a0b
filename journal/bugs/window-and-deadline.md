# A window that made the deadline impossible

An independent review found that `window` could be up to an hour, although a bucket's last trace is decided one window after
the bucket's end and is due after 2 minutes. The lag at which spans are refused was 60 s for every window, which left no
margin from a window of 60 s on.

**Fix.** A new cluster refuses a window above a minute. Above 30 s, the lags of pacing and refusal shrink, so that the window
and the lag add up to at most 90 s, as they do by default.

**Tests.** `TestNewClusterRefusesAWindowThatLeavesNoTimeBeforeTheDeadline` and `TestLongWindowLowersTheLagAtWhichSpansAreRefused`
in `internal/cluster/metadata`.

**Cost.** A cluster with a long window refuses spans sooner. The window of an existing cluster cannot change, and its data
must open, so only creation checks the new limit.

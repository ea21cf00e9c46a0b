# A 404 omitted the period that the archive had just missed

A read takes the metadata once, at its start. It found a waiting trace in the checkpoints, and while it searched the archive the leader gave that period up.
The fetch saw the release in a later state, but the 404 listed the missed periods of the first one. A slow archive both lengthens the read and causes the miss.

A read that finds its spans released now fetches the state again. `TestNotFoundNamesAPeriodThatIsMissedDuringTheRead` failed in three of three runs without that.

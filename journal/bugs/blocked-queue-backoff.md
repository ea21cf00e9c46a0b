# The marks of a blocked queue ended during the Collector's backoff

**Found by** an independent test of [those marks](shared-queue-marks.md).

**How it showed.** In `queue_backoff_outlasts_marks`, with a window of 2 s, a torn trace was announced as a new flow between two retries.

**Cause.** Each refusal was recorded for 4 s, but the queue stays blocked until a retry succeeds.

**Fix.** The period of a blocked queue with other services is 45 s longer, which is a Collector's longest default backoff. The limited
service gets the same period, so that the metadata keeps the names of the others for a client that moves to another node.

**Test.** `TestMarksOfABlockedQueueLastForTheClientsBackoff` failed without the fix.

**Cost.** The marks end 45 s later, even if the queue resumes at once. With over 64 services, or before format version 5, they apply to every record.

**Open.** A configured backoff of over 45 s still leaves gaps. The time before the first retry has [its own entry](blocked-queue-first-retry.md).

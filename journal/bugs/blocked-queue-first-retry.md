# A blocked queue was unmarked until its first retry

**Found by** the developer of [the backoff's marks](blocked-queue-backoff.md).

**How it showed.** A window closed between a queue's first refusal and its first retry, and the torn trace was announced as a new flow.

**Cause.** A node checked whether a connection is blocked only when it refused a further request.

**Fix.** The first refusal starts a timer of an eighth of a window, which a timely span of another service stops. When it fires, the queue counts as blocked.

**Test.** `TestQueueThatIsBlockedBeforeItsFirstRetryHasItsCallersMarked`, which was expected to fail.

**Cost.** One timer for each refused connection. A single refusal on a connection that is then idle or closed now starts the 45 s of marks, for the
services that have shared a connection with the limited one. That includes a proxy that opens a connection for each request.

**Open.** A window that closes before the timer fires is unmarked (`TestWindowThatClosesJustAfterTheFirstRefusalIsMarked`). Until then, a blocked queue looks
like a proxy that keeps delivering, which must cause no marks. Holding the frontier until the timer fires would delay every decision during a limit, and was not built.

**A regression.** Each call recorded 45 s ahead, so one refusal hid flows long after its limit was lifted, which failed
`TestRejectedSpansAreNeverSavedAndTheirTracesAreMarked`. The timer now repeats while the queue is blocked, and records only the usual period
(`TestMarksEndWhenABlockedQueueResumes` failed without that). That was not enough for a client that closes its connection, so before a retry the marks end with
the limit. They also end if that node stops. A queue that is in its first backoff then stays unmarked.

[A later fix](backoff-marks.md) closed these gaps for Collectors.

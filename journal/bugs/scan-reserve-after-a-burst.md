# After a burst, a node stayed at three cores

**Cause.** The scan queue reserved processors by occupying slots of its channel with a non-blocking send. That never succeeds
while scans are queued, so after `GOMAXPROCS` rose in a burst, every scan kept yielding for as long as the queue lasted.

**Fix.** The queue is a counter with a list of waiters, and a lower limit takes effect as scans end.
`TestQueuedScansStopYieldingOnceProcessorsAreAdded` covers it. It replaces the assertion that a queue with too many running scans
has no reserve, which described the bug.

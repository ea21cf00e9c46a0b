# One reordered request made successive large traces add up

**Found by** an independent tester of the [fix for successive large traces](successive-large-traces.md).

**How it showed.** A service sent traces of 1.9 million spans. The last request of each followed the first of the next, and the service was limited.

**Cause.** A trace ended only if its last request preceded the next trace's first.

**Fix.** It ends if it had no span in the second half of the requests between the next trace's first span and its first charge.

**Test.** The case "successive traces of 2.4M spans with a reordered request" of `TestOnlyALastingTraceIDOrLinkTargetIsLimited` failed with the old rule.

**Cost.** None. Traces that overlap by more still count as concurrent, and add up.

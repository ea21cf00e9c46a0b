# The page showed no late spans for an expired range

Found by an independent test of the clients. The Late spans view said "None" for a range whose first buckets had expired.

**Cause.** `describeRange` printed the URL's `from`.

**Fix.** It prints the response's `from` if that is later, and says that earlier buckets are not retained.

**Test.** `page_late_range_expired`.
The browser test `late.js` answered a request from 2020 with the `from` of another response, so it failed with this fix. Its response now has the requested
start, and a second request checks the shortened range.

**Cost.** None.

# Slow uploads caused the refusal of large requests

A tester found it (`slow_upload_refuses_others`): beside 20 slow uploads, an idle node refused 4 of 14 fast requests.

- Cause: only a small request could evict an upload that made progress, and a slow upload that could not grow counted as overload.
- Fix: every request that is no slow upload evicts. A slow upload that lacks memory because of other uploads is no overload.
- Test: `TestProgressingUploadsAreNoOverloadAndYieldToALargeRequest`.
- Cost: slow uploads are evicted more often.
- Open: a refused upload still marks records in the whole cluster. It can tear a trace, so omitting the mark would be a wrong answer.

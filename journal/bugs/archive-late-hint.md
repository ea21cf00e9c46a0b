# A wrong hint hid late spans

`GET /api/v1/traces/{id}/late?time=` searched only around the hint. With a hint that was over ten minutes off, such as a local time given as UTC,
it answered 200 without spans, although the trace was found with the same hint. A right hint made the late spans of a recent trace depend on the archive.

An empty result near the hint cannot tell a wrong hint from a trace without late spans. `FindLateArrivals` now locates the trace's window first. It narrows
the search only for an archived window near the hint. `TestArchivedTraceIsReadableUntilItExpires` covers the wrong hint.

# Flow summaries did not match their schema

**Found by** an independent tester: `summary_violates_schema`. The lines of `/flows?summary=true` lacked three required fields.

**Cause.** The OpenAPI description named only `Record` for that route, and a summary is a `Flow`.

**Fix.** It names both. `TestResponsesMatchTheOpenAPIDescription` now also reads every route with `summary=true`, and fails without the fix.

**Cost.** None.

# Service limits that hit the wrong service, or did not hold

Found by independent tests of the core.

| How it showed | Cause | Fix | Test that failed without it |
|---|---|---|---|
| An unchanged service was limited instead of one with a 900 kB span in the same requests (`wrong_service_limited`). | A request's bytes were divided by span count unless their mean exceeded 2 KiB. | Every request with several services is measured. | `TestOneLargeSpanIsNotChargedToTheOtherServicesOfItsRequest` |
| A constant trace ID made the cluster refuse everyone if each request had one other span (`mixed_constant_trace_id_not_limited`). | Only requests with a single trace ID counted. | The ID of the majority of a request's spans counts. | `TestConstantTraceIDIsCountedAmongOtherTraces` |
| A limit for the span rate outlasted its spike (`retries_keep_rate_limit`). | Each retry counted as traffic. | A node recognizes a request that it has rejected before. | `TestRetriesDoNotKeepALimitOfTheSpanRate` |
| A fixed limit admitted 6 to 10 times its rate (`fixed_limit_exceeded`), and a new leader lifted it (`leader_change_lifts_fixed_limit`). | Nothing counted the accepted spans, and a new leader's average began at zero. | The limit keeps the excess of accepted spans in the metadata, and rejects while that is above 8 s of its rate. | `TestFixedLimitHoldsForBurstsAndAcrossLeaders` |
| Unique names of an ignored span with children got another service limited (`ignored_parent_limits_other_service`). | Such a span now counts for flow identity, but the meter did not see its label. | It does in a stored trace. | `TestRecordIsChargedToAnIgnoredSpanThatMadeItNew` |

A retry that reaches another node counts once more there, so in a large cluster behind a balancer for single requests, such a limit
can still last until its retest after 10 minutes.

## Cost

The resources of a request with several services are parsed a second time.

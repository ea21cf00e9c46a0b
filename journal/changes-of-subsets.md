# Subsets and incomplete shapes in `changes`

## Problem

`changes` listed only complete flows, so it said "New flows: 0" while half of a route's requests failed behind a proxy that exports no span.
It also set flows aside as possibly partial, which the subset rule has replaced.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| Which incomplete shapes to list | Those that are the first to have a label, by the window start of their first representative in the range | All that the baseline lacks: an overload makes millions. Those with a label that the baseline lacks: that lists every torn trace of a flow that a deploy has added. |
| Where to decide that | In the request, by up to four scans of the shapes | A stored verdict, which could not follow a chosen baseline |
| A flow without a verdict | Counted in `unjudged_count` | Listing it as new, which announces a torn trace until its verdict |
| Causes | Cover subsets too | Only new flows, the first attempt: a failure that is a subset of the same failure with a retry then lost its traces |

## Cost

With 400,000 flows, on three nodes that share four cores, one run each: `brief=true` takes 0.2 s without changes, and 1.3 s if all flows are new, because it reads each verdict.
One incomplete shape with a new label makes it 2.8 s, for the scans of both ranges. The scan of the baseline ends once it has found every label.

## Limit

The verdict is only in a flow's first record. Once that has expired, a subset that the chosen baseline lacks is listed as new.

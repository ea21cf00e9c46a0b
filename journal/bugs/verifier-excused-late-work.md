# The verifier excused missing kept traces and late archived links

Found by a review of the tests that had become more tolerant before b00fde79.

| Check | It accepted | Now |
|---|---|---|
| Keep rules | Too few kept traces in any bucket after one that was sealed 60 s late | Only in a bucket that was itself that late |
| Links into the archive | A missing target until 10 minutes after the check began | A read that starts 10 minutes after the link could be followed must have it. |

The first hid a bug. When a round of admission reached the deadline of its oldest bucket, it rejected the waiting matches of all later buckets too, although
keeping those could delay nothing yet. It now rejects only the buckets that ended a minute ago. `TestMatchesCountAsOverTheLimitWhileStoringThemIsBehind` keeps 41 of
90 matches instead of 21, and fails without the fix.

The exemption is not removed, because the specification lets a match count as over the limit if it would delay sealing. The verifier reads the groups with
archived links only after the load, so it cannot see that a link was late if it has arrived by then.

`bench` now prints its seed, also in its error. A run with violations had lost it.

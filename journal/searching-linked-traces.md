# Searching linked traces

## Problem

The Jaeger search read only representatives, so an attribute of a linked trace gave no result although `/api/traces/{id}` showed it. A test that
searches for every tag that the route shows found three more gaps: an attribute named `error`, one named `otel.status_code`, and `flowdedup.shared_span_id`.

## Options

A linked trace has no shape, and it can join a group of any retained bucket.

| Option | Result |
|---|---|
| Read the groups of the range's records | Wrong: it misses a trace that joins an older group. |
| Read the groups of all retained records | Complete, but it reads 40 million headers a week for a search of the last hour. |
| An index of the attributes | Needs a new format, and costs every stored trace. |
| **Follow each shard's additions backwards** | Chosen. The export's log already lists every readable trace in order of storing, and no trace is stored before it opens. |

Representatives come first, so a search that they fill costs what it did. Otherwise it reads every linked trace of the range, and fails
beyond 2 million. So a long range on a cluster with many links can now be refused where it used to return an incomplete list. `error=true` no longer
excludes the flows without a failing status, and costs as much as a search for any other attribute.

The route now names a trace's own record, or else the group that it joined first. That membership has an addition, so the search sees the same `flowdedup.fingerprint`.

## Check

`gen --pair-links 0.1 --batch-links 0.05` stored 3,993 traces, 544 of them only as linked traces, while one of three nodes was killed. A search without
conditions returned exactly those, as did one search for each bucket. A search without a match took 0.4 s. Larger stores were not timed.

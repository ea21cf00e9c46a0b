# An error of the archive was either final or stopped everything

**Found by** model testers, on three real nodes, and by a model's review of the S3 client.

**Symptoms.** A node without its mount dropped 9 of 40 links for good, and so did a proxy's 404 and a server that ignores `Range`. One object that answered 500 stopped
30 of 40 links to other objects. `status` was OK in each case. A quota or a wrong clock kept a member from restarting, and an outage kept one with an empty disk from rejoining.
Spans whose two copies were destroyed before the upload were in no missed period.

**Cause.** Errors had two classes. "Missing" was final, whoever said it, and anything else failed the shard's whole pass, whose work was then first in the next.

**Fix.**

- Only wrong content is final. A link that needs any other failed object leaves its pass as a row in the shard. Each node repeats its failed reads, and reports their periods.
  A shard searches for its deferred links again when one of those objects recovers.
- Each node reads an uploaded index once a period. If it finds none, it is named, it coordinates last, and its passes fail as a whole instead of deferring every link.
- A node that sees no uploaded index uploads only if no node sees one, and creates the directory only after a missed period.
- A node with data does not probe the archive. One without refuses only the codes of a wrong URL or credential.
- A 404 counts only with an S3 error or a request ID, and a response must be of the requested range. Without TLS, uploads have a CRC-32C header.
- A period that overlaps `Losses` when the cursor passes it is named, but stays readable. Adding it to `Missed` would have hidden the other streams' spans.

**What failed.** The first version still counted objects in a mount point as uploaded, in two of four random seeds: a slow check of visibility passed after a second, and a
coordinator could complete a period alone. The check now must answer, another node builds the first index, and the coordinator checks all objects again at the end, because a mount can return in between. A marker object was rejected, because a lifecycle rule deletes it,
and the released archives have none.

**Two regressions of this fix,** which a model tester found on three real nodes:

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| One restart of all nodes with a mistyped bucket made 39 of 40 traces unreadable for good. | Without the probe, a URL that had never worked replaced the archive's metadata. | A node checks a URL that differs from the cluster's while it runs, and only a checked URL replaces the archive. | `TestOnlyAURLThatWorksReplacesTheArchive` |
| With one node down and one without a route, the third missed every period. | Only another node could build the first index. | The coordinator builds it once all others have failed. In a directory it must read every probed index, before and after. | `TestOnlyNodeWithAccessUploadsEveryPeriod` |

A mistyped URL that works, such as another prefix, still starts a new archive, as in the last release. Resuming a former archive was rejected, because its erasures can have been dropped meanwhile.
A first version asked only whether the others had access, but an index left in a mount point made a node report it.
In a directory, the first period still needs two nodes with the mount, unless only one node is up.

**A choice.** A link means the latest window of its target, which an unreadable index could hide. Waiting would lose every older target, because those expire first. So after two periods
the link takes the window that it has found, and stays deferred. A reused ID can then give a group two windows.

**Cost.** One read a period and node, and two more for each upload. A restart with a wrong credential shows in `status` and no longer as an exit. Over plain HTTP each log is read twice. SeaweedFS 4.18 ignores the checksum.
`status` knows of a failed object only once some node has read it, and a node's restart forgets it.

**Tests.** `TestLinksAndUploadsSurviveAMissingMount`, `TestUnreadableObjectDelaysOnlyItsOwnLinks`, `TestAfterRandomFaultsEachTraceIsArchivedAndLinkedOrMissed` (seeded),
`TestSpansWhoseCopiesAreLostBeforeTheUploadAreNamedAsMissed`, `TestArchiveKeepsNoMemberFromStarting`, `TestFaultsOfS3LoseNothingUnnamed`, and those of package `objectstore`.

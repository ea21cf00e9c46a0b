# The archive's expiry depended on uploads and on which nodes were up

**Found by** model testers, on three real nodes, and by a model's review of the S3 client.

| Symptom | Cause | Fix |
|---|---|---|
| A full archive deleted nothing, and so stayed full. | Deletion followed only a pass without a failed upload. | It has its own loop and its own error in `status`. |
| With an unsorted listing, or one object that cannot be deleted, expired objects stayed. | The deletion ended at the first later key, or the first error. | It reads the whole listing and continues. |
| After that fix, a listing of over a period and 10 s failed on every pass. | The whole listing had one deadline. | A deletion fails only without progress. A listing whose keys ascend through over 1,000 unexpired ones counts as sorted, and ends there. |
| A restart of the node with the longest retention deleted days of objects. | The retention was the maximum of the live members. | It shrinks only when every member reports one. |
| `erase status` stopped naming an archive that had the values, or gave an expiry for one that nothing deletes. | It followed `From`, which advances by the clock, and a new URL left no trace. | It follows `DeletedBefore` and `FormerURLs`. |
| One start without the flag dropped an old erasure, and the archive later returned its values. | A disabled archive did not hold erasures. | It does, until `From` passes them. |

**Rejected.** Advancing `From` only after a deletion would give one time instead of two. Reads would then fail between the deletion and the advance, and a store that refuses
deletions would keep spans readable beyond the retention.

**Cost.** On S3 the coordinator lists two pages a period, or all if the store does not sort them. A store that sorted only runs of over 1,000 keys would keep expired objects. A shorter retention waits for members that are down.

**Tests.** `TestDeletionThatMakesProgressHasNoDeadline`, `TestDeletionReadsOnlyTheStartOfASortedListing`, `TestExpiredObjectsAreDeletedWhileUploadsFail`, `TestDeletionCoversAnUnsortedListingAndContinuesAfterAnError`, `TestArchiveRetentionIsTheLongestThatAnyMemberLastReported` (seeded),
`TestErasureStatusNamesEachArchiveUntilItsObjectsAreDeleted`, `TestErasureStaysUntilItsSpansHaveExpiredEverywhere`.

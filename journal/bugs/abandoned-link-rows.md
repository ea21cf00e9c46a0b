# A record listed the links of a lost trace

**Found by** an independent test of the registry under the loss of disks.

**Symptom.** Both copies of a winning trace with 100,000 links were destroyed while its record was being written. The record of its
replacement listed 16,383 of those links in `unresolved_links`.

**Cause.** The rows of unresolved links are keyed by record, and a large batch commits them before the record. Nothing removed them
when the batch was interrupted and another trace took the claim.

**Fix.** Before a batch of claims writes anything, it overwrites the existing link rows of its records with links that were resolved
from the start. An update cannot delete rows, and replicas of version 4 already treat such a row as absent, so no format changes.
Replicas of version 3 would count it as unresolved, so a cluster that still has that version keeps the old behaviour.

**Test.** `TestReplacedClaimKeepsNoLinkOfTheLostTrace`.

**Cost.** One seek for each claim, in a table that is empty without links.

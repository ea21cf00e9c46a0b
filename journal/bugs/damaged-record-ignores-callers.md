# A node with a damaged record ignored the members that called it

**Found by** an independent test of recent fixes.

**How it showed.** With its seeds gone, such a node never rejoined. That was a regression of the [fix for drills](../copy-with-a-damaged-record-joins-the-original.md).

**Cause.** `handleDiscover` returned its error before it stored the caller's address.

**Fix.** It stores the address first, as an emptied node does.

**Test.** `TestNodeWithADamagedRecordRejoinsAlthoughItsSeedsAreGone` failed without the fix.

**Cost.** None.

# Slow or idle clients blocked the others

## Downloads

Found when the [read budget](read-budget.md) was built. Two slow but steady downloads held the budget of a 1 GiB node, so every other scan
failed for as long as they ran. Only a stalled client was dropped.

Dropping every slow client would keep a download over a slow link from ever finishing on a busy node. Instead, the first read in the queue
may take the pool's one overdraft after 2 s. Only a slow client that holds the overdraft is dropped, and only while another read waits.
The test is `TestSlowDownloadsDoNotBlockOtherReads`.

Cost: behind slow downloads, reads run one at a time and wait 2 s each. The memory bound is unchanged.

# A keep rule filled the store after its pause

**Found by** a model tester (`keep_rule_fills_store`).

**Symptom.** A rule that matched everything was paused at 70% of the store's budget, but the store grew to 142%, and the cluster refused every span until the retention ended.

**Cause.** The pause applied only to new reports, while a minute of matches waited in the shards. It also ignored the logs, which that backlog retains.

**Fix.** One figure, the headroom, is the space before a service limit or a refusal, less a margin. The rules pause when it is negative on most replicas of a shard. A shard checks the pause before
each batch, and rejects what waits. The pause takes about 2 s to arrive, so each batch is also sized by the leader's own headroom.

**Failed attempt.** With the current size of the logs, the rules resumed after each release, and each time took a little of the space that the next peak needed. With the peak of the last 30 to 60 s, one test run in 16 still had refusals, because a release came late.
The headroom now also leaves half of the logs' variation in that time.

**Test.** `TestKeepRuleCausesNoRefusal`. In the script, the store is at 73% of its budget after the pause.

**Cost.** Rules keep nothing while most replicas of a shard expect to use over 70% of their disk budget, however few traces they match. Kept traces stay, so they still take space from a load that grows later.

## Pauses with free disk space

A model tester then found (`keep_rules_pause_with_free_disk`) that a rule with five small matches a second kept nothing beside logs of 62% of the budget, nor for 60 s after a rolling restart at 50%.

**Fixed: the restart.** A process's samples before it had opened its streams counted as a minimum of 0, so it expected 1.5 times its logs. The test is `TestRestartIsNoVariationOfTheLogs`.

**Open: the steady load.** The pause ignores the size of the matches (`TestSmallMatchesAreKeptBesideLargeLogs`). A small allowance of bytes during a pause was not tried:
kept traces stay for the whole retention, so it needs a bound on their sum, or it repeats the failed attempt above.

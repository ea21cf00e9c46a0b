# An undone fix of three wrong marks

9d96f32 changed the marks for an idle gateway of over 64 services, for an unknown client's first backoff after a limit has ended, and for a renamed
orphan after an anchored ignore rule.

With it, `TestRejectedSpansAreNeverSavedAndTheirTracesAreMarked` failed in 9 of 9 runs: a real new flow after the end of a limit was marked, and not
announced. The longer mark of a first backoff is the probable cause. The whole commit was undone, because there was no time to test its parts separately.

All three bugs are open. The first two are the known issue "Shared queue". The renamed orphan, and ignored leaves that older shapes lack, have no test.

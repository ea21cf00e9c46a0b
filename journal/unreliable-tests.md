# Tests that failed now and then through their own faults

## A data race in the export's test backend

Found by a review of the second release, in a run of CI. The race detector stopped `TestOutageWithInternalErrorsSkipsNothing`, which read
the backend's list of traces while the handler appended to it. The list now has a mutex. No assertion changed.

## A division by zero in the metadata tests

Found by a developer, on a loaded machine. `requireProgress` read the epoch length from a node that had not joined yet, and whose settings
were still zero. It now waits for the join first. The check itself and its timeout are unchanged.

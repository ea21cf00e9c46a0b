# A machine that went silent during an upgrade was forgotten

**Found by** an independent test of the operator's tools.

**How it showed.** An upgraded machine lost power and was declared lost. After the version had become 5, a trace that it tore was announced as a new flow.

**Cause.** Silences were recorded only from format version 5 on.

**Fix.** The leader keeps them in memory until then, like evictions, and commits them with the version. A change of leader still loses them, because replicas of earlier releases cannot store them (`TestSilenceOfFormatVersion4OutlastsItsLeader`, an expected failure). Assuming a silence after every upgrade was rejected: it would hide real flows for 18 minutes.

**Test.** `TestSilenceOutlastsTheRaiseOfTheFormatVersion` failed without the fix.

**Cost.** The leader probes silent addresses during an upgrade too.

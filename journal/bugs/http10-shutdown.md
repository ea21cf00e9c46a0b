# nginx took an interrupted download over TLS for a complete one

**Found by** an independent test of the clients.

**How it showed.** After a SIGTERM to the node, `dump` behind nginx exited with 0 and 11,040 of 20,000 traces.

**Failed attempt.** The node reset the socket before TLS could send `close_notify`. The script still showed the bug in 5 of 5 stops.

**Cause.** An HTTP/1.0 body ends with its connection, and over TLS nginx passes on even a reset as a regular end. The last record often ended with a line.

**Fix.** No TLS record of such an NDJSON body ends after a complete line, except the last. An incomplete body therefore does not parse.

**Test.** `TestNoTLSRecordOfAnHTTP10ResponseEndsAfterACompleteLine` failed without the fix.

**Cost.** These responses take one write for each 640 bytes. HTTP/1.1 is unaffected.

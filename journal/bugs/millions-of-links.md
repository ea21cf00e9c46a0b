# Millions of links exceed a budget of 512 MiB (open)

**Found by** a model tester, as a lead without a script.

**Symptom.** Six traces of a million links each took a node of 512 MiB to 926 MiB, and stalled storing for 100 s.

**Cause.** A link is 30 bytes in its request, but an entry in a dozen buffers: the summary, the index and its workspace, the assembler's response, sort and tables, the checkpoint and its
copy, the window's targets, and a row for each unresolved link. Each buffer holds a whole request or epoch, and takes 20 to 70 MiB for a million links. No share counts most of them.
The delay is the six million rows, for which the Raft store waits on its memtables.

**Attempt.** After [the fix for large spans](large-spans-exceed-memory.md) the peak was 737 to 747 MiB. Three more changes are kept:

- A large representative's unresolved links are flushed 16,384 at a time.
- Workspaces that one request has enlarged are not recycled.
- A block no longer reserves as much for its summaries as a huge predecessor had, which took 109 MiB.

The peaks were then 554, 708 and 750 MiB in three runs on four busy cores, the first two without the last change, and sealing took 48 to 122 s. Three requests of 2.2 million links reached 843 MiB.
No single buffer has over a fifth of that, so a fix must divide an epoch in the index, the assembler and the checkpoint alike. A limit on a request's links would
not suffice, because several requests share an epoch, and would refuse valid input.

**Test.** `millions_of_links_exceed_memory` is expected to fail.

# `up` did not resume after `node remove`

**Found by** an independent test of the operator's commands.

**Symptom.** After a node of a local cluster had been removed, every later `up` failed with "this node was removed from the cluster".

**Cause.** `up` starts every node of its directory, and took any exit for a failed start.

**Fix.** A removed node exits with status 3, and `up` omits it. A list of removed nodes in the directory was not built, because it
would miss a node that was declared lost while it was stopped.

**Test.** `TestUpResumesWithoutARemovedNode`.

**Cost.** That exit status was 1.

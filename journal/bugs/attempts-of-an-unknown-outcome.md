# The verifier counted an agent's timeout as one attempt

One `gen --verify` on starved cores found four `late="true"` bins one above their bound. The run was not kept, so this cause is from reading the code.

The cluster counts each saved delivery of a late span once. An agent's `DEADLINE_EXCEEDED` can stand for several saved attempts, but `--agents` passed their number
to the history only with a success. The bound of `spans_late` sums the slack of all requests, so only single bins show the excess. The number is now always passed.

A separate agent sends `flowdedup-attempts` only with a success, so the verifier can still report that excess after its timeouts. `--faults` doubles the bound.

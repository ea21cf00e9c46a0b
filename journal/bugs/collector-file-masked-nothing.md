# The shipped Collector file led to no masking

Found by a review of b00fde79. The file of 43a59d3 masked card numbers with regular expressions. Its successor did not, and the nodes mask nothing by default,
so a host with that file stored card numbers in clear.

**Fix.** The file sends the header `flowdedup-mask: card-numbers`, and a node then masks that request as if the cluster's `mask` were on. Regular expressions
in the Collector would be a second rule, without the Luhn check, and a step in the manual would leave the default unsafe.

**Cost.** While the cluster's `mask` is off, a node parses such a request a second time, at about 0.4 µs a span. Nodes of earlier releases ignore the header.

**Test.** `TestCollectorExamplePassesOnTheClustersAnswer`.

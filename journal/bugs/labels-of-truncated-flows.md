# A truncated flow with a new label was a subset

The subset rule compared a never-seen flow by its stored shape, which is limited to 16 KiB. A first fix listed up to 512 omitted labels in the
shape. That only moved the limit: a flow whose one new label came after those, or in the part of a very large trace that the builder
trims, still got `subset_of`.

The missing invariant is that a candidate has all labels of its trace. A container may be lossy, because the contract gives it every label of the services that it omits.
So the shard now counts a truncated candidate's labels from its stored representative, once, when it judges the flow. The list in the shape,
the candidates' omitted services and the containers' presence tokens are deleted.

An unlimited list in the shape was rejected: every list of flows reads shapes, and a trace with 200,000 span names would add 2.6 MB to each of its records.

# One large trace made every later flow a subset

A truncated shape names up to 128 omitted services, and beyond that stood for every service. Such a shape contained each smaller flow with an external
parent. If it had lost its root, as a long batch job does, it contained every smaller flow, so no ordinary flow was `new` until it expired.

The shape index now counts the services of that shape's representative when it adds the shape. The stored shape is unchanged, because a list without a
limit would be read by every scan. The cost is one read of the trace for each load of the index.
`TestShapeThatOmitsHundredsOfServicesContainsOnlyFlowsOfThose` failed before.

# Tempo's and Jaeger's routes on one search

## Problem

Jaeger's search decoded every shape of its range, read the candidates on the answering node, and refused beyond 50,000. Tempo's routes did not exist.

## Decisions

| Question | Choice | Rejected, and not built |
|---|---|---|
| Jaeger matches text, and a filter matches typed values | A prefilter with each type and scope that can have the text, and then Jaeger's matcher. A condition that the language cannot express is left out. | Indexing Jaeger's derived tags, which every cluster would pay for |
| Any valid base64, such as `visa`, can be a bytes value | Filters and terms treat bytes as their base64 string | No index for such text, which includes most IDs |
| The protobuf of a trace needs its size first | Each part is another occurrence of the field, which decoders merge | Holding the trace in memory |
| Tempo's JSON has base64 IDs | An option of the streaming renderer | `protojson`: a decoded span can be over 200 times its size |
| Names in Tempo's lists | From all shapes. A name that a rule may have produced is replaced with those of a representative, because filters compare names as sent. | A sample, which lacks rare names |
| Search without the index, during an upgrade | The walk over additions that served linked traces | Keeping the scan of shapes |

## Measurement

Three nodes on four cores of a busy machine, 16 shards, 883,000 stored traces, 20 results. Times are the range of three runs in ms, or one run above 3 s. Old and new did not alternate.

| Jaeger search | Shapes | Index |
|---|---|---|
| Service | 811-973 | 200-355 |
| Service and a unique tag | 1,101-1,311 | 163-171 |
| Service and `error=true` | 1,110-1,185 | 808-895 |
| Service and an absent `otel.scope.name` | 1,028-1,060 | 1,134-1,288 |
| An absent tag | Refused | 180-263 |
| `minDuration` alone; `maxDuration`; an absent `otel.scope.name` | Refused | 9,369; 32,481; 67,060 |
| `flowdedup.fingerprint` | 417-457 | 15,196, then 281-357 with the flow's members as candidates |

| Tempo | ms |
|---|---|
| A small trace | 5-14 |
| A trace of 200,000 spans: protobuf; JSON | 307-378; 721-744 |
| Search by equalities | 187-274, or 434-607 if the result has that trace or a filter on duration |
| `name=~"a\|b"`, which the builder writes for several values | 10,862, then 488-541 with a lookup of each alternative |
| Tags; an attribute's values; all services or span names | 97-164; 118-133; 777-935 |

A condition without an index still reads its whole range, and Jaeger's reads it twice: in the shard, and for its matcher. Running that matcher in the shards would save the second read.

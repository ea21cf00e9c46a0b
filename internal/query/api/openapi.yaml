openapi: 3.0.3
info:
  title: flowdedup API
  version: "1"
  description: |
    Any node answers for the whole cluster. Times are RFC 3339, and lists are never null.
    The bounds of a percentile are a pair, or null.
    A read that cannot be complete fails with 503. If it fails after the first byte, the server aborts the connection.
    An application/x-ndjson response has one JSON value of the given schema on each line.
paths:
  /api/v1/buckets:
    get:
      operationId: listBuckets
      summary: List the retained buckets, including empty ones, in ascending order.
      parameters: [$ref: "#/components/parameters/from", $ref: "#/components/parameters/to"]
      responses:
        "200":
          description: The buckets.
          content: {application/json: {schema: {$ref: "#/components/schemas/BucketList"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/buckets/{start}/representatives:
    get:
      operationId: listRepresentatives
      summary: Stream a bucket's records with the spans of their groups.
      parameters: &selection
        - $ref: "#/components/parameters/start"
        - {name: service, in: query, description: Some span has this service., schema: {type: string}}
        - {name: operation, in: query, description: That span has this name., schema: {type: string}}
        - name: tag
          in: query
          description: Some span has this identity tag, given as key or key=value. The value matches the tag's text, whatever its type. A key that is not a tag key of the bucket gives 400.
          schema: {type: array, items: {type: string}}
        - name: search
          in: query
          description: Each word occurs in some service, span name or tag value, in any case, or is 8 or more leading digits of the fingerprint.
          schema: {type: string}
        - {name: complete, in: query, schema: {type: boolean}}
        - {name: errors, in: query, description: Whether error_count is positive., schema: {type: boolean}}
        - {name: new, in: query, schema: {type: boolean}}
        - {name: subset, in: query, description: The record has subset_of., schema: {type: boolean}}
        - name: new_since
          in: query
          description: The flow's first record, whether new or a subset, is in the bucket of this time or later.
          schema: {$ref: "#/components/schemas/Time"}
        - {name: min_count, in: query, description: Lowest occurrence_count., schema: {type: integer, minimum: 0}}
        - {name: max_count, in: query, description: Highest occurrence_count., schema: {type: integer, minimum: 0}}
        - name: trace_id_prefix
          in: query
          description: Leading bytes of the representative's trace ID, in hex.
          schema: {type: string, pattern: "^([0-9a-fA-F]{2}){0,16}$"}
        - name: sort
          in: query
          description: With an order other than fingerprint, the header Flowdedup-Match-Count counts all matches.
          schema: {type: string, default: fingerprint, enum: [fingerprint, count, rare, errors, slow, new]}
        - name: after
          in: query
          description: In fingerprint order, the last fingerprint of the previous page.
          schema: {$ref: "#/components/schemas/ID"}
        - {name: offset, in: query, schema: {type: integer, minimum: 0}}
        - {name: limit, in: query, description: Absent or 0 for every record., schema: {type: integer, minimum: 0}}
      responses:
        "200":
          description: One record on each line.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Record"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/buckets/{start}/flows:
    parameters:
      - {name: summary, in: query, description: Omit the lists of the group., schema: {type: boolean}}
    get:
      operationId: listFlows
      summary: Stream a bucket's records without traces.
      parameters: *selection
      responses:
        "200":
          description: One Record on each line, or with summary=true one Flow.
          content:
            application/x-ndjson:
              schema: {anyOf: [{$ref: "#/components/schemas/Record"}, {$ref: "#/components/schemas/Flow"}]}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/buckets/{start}/flows/{fingerprint}:
    get:
      operationId: getRecord
      summary: Get one record without traces.
      parameters: [$ref: "#/components/parameters/start", $ref: "#/components/parameters/fingerprint"]
      responses:
        "200":
          description: The record.
          content: {application/json: {schema: {$ref: "#/components/schemas/Record"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/buckets/{start}/traces:
    get:
      operationId: listTraces
      summary: Stream each trace of a bucket's groups once, as OTLP JSON Lines.
      parameters: *selection
      responses:
        "200":
          description: One trace on each line. A large trace takes several lines.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/TracesData"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/buckets/{start}/cardinality:
    get:
      operationId: getCardinalityReport
      summary: Find the services, span names and tag keys that create the most complete flows.
      parameters:
        - $ref: "#/components/parameters/start"
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 20}}
      responses:
        "200":
          description: Each list by descending excess_flow_count.
          content: {application/json: {schema: {$ref: "#/components/schemas/CardinalityReport"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/flows/{fingerprint}:
    get:
      operationId: getFlowHistory
      summary: Get a flow's counts and durations in each bucket.
      parameters:
        - $ref: "#/components/parameters/fingerprint"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 2000}}
      responses:
        "200":
          description: The newest buckets up to the limit, in ascending order.
          content: {application/json: {schema: {$ref: "#/components/schemas/FlowHistory"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/flows/{fingerprint}/difference:
    get:
      operationId: getDifference
      summary: Compare a flow with the nearest known flow, or with the flow named by against.
      parameters:
        - $ref: "#/components/parameters/fingerprint"
        - {name: against, in: query, schema: {type: string, pattern: "^[0-9a-fA-F]{8,32}$"}}
      responses:
        "200":
          description: The union of both trees, depth first.
          content: {application/json: {schema: {$ref: "#/components/schemas/Difference"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/changes:
    get:
      operationId: getChanges
      summary: List the flows that only one of two ranges has, or whose durations differ between them.
      description: By default the range starts at the newest sealed bucket, and the baseline is all that precedes it.
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - {name: baseline_from, in: query, schema: {$ref: "#/components/schemas/Time"}}
        - {name: baseline_to, in: query, schema: {$ref: "#/components/schemas/Time"}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 50000, default: 100}}
        - {name: offset, in: query, description: Applies to each list., schema: {type: integer, minimum: 0}}
        - {name: service, in: query, description: Only flows with a span of this service., schema: {type: string}}
        - {name: brief, in: query, description: "Leaves shifted, surges, causes and service_versions empty.", schema: {type: boolean}}
      responses:
        "200":
          description: The new, subset, vanished, surged and shifted flows, and the incomplete shapes with new labels.
          content: {application/json: {schema: {$ref: "#/components/schemas/Changes"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/traces/{trace_id}:
    get:
      operationId: getTrace
      summary: Get a stored trace, or recover a recent one.
      parameters:
        - $ref: "#/components/parameters/trace_id"
        - name: recover
          in: query
          description: If no selected window is stored, read an open one, one that closed within the lookback, or an archived one.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/time"
        - name: window_start
          in: query
          description: Selects one of several windows of an ID. The default is the earliest.
          schema: {$ref: "#/components/schemas/Time"}
        - name: fingerprint
          in: query
          description: With bucket and without window_start, selects the window that this record's trace_ids mean.
          schema: {type: string}
        - name: bucket
          in: query
          description: The start of that record's bucket.
          schema: {$ref: "#/components/schemas/Time"}
      responses:
        "200":
          description: The spans of one window, without late spans.
          headers:
            Flowdedup-Trace-State:
              description: An open trace can still grow. A recoverable one is whole, and not stored.
              required: true
              schema: {type: string, enum: [open, recoverable, stored]}
            Flowdedup-Window-Start: {required: true, schema: {$ref: "#/components/schemas/Time"}}
            Flowdedup-Arrivals-To:
              description: An open trace has the spans that arrived before this time, at most 5 s before the request.
              schema: {$ref: "#/components/schemas/Time"}
          content: {application/json: {schema: {$ref: "#/components/schemas/TracesData"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/traces/{trace_id}/late:
    get:
      operationId: getLateSpans
      summary: Get the recoverable and the pinned late spans of a trace ID.
      parameters:
        - $ref: "#/components/parameters/trace_id"
        - $ref: "#/components/parameters/time"
        - {name: from, in: query, description: The earliest arrival., schema: {$ref: "#/components/schemas/Time"}}
        - {name: to, in: query, description: The end of the arrivals., schema: {$ref: "#/components/schemas/Time"}}
      responses:
        "200":
          description: Each late span that arrived in the half-open range of the headers, and each pinned one, once.
          headers:
            Flowdedup-Arrivals-From: {required: true, schema: {$ref: "#/components/schemas/Time"}}
            Flowdedup-Arrivals-To: {required: true, schema: {$ref: "#/components/schemas/Time"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/TracesData"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/traces/{trace_id}/explanation:
    get:
      operationId: explainTrace
      summary: Say what has become of a trace ID.
      parameters: [$ref: "#/components/parameters/trace_id", $ref: "#/components/parameters/time"]
      responses:
        "200":
          description: The outcome of each window. An ID without one has status unknown.
          content: {application/json: {schema: {$ref: "#/components/schemas/Explanation"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/traces/{trace_id}/pin:
    post:
      operationId: pinTrace
      summary: Keep a recoverable trace with its link group, and apart from it its late spans so far.
      parameters:
        - $ref: "#/components/parameters/trace_id"
        - {name: window_start, in: query, schema: {$ref: "#/components/schemas/Time"}}
      responses:
        "200":
          description: The pin is durable. A trace that is not stored yet is stored without a further request.
          content: {application/json: {schema: {$ref: "#/components/schemas/Pin"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/erasures:
    get:
      operationId: listErasures
      summary: List the erasures, and ask every node whether its disk still has their spans.
      responses:
        "200":
          description: The erasures, in the order of their creation.
          content: {application/json: {schema: {$ref: "#/components/schemas/ErasureList"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: addErasure
      summary: Remove the attributes, events and status messages of the selected traces that have arrived so far.
      description: Without the base version the answer is 428, and has a value for that header.
      parameters: [$ref: "#/components/parameters/base_version"]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ErasureRequest"}}}
      responses:
        "200":
          description: The new erasure, which reads already apply.
          content: {application/json: {schema: {$ref: "#/components/schemas/Erasure"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/erasures/preview:
    post:
      operationId: previewErasure
      summary: List the stored traces that an erasure would select, and change nothing.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ErasureRequest"}}}
      responses:
        "200":
          description: The newest 1,000 matches.
          content: {application/json: {schema: {$ref: "#/components/schemas/ErasurePreview"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/keep/rules:
    get:
      operationId: listKeepRules
      summary: List the keep rules and count their matches.
      responses:
        "200":
          description: The rules, in the order of their creation.
          content: {application/json: {schema: {$ref: "#/components/schemas/KeepRuleList"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: addKeepRule
      summary: Keep the traces with a span that matches a filter.
      parameters: [$ref: "#/components/parameters/base_version"]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/KeepRuleRequest"}}}
      responses:
        "200":
          description: The new rule.
          content: {application/json: {schema: {$ref: "#/components/schemas/KeepRule"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/keep/rules/{name}:
    delete:
      operationId: removeKeepRule
      summary: Remove a keep rule. Its traces stay.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/base_version"
      responses:
        "200":
          description: The rule, with its end.
          content: {application/json: {schema: {$ref: "#/components/schemas/KeepRule"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/traffic:
    get:
      operationId: getTraffic
      summary: Get the cumulative traffic of the busiest services, or of one with its neighbours and operations.
      parameters:
        - {name: service, in: query, schema: {type: string}}
        - {name: limit, in: query, description: Of services and of operations., schema: {type: integer, minimum: 1, maximum: 5000, default: 100}}
      responses:
        "200":
          description: Each list has the busiest first.
          content: {application/json: {schema: {$ref: "#/components/schemas/Traffic"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/search:
    get:
      operationId: searchTraces
      summary: List the stored traces that have a span which matches a filter.
      parameters:
        - {name: q, in: query, required: true, description: "A span filter, such as { status = error }.", schema: {type: string}}
        - {name: from, in: query, description: The earliest window start., schema: {$ref: "#/components/schemas/Time"}}
        - {name: to, in: query, description: The end of the window starts., schema: {$ref: "#/components/schemas/Time"}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: after, in: query, description: The next of the previous page., schema: {type: string}}
      responses:
        "200":
          description: One page, the newest first.
          content: {application/json: {schema: {$ref: "#/components/schemas/SearchResult"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/keep/traces:
    get:
      operationId: listKeptTraces
      summary: List the traces of a keep rule, or the pinned ones.
      parameters:
        - {name: rule, in: query, description: Without it the pins are listed., schema: {type: string}}
        - {name: from, in: query, description: The earliest window start., schema: {$ref: "#/components/schemas/Time"}}
        - {name: to, in: query, description: The end of the window starts., schema: {$ref: "#/components/schemas/Time"}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
        - {name: after, in: query, description: The next of the previous page., schema: {type: string}}
        - {name: include, in: query, description: Adds the lists of each group., schema: {type: string, enum: [members, traces]}}
      responses:
        "200":
          description: One page, the newest first.
          content: {application/json: {schema: {$ref: "#/components/schemas/KeptTraceList"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/keep/traces/{trace_id}:
    get:
      operationId: getKeptTrace
      summary: Get a kept trace, or one whose group has this trace, with the members of that group.
      parameters:
        - $ref: "#/components/parameters/trace_id"
        - {name: window_start, in: query, schema: {$ref: "#/components/schemas/Time"}}
      responses:
        "200":
          description: The kept trace.
          content: {application/json: {schema: {$ref: "#/components/schemas/KeptTrace"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/late:
    get:
      operationId: getLateReport
      summary: Count late spans per bucket and service.
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - {name: service, in: query, schema: {type: string}}
        - {name: summary, in: query, description: Leave the list named late empty., schema: {type: boolean}}
      responses:
        "200":
          description: The late spans.
          content: {application/json: {schema: {$ref: "#/components/schemas/LateReport"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/stats:
    get:
      operationId: getStats
      summary: Get the totals since the cluster was created.
      responses:
        "200":
          description: The totals.
          content: {application/json: {schema: {$ref: "#/components/schemas/Stats"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/services:
    get:
      operationId: listServices
      summary: List the services that have a limit, and then the 5,000 most active ones.
      responses:
        "200":
          description: Estimates for the last 5 to 10 minutes.
          content: {application/json: {schema: {$ref: "#/components/schemas/ServiceList"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/services/limit:
    post:
      operationId: setServiceLimit
      summary: Replace the limit of a service.
      parameters: [$ref: "#/components/parameters/base_version"]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ServiceLimit"}}}
      responses:
        "200":
          description: The limit of the request.
          content: {application/json: {schema: {$ref: "#/components/schemas/ServiceLimit"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/status:
    get:
      operationId: getStatus
      summary: Say whether the promises hold. Needs no quorum.
      responses:
        "200":
          description: The health of the cluster and its nodes.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/config:
    get:
      operationId: getConfig
      summary: Get the cluster-wide settings.
      responses:
        "200":
          description: The settings.
          content: {application/json: {schema: {$ref: "#/components/schemas/Config"}}}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: changeConfig
      summary: Change limits at once, and flow identity from a bucket boundary on.
      parameters: [$ref: "#/components/parameters/base_version"]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ConfigChange"}}}
      responses:
        "200":
          description: The settings after the change.
          content: {application/json: {schema: {$ref: "#/components/schemas/Config"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/cluster:
    post:
      operationId: createCluster
      summary: Create a cluster from the node's seeds. 409 if one of them has or reaches a cluster, 503 if one is silent.
      responses:
        "200":
          description: This request has created the cluster.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/nodes/{action}:
    post:
      operationId: changeNodes
      summary: Administer nodes. declare-lost needs no quorum.
      parameters:
        - {name: action, in: path, required: true, schema: {type: string, enum: [drain, undrain, remove, declare-lost]}}
        - $ref: "#/components/parameters/base_version"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NodeList"}}}
      responses:
        "200":
          description: The nodes of the request.
          content: {application/json: {schema: {$ref: "#/components/schemas/NodeList"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/services:
    get:
      operationId: listJaegerServices
      tags: [Jaeger]
      summary: List the services of recent flows.
      responses:
        "200":
          description: The names.
          content: {application/json: {schema: {type: object, required: [data]}}}
        default: {$ref: "#/components/responses/Error"}
  /api/services/{service}/operations:
    get:
      operationId: listJaegerOperations
      tags: [Jaeger]
      summary: List a service's span names.
      parameters:
        - {name: service, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The names.
          content: {application/json: {schema: {type: object, required: [data]}}}
        default: {$ref: "#/components/responses/Error"}
  /api/traces:
    get:
      operationId: searchJaegerTraces
      tags: [Jaeger]
      summary: Find the newest stored traces in which one span meets every condition.
      parameters:
        - {name: service, in: query, schema: {type: string}}
        - {name: operation, in: query, schema: {type: string}}
        - {name: tags, in: query, description: A JSON object of strings., schema: {type: string}}
        - {name: tag, in: query, description: "key:value", schema: {type: array, items: {type: string}}}
        - {name: minDuration, in: query, description: A duration such as 100ms., schema: {type: string}}
        - {name: maxDuration, in: query, description: A duration such as 100ms., schema: {type: string}}
        - {name: start, in: query, description: Unix microseconds., schema: {type: integer}}
        - {name: end, in: query, description: Unix microseconds., schema: {type: integer}}
        - {name: limit, in: query, schema: {type: integer}}
      responses:
        "200":
          description: Traces in Jaeger's model.
          content: {application/json: {schema: {type: object, required: [data]}}}
        default: {$ref: "#/components/responses/Error"}
  /api/traces/{trace_id}:
    get:
      operationId: getJaegerTrace
      tags: [Jaeger]
      summary: Read a stored or recoverable trace.
      parameters:
        - {name: trace_id, in: path, required: true, description: Up to 32 hex digits., schema: {type: string}}
        - {name: start, in: query, description: Unix microseconds., schema: {type: integer}}
        - {name: end, in: query, description: Unix microseconds., schema: {type: integer}}
      responses:
        "200":
          description: One trace in Jaeger's model.
          content: {application/json: {schema: {type: object, required: [data]}}}
        default: {$ref: "#/components/responses/Error"}
  /api/dependencies:
    get:
      operationId: getJaegerDependencies
      tags: [Jaeger]
      summary: Estimate the calls between services.
      parameters:
        - {name: endTs, in: query, description: Unix milliseconds., schema: {type: integer}}
        - {name: lookback, in: query, description: Milliseconds., schema: {type: integer}}
      responses:
        "200":
          description: The pairs of services.
          content: {application/json: {schema: {type: object, required: [data]}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v3/services:
    get:
      operationId: listJaegerV3Services
      tags: [Jaeger]
      summary: List the services of recent flows.
      responses:
        "200":
          description: The names.
          content: {application/json: {schema: {type: object, required: [services]}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v3/operations:
    get:
      operationId: listJaegerV3Operations
      tags: [Jaeger]
      summary: List a service's span names.
      parameters:
        - {name: service, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: The names. Each spanKind is empty.
          content: {application/json: {schema: {type: object, required: [operations]}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v3/traces:
    get:
      operationId: searchJaegerV3Traces
      tags: [Jaeger]
      summary: Search like /api/traces.
      parameters:
        - {name: query.service_name, in: query, schema: {type: string}}
        - {name: query.operation_name, in: query, schema: {type: string}}
        - {name: query.attributes, in: query, description: A JSON object of strings., schema: {type: string}}
        - {name: query.duration_min, in: query, description: A duration such as 100ms., schema: {type: string}}
        - {name: query.duration_max, in: query, description: A duration such as 100ms., schema: {type: string}}
        - {name: query.start_time_min, in: query, schema: {$ref: "#/components/schemas/Time"}}
        - {name: query.start_time_max, in: query, schema: {$ref: "#/components/schemas/Time"}}
        - {name: query.search_depth, in: query, schema: {type: integer}}
      responses:
        "200":
          description: The spans of all matches as one TracesData in OTLP/JSON.
          content: {application/json: {schema: {type: object, required: [result]}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v3/traces/{trace_id}:
    get:
      operationId: getJaegerV3Trace
      tags: [Jaeger]
      summary: Read a stored or recoverable trace.
      parameters:
        - {name: trace_id, in: path, required: true, description: Up to 32 hex digits., schema: {type: string}}
        - {name: start_time, in: query, schema: {$ref: "#/components/schemas/Time"}}
        - {name: end_time, in: query, schema: {$ref: "#/components/schemas/Time"}}
      responses:
        "200":
          description: A TracesData in OTLP/JSON.
          content: {application/json: {schema: {type: object, required: [result]}}}
        default: {$ref: "#/components/responses/Error"}
  /tempo/api/echo:
    get:
      operationId: getTempoEcho
      tags: [Tempo]
      summary: Test the connection.
      responses:
        "200":
          description: The word echo.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/TextError"}
  /tempo/api/traces/{trace_id}:
    get:
      operationId: getTempoTrace
      tags: [Tempo]
      summary: Read a stored or recoverable trace.
      parameters: &tempoTrace
        - {name: trace_id, in: path, required: true, description: Up to 32 hex digits., schema: {type: string}}
        - {name: start, in: query, description: Unix seconds., schema: {type: integer}}
        - {name: end, in: query, description: Unix seconds., schema: {type: integer}}
      responses:
        "200":
          description: Tempo's Trace. The header Accept selects the encoding.
          content: {application/json: {schema: {type: object, required: [batches]}}, application/protobuf: {}}
        default: {$ref: "#/components/responses/TextError"}
  /tempo/api/v2/traces/{trace_id}:
    get:
      operationId: getTempoV2Trace
      tags: [Tempo]
      summary: Read a stored or recoverable trace.
      parameters: *tempoTrace
      responses:
        "200":
          description: Tempo's TraceByIDResponse, with the status PARTIAL while the window is open.
          content: {application/json: {schema: {type: object, required: [trace]}}, application/protobuf: {}}
        default: {$ref: "#/components/responses/TextError"}
  /tempo/api/search:
    get:
      operationId: searchTempoTraces
      tags: [Tempo]
      summary: Find the newest stored traces that match a filter.
      parameters:
        - {name: q, in: query, description: A filter., schema: {type: string}}
        - {name: start, in: query, description: Unix seconds., schema: {type: integer}}
        - {name: end, in: query, description: Unix seconds., schema: {type: integer}}
        - {name: limit, in: query, schema: {type: integer}}
        - {name: spss, in: query, description: The most spans to list of each trace., schema: {type: integer}}
      responses:
        "200":
          description: Tempo's SearchResponse.
          content: {application/json: {schema: {type: object, required: [traces]}}}
        default: {$ref: "#/components/responses/TextError"}
  /tempo/api/search/tags:
    get:
      operationId: listTempoTags
      tags: [Tempo]
      summary: Suggest attribute keys.
      parameters: &tempoTags
        - {name: scope, in: query, schema: {type: string, enum: [none, resource, span, event, intrinsic]}}
        - {name: q, in: query, description: A filter for the sampled traces., schema: {type: string}}
        - {name: start, in: query, description: Unix seconds., schema: {type: integer}}
        - {name: end, in: query, description: Unix seconds., schema: {type: integer}}
        - {name: limit, in: query, schema: {type: integer}}
      responses:
        "200":
          description: The keys.
          content: {application/json: {schema: {type: object, required: [tagNames]}}}
        default: {$ref: "#/components/responses/TextError"}
  /tempo/api/v2/search/tags:
    get:
      operationId: listTempoV2Tags
      tags: [Tempo]
      summary: Suggest attribute keys.
      parameters: *tempoTags
      responses:
        "200":
          description: The keys of each scope.
          content: {application/json: {schema: {type: object, required: [scopes]}}}
        default: {$ref: "#/components/responses/TextError"}
  /tempo/api/search/tag/{tag}/values:
    get:
      operationId: listTempoValues
      tags: [Tempo]
      summary: Suggest the values of an intrinsic, or of a key without a scope.
      parameters: &tempoValues
        - {name: tag, in: path, required: true, schema: {type: string}}
        - {name: q, in: query, description: A filter for the sampled traces., schema: {type: string}}
        - {name: start, in: query, description: Unix seconds., schema: {type: integer}}
        - {name: end, in: query, description: Unix seconds., schema: {type: integer}}
        - {name: limit, in: query, schema: {type: integer}}
      responses:
        "200":
          description: The values as text.
          content: {application/json: {schema: {type: object, required: [tagValues]}}}
        default: {$ref: "#/components/responses/TextError"}
  /tempo/api/v2/search/tag/{tag}/values:
    get:
      operationId: listTempoV2Values
      tags: [Tempo]
      summary: Suggest the values of an intrinsic or an attribute.
      parameters: *tempoValues
      responses:
        "200":
          description: The values with their types.
          content: {application/json: {schema: {type: object, required: [tagValues]}}}
        default: {$ref: "#/components/responses/TextError"}
components:
  parameters:
    time:
      name: time
      in: query
      description: About when the trace ran. It selects the nearest window, and the ten minutes around it are searched first.
      schema: {$ref: "#/components/schemas/Time"}
    start: {name: start, in: path, required: true, schema: {$ref: "#/components/schemas/Time"}}
    fingerprint:
      name: fingerprint
      in: path
      required: true
      description: A fingerprint, or a prefix that only one retained flow has.
      schema: {type: string, pattern: "^[0-9a-fA-F]{8,32}$"}
    trace_id: {name: trace_id, in: path, required: true, schema: {$ref: "#/components/schemas/ID"}}
    from: {name: from, in: query, description: Rounded down to a bucket., schema: {$ref: "#/components/schemas/Time"}}
    to: {name: to, in: query, description: Exclusive and rounded up., schema: {$ref: "#/components/schemas/Time"}}
    base_version:
      name: Flowdedup-Base-Version
      in: header
      description: >-
        Keeps a delayed change from overwriting a later one. Send 0, then the value of each 409 response.
        A request that shortens the retention without it gets 428 and the current version.
      schema: {type: integer, format: int64, minimum: 0}
  responses:
    Error:
      description: 400 for invalid input, 401 or 403 if not permitted, 404 if not stored, 409 for a stale base version,
        503 if unavailable.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    TextError:
      description: An Error as text, which Grafana shows to the user.
      content: {text/plain: {schema: {type: string}}}
  schemas:
    Time: {type: string, format: date-time}
    ID: {type: string, pattern: "^[0-9a-fA-F]{32}$", description: A trace ID or a fingerprint.}
    Duration: {type: string, description: A Go duration string. Requests may also use whole days., example: 1m30s}
    TracesData:
      type: object
      description: An opentelemetry.proto.trace.v1.TracesData in OTLP/JSON.
      required: [resourceSpans]
      properties:
        resourceSpans: {type: array, items: {type: object}}
    Error:
      type: object
      required: [error]
      properties:
        error: {type: string}
    Histogram:
      type: object
      required: [p50_seconds, p99_seconds, p50_bounds_seconds, p99_bounds_seconds, bins]
      properties:
        p50_seconds: {type: number, nullable: true, description: The midpoint of its bounds. Null without a duration.}
        p99_seconds: {type: number, nullable: true}
        p50_bounds_seconds: {type: array, nullable: true, minItems: 2, maxItems: 2, items: {type: number}}
        p99_bounds_seconds: {type: array, nullable: true, minItems: 2, maxItems: 2, items: {type: number}}
        bins: {type: array, items: {$ref: "#/components/schemas/HistogramBin"}}
    HistogramBin:
      type: object
      required: [from_seconds, to_seconds, count]
      properties:
        from_seconds: {type: number}
        to_seconds: {type: number}
        count: {type: integer, format: int64}
    BucketList:
      type: object
      required: [buckets]
      properties:
        buckets: {type: array, items: {$ref: "#/components/schemas/Bucket"}}
    Bucket:
      type: object
      required: [start, end, state, flow_count, incomplete_count, trace_count, span_count, late_span_count,
        may_have_lost_spans]
      properties:
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        state: {type: string, enum: [open, closing, sealed]}
        flow_count: {type: integer, format: int64}
        incomplete_count: {type: integer, format: int64}
        trace_count: {type: integer, format: int64}
        span_count: {type: integer, format: int64}
        late_span_count: {type: integer, format: int64}
        may_have_lost_spans: {type: boolean}
    Flow:
      type: object
      required: [bucket, fingerprint, complete, trace_id, window_start, stored_at, occurrence_count, error_count,
        external_parent, root_duration, duration_threshold_seconds,
        first_seen, may_be_partial, new, root_service, root_name, span_count, member_count, truncated]
      properties:
        bucket: {$ref: "#/components/schemas/Time"}
        fingerprint: {$ref: "#/components/schemas/ID"}
        complete: {type: boolean}
        external_parent: {type: boolean}
        duration_threshold_seconds: {type: number}
        trace_id: {$ref: "#/components/schemas/ID"}
        window_start: {$ref: "#/components/schemas/Time"}
        stored_at: {$ref: "#/components/schemas/Time"}
        occurrence_count: {type: integer, format: int64}
        error_count: {type: integer, format: int64}
        root_error_count: {type: integer, format: int64, description: Absent in a bucket from before format version 6.}
        root_duration: {$ref: "#/components/schemas/Histogram"}
        first_seen: {$ref: "#/components/schemas/Time"}
        may_be_partial: {type: boolean, description: The cluster may have kept spans of the representative from arriving.}
        new: {type: boolean}
        subset_of: {$ref: "#/components/schemas/ID"}
        root_service: {type: string}
        root_name: {type: string}
        span_count: {type: integer}
        member_count: {type: integer}
        truncated: {type: boolean}
    Record:
      type: object
      allOf: [{$ref: "#/components/schemas/Flow"}]
      required: [trace_ids, unresolved_links, further_windows]
      properties:
        trace_ids: {type: array, items: {$ref: "#/components/schemas/ID"}}
        unresolved_links: {type: array, items: {$ref: "#/components/schemas/ID"}}
        traces: {$ref: "#/components/schemas/TracesData"}
        further_windows: {type: array, items: {$ref: "#/components/schemas/FurtherWindow"}}
    FurtherWindow:
      type: object
      required: [trace_id, window_start]
      properties:
        trace_id: {$ref: "#/components/schemas/ID"}
        window_start: {$ref: "#/components/schemas/Time"}
        traces: {$ref: "#/components/schemas/TracesData"}
    LateReport:
      type: object
      required: [from, window, max_window, late, services]
      properties:
        from: {$ref: "#/components/schemas/Time"}
        window: {$ref: "#/components/schemas/Duration"}
        max_window: {$ref: "#/components/schemas/Duration"}
        late: {type: array, items: {$ref: "#/components/schemas/LateSpans"}}
        services: {type: array, items: {$ref: "#/components/schemas/LateSpans"}}
    LateSpans:
      type: object
      required: [service, count, error_count, lateness, max_lateness_seconds, window_for_p99, window_for_all,
        beyond_lookback, sample_trace_ids]
      properties:
        bucket: {$ref: "#/components/schemas/Time"}
        service: {type: string}
        count: {type: integer, format: int64}
        error_count: {type: integer, format: int64}
        lateness: {$ref: "#/components/schemas/Histogram"}
        max_lateness_seconds: {type: number}
        window_for_p99: {$ref: "#/components/schemas/Duration"}
        window_for_all: {$ref: "#/components/schemas/Duration"}
        beyond_lookback: {type: boolean}
        sample_trace_ids: {type: array, items: {$ref: "#/components/schemas/ID"}}
        stored_trace_ids:
          type: array
          description: In services, those of the samples that are stored. Absent if there is none.
          items: {$ref: "#/components/schemas/ID"}
    CardinalityReport:
      type: object
      required: [bucket, flow_count, sampled, services, names, tag_keys, repetition, connection_setup]
      properties:
        bucket: {$ref: "#/components/schemas/Time"}
        flow_count: {type: integer}
        sampled: {type: boolean}
        services: {type: array, items: {$ref: "#/components/schemas/ServiceCardinality"}}
        names: {type: array, items: {$ref: "#/components/schemas/NameCardinality"}}
        tag_keys: {type: array, items: {$ref: "#/components/schemas/TagCardinality"}}
        suggested_tag_keys:
          type: array
          nullable: true
          description: The cluster's tag keys without the first of tag_keys, if that is the largest cause.
          items: {type: string}
        repetition: {$ref: "#/components/schemas/Repetition"}
        connection_setup: {nullable: true, allOf: [{$ref: "#/components/schemas/ConnectionSetup"}]}
    ConnectionSetup:
      type: object
      required: [flow_count, names, suggested_rule]
      properties:
        flow_count: {type: integer}
        names: {type: array, items: {type: string}}
        suggested_rule: {$ref: "#/components/schemas/NameRule"}
    Repetition:
      type: object
      required: [suggested_max_sibling_count, limits, operations]
      properties:
        suggested_max_sibling_count: {type: integer, description: 0 if repetition creates too few flows to matter.}
        limits: {type: array, items: {$ref: "#/components/schemas/SiblingLimit"}}
        operations: {type: array, items: {$ref: "#/components/schemas/RepeatedOperation"}}
    SiblingLimit:
      type: object
      required: [max_sibling_count, excess_flow_count]
      properties:
        max_sibling_count: {type: integer}
        excess_flow_count: {type: integer}
    RepeatedOperation:
      type: object
      required: [service, name, flow_count, max_count]
      properties:
        service: {type: string}
        name: {type: string}
        flow_count: {type: integer}
        max_count: {type: integer}
    Cardinality:
      type: object
      required: [value_count, flow_count, excess_flow_count, examples]
      properties:
        value_count: {type: integer}
        flow_count: {type: integer}
        excess_flow_count: {type: integer}
        examples: {type: array, items: {type: string}}
    ServiceCardinality:
      type: object
      allOf: [{$ref: "#/components/schemas/Cardinality"}]
      required: [service]
      properties:
        service: {type: string}
    NameCardinality:
      type: object
      allOf: [{$ref: "#/components/schemas/Cardinality"}]
      required: [service, template, suggested_rule]
      properties:
        service: {type: string}
        template: {type: string}
        suggested_rule: {$ref: "#/components/schemas/NameRule"}
    TagCardinality:
      type: object
      allOf: [{$ref: "#/components/schemas/Cardinality"}]
      required: [key]
      properties:
        key: {type: string}
    FlowHistory:
      type: object
      required: [fingerprint, first_seen, first_arrival, last_seen, bucket_count, buckets, unsealed_buckets, sampling_probability]
      properties:
        sampling_probability:
          type: number
          description: Below 1 if the tracestate of the last representative of buckets has a sampling threshold (ot=th).
        fingerprint: {$ref: "#/components/schemas/ID"}
        first_seen: {$ref: "#/components/schemas/Time"}
        first_arrival: &first_arrival
          type: string
          format: date-time
          nullable: true
          description: The window_start of the flow's record in the bucket first_seen, or null if that has expired.
        subset_of: {$ref: "#/components/schemas/ID"}
        last_seen: {$ref: "#/components/schemas/Time"}
        bucket_count: {type: integer}
        buckets: {type: array, items: {$ref: "#/components/schemas/Flow"}}
        unsealed_buckets:
          type: array
          description: The starts of those of buckets whose counts can still grow.
          items: {$ref: "#/components/schemas/Time"}
    Changes:
      type: object
      required: [identity_changed, causes, shifted_count, shifted, surge_count, surges,
        from, to, baseline_from, baseline_to, final, has_sealed_bucket, new_count, vanished_count, new,
        vanished, subset_count, subsets, unjudged_count, new_incomplete_count, new_incomplete, other_incomplete_count]
      properties:
        from: {$ref: "#/components/schemas/Time"}
        to: {$ref: "#/components/schemas/Time"}
        baseline_from: {$ref: "#/components/schemas/Time"}
        baseline_to: {$ref: "#/components/schemas/Time"}
        final: {type: boolean}
        has_sealed_bucket: {type: boolean, description: "Whether the range has a sealed bucket. Without one, no flow counts as vanished."}
        new_count: {type: integer}
        vanished_count: {type: integer}
        new: {type: array, items: {$ref: "#/components/schemas/ChangedFlow"}}
        subset_count: {type: integer}
        subsets: {type: array, items: {$ref: "#/components/schemas/SubsetFlow"}}
        unjudged_count:
          type: integer
          description: The flows that would be in new or subsets, but have no record with new or subset_of yet.
        new_incomplete_count: {type: integer}
        new_incomplete: {type: array, items: {$ref: "#/components/schemas/IncompleteShape"}}
        other_incomplete_count: {type: integer, description: The range's incomplete shapes that are not in new_incomplete.}
        vanished: {type: array, items: {$ref: "#/components/schemas/ChangedFlow"}}
        identity_changed: {type: boolean}
        may_have_lost_spans: {type: boolean, description: A bucket of either range has may_have_lost_spans.}
        causes: {type: array, items: {$ref: "#/components/schemas/Cause"}}
        shifted_count: {type: integer}
        shifted: {type: array, items: {$ref: "#/components/schemas/ShiftedFlow"}}
        surge_count: {type: integer}
        surges: {type: array, items: {$ref: "#/components/schemas/SurgedFlow"}}
    Traffic:
      type: object
      required: [service_count, services, edges, operations, bounds_seconds]
      properties:
        service_count: {type: integer}
        services: {type: array, items: {$ref: "#/components/schemas/ServiceTraffic"}}
        edges: {type: array, items: {$ref: "#/components/schemas/EdgeTraffic"}}
        operations: {type: array, items: {$ref: "#/components/schemas/OperationTraffic"}}
        bounds_seconds: {type: array, description: The upper bound of each bin but the last., items: {type: number}}
    Calls:
      type: object
      required: [counted_to, count, error_count, seconds]
      properties:
        counted_to: {$ref: "#/components/schemas/Time"}
        count: {type: integer, format: int64}
        error_count: {type: integer, format: int64}
        seconds: {type: number}
        bins: {type: array, description: Absent for an edge., items: {type: integer, format: int64}}
    ServiceTraffic:
      description: The counts are those of the server and consumer spans.
      allOf: [{$ref: "#/components/schemas/Calls"}]
      required: [name, span_count]
      properties:
        name: {type: string}
        span_count: {type: integer, format: int64}
    EdgeTraffic:
      allOf: [{$ref: "#/components/schemas/Calls"}]
      required: [client, server]
      properties:
        client: {type: string}
        server: {type: string}
    OperationTraffic:
      allOf: [{$ref: "#/components/schemas/Calls"}]
      required: [name, kind]
      properties:
        name: {type: string}
        kind: {type: string, enum: [unspecified, internal, server, client, producer, consumer]}
    SearchResult:
      type: object
      required: [traces, next]
      properties:
        next: {type: string, description: Empty on the last page.}
        traces:
          type: array
          items:
            type: object
            description: Without a root, the span that starts first stands for it.
            required: [trace_id, role, window_start, root_service, root_name, duration_seconds, span_count]
            properties:
              trace_id: {$ref: "#/components/schemas/ID"}
              role: {type: string, enum: [representative, kept, linked], description: The first that applies.}
              window_start: {$ref: "#/components/schemas/Time"}
              root_service: {type: string}
              root_name: {type: string}
              duration_seconds: {type: number, nullable: true}
              span_count: {type: integer}
    SurgedFlow:
      type: object
      description: A known flow whose failing traces are a larger share of its root operation than in the baseline.
      allOf: [{$ref: "#/components/schemas/Flow"}]
      required: [failures, baseline_failures]
      properties:
        failures: {$ref: "#/components/schemas/FailureShare"}
        baseline_failures: {$ref: "#/components/schemas/FailureShare"}
    FailureShare:
      type: object
      required: [count, operation_trace_count, share]
      properties:
        count: {type: integer, format: int64, description: The flow's traces with an error.}
        operation_trace_count: {type: integer, format: int64, description: The traces of all flows with its root's service and name.}
        share: {type: number}
    ChangedFlow:
      type: object
      allOf: [{$ref: "#/components/schemas/Flow"}]
      required: [bucket_count, first_arrival, service_versions]
      properties:
        first_arrival: *first_arrival
        service_versions:
          type: array
          maxItems: 20
          description: The values of service.version in the representative. Empty for a vanished flow.
          items:
            type: object
            required: [service, version]
            properties:
              service: {type: string}
              version: {type: string}
        bucket_count: {type: integer}
    SubsetFlow:
      type: object
      description: A flow whose first record has subset_of, which is repeated here, or computed again if that has expired.
      allOf: [{$ref: "#/components/schemas/ChangedFlow"}]
      required: [trace_count, superset_trace_count, missing_span_count, missing_spans]
      properties:
        trace_count: {type: integer, format: int64, description: Its traces in the whole range.}
        superset_trace_count: {type: integer, format: int64, description: Those of subset_of.}
        missing_span_count: {type: integer}
        missing_spans: {type: array, maxItems: 20, items: {$ref: "#/components/schemas/SpanLabel"}}
    IncompleteShape:
      type: object
      description: An incomplete shape with labels that neither the baseline nor an earlier shape of the range has.
      allOf: [{$ref: "#/components/schemas/ChangedFlow"}]
      required: [new_spans]
      properties:
        new_spans: {type: array, maxItems: 20, items: {$ref: "#/components/schemas/SpanLabel"}}
    SpanLabel:
      type: object
      required: [service, name, tags, count]
      properties:
        service: {type: string}
        name: {type: string}
        tags: {type: array, items: {type: string}}
        count: {type: integer, description: The spans of one trace that have this label.}
    ShiftedFlow:
      type: object
      allOf: [{$ref: "#/components/schemas/Flow"}]
      required: [percentile, ratio, duration, baseline_duration]
      properties:
        percentile: {type: number, enum: [50, 90, 99, 99.9]}
        ratio: {type: number, description: The percentile's estimate in the range over that in the baseline.}
        duration: {$ref: "#/components/schemas/Histogram"}
        baseline_duration: {$ref: "#/components/schemas/Histogram"}
    Cause:
      type: object
      required: [kind, service, name, description, flow_count, trace_count, fingerprints]
      properties:
        kind: {type: string, enum: [error, span, call, duration, repetition, combination]}
        service: {type: string}
        name: {type: string}
        description: {type: string}
        flow_count: {type: integer}
        trace_count: {type: integer, format: int64}
        fingerprints: {type: array, items: {$ref: "#/components/schemas/ID"}}
    Difference:
      type: object
      required: [flow, nearest, spans, truncated]
      properties:
        flow: {$ref: "#/components/schemas/Flow"}
        nearest: {nullable: true, allOf: [{$ref: "#/components/schemas/Flow"}]}
        spans: {type: array, items: {$ref: "#/components/schemas/SpanDifference"}}
        truncated: {type: boolean}
    SpanDifference:
      type: object
      required: [change, depth, service, name, tags, previous_tags, duration_seconds, previous_duration_seconds]
      properties:
        change: {type: string, enum: [unchanged, added, removed, changed]}
        depth: {type: integer}
        service: {type: string}
        name: {type: string}
        tags: {type: array, items: {type: string}}
        previous_tags: {type: array, items: {type: string}}
        duration_seconds: {type: number, nullable: true}
        previous_duration_seconds: {type: number, nullable: true}
    Explanation:
      type: object
      required: [trace_id, status, summary, windows]
      properties:
        trace_id: {$ref: "#/components/schemas/ID"}
        status: {type: string, enum: [unknown, open, pending, representative, kept, linked, repeat, archived]}
        summary: {type: string}
        windows: {type: array, items: {$ref: "#/components/schemas/TraceWindow"}}
    TraceWindow:
      type: object
      required: [window_start, window_end, status, summary, has_late_spans, records]
      properties:
        window_start: {$ref: "#/components/schemas/Time"}
        window_end: {$ref: "#/components/schemas/Time"}
        status: {type: string, enum: [unknown, open, pending, representative, kept, linked, repeat, archived]}
        summary: {type: string}
        fingerprint: {$ref: "#/components/schemas/ID"}
        bucket_sealed: {type: boolean, description: The counts of the window's bucket are final.}
        has_late_spans: {type: boolean}
        is_archived: {type: boolean, description: Only the archive has the spans.}
        may_have_more_records: {type: boolean, description: records is at its limit of 20.}
        records: {type: array, items: {$ref: "#/components/schemas/Flow"}}
    Pin:
      type: object
      required: [trace_id, window_start, state, late_span_count]
      properties:
        trace_id: {$ref: "#/components/schemas/ID"}
        window_start: {$ref: "#/components/schemas/Time"}
        state: {type: string, enum: [open, recoverable, stored]}
        late_span_count: {type: integer}
    ErasureRequest:
      type: object
      description: It has exactly one of its properties.
      properties:
        trace_ids: {type: array, items: {$ref: "#/components/schemas/ID"}}
        where: {type: string, description: A filter with only the operator =., example: '{ span.user.id = "u_7" }'}
    ErasurePreview:
      type: object
      required: [traces, has_more, not_erased]
      properties:
        traces: {$ref: "#/components/schemas/SearchResult/properties/traces"}
        has_more: {type: boolean}
        not_erased: {type: array, items: {type: string}}
    Erasure:
      type: object
      required: [id, time, trace_ids, where, complete, waiting_for]
      properties:
        id: {type: integer}
        time: {$ref: "#/components/schemas/Time"}
        trace_ids: {type: array, items: {$ref: "#/components/schemas/ID"}}
        where: {type: string, description: The filter with a question mark for each value.}
        complete: {type: boolean, description: No member's disk has the erased spans.}
        waiting_for: {type: array, items: {type: string}}
    ErasureList:
      type: object
      required: [complete, erasures, not_erased]
      properties:
        complete: {type: boolean, description: Every erasure is complete.}
        erasures: {type: array, items: {$ref: "#/components/schemas/Erasure"}}
        not_erased: {type: array, items: {type: string}, description: What no erasure reaches.}
    KeepRuleRequest:
      type: object
      required: [name, where]
      properties:
        name: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$"}
        where: {type: string, example: "{ status = error }"}
        for: {$ref: "#/components/schemas/Duration"}
        max_per_second: {type: integer, minimum: 1, maximum: 1000000, default: 100}
    KeepRule:
      type: object
      required: [name, where, max_per_second, effective_at]
      properties:
        name: {type: string}
        where: {type: string}
        max_per_second: {type: integer}
        effective_at: {$ref: "#/components/schemas/Time"}
        ends_at: {$ref: "#/components/schemas/Time"}
    CountedKeepRule:
      type: object
      allOf: [{$ref: "#/components/schemas/KeepRule"}]
      required: [matched, kept, over_limit]
      properties:
        matched: {type: integer, format: int64, description: Traces whose windows have closed. It is kept plus over_limit.}
        kept: {type: integer, format: int64}
        over_limit: {type: integer, format: int64}
    KeepRuleList:
      type: object
      required: [rules, paused]
      properties:
        rules: {type: array, items: {$ref: "#/components/schemas/CountedKeepRule"}}
        paused: {type: boolean, description: The disks or the store are so full that every match counts as over the limit.}
    KeptTraceList:
      type: object
      required: [traces, next]
      properties:
        traces: {type: array, items: {$ref: "#/components/schemas/KeptTrace"}}
        next: {type: string, description: Empty on the last page.}
    KeptTrace:
      type: object
      required: [trace_id, window_start, group]
      properties:
        trace_id: {$ref: "#/components/schemas/ID"}
        window_start: {$ref: "#/components/schemas/Time"}
        group: {$ref: "#/components/schemas/KeptGroup"}
    KeptGroup:
      type: object
      nullable: true
      description: Null until the trace is stored, and for a pinned trace that only the record of a flow stores.
      required: [stored_at, span_count, member_count, truncated]
      properties:
        stored_at: {$ref: "#/components/schemas/Time"}
        span_count: {type: integer}
        member_count: {type: integer}
        truncated: {type: boolean}
        trace_ids: {type: array, items: {$ref: "#/components/schemas/ID"}}
        unresolved_links: {type: array, items: {$ref: "#/components/schemas/ID"}}
        traces: {$ref: "#/components/schemas/TracesData"}
        further_windows: {type: array, items: {$ref: "#/components/schemas/FurtherWindow"}}
    Stats:
      type: object
      required: [spans_accepted, spans_late, spans_late_with_error, requests_refused, traces_decided,
        representatives_stored, linked_traces_stored, links_unresolved, groups_truncated, decision_lag_seconds]
      properties:
        spans_accepted: {type: integer, format: int64}
        spans_late: {type: integer, format: int64}
        spans_late_with_error: {type: integer, format: int64}
        requests_refused: {type: integer, format: int64}
        traces_decided: {type: integer, format: int64}
        representatives_stored: {type: integer, format: int64}
        linked_traces_stored: {type: integer, format: int64, description: A trace counts once for each group that it joined.}
        links_unresolved: {type: integer, format: int64}
        groups_truncated: {type: integer, format: int64}
        decision_lag_seconds: {type: number}
    ServiceList:
      type: object
      required: [from, to, missing_nodes, services]
      properties:
        missing_nodes: {type: array, items: {type: string}, description: The members whose traffic the counts lack.}
        from: {$ref: "#/components/schemas/Time"}
        to: {$ref: "#/components/schemas/Time"}
        services: {type: array, items: {$ref: "#/components/schemas/Service"}}
    Service:
      type: object
      required: [name, spans_accepted, spans_refused, records_stored, limited, mode]
      properties:
        name: {type: string}
        spans_accepted: {type: integer, format: int64}
        spans_refused: {type: integer, format: int64, description: Each attempt that the service's limit has rejected.}
        records_stored: {type: integer, format: int64}
        limited: {type: string, description: "The reason for which its spans are rejected, or empty."}
        limited_since: {$ref: "#/components/schemas/Time"}
        remedy: {type: string}
        mode: {type: string, enum: [automatic, fixed, unlimited]}
        spans_per_second: {type: number}
    ServiceLimit:
      type: object
      required: [service, mode]
      properties:
        service: {type: string}
        mode: {type: string, enum: [automatic, fixed, unlimited]}
        spans_per_second: {type: number, description: Required with the mode fixed. 0 rejects every span.}
    Status:
      type: object
      required: [node, health, summary, problems, notices, decision_lag_seconds, is_catching_up, nodes]
      properties:
        node: {type: string}
        health: {type: string, enum: [ok, degraded, delayed, unavailable]}
        summary: {type: string}
        problems: {type: array, items: {$ref: "#/components/schemas/Problem"}}
        notices:
          type: array
          description: Limited services, an unfinished upgrade, and options of nodes that have no effect. They do not affect the health.
          items: {$ref: "#/components/schemas/Problem"}
        limited_services: {type: array, items: {type: string}}
        format_version: {type: integer, description: The latest format version that every member reads.}
        time: {$ref: "#/components/schemas/Time"}
        leader: {type: string}
        decision_lag_seconds: {type: number}
        is_catching_up: {type: boolean, description: "Decisions have a backlog, or partitions are moving."}
        is_only_export_degraded: {type: boolean, description: "The health would be ok without the export and the archive."}
        archive:
          type: object
          description: The archive has the spans that arrived in a half-open range. The missed periods lack some or all.
          required: [url, retention_seconds, from, to, missed]
          properties:
            url: {type: string}
            retention_seconds: {type: number}
            from: {$ref: "#/components/schemas/Time"}
            to: {$ref: "#/components/schemas/Time"}
            missed:
              type: array
              items:
                type: object
                required: [from, to]
                properties: {from: {$ref: "#/components/schemas/Time"}, to: {$ref: "#/components/schemas/Time"}}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
    Problem:
      type: object
      required: [description]
      properties:
        description: {type: string}
        remedy: {type: string}
    Node:
      type: object
      required: [id, state, peer_address, api_address, machine, zone, writable, partition_count, replica_count,
        leader_count, stream_count, stream_bytes, store_bytes, assembly_bytes, clock_skew_seconds]
      properties:
        id: {type: string}
        state: {type: string, enum: [up, down, disk_failed, draining, drained]}
        peer_address: {type: string}
        api_address: {type: string}
        machine: {type: string}
        zone: {type: string}
        writable: {type: boolean}
        partition_count: {type: integer}
        replica_count: {type: integer}
        leader_count: {type: integer}
        stream_count: {type: integer}
        stream_bytes: {type: integer, format: int64}
        store_bytes: {type: integer, format: int64}
        assembly_bytes: {type: integer, format: int64}
        clock_skew_seconds: {type: number}
        has_counts: {type: boolean, description: "False without a metadata leader. The counts are then unknown, and zero."}
        has_sizes: {type: boolean, description: False if the node has no current report of its bytes.}
    NodeList:
      type: object
      required: [nodes]
      properties:
        nodes: {type: array, items: {type: string}}
    Config:
      type: object
      required: [window, bucket, lookback, retention, max_group_traces, max_bucket_linked_traces, partition_count,
        shard_count, format_version, tag_keys, name_rules, max_sibling_count, duration_thresholds, applied, scheduled]
      properties:
        window: {$ref: "#/components/schemas/Duration"}
        bucket: {$ref: "#/components/schemas/Duration"}
        lookback: {$ref: "#/components/schemas/Duration"}
        retention: {$ref: "#/components/schemas/Duration"}
        effective_retention: {$ref: "#/components/schemas/Duration"}
        max_group_traces: {type: integer}
        max_bucket_linked_traces: {type: integer}
        mask: {type: string, enum: [none, card-numbers]}
        mask_exempt_keys: {type: array, items: {type: string}}
        partition_count: {type: integer}
        shard_count: {type: integer}
        tag_keys: {type: array, items: {type: string}}
        name_rules: {type: array, items: {$ref: "#/components/schemas/NameRule"}}
        max_sibling_count: {type: integer}
        duration_thresholds: {type: array, items: {$ref: "#/components/schemas/Duration"}}
        format_version: {type: integer}
        applied: {type: array, items: {$ref: "#/components/schemas/Identity"}}
        scheduled: {type: array, items: {$ref: "#/components/schemas/Identity"}}
    Identity:
      type: object
      required: [from, tag_keys, name_rules, max_sibling_count, duration_thresholds]
      properties:
        from: {$ref: "#/components/schemas/Time"}
        tag_keys: {type: array, items: {type: string}}
        name_rules: {type: array, items: {$ref: "#/components/schemas/NameRule"}}
        max_sibling_count: {type: integer}
        duration_thresholds: {type: array, items: {$ref: "#/components/schemas/Duration"}}
    ConfigChange:
      type: object
      properties:
        retention: {$ref: "#/components/schemas/Duration"}
        max_group_traces: {type: integer}
        max_bucket_linked_traces: {type: integer}
        mask: {type: string, enum: [none, card-numbers]}
        mask_exempt_keys: {type: array, items: {type: string}}
        tag_keys: {type: array, items: {type: string}}
        name_rules: {type: array, items: {$ref: "#/components/schemas/NameRule"}}
        max_sibling_count: {type: integer, minimum: 0}
        duration_thresholds: {type: array, items: {$ref: "#/components/schemas/Duration"}}
        expected_name_rules: {type: array, items: {$ref: "#/components/schemas/NameRule"}}
    NameRule:
      type: object
      required: [pattern, replacement]
      properties:
        service: {type: string}
        pattern: {type: string}
        replacement: {type: string}
        ignore: {type: boolean, description: Leaves the matching spans out of flow identity. replacement must be empty.}

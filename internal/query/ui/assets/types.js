/** The parts of the API's messages that the page reads. /api/v1/openapi.yaml describes them in full. */

/**
 * @typedef {{start: string, end: string, state: string, flow_count: number, incomplete_count: number,
 *   trace_count: number, span_count: number, late_span_count: number, may_have_lost_spans: boolean}} Bucket
 * @typedef {{from_seconds: number, to_seconds: number, count: number}} HistogramBin
 * @typedef {{p50_seconds: number | null, p99_seconds: number | null,
 *   p50_bounds_seconds: number[] | null, p99_bounds_seconds: number[] | null, bins: HistogramBin[]}} Histogram
 * @typedef {{bucket: string, fingerprint: string, complete: boolean, trace_id: string, window_start: string,
 *   occurrence_count: number, error_count: number, root_duration: Histogram, first_seen: string, new: boolean,
 *   root_service: string, root_name: string, span_count: number, member_count: number, truncated: boolean,
 *   external_parent: boolean, may_be_partial: boolean, duration_threshold_seconds: number, subset_of?: string,
 *   root_error_count?: number}} Flow
 * @typedef {{counted_to: string, count: number, error_count: number, seconds: number, bins?: number[]}} Calls
 * @typedef {Calls & {client: string, server: string}} EdgeTraffic
 * @typedef {{service_count: number, services: (Calls & {name: string})[], edges: EdgeTraffic[],
 *   operations: (Calls & {name: string, kind: string})[], bounds_seconds: number[]}} Traffic
 * @typedef {Flow & {trace_ids: string[], unresolved_links: string[],
 *   further_windows: {trace_id: string, window_start: string}[]}} FlowRecord
 * @typedef {{fingerprint: string, first_seen: string, first_arrival: string | null, last_seen: string,
 *   bucket_count: number, buckets: Flow[], unsealed_buckets: string[], subset_of?: string,
 *   sampling_probability: number}} FlowHistory
 * @typedef {{service: string, name: string, tags: string[], count: number}} SpanLabel
 * @typedef {Flow & {trace_count: number, superset_trace_count: number, missing_spans: SpanLabel[]}} SubsetFlow
 * @typedef {Flow & {new_spans: SpanLabel[]}} IncompleteShape
 * @typedef {Flow & {percentile: number, ratio: number, duration: Histogram, baseline_duration: Histogram}} ShiftedFlow
 * @typedef {{count: number, operation_trace_count: number, share: number}} FailureShare
 * @typedef {Flow & {failures: FailureShare, baseline_failures: FailureShare}} SurgedFlow
 * @typedef {Flow & {service_versions: {service: string, version: string}[]}} ChangedFlow
 * @typedef {{trace_id: string, role: string, window_start: string, root_service: string, root_name: string,
 *   duration_seconds: number | null, span_count: number}} FoundTrace
 * @typedef {{kind: string, description: string, flow_count: number, trace_count: number, fingerprints: string[]}} Cause
 * @typedef {{from: string, to: string, baseline_from: string, baseline_to: string, final: boolean,
 *   has_sealed_bucket: boolean, new_count: number, vanished_count: number, new: ChangedFlow[],
 *   vanished: ChangedFlow[], surge_count: number, surges: SurgedFlow[],
 *   subset_count: number, subsets: SubsetFlow[], unjudged_count: number, new_incomplete_count: number,
 *   new_incomplete: IncompleteShape[], other_incomplete_count: number, shifted_count: number, shifted: ShiftedFlow[],
 *   causes: Cause[], identity_changed: boolean, may_have_lost_spans: boolean}} Changes
 * @typedef {{change: "unchanged" | "added" | "removed" | "changed", depth: number, service: string, name: string,
 *   tags: string[], previous_tags: string[], duration_seconds: number | null,
 *   previous_duration_seconds: number | null}} SpanDifference
 * @typedef {{flow: Flow, nearest: Flow | null, spans: SpanDifference[], truncated: boolean}} Difference
 * @typedef {{window_start: string, window_end: string, status: string, summary: string, fingerprint?: string,
 *   has_late_spans: boolean, is_archived?: boolean, records: Flow[], may_have_more_records: boolean}} TraceWindow
 * @typedef {{trace_id: string, status: string, summary: string, windows: TraceWindow[]}} Explanation
 * @typedef {{spans_accepted: number, spans_late: number, spans_late_with_error: number, requests_refused: number,
 *   traces_decided: number, representatives_stored: number, linked_traces_stored: number,
 *   decision_lag_seconds: number}} Stats
 * @typedef {{id: string, state: string, api_address: string, zone: string, partition_count: number,
 *   replica_count: number, stream_bytes: number, store_bytes: number, has_counts: boolean,
 *   has_sizes: boolean}} ClusterNode
 * @typedef {{description: string, remedy?: string}} Problem
 * @typedef {{node: string, health: "ok" | "degraded" | "delayed" | "unavailable", summary: string,
 *   problems: Problem[], notices: Problem[], limited_services?: string[], nodes: ClusterNode[]}} Status
 * @typedef {{service: string, count: number, error_count: number, lateness: Histogram, max_lateness_seconds: number,
 *   window_for_p99: string, window_for_all: string, beyond_lookback: boolean, sample_trace_ids: string[],
 *   stored_trace_ids?: string[]}} LateSpans
 * @typedef {{from: string, window: string, max_window: string, services: LateSpans[]}} LateReport
 * @typedef {{name: string, spans_accepted: number, spans_refused: number, records_stored: number, limited: string,
 *   remedy?: string, mode: string, spans_per_second?: number}} Service
 * @typedef {{name: string, where: string, max_per_second: number, effective_at: string, ends_at?: string,
 *   matched: number, kept: number, over_limit: number}} KeepRule
 * @typedef {{trace_ids: string[], further_windows: {trace_id: string, window_start: string}[], bucket?: string,
 *   fingerprint?: string}} LinkGroup
 * @typedef {{trace_id: string, window_start: string,
 *   group: LinkGroup & {span_count: number, member_count: number, truncated: boolean} | null}} KeptTrace
 * @typedef {{from: string, services: Service[], missing_nodes: string[]}} ServiceList
 * @typedef {{suggested_max_sibling_count: number, limits: {max_sibling_count: number, excess_flow_count: number}[],
 *   operations: {service: string, name: string, flow_count: number, max_count: number}[]}} Repetition
 * @typedef {{value_count: number, flow_count: number, excess_flow_count: number, examples: string[]}} Cardinality
 * @typedef {{service: string, pattern: string, replacement: string}} NameRule
 * @typedef {{flow_count: number, names: string[], suggested_rule: NameRule}} ConnectionSetup
 * @typedef {{flow_count: number, sampled: boolean, services: (Cardinality & {service: string})[],
 *   names: (Cardinality & {service: string, template: string, suggested_rule: NameRule})[],
 *   tag_keys: (Cardinality & {key: string})[], suggested_tag_keys: string[] | null, repetition: Repetition,
 *   connection_setup: ConnectionSetup | null}} CardinalityReport
 */

/**
 * OTLP/JSON, which omits fields that have their default value.
 * @typedef {{key?: string, value?: AnyValue}} Attribute
 * @typedef {{arrayValue?: {values?: AnyValue[]}, kvlistValue?: {values?: Attribute[]}}} AnyValue
 * @typedef {{traceId?: string, spanId?: string, attributes?: Attribute[]}} Link
 * @typedef {{spanId: string, parentSpanId?: string, name?: string, kind?: number, startTimeUnixNano?: string,
 *   endTimeUnixNano?: string, attributes?: Attribute[], status?: {code?: number, message?: string},
 *   events?: {name?: string, timeUnixNano?: string, attributes?: Attribute[]}[], links?: Link[],
 *   droppedAttributesCount?: number, droppedEventsCount?: number, droppedLinksCount?: number}} Span
 * @typedef {{resourceSpans: {resource?: {attributes?: Attribute[]}, scopeSpans: {spans: Span[]}[]}[]}} TracesData
 */

export {};

// Sends spans to the test's cluster and reads its API.
import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";

const originNanoseconds = 1_700_000_000_000_000_000n;

export const formatTraceID = (number) => `f1${number.toString(16).padStart(30, "0")}`;
export const formatSpanID = (number) => number.toString(16).padStart(16, "0");
export const listNumbers = (count, first = 0) => Array.from({ length: count }, (_, index) => first + index);

const formatTimestamp = (milliseconds) => String(originNanoseconds + BigInt(Math.round(milliseconds * 1e6)));
const listAttributes = (values) => Object.entries(values).map(([key, text]) => ({ key, value: { stringValue: text } }));

/** start and duration are in milliseconds, links has pairs of a trace and a span, and fields is OTLP/JSON. */
function buildResourceSpans({
  trace, id = 1, parent, service = "service", name = "operation", start = 0, duration = 1, isError,
  attributes = {}, links = [], ...fields
}) {
  const span = {
    traceId: formatTraceID(trace), spanId: formatSpanID(id), parentSpanId: parent && formatSpanID(parent), name,
    startTimeUnixNano: formatTimestamp(start), endTimeUnixNano: formatTimestamp(start + duration),
    status: { code: isError ? 2 : 0 }, attributes: listAttributes(attributes),
    links: links.map(([target, targetSpan]) => ({ traceId: formatTraceID(target), spanId: formatSpanID(targetSpan) })),
    ...fields,
  };
  return { resource: { attributes: listAttributes({ "service.name": service }) }, scopeSpans: [{ spans: [span] }] };
}

/** Returns the arrival time in Unix milliseconds. */
export async function sendSpans(spans) {
  const body = JSON.stringify({ resourceSpans: spans.map(buildResourceSpans) });
  for (;;) {
    const response = await fetch(process.env.OTLP_URL,
      { method: "POST", headers: { "Content-Type": "application/json" }, body });
    const text = await response.text();
    if (response.ok) return Number(response.headers.get("flowdedup-arrival-ms"));
    assert.equal(response.status, 503, text);
    await setTimeout(1000);
  }
}

export const fetchAPI = async (path) => (await fetch(`${process.env.PAGE_URL}api/v1/${path}`)).json();

export async function sendChange(method, path, change) {
  const response = await fetch(`${process.env.PAGE_URL}api/v1/${path}`, { method, body: JSON.stringify(change) });
  assert.ok(response.ok, await response.text());
}

/** Polls the API's path until isExpected accepts the response, which it returns. */
export async function waitUntilResponse(path, isExpected) {
  for (const deadline = Date.now() + 120_000; ; await setTimeout(200)) {
    const response = await fetchAPI(path);
    if (isExpected(response)) return response;
    assert.ok(Date.now() < deadline, `${path} still returns ${JSON.stringify(response)}`);
  }
}

export const waitUntilStatus = (trace, ...statuses) =>
  waitUntilResponse(`traces/${formatTraceID(trace)}/explanation`, ({ status }) => statuses.includes(status));

/** Returns the bucket that contains arrival, once it is sealed. */
export async function waitUntilSealed(arrival) {
  const findBucket = ({ buckets }) => buckets?.find((bucket) => Date.parse(bucket.end) > arrival);
  return findBucket(await waitUntilResponse("buckets", (response) => findBucket(response)?.state === "sealed"));
}

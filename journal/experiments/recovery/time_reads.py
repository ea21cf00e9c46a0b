"""Times reads by trace ID on a local cluster of three nodes with a window of 30 s, and checks each span count.

Usage: time_reads.py BASE_PORT
"""
import json
import random
import sys
import time
import urllib.request

BASE_PORT = int(sys.argv[1])
# Spans of a trace, requests that they are divided into, and traces.
SIZES = [(10, 5, 100), (1_000, 100, 10), (10_000, 100, 4), (100_000, 200, 2)]


def format_span(trace_id: str, number: int) -> dict:
    attributes = [{"key": f"key.{index}", "value": {"stringValue": f"{random.getrandbits(64):x}"}} for index in range(6)]
    return {"traceId": trace_id, "spanId": f"{number + 1:016x}", "parentSpanId": f"{1:016x}" if number else "",
            "name": "probe", "startTimeUnixNano": "1000", "endTimeUnixNano": "2000", "attributes": attributes}


def send_spans(trace_id: str, numbers: range) -> None:
    spans = [format_span(trace_id, number) for number in numbers]
    body = json.dumps({"resourceSpans": [{"scopeSpans": [{"spans": spans}]}]}).encode()
    url = f"http://127.0.0.1:{BASE_PORT + 4 * random.randrange(3) + 1}/v1/traces"
    urllib.request.urlopen(urllib.request.Request(url, body, {"Content-Type": "application/json"})).read()


def send_trace(span_count: int, request_count: int) -> str:
    trace_id, step = f"{random.getrandbits(128):032x}", span_count // request_count
    for first in range(0, span_count, step):
        send_spans(trace_id, range(first, first + step))
    return trace_id


def time_reads(trace_ids: list[str], suffix: str, span_count: int) -> None:
    """Reads for 6 s, and prints the percentiles in milliseconds for each state."""
    durations: dict[str, list[float]] = {}
    deadline = time.monotonic() + 6
    while time.monotonic() < deadline:
        url = f"http://127.0.0.1:{BASE_PORT + 4 * random.randrange(3) + 2}/api/v1/traces/{random.choice(trace_ids)}"
        start = time.monotonic()
        with urllib.request.urlopen(url + suffix) as response:
            body = response.read()
        state = response.headers.get("Flowdedup-Trace-State", "late")
        durations.setdefault(state, []).append(1000 * (time.monotonic() - start))
        assert body.count(b'"spanId"') == span_count, (url, body.count(b'"spanId"'))
    for state, values in sorted(durations.items()):
        values.sort()
        print(f"{span_count:>7} spans {state:<12} reads={len(values):<5} p50={values[len(values) // 2]:.1f} "
              f"p99={values[len(values) * 99 // 100]:.1f} max={values[-1]:.1f}", flush=True)


def main() -> None:
    traces: dict[int, list[str]] = {}
    for span_count, request_count, trace_count in SIZES:
        traces[span_count] = [send_trace(span_count, request_count) for _ in range(trace_count)]
        time.sleep(5)
        time_reads(traces[span_count], "?recover=true", span_count)
    for trace_id in traces[10]:
        send_spans(trace_id, range(10, 15))
    time.sleep(5)
    time_reads(traces[10], "/late", 5)
    for span_count, trace_ids in traces.items():
        time_reads(trace_ids, "?recover=true", span_count)


main()

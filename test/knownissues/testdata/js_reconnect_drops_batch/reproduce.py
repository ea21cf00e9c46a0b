#!/usr/bin/env python3
"""The JavaScript gRPC exporter sends 4 concurrent batches of 1.5 MB. --control sets --max-connection-age to 1h."""
from __future__ import annotations
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from reports_cluster import *

CLIENT_SOURCE = """
const {OTLPTraceExporter} = require('@opentelemetry/exporter-trace-otlp-grpc');
const {tracing} = require('@opentelemetry/sdk-node');
const exporter = new OTLPTraceExporter({url: process.argv[2]}), tracer = new tracing.BasicTracerProvider().getTracer('test');
const deadline = Date.now() + (process.argv[3] === "control" ? 60000 : 200000), failures = [];
let exportCount = 0;
async function exportBatches() {
  while (Date.now() < deadline && failures.length < 2) {
    const span = tracer.startSpan('work', {attributes: {body: 'x'.repeat(1500000)}});
    span.end();
    const result = await new Promise(resolve => exporter.export([span], resolve));
    exportCount++;
    if (result.code) failures.push({traceId: span.spanContext().traceId, message: result.error.message});
    await new Promise(resolve => setTimeout(resolve, 300 * Math.random()));
  }
}
Promise.all([1, 2, 3, 4].map(exportBatches)).then(() => { console.log(JSON.stringify({exportCount, failures})); process.exit(0); });
"""


def check_bug(is_control: bool) -> bool | None:
    with Cluster("--max-connection-age=" + ("1h" if is_control else "1s")) as cluster:
        for name in ("package.json", "package-lock.json"):
            shutil.copy(os.path.join(os.environ["FLOWDEDUP_SOURCE"], "test/interop/js", name), cluster.directory)
        subprocess.run(["npm", "ci", "--silent"], cwd=cluster.directory, check=True)
        result = json.loads(subprocess.check_output(["node", cluster.write_file("client.cjs", CLIENT_SOURCE), f"http://127.0.0.1:{cluster.grpc_port}", "control" if is_control else "trigger"]))
        time.sleep(3)
        print(result, "spans_accepted:", cluster.get_json("/api/v1/stats")["spans_accepted"])
        return any("Stream refused" in failure["message"] for failure in result["failures"])


run_reproduction(check_bug)

// Sends 20 equal "order" traces and one failed "consume" trace that links to the last of them.
// The standard OTEL_* environment variables configure the exporter.
import { SpanStatusCode, trace } from "@opentelemetry/api";
import { NodeSDK } from "@opentelemetry/sdk-node";

const sdk = new NodeSDK();
sdk.start();
const tracer = trace.getTracer("interop", "1.0.0");

let lastOrder;
for (let index = 0; index < 20; index++) {
  tracer.startActiveSpan("order", (order) => {
    tracer.startSpan("charge").end();
    order.end();
    lastOrder = order.spanContext();
  });
}

const consume = tracer.startSpan("consume", {
  links: [{ context: lastOrder }],
  attributes: { text: "naïve ✓", count: -3, ratio: 0.5, flag: true, list: ["a", "b"] },
});
consume.recordException(new Error("card declined"));
consume.setStatus({ code: SpanStatusCode.ERROR, message: "card declined" });
consume.end();

await sdk.shutdown();

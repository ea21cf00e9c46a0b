// A small web shop under stock auto-instrumentation, which creates every span.
// Usage: node services.js SERVICE FIRST_PORT [RELEASE]. The shop, the inventory and the queue have consecutive ports.
// The release "slow" doubles the latency of one route, and "broken" makes the lookup of one article fail.
const [service, firstPort, release] = process.argv.slice(2);

process.env.OTEL_SERVICE_NAME = service;
// The default detectors and AWS credential providers would query the metadata addresses of clouds.
process.env.OTEL_NODE_RESOURCE_DETECTORS = "env,host,os";
process.env.AWS_EC2_METADATA_DISABLED = "true";
require("@opentelemetry/auto-instrumentations-node/register");

const { setTimeout: sleep } = require("node:timers/promises");
const { ReceiveMessageCommand, SendMessageCommand, SQSClient } = require("@aws-sdk/client-sqs");
const express = require("express");

const [shopPort, inventoryPort, queuePort] = [0, 1, 2].map((offset) => Number(firstPort) + offset);
const endpoint = `http://127.0.0.1:${queuePort}`;
const QueueUrl = `${endpoint}/1/orders`;
const queue = new SQSClient({ endpoint, region: "local", credentials: { accessKeyId: "test", secretAccessKey: "test" } });

/** Requests path from the inventory, and repeats the request while that is unavailable. */
async function callInventory(path) {
  for (;;) {
    const response = await fetch(`http://127.0.0.1:${inventoryPort}${path}`);
    await response.arrayBuffer();
    if (response.status !== 503) return response.ok;
  }
}

/** Looks up each article of the request's query, and reports whether all lookups succeeded. */
async function lookUpArticles(request) {
  let isSuccessful = true;
  for (const article of request.query.articles.split(",")) {
    isSuccessful = (await callInventory(`/stock/${article}`)) && isSuccessful;
  }
  return isSuccessful;
}

function serveShop() {
  express()
    .get("/cart", async (request, response) => response.sendStatus((await lookUpArticles(request)) ? 200 : 500))
    .get("/checkout", async (request, response) => {
      if (!(await lookUpArticles(request))) return response.sendStatus(500);
      await queue.send(new SendMessageCommand({ QueueUrl, MessageBody: request.query.articles }));
      response.sendStatus(200);
    })
    .get("/products/:id", async (request, response) => {
      await sleep(40 * (release === "slow" ? 2 : 1) * (request.params.id === "huge" ? 20 : 1));
      response.sendStatus(200);
    })
    .listen(shopPort, "127.0.0.1");
}

function serveInventory() {
  let requestCount = 0;
  express()
    .get("/stock/:article", (request, response) => {
      if (++requestCount % 11 === 0) return response.sendStatus(503);
      response.sendStatus(release === "broken" && request.params.article === "7" ? 500 : 200);
    })
    .listen(inventoryPort, "127.0.0.1");
}

async function consumeOrders() {
  for (;;) {
    const { Messages } = await queue.send(new ReceiveMessageCommand({ QueueUrl, MaxNumberOfMessages: 10 }));
    for (const message of Messages) await callInventory(`/stock/${message.Body.split(",")[0]}`);
  }
}

({ shop: serveShop, inventory: serveInventory, worker: consumeOrders })[service]();

// A stand-in for Amazon SQS with one queue, on the loopback port of the first argument. It is not instrumented.
const { createHash, randomUUID } = require("node:crypto");
const { createServer } = require("node:http");
const { json } = require("node:stream/consumers");
const { setTimeout: sleep } = require("node:timers/promises");

const messages = [];

const actions = {
  "AmazonSQS.SendMessage": ({ MessageBody, MessageAttributes }) => {
    const [MessageId, MD5OfBody] = [randomUUID(), createHash("md5").update(MessageBody).digest("hex")];
    messages.push({ MessageId, MD5OfBody, MessageAttributes, Body: MessageBody });
    return { MessageId, MD5OfMessageBody: MD5OfBody };
  },
  "AmazonSQS.ReceiveMessage": async ({ MaxNumberOfMessages }) => {
    await sleep(50);
    return { Messages: messages.splice(0, MaxNumberOfMessages) };
  },
};

createServer(async (request, response) => {
  const result = await actions[request.headers["x-amz-target"]](await json(request));
  response.setHeader("content-type", "application/x-amz-json-1.0").end(JSON.stringify(result));
}).listen(Number(process.argv[2]), "127.0.0.1");

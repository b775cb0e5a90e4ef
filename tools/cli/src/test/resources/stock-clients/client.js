// StockClient.java in Node.
const { EventEmitter, once } = require('node:events');
const { readFileSync } = require('node:fs');
const { createInterface } = require('node:readline');

const protocols = {
  http(address) {
    const { ProxyAgent, fetch } = require('undici');
    const dispatcher = process.env.HTTP_PROXY && new ProxyAgent(process.env.HTTP_PROXY);
    return async (body) => {
      try {
        const answer = await fetch(`http://${address}`, { method: 'POST', body, dispatcher });
        return `${answer.status} ${await answer.text()}`;
      } catch (error) {
        return `failed ${error.cause?.code}`;
      }
    };
  },

  grpc(address) {
    const grpc = require('@grpc/grpc-js');
    const client = new grpc.Client(address, grpc.credentials.createInsecure(), { 'grpc.max_reconnect_backoff_ms': 1000 });
    return (text) =>
      new Promise((done) =>
        client.makeUnaryRequest('/test/One', (it) => Buffer.from(it), String, text, (error, answer) =>
          done(error ? `${grpc.status[error.code]} ${error.details}` : `OK ${answer}`)));
  },

  async kafka(address, topic, keys) {
    const { Kafka, Partitioners, logLevel } = require('kafkajs');
    const pem = (name) => readFileSync(`${keys}/${name}.pem`);
    const ssl = keys && { ca: pem('ca'), cert: pem('cert'), key: pem('key'), checkServerIdentity: () => undefined };
    const retry = { retries: Number.MAX_SAFE_INTEGER, maxRetryTime: 1000 };
    const kafka = new Kafka({ brokers: address.split(','), ssl, retry, connectionTimeout: 30_000, logLevel: logLevel.NOTHING });
    const producer = kafka.producer({ idempotent: true, createPartitioner: Partitioners.DefaultPartitioner, retry });
    const consumer = kafka.consumer({ groupId: topic, maxWaitTimeInMs: 500, retry });
    // A group may get a record again, so each is kept at its offset.
    const read = [];
    const arrivals = new EventEmitter();
    await producer.connect();
    await consumer.subscribe({ topic, fromBeginning: true });
    await consumer.run({
      async eachMessage({ message }) {
        read[message.offset] = `${message.offset} ${message.value}`;
        arrivals.emit('record');
      },
    });
    let sent = 0;
    return async (value) => {
      await producer.send({ topic, messages: [{ value }] });
      while (!read[sent]) await once(arrivals, 'record');
      return read[sent++];
    };
  },
};

(async () => {
  const call = await protocols[process.argv[2]](...process.argv.slice(3));
  for await (const line of createInterface({ input: process.stdin })) console.log(await call(line));
  process.exit();
})();

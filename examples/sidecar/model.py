"""A model that knows nothing of the mesh. It scores what comes by HTTP or on a topic."""
import os
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import grpc
from confluent_kafka import Consumer, Producer

brokers = {"bootstrap.servers": os.environ["KAFKA_BOOTSTRAP_SERVERS"]}
producer = Producer(brokers)
services = {
    name: grpc.insecure_channel(name).unary_unary("/Scores/Take") for name in ("matcher", "ads")
}


def offer(service, text):
    try:
        services[service](text.encode(), wait_for_ready=True)
        return "OK"
    except grpc.RpcError as error:
        return error.code().name


def score(message):
    member, word = message.decode().split()
    points = str(len(word))
    producer.produce("scores", key=member, value=points)
    producer.flush()
    outcomes = [f"{name}={offer(name, member + ' ' + points)}" for name in services]
    print(member, word, *outcomes, flush=True)
    return points


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        answer = score(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response(200)
        self.end_headers()
        self.wfile.write(answer.encode())


server = ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Handler)
threading.Thread(target=server.serve_forever, daemon=True).start()
print("ready", flush=True)

consumer = Consumer({**brokers, "group.id": "model", "auto.offset.reset": "earliest"})
consumer.subscribe(["edits"])
while True:
    record = consumer.poll()
    if not record.error():
        score(record.value())

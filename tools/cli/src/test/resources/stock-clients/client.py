"""StockClient.java in Python."""
import sys
import urllib.error
import urllib.request


def over_http(address):
    def call(text):
        try:
            answer = urllib.request.urlopen('http://' + address, text.encode())
        except urllib.error.HTTPError as error:
            answer = error
        with answer:
            return '%d %s' % (answer.status, answer.read().decode())
    return call


def over_grpc(address):
    import grpc
    channel = grpc.insecure_channel(address, [('grpc.max_reconnect_backoff_ms', 1000)])
    method = channel.unary_unary('/test/One', str.encode, bytes.decode)

    def call(text):
        try:
            return 'OK ' + method(text)
        except grpc.RpcError as error:
            return '%s %s' % (error.code().name, error.details())
    return call


def over_kafka(address, topic, keys=None):
    from confluent_kafka import Consumer, Producer, TopicPartition
    brokers = {'bootstrap.servers': address, 'log_level': 0, 'reconnect.backoff.max.ms': 1000}
    if keys:
        brokers.update({
            'security.protocol': 'SSL', 'ssl.endpoint.identification.algorithm': 'none',
            'ssl.ca.location': keys + '/ca.pem', 'ssl.certificate.location': keys + '/cert.pem',
            'ssl.key.location': keys + '/key.pem'})
    producer = Producer({**brokers, 'enable.idempotence': True})
    consumer = Consumer({**brokers, 'group.id': topic, 'enable.auto.commit': False})
    consumer.assign([TopicPartition(topic, 0, 0)])

    def call(text):
        errors = []
        producer.produce(topic, text.encode(), on_delivery=lambda error, record: errors.append(error))
        producer.flush()
        if errors != [None]:
            return 'not sent: %s' % errors
        record = consumer.poll()
        return record.error() or '%d %s' % (record.offset(), record.value().decode())
    return call


call = globals()['over_' + sys.argv[1]](*sys.argv[2:])
for line in sys.stdin:
    try:
        print(call(line.rstrip('\n')), flush=True)
    except OSError as error:
        print('failed', repr(error), flush=True)

package dev.pmesh.sidecar.kafka;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.kafka.internal.label.LabelReader;
import dev.pmesh.policy.Label;
import dev.pmesh.sidecar.program.Line;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection of the program's with one broker. A request that is not listed here ends it. */
final class Conversation {
  private static final Logger log = LoggerFactory.getLogger(Conversation.class);

  /** Keeps a client from asking again at once for what must wait. */
  static final Duration PAUSE = Duration.ofMillis(250);

  /** Later versions of Produce and Fetch give a topic's id, and a label is sealed to its name. */
  static final short LAST_WITH_NAMES = 12;

  private static final Set<ApiKeys> REWRITTEN =
      EnumSet.of(
          ApiKeys.API_VERSIONS,
          ApiKeys.METADATA,
          ApiKeys.FIND_COORDINATOR,
          ApiKeys.DESCRIBE_CLUSTER,
          ApiKeys.PRODUCE,
          ApiKeys.FETCH,
          ApiKeys.LIST_OFFSETS,
          ApiKeys.INIT_PRODUCER_ID,
          ApiKeys.END_TXN,
          ApiKeys.JOIN_GROUP,
          ApiKeys.SYNC_GROUP,
          ApiKeys.OFFSET_COMMIT,
          ApiKeys.TXN_OFFSET_COMMIT,
          ApiKeys.OFFSET_FETCH);

  /** These hold no record and no broker's address. The brokers' ACLs still judge them. */
  private static final Set<ApiKeys> UNCHANGED =
      EnumSet.of(
          ApiKeys.OFFSET_FOR_LEADER_EPOCH,
          ApiKeys.HEARTBEAT,
          ApiKeys.LEAVE_GROUP,
          ApiKeys.CONSUMER_GROUP_HEARTBEAT,
          ApiKeys.ADD_PARTITIONS_TO_TXN,
          ApiKeys.ADD_OFFSETS_TO_TXN,
          ApiKeys.DESCRIBE_CONFIGS,
          ApiKeys.CREATE_TOPICS,
          ApiKeys.DELETE_RECORDS);

  private final KafkaProxy proxy;
  private final Line line;
  private final BrokerLine broker;
  private final LabelReader labels;
  private final Link program;
  private Habit habit = Habit.UNKNOWN;

  Conversation(KafkaProxy proxy, Line line, BrokerLine broker, LabelReader labels) {
    this.proxy = proxy;
    this.line = line;
    this.broker = broker;
    this.labels = labels;
    this.program = proxy.program.peer();
  }

  /** A refusal ends the connection: clients then try again, and no later request gets ahead. */
  void run() throws IOException {
    var requests = new DataInputStream(line.input());
    try {
      while (true) {
        ByteBuffer request = BrokerLine.read(requests);
        RequestHeader header = RequestHeader.parse(request);
        ApiKeys key = header.apiKey();
        if (UNCHANGED.contains(key)
            || (key == ApiKeys.API_VERSIONS && !header.isApiVersionSupported())) {
          line.write(BrokerLine.framed(broker.ask(request)));
        } else if (REWRITTEN.contains(key) && header.apiVersion() <= lastVersion(key)) {
          serve(
              header,
              AbstractRequest.parseRequest(
                      key, header.apiVersion(), new ByteBufferAccessor(request))
                  .request
                  .data());
        } else {
          log.warn(
              "A sidecar does not pass on Kafka's {} in version {}", key.name, header.apiVersion());
          return;
        }
      }
    } catch (FlowException denied) {
      log.warn("A Kafka request was {}", denied.getMessage());
      Uninterruptibles.sleepUninterruptibly(PAUSE);
    }
  }

  private static short lastVersion(ApiKeys key) {
    return switch (key) {
      case PRODUCE, FETCH -> LAST_WITH_NAMES;
      default -> key.latestVersion(false);
    };
  }

  private void serve(RequestHeader header, ApiMessage request) throws IOException {
    if (request instanceof ProduceRequestData records) {
      ProduceResponseData response = new Produce(proxy, records, habit).send(header, broker);
      if (records.acks() != 0) {
        line.write(bytes(header, response));
      }
    } else if (request instanceof FetchRequestData wanted) {
      Zone zone = newZone();
      // If not even an empty answer may pass, each retry would audit the same records again.
      line.handOver(program, zone, ByteBuffer.allocate(0));
      Fetch fetch = new Fetch(proxy, labels, (record, label) -> zone.join(label, record.topic()));
      ByteBuffer answer = bytes(header, fetch.ask(header, wanted, broker));
      line.handOver(program, zone, answer, fetch.lastCheck());
    } else if (request instanceof OffsetFetchRequestData) {
      var offsets = (OffsetFetchResponseData) broker.ask(header, request);
      Zone zone = newZone();
      new OffsetNotes(proxy).open(offsets, zone);
      line.handOver(program, zone, bytes(header, offsets));
    } else if (request instanceof JoinGroupRequestData || request instanceof SyncGroupRequestData) {
      GroupMessages messages = new GroupMessages(proxy);
      messages.seal(request);
      ApiMessage response = broker.ask(header, request);
      Zone zone = newZone();
      messages.open(response, zone);
      line.handOver(program, zone, bytes(header, response));
    } else if (request instanceof ListOffsetsRequestData times) {
      Zone zone = newZone();
      ByteBuffer answer =
          bytes(header, new TimeSearch(proxy, labels, broker, header, times).ask(zone));
      line.handOver(program, zone, answer);
    } else if (request instanceof EndTxnRequestData end) {
      line.write(bytes(header, proxy.transactions.end(header, end, broker)));
    } else {
      new OffsetNotes(proxy).seal(request);
      ApiMessage response = broker.ask(header, request);
      if (request instanceof InitProducerIdRequestData start) {
        proxy.transactions.started(start, (InitProducerIdResponseData) response);
        proxy.sequences.issued(((InitProducerIdResponseData) response).producerId());
      } else if (request instanceof ApiVersionsRequestData client) {
        habit = Habit.of(client);
      }
      disguise(response);
      line.write(bytes(header, response));
    }
  }

  private Zone newZone() {
    return program.boundary().open(Label.PUBLIC, "Kafka");
  }

  /** Puts the sidecar in the brokers' place. */
  private void disguise(ApiMessage response) throws IOException {
    if (response instanceof ApiVersionsResponseData versions) {
      versions
          .apiKeys()
          .removeIf(
              api ->
                  !ApiKeys.hasId(api.apiKey())
                      || !Sets.union(REWRITTEN, UNCHANGED).contains(ApiKeys.forId(api.apiKey())));
      for (var api : versions.apiKeys()) {
        api.setMaxVersion(
            (short) Math.min(api.maxVersion(), lastVersion(ApiKeys.forId(api.apiKey()))));
      }
    } else if (response instanceof MetadataResponseData metadata) {
      for (var node : metadata.brokers()) {
        node.setHost(proxy.hostFor(node.nodeId(), node.host(), node.port())).setPort(proxy.port());
      }
    } else if (response instanceof DescribeClusterResponseData cluster) {
      for (var node : cluster.brokers()) {
        node.setHost(proxy.hostFor(node.brokerId(), node.host(), node.port()))
            .setPort(proxy.port());
      }
    } else if (response instanceof FindCoordinatorResponseData found) {
      if (found.port() > 0) {
        found
            .setHost(proxy.hostFor(found.nodeId(), found.host(), found.port()))
            .setPort(proxy.port());
      }
      for (var node : found.coordinators()) {
        if (node.port() > 0) {
          node.setHost(proxy.hostFor(node.nodeId(), node.host(), node.port()))
              .setPort(proxy.port());
        }
      }
    }
  }

  private static ByteBuffer bytes(RequestHeader to, ApiMessage response) {
    ResponseHeader header = to.toResponseHeader();
    return BrokerLine.framed(
        RequestUtils.serialize(header.data(), header.headerVersion(), response, to.apiVersion()));
  }
}

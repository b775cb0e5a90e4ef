package dev.pmesh.stores.kafka;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.Table;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.health.Health;
import dev.pmesh.stores.health.LinkProbe;
import dev.pmesh.stores.health.Starvation;
import dev.pmesh.stores.kafka.RetentionClock.Reading;
import dev.pmesh.stores.witness.Lives;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLServerSocket;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Time;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the nodes of a cluster compare their logs before Kafka runs. A question is a partition's
 * folder name, and the answer is a {@link Status} or a {@link PartitionCopy}. Running nodes also
 * ask for each other's {@link Pulse}s. Only stores may ask.
 */
final class StatusPort {
  /** Kafka's name for the KRaft log. */
  static final String METADATA = "__cluster_metadata-0";

  private static final Logger LOG = LoggerFactory.getLogger(StatusPort.class);

  /** Asked for as a partition, so that a node of an earlier release answers too. */
  private static final String NEW_DISK = "__new_disk-0";

  private static final String COPIED_DISK = "__copied_disk-0";
  private static final String NODES = "__nodes-0";
  private static final String TIME = "__retention_clock-0";

  /** With the asker, its life, and the life that left its disk. */
  private static final Pattern LIFE = Pattern.compile("__life_(\\d{1,9})_(\\d+)_(\\d+)-0");

  /** Peers are asked side by side, since one may hang. */
  static final Executor CALLS =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("broker-asks-%d").build());

  private static final int ASK_STATUS = 1;
  private static final int ASK_FILES = 2;
  private static final int ASK_PULSES = 3;
  private static final int ASK_ENDS = 4;
  private static final int ASK_HEALTH = 5;

  /** A node that is well answers this, plus the percentage of its time that is withheld. */
  private static final int WELL = 1;

  private static final int ENDS_AT_ONCE = 32;
  private static final int TIMEOUT_MILLIS = 10_000;

  /** After a cut, a new connection is back sooner than the old one's retransmissions. */
  private static final int PULSE_TIMEOUT_MILLIS = 2000;

  private final KafkaCluster cluster;
  private final int self;
  private final SSLContext tls;
  private final Path logs;
  private final LogEnd age;
  private final Lives lives = new Lives();
  private final Health health;
  private final Starvation starvation;
  private volatile Stage stage = Stage.WAITING;
  private volatile PulseSource pulses = out -> {};

  interface PulseSource {
    /** Writes until the peer is gone. */
    void sendTo(DataOutputStream out) throws IOException, InterruptedException;
  }

  /** How far a node has got with starting. */
  enum Stage {
    WAITING,
    VOTING,
    /** Voting, and a peer has more of a partition that this node led last. */
    BEHIND,
    SERVING
  }

  /**
   * @param end where the node's copy of the partition ends now
   * @param age see {@link DiskAge}
   */
  record Status(Stage stage, LogEnd end, LogEnd age, Election election) {
    private static Status read(DataInputStream in) throws IOException {
      return new Status(
          Stage.valueOf(in.readUTF()),
          LogEnd.read(in),
          LogEnd.read(in),
          new Election(in.readInt(), in.readInt()));
    }

    private void write(DataOutputStream out) throws IOException {
      out.writeUTF(stage.name());
      end.write(out);
      age.write(out);
      out.writeInt(election.epoch());
      out.writeInt(election.leader());
    }
  }

  StatusPort(
      KafkaCluster cluster,
      int self,
      Credentials credentials,
      Path logs,
      LogEnd age,
      Health health,
      Starvation starvation) {
    this.starvation = starvation;
    this.health = health;
    this.cluster = cluster;
    this.self = self;
    this.tls = credentials.sslContext(peer -> peer.role() == Role.STORE);
    this.logs = logs;
    this.age = age;
  }

  /** This node's own answer. */
  Status own(String partition) throws IOException {
    LogEnd end =
        switch (partition) {
          case NEW_DISK -> NewDisks.isMarked(logs) ? LogEnd.MISSING : LogEnd.EMPTY;
          case COPIED_DISK -> NewDisks.isCopy(logs) ? LogEnd.MISSING : LogEnd.EMPTY;
          case NODES -> new LogEnd(0, cluster.brokers().size());
          case TIME -> asEnd(RetentionClock.readingIn(logs, Time.SYSTEM));
          case METADATA -> new MetadataLog(folder(partition)).end();
          default -> meets(partition) ? LogEnd.MISSING : LogEnd.of(folder(partition));
        };
    return new Status(stage, end, age, Election.read(logs.resolve(METADATA)));
  }

  private boolean meets(String question) {
    Matcher parts = LIFE.matcher(question);
    return parts.matches()
        && lives.meet(
            Integer.parseInt(parts.group(1)),
            Long.parseLong(parts.group(2)),
            Long.parseLong(parts.group(3)));
  }

  void reached(Stage next) {
    stage = next;
  }

  void sendPulses(PulseSource source) {
    pulses = source;
  }

  /** Passes on a peer's pulses, and returns when there are no more. */
  void receivePulses(int peer, Consumer<Pulse> heard) {
    try (Socket socket = tls.getSocketFactory().createSocket()) {
      DataInputStream in = ask(socket, peer, ASK_PULSES);
      socket.setSoTimeout(PULSE_TIMEOUT_MILLIS);
      while (true) {
        heard.accept(Pulse.read(in));
      }
    } catch (IOException e) {
      LOG.debug("no pulse from node {}", peer, e);
    }
  }

  /** Keeps asking a peer whether it is well, and returns when it no longer answers. */
  void checkOn(int peer) throws InterruptedException {
    try (Socket socket = tls.getSocketFactory().createSocket()) {
      DataInputStream in = ask(socket, peer, ASK_HEALTH);
      socket.setSoTimeout(PULSE_TIMEOUT_MILLIS);
      while (true) {
        long sent = System.nanoTime();
        socket.getOutputStream().write(Ints.toByteArray(self));
        int answer = in.readUnsignedByte();
        boolean well = answer >= WELL;
        if (well) {
          starvation.heard(peer, answer - WELL);
        }
        health.answeredBy(peer, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sent), well);
        Thread.sleep(Health.ASK_MILLIS);
      }
    } catch (ConnectException refused) {
      health.lost(peer);
    } catch (IOException e) {
      LOG.debug("no word of node {}'s health", peer, e);
    }
  }

  /** Answers peers for as long as the process lives. */
  void listen() throws IOException {
    BrokerAddress address = cluster.brokers().get(self);
    SSLServerSocket server = (SSLServerSocket) tls.getServerSocketFactory().createServerSocket();
    server.setNeedClientAuth(true);
    server.setReuseAddress(true);
    server.bind(new InetSocketAddress(address.host(), address.statusPort()), LinkProbe.BACKLOG);
    ExecutorService workers =
        new ThreadPoolExecutor(
            0, 64 * cluster.brokers().size(), 5, TimeUnit.SECONDS, new SynchronousQueue<>());
    Thread acceptor = new Thread(() -> accept(server, workers), "broker-status");
    acceptor.setDaemon(true);
    acceptor.start();
  }

  private void accept(SSLServerSocket server, ExecutorService workers) {
    while (!server.isClosed()) {
      try {
        Socket socket = server.accept();
        try {
          workers.execute(() -> answer(socket));
        } catch (RejectedExecutionException busy) {
          socket.close();
        }
      } catch (IOException e) {
        LOG.debug("could not accept a peer", e);
      }
    }
  }

  private void answer(Socket socket) {
    try (socket) {
      socket.setSoTimeout(TIMEOUT_MILLIS);
      DataInputStream in = new DataInputStream(socket.getInputStream());
      DataOutputStream out = buffered(socket);
      int question = in.readByte();
      if (question == ASK_STATUS) {
        own(in.readUTF()).write(out);
      } else if (question == ASK_FILES) {
        PartitionCopy.send(folder(in.readUTF()), Uuid.fromString(in.readUTF()), out);
      } else if (question == ASK_ENDS) {
        sendEnds(in, out);
      } else if (question == ASK_PULSES) {
        socket.setTcpNoDelay(true);
        pulses.sendTo(out);
      } else if (question == ASK_HEALTH) {
        socket.setTcpNoDelay(true);
        while (true) {
          int peer = in.readInt();
          // One that is not in this node's list is never called, and must not stand aside for that.
          boolean listed = peer < cluster.brokers().size();
          boolean well = health.askedBy(peer) && listed && stage == Stage.SERVING;
          out.writeByte(well ? WELL + starvation.percent() : 0);
          out.flush();
        }
      }
      out.flush();
    } catch (IOException | InterruptedException e) {
      LOG.debug("could not answer a peer", e);
    }
  }

  /** An empty name ends the list, which the peer sends whole before it reads. */
  private void sendEnds(DataInputStream in, DataOutputStream out) throws IOException {
    List<Path> partitions = new ArrayList<>();
    for (String name = in.readUTF(); !name.isEmpty(); name = in.readUTF()) {
      partitions.add(folder(name));
    }
    for (List<Path> some : Lists.partition(partitions, ENDS_AT_ONCE)) {
      for (LogEnd end : LogEnd.ofEach(some, LogEnd::of)) {
        end.write(out);
      }
      // The peer's patience is for each answer, and all of them may take longer.
      out.flush();
    }
  }

  /**
   * What the other nodes that answer say of the KRaft log, by node id.
   *
   * @param counts is asked first, and may call that node
   */
  Map<Integer, Status> askPeers(IntPredicate counts) {
    return askEach(
        cluster.others(self), id -> counts.test(id) ? statusOf(id, METADATA) : Optional.empty());
  }

  private static <T> Map<Integer, T> askEach(
      Collection<Integer> nodes, IntFunction<Optional<T>> question) {
    Map<Integer, T> answers = new HashMap<>();
    Maps.toMap(nodes, id -> CompletableFuture.supplyAsync(() -> question.apply(id), CALLS))
        .forEach((id, call) -> call.join().ifPresent(answer -> answers.put(id, answer)));
    return answers;
  }

  /**
   * Where each partition ends on each of its nodes. It is left out unless all of them answer. This
   * node's folder counts as missing if it is left from an earlier topic of the same name, since
   * Kafka will discard it.
   */
  Map<TopicIdPartition, Map<Integer, LogEnd>> ends(Multimap<TopicIdPartition, Integer> nodes) {
    var asked = ImmutableListMultimap.copyOf(nodes).inverse();
    Table<TopicIdPartition, Integer, LogEnd> found = HashBasedTable.create();
    askEach(asked.keySet(), id -> endsAt(id, asked.get(id)))
        .forEach((id, ends) -> found.column(id).putAll(ends));
    return Map.copyOf(
        Maps.transformValues(
            Maps.filterEntries(
                found.rowMap(), ends -> ends.getValue().size() == nodes.get(ends.getKey()).size()),
            LogEnd::withEpochs));
  }

  private Optional<Map<TopicIdPartition, LogEnd>> endsAt(
      int id, List<TopicIdPartition> partitions) {
    Map<TopicIdPartition, LogEnd> ends = new HashMap<>();
    try (Socket socket = tls.getSocketFactory().createSocket()) {
      Stream<String> names = partitions.stream().map(p -> p.topicPartition().toString());
      String[] list = Stream.concat(names, Stream.of("")).toArray(String[]::new);
      DataInputStream in = id == self ? null : ask(socket, id, ASK_ENDS, list);
      List<LogEnd> own = in == null ? LogEnd.ofEach(partitions, this::ownEnd) : List.of();
      for (int i = 0; i < partitions.size(); i++) {
        ends.put(partitions.get(i), in == null ? own.get(i) : LogEnd.read(in));
      }
      return Optional.of(ends);
    } catch (IOException e) {
      LOG.debug("no answer from node {}", id, e);
      return Optional.empty();
    }
  }

  private LogEnd ownEnd(TopicIdPartition partition) throws IOException {
    Path folder = folder(partition.topicPartition().toString());
    if (!PartitionCopy.isOf(partition.topicId(), folder)) {
      return LogEnd.MISSING;
    }
    LogEnd end = LogEnd.of(folder);
    Recovery.mustKeep(folder, end.offset());
    return end;
  }

  /** See {@link Heirs.Introductions}. */
  Optional<Boolean> introduce(int peer, long life, long left) {
    return says(peer, "__life_" + self + "_" + life + "_" + left + "-0");
  }

  /** How many nodes each peer knows. One of an earlier release does not say. */
  Map<Integer, Integer> sizes() {
    return askEach(
        cluster.others(self),
        id -> statusOf(id, NODES).map(status -> (int) status.end().offset()).filter(n -> n > 0));
  }

  /** Each peer's time for retention. Nothing if it does not answer, or is of an earlier release. */
  List<Optional<Reading>> retentionTimes() {
    return cluster.others(self).stream()
        .map(id -> statusOf(id, TIME).map(Status::end).filter(end -> end.epoch() >= 0))
        .map(answer -> answer.map(end -> new Reading(end.offset(), end.epoch() > 0)))
        .toList();
  }

  private static LogEnd asEnd(Reading time) {
    return new LogEnd(time.kept() ? 1 : 0, time.millis());
  }

  /** Empty if the peer does not answer. See {@link NewDisks}. */
  Optional<Boolean> hasNewDisk(int peer) {
    return says(peer, NEW_DISK);
  }

  Optional<Boolean> hasCopiedDisk(int peer) {
    return says(peer, COPIED_DISK);
  }

  private Optional<Boolean> says(int peer, String question) {
    return statusOf(peer, question).map(status -> status.end().equals(LogEnd.MISSING));
  }

  /** Replaces this node's copy with a peer's, unless that one belongs to an earlier topic. */
  boolean copy(int peer, TopicIdPartition partition) throws IOException {
    String name = partition.topicPartition().toString();
    try (Socket socket = tls.getSocketFactory().createSocket()) {
      boolean copied =
          PartitionCopy.receive(
              ask(socket, peer, ASK_FILES, name, partition.topicId().toString()), folder(name));
      var unused = ownEnd(partition); // The recovery is held to the new copy's end.
      return copied;
    }
  }

  private Optional<Status> statusOf(int id, String partition) {
    try (Socket socket = tls.getSocketFactory().createSocket()) {
      return Optional.of(
          id == self ? own(partition) : Status.read(ask(socket, id, ASK_STATUS, partition)));
    } catch (IOException e) {
      LOG.debug("no answer from node {}", id, e);
      return Optional.empty();
    }
  }

  private DataInputStream ask(Socket socket, int id, int question, String... words)
      throws IOException {
    BrokerAddress peer = cluster.brokers().get(id);
    socket.setTcpNoDelay(true);
    socket.connect(new InetSocketAddress(peer.host(), peer.statusPort()), TIMEOUT_MILLIS);
    socket.setSoTimeout(TIMEOUT_MILLIS);
    DataOutputStream out = buffered(socket);
    out.writeByte(question);
    for (String word : words) {
      out.writeUTF(word);
    }
    out.flush();
    return new DataInputStream(socket.getInputStream());
  }

  private Path folder(String partition) throws IOException {
    if (!partition.matches("[\\w.-]+-\\d+")) {
      throw new IOException("not a partition's name");
    }
    return logs.resolve(partition);
  }

  private static DataOutputStream buffered(Socket socket) throws IOException {
    return new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
  }
}

package dev.pmesh.kafka.admin;

import static dev.pmesh.kafka.admin.Calls.await;
import static java.util.Comparator.comparing;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Ordering;
import com.google.common.collect.Sets;
import dev.pmesh.kafka.KafkaSettings;
import dev.pmesh.kafka.SilentBrokers;
import dev.pmesh.kafka.internal.client.Clients;
import dev.pmesh.kafka.internal.client.Retention;
import dev.pmesh.kafka.internal.client.TopicNeeds;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.tls.Credentials;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeFeaturesOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.InvalidReplicaAssignmentException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An operator's connection to one Kafka cluster. Calls throw Kafka's unchecked exceptions. */
public final class Brokers implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Brokers.class);
  private static final Duration SPREAD = Duration.ofSeconds(90);

  /** The controller takes at most 10,000 records in one request. */
  private static final int ACLS_A_CALL = 2000;

  final Principals names;
  final Map<String, Object> connection;
  private final Admin admin;

  private Brokers(Map<String, Object> connection, Principals names) {
    this.connection = connection;
    this.names = names;
    this.admin = Admin.create(KafkaSettings.client(connection));
  }

  public static Brokers connect(Credentials operator, String bootstrap) {
    return new Brokers(Clients.withCertificate(operator, bootstrap), Principals.OF_CERTIFICATES);
  }

  /**
   * For brokers that have their own way to log in.
   *
   * @param settings as for Kafka's admin client
   * @param adapters the principals that guarded services log in as. None stands for this login.
   */
  public static Brokers connect(Map<String, ?> settings, Collection<String> adapters) {
    Map<String, Object> connection = new HashMap<>(settings);
    return new Brokers(connection, Principals.ofLogins(connection, adapters));
  }

  /** Kafka's own client, for what this class does not do. */
  public Admin admin() {
    return admin;
  }

  /** Waits until this many brokers serve. */
  public void awaitReady(int brokers, Duration limit) {
    DescribeClusterOptions quickly = new DescribeClusterOptions().timeoutMs(2000);
    until(
        brokers + " brokers to serve",
        limit,
        () -> await(admin.describeCluster(quickly).nodes()).size() >= brokers);
  }

  /** Creates the topics that are missing, and waits until each partition has a leader. */
  public void createTopics(Map<String, Integer> partitions) {
    create(partitions, TopicConfig.CLEANUP_POLICY_DELETE);
  }

  /** As {@link #createTopics(Map)}, for topics with settings or places of their own. */
  public void createTopics(Collection<NewTopic> topics) {
    until("a broker that is not fenced", SPREAD, () -> tryToCreate(topics));
    List<String> wanted = topics.stream().map(NewTopic::name).toList();
    until("the new topics' leaders", SPREAD, () -> ends(wanted).size() >= topics.size());
  }

  /** As {@link #createTopics(Map)}, for topics that keep only the last record of each key. */
  public void createCompactedTopics(Map<String, Integer> partitions) {
    create(partitions, TopicConfig.CLEANUP_POLICY_COMPACT);
  }

  private void create(Map<String, Integer> partitions, String cleanup) {
    Optional<Short> copies =
        names.certified() ? Optional.empty() : Optional.of(TopicNeeds.copiesFor(admin));
    Map<String, String> settings =
        new HashMap<>(copies.map(TopicNeeds::stockSettings).orElse(Map.of()));
    settings.put(TopicConfig.CLEANUP_POLICY_CONFIG, cleanup);
    createTopics(
        partitions.entrySet().stream()
            .map(t -> new NewTopic(t.getKey(), Optional.of(t.getValue()), copies))
            .map(topic -> topic.configs(settings))
            .toList());
  }

  private boolean tryToCreate(Collection<NewTopic> topics) {
    for (KafkaFuture<Void> created : admin.createTopics(topics).values().values()) {
      try {
        await(created);
      } catch (TopicExistsException expected) {
        // A cluster that starts again has its topics, and so has one whose first answer was late.
      } catch (InvalidReplicationFactorException | InvalidReplicaAssignmentException e) {
        // Only the words tell brokers that are away from a request that can never be met.
        if (!String.valueOf(e.getMessage()).contains("fenced")) {
          throw e;
        }
        return false;
      }
    }
    return true;
  }

  /** The names of all topics but Kafka's own. */
  public Set<String> topics() {
    return await(admin.listTopics().names());
  }

  /** Keeps a topic's records from expiring, as the changelog of a keyed state needs. */
  public void keepForEver(String topic) {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    List<AlterConfigOp> changes =
        Retention.LIMITS.stream()
            .map(limit -> new ConfigEntry(limit, Retention.UNLIMITED))
            .map(entry -> new AlterConfigOp(entry, AlterConfigOp.OpType.SET))
            .toList();
    await(admin.incrementalAlterConfigs(Map.of(resource, changes)).all());
    until("the retention to take effect", SPREAD, () -> !Retention.of(admin, topic).expires());
  }

  /** The offset after the last record, for each partition of these topics. */
  public Map<TopicPartition, Long> ends(Collection<String> topics) {
    Map<TopicPartition, OffsetSpec> all =
        await(admin.describeTopics(topics).allTopicNames()).values().stream()
            .flatMap(Brokers::partitions)
            .collect(Collectors.toMap(Function.identity(), partition -> OffsetSpec.latest()));
    return Maps.transformValues(await(admin.listOffsets(all).all()), ListOffsetsResultInfo::offset);
  }

  /**
   * Each partition's offset past all that was let in so far. {@link #ends} leaves out what is still
   * being copied, and believes a leader that is cut off.
   */
  Map<TopicPartition, Long> settledEnds(String topic) {
    Map<String, Object> settings = KafkaSettings.producer(connection);
    settings.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, "pmesh/" + UUID.randomUUID());
    // It holds up readers only if the command is killed, and must outlast a broker's failure.
    settings.remove(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG);
    var bytes = new ByteArraySerializer();
    try (var producer = SilentBrokers.leftBy(new KafkaProducer<>(settings, bytes, bytes))) {
      producer.initTransactions();
      return Probe.ends(producer, ends(List.of(topic)).keySet(), () -> {});
    }
  }

  /** Returns once every broker has applied the last change of the ACLs. */
  void awaitAcls() {
    // A broker shows a batch of changes before it has applied all of it. The second wait is for a
    // later batch.
    awaitNewMetadata();
    awaitNewMetadata();
  }

  /** Waits until each broker has the controllers' next record, of which they write two a second. */
  private void awaitNewMetadata() {
    long next = await(admin.describeMetadataQuorum().quorumInfo()).highWatermark();
    until(
        "every broker to catch up with the controllers",
        SPREAD,
        () ->
            await(admin.describeCluster().nodes()).stream()
                .allMatch(broker -> metadataOffset(broker) >= next));
  }

  private long metadataOffset(Node broker) {
    var options = new DescribeFeaturesOptions().nodeId(broker.id()).timeoutMs(3000);
    return await(admin.describeFeatures(options).featureMetadata())
        .finalizedFeaturesEpoch()
        .orElse(-1L);
  }

  private static Stream<TopicPartition> partitions(TopicDescription topic) {
    return topic.partitions().stream().map(p -> new TopicPartition(topic.name(), p.partition()));
  }

  /** The ACLs that {@link #applyAcls} added and removed, in words. */
  public record AclChanges(List<String> added, List<String> removed) {}

  /**
   * Opens the policy's topics to enforcers, and removes the mesh's own ACLs that the policy no
   * longer calls for. Other ACLs are left to whoever made them, with a warning for each of the
   * {@link #bypasses}.
   */
  public AclChanges applyAcls(Policy policy) {
    Acls rules = new Acls(policy, names);
    Set<AclBinding> present = acls();
    List<AclBinding> added = rules.wanted().stream().filter(acl -> !present.contains(acl)).toList();
    List<AclBinding> removed = rules.outdated(present);
    change(added, removed);
    for (String bypass : bypasses(policy)) {
      LOG.warn(
          "{} without an enforcer. To end that, run: pmesh kafka acls --revoke PRINCIPAL", bypass);
    }
    return new AclChanges(describe(added), describe(removed));
  }

  /** The ACLs that adapters need and are not known to have, in words. */
  public List<String> neededAcls(Policy policy) {
    Set<AclBinding> present = visibleAcls().orElse(Set.of());
    return describe(List.copyOf(Sets.difference(new Acls(policy, names).wanted(), present)));
  }

  /** Empty if the brokers have no authorizer, or do not show this client their ACLs. */
  Optional<Set<AclBinding>> visibleAcls() {
    try {
      return Optional.of(acls());
    } catch (SecurityDisabledException | ClusterAuthorizationException e) {
      return Optional.empty();
    }
  }

  /** The ACLs that open a way to the policy's topics around the enforcers, in words. */
  public List<String> bypasses(Policy policy) {
    return describe(acls().stream().filter(new Acls(policy, names)::isBypass).toList());
  }

  /** Removes one principal's {@link #bypasses}, and gives them. */
  public List<String> revoke(Policy policy, String principal) {
    List<AclBinding> removed =
        acls().stream()
            .filter(new Acls(policy, names)::isBypass)
            .filter(acl -> acl.entry().principal().equals(principal))
            .toList();
    change(List.of(), removed);
    return describe(removed);
  }

  /**
   * Opens the policy's topics to every client with a certificate, for a measurement's baseline. The
   * doctor reports it, and {@link #applyAcls} closes them again.
   */
  public void admitUnguarded(Policy policy) {
    change(List.copyOf(new Acls(policy, names).use(Acls.EVERYONE)), List.of());
  }

  Set<AclBinding> acls() {
    return new HashSet<>(await(admin.describeAcls(AclBindingFilter.ANY).values()));
  }

  /** Returns when a broker shows the change. The others follow within moments. */
  void change(List<AclBinding> added, List<AclBinding> removed) {
    if (added.isEmpty() && removed.isEmpty()) {
      return;
    }
    // A denial for all but a topic's readers is there only while they are listed.
    Ordering<AclBinding> denialsLast =
        Ordering.from(comparing(acl -> acl.entry().permissionType() == AclPermissionType.DENY));
    for (List<AclBinding> some :
        Iterables.partition(denialsLast.reverse().sortedCopy(removed), ACLS_A_CALL)) {
      await(admin.deleteAcls(some.stream().map(AclBinding::toFilter).toList()).all());
    }
    for (List<AclBinding> some : Iterables.partition(denialsLast.sortedCopy(added), ACLS_A_CALL)) {
      await(admin.createAcls(some).all());
    }
    until(
        "the ACLs to take effect",
        SPREAD,
        () -> {
          Set<AclBinding> now = acls();
          return now.containsAll(added) && removed.stream().noneMatch(now::contains);
        });
  }

  private static List<String> describe(List<AclBinding> acls) {
    return acls.stream().map(Acls::describe).sorted().toList();
  }

  private static void until(String what, Duration limit, BooleanSupplier done) {
    long deadline = System.nanoTime() + limit.toNanos();
    RetriableException last = null;
    do {
      try {
        if (done.getAsBoolean()) {
          return;
        }
        last = null;
      } catch (RetriableException e) {
        last = e;
      }
      LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
    } while (System.nanoTime() - deadline < 0);
    throw new TimeoutException("waited " + limit.toSeconds() + " s for " + what, last);
  }

  @Override
  public void close() {
    admin.close(Duration.ofSeconds(1));
  }
}

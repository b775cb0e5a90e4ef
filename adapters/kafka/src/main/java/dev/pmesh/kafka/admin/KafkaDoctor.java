package dev.pmesh.kafka.admin;

import static dev.pmesh.kafka.admin.Calls.await;

import com.google.common.base.Ascii;
import dev.pmesh.kafka.KafkaSettings;
import dev.pmesh.kafka.internal.client.TopicNeeds;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.protocol.tls.Credentials;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.ssl.SslPrincipalMapper;

/** Looks for ways to a cluster's labelled records that pass no enforcer. It changes nothing. */
public final class KafkaDoctor {
  private static final String ALLOW_EVERYONE = "allow.everyone.if.no.acl.found";

  private final Brokers brokers;
  private final Policy policy;

  public KafkaDoctor(Brokers brokers, Policy policy) {
    this.brokers = brokers;
    this.policy = policy;
  }

  /** What is wrong with the ACLs and the settings, one sentence each. */
  public List<String> problems() {
    List<String> problems = new ArrayList<>();
    checkAcls(problems);
    boolean stock = true;
    if (brokers.names.certified()) {
      var all = configs(ConfigResource.Type.BROKER, brokerIds());
      all.forEach((broker, config) -> checkBroker(broker.name(), config, problems));
      stock = all.values().stream().anyMatch(KafkaDoctor::isStock);
    }
    try {
      checkTopics(stock, problems);
    } catch (TopicAuthorizationException e) {
      problems.add(
          "this login lacks DESCRIBE_CONFIGS on the policy's topics. 'Labels never weaken' needs"
              + " each compacted topic to be marked so in the policy, which is not checked");
    }
    return problems.stream().sorted().toList();
  }

  /** What each promise rests on with brokers that have their own logins, one sentence each. */
  public List<String> conditions() {
    if (brokers.names.certified()) {
      return List.of();
    }
    List<String> all = new ArrayList<>();
    all.add(
        "'no delivery without a check' needs that only services with an enforcer have the logins of "
            + new TreeSet<>(brokers.names.adapters())
            + ", and that no other program is a super user. Kafka shows neither");
    Object protocol = brokers.connection.get(CommonClientConfigs.SECURITY_PROTOCOL_CONFIG);
    if (!Ascii.toUpperCase(String.valueOf(protocol)).contains("SSL")) {
      all.add(
          "'no delivery without a check' needs TLS or a network that nobody else can read: records"
              + " travel unencrypted");
    }
    all.add(
        "'labels never weaken' holds, since a label is a part of its record. But unmodified Kafka"
            + " waits for its disks only with flush.messages=1, so services write to no other topic");
    if (TopicNeeds.brokersOf(brokers.admin()) == 1) {
      all.add(
          "the cluster has one broker, so records last only as long as its disk. Once it has two,"
              + " services write only to topics with two copies");
    }
    all.add(
        "transactions, keyed state and retry topics need the brokers that pmesh starts, and are"
            + " refused here");
    all.add("the fence and the audit need nothing of the brokers");
    return all;
  }

  /**
   * Connects as a stock client with these credentials, which may be a service's, and has the
   * brokers say what it may read and write. This also finds what the ACLs do not show, such as a
   * super user.
   */
  public List<String> problemsFor(Credentials client, String bootstrap) {
    List<String> problems = new ArrayList<>();
    Set<AclBinding> acls = brokers.visibleAcls().orElse(Set.of());
    Admin plain = Admin.create(KafkaSettings.client(client, bootstrap));
    try {
      plain
          .describeTopics(
              guardedTopics(), new DescribeTopicsOptions().includeAuthorizedOperations(true))
          .topicNameValues()
          .forEach(
              (topic, answer) -> {
                Set<AclOperation> allowed = operations(answer);
                String stock = "a stock client with the certificate of " + client.identity();
                if (allowed.contains(AclOperation.READ)) {
                  problems.add(stock + " can read topic " + topic);
                }
                // An adopted topic's writer. The ACLs show whether it may still be one.
                if (allowed.contains(AclOperation.WRITE)
                    && !acls.contains(
                        Acls.plainWriter(brokers.names, topic, client.identity().name()))) {
                  problems.add(stock + " can write topic " + topic);
                }
              });
    } finally {
      plain.close(Duration.ZERO);
    }
    return problems.stream().sorted().toList();
  }

  private static Set<AclOperation> operations(KafkaFuture<TopicDescription> answer) {
    try {
      return await(answer).authorizedOperations();
    } catch (TopicAuthorizationException denied) {
      return Set.of();
    }
  }

  private void checkAcls(List<String> problems) {
    Acls rules = new Acls(policy, brokers.names);
    Set<AclBinding> present;
    try {
      present = brokers.acls();
    } catch (SecurityDisabledException e) {
      problems.add("the brokers have no authorizer, so every client can read every topic");
      return;
    } catch (ClusterAuthorizationException e) {
      problems.add(
          "this login lacks DESCRIBE on the cluster. 'No delivery without a check' needs ACLs that"
              + " keep other logins from the policy's topics, which is not checked");
      return;
    }
    present.stream()
        .filter(rules::isBypass)
        .forEach(acl -> problems.add(Acls.describe(acl) + " without an enforcer"));
    if (present.stream().noneMatch(acl -> acl.pattern().resourceType() == ResourceType.CLUSTER)
        && mayAllowEveryone()) {
      problems.add(
          "the brokers set "
              + ALLOW_EVERYONE
              + " and the cluster has no ACL, so any login may give itself rights, if that is true."
              + " Remove the setting, or allow the brokers and this login all on the cluster");
    }
    rules.wanted().stream()
        .filter(acl -> !present.contains(acl))
        .forEach(acl -> problems.add("missing ACL: " + Acls.describe(acl)));
    rules.outdated(present).stream()
        .filter(Readers::isOne)
        .forEach(acl -> problems.add("outdated ACL: " + Acls.describe(acl)));
  }

  /** Brokers name the settings of their authorizer, but do not show the values. */
  private boolean mayAllowEveryone() {
    if (brokers.names.certified()) {
      return false;
    }
    try {
      return configs(ConfigResource.Type.BROKER, brokerIds()).values().stream()
          .anyMatch(
              it -> it.get(ALLOW_EVERYONE) != null && !value(it, ALLOW_EVERYONE).equals("false"));
    } catch (ClusterAuthorizationException notEveryoneMay) {
      return false;
    }
  }

  private static void checkBroker(String id, Config config, List<String> problems) {
    if (!value(config, "ssl.client.auth").equals("required")) {
      problems.add("broker " + id + " takes clients that have no certificate");
    }
    if (takesAServiceForAnAdapter(value(config, "ssl.principal.mapping.rules"))) {
      problems.add(
          "broker "
              + id
              + " answers stock clients that have a service's certificate: upgrade it, or give"
              + " it the ssl.principal.mapping.rules in docs/kafka-operations.md");
    }
    if (value(config, "unclean.leader.election.enable").equals("true")) {
      problems.add("broker " + id + " may elect a leader that lacks acknowledged records");
    }
  }

  /** One broker answers a try, so this is what finds another that has not been upgraded. */
  static boolean takesAServiceForAnAdapter(String rules) {
    try {
      String name = SslPrincipalMapper.fromRules(rules).getName("CN=any,OU=service");
      return Principals.ADAPTER.equals("User:" + name);
    } catch (IOException noRuleApplies) {
      return false;
    }
  }

  private static boolean isStock(Config broker) {
    return !value(broker, "principal.builder.class").startsWith("dev.pmesh.");
  }

  private void checkTopics(boolean stock, List<String> problems) {
    List<String> names = guardedTopics();
    TopicNeeds needs = stock ? TopicNeeds.onStockBrokers() : TopicNeeds.onOurBrokers();
    var settings = configs(ConfigResource.Type.TOPIC, names);
    var layouts = await(brokers.admin().describeTopics(names).allTopicNames());
    settings.forEach(
        (topic, config) -> {
          TopicDescription layout = Objects.requireNonNull(layouts.get(topic.name()));
          needs.flawOf(layout, config, brokers.admin()).ifPresent(problems::add);
          checkCompaction(topic.name(), config, problems);
        });
  }

  private void checkCompaction(String topic, Config config, List<String> problems) {
    boolean compacts =
        value(config, TopicConfig.CLEANUP_POLICY_CONFIG)
            .contains(TopicConfig.CLEANUP_POLICY_COMPACT);
    if (compacts && !policy.destination(Qualifier.TOPIC.name(topic)).compacted()) {
      problems.add(
          "topic "
              + topic
              + " is compacted, which erases labels unless the policy says 'compacted: true'");
    }
  }

  private List<String> guardedTopics() {
    return brokers.topics().stream()
        .filter(topic -> policy.destination(Qualifier.TOPIC.name(topic)).kind() == Kind.TOPIC)
        .toList();
  }

  private List<String> brokerIds() {
    return await(brokers.admin().describeCluster().nodes()).stream().map(Node::idString).toList();
  }

  private Map<ConfigResource, Config> configs(ConfigResource.Type type, List<String> names) {
    List<ConfigResource> resources = names.stream().map(n -> new ConfigResource(type, n)).toList();
    return await(brokers.admin().describeConfigs(resources).all());
  }

  private static String value(Config config, String name) {
    ConfigEntry entry = config.get(name);
    return entry == null ? "" : Objects.toString(entry.value(), "");
  }
}

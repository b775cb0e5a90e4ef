package dev.pmesh.kafka.admin;

import static dev.pmesh.kafka.admin.Calls.await;

import dev.pmesh.kafka.KafkaSettings;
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
import java.util.Optional;
import java.util.Set;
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
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.security.ssl.SslPrincipalMapper;

/** Looks for ways to a cluster's labelled records that pass no enforcer. It changes nothing. */
public final class KafkaDoctor {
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
    configs(ConfigResource.Type.BROKER, brokerIds())
        .forEach((broker, config) -> checkBroker(broker.name(), config, problems));
    configs(ConfigResource.Type.TOPIC, guardedTopics())
        .forEach((topic, config) -> checkTopic(topic.name(), config, problems));
    return problems.stream().sorted().toList();
  }

  /**
   * Connects as a stock client with these credentials, which may be a service's, and has the
   * brokers say what it may read and write. This also finds what the ACLs do not show, such as a
   * super user.
   */
  public List<String> problemsFor(Credentials client, String bootstrap) {
    List<String> problems = new ArrayList<>();
    Set<AclBinding> acls = presentAcls().orElse(Set.of());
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
                    && !acls.contains(Acls.plainWriter(topic, client.identity().name()))) {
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

  /** Empty if the brokers have no authorizer. */
  private Optional<Set<AclBinding>> presentAcls() {
    try {
      return Optional.of(brokers.acls());
    } catch (SecurityDisabledException e) {
      return Optional.empty();
    }
  }

  private void checkAcls(List<String> problems) {
    Acls rules = new Acls(policy);
    Set<AclBinding> present = presentAcls().orElse(null);
    if (present == null) {
      problems.add("the brokers have no authorizer, so every client can read every topic");
      return;
    }
    present.stream()
        .filter(rules::isBypass)
        .forEach(acl -> problems.add(Acls.describe(acl) + " without an enforcer"));
    rules.wanted().stream()
        .filter(acl -> !present.contains(acl))
        .forEach(acl -> problems.add("missing ACL: " + Acls.describe(acl)));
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
      return Acls.ENFORCERS.equals("User:" + name);
    } catch (IOException noRuleApplies) {
      return false;
    }
  }

  private void checkTopic(String topic, Config config, List<String> problems) {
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

package dev.pmesh.kafka.admin;

import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/**
 * The ACLs by which the brokers that pmesh starts keep a topic from the services that may not have
 * its source, which each of its records has. No client has these principals, so they grant nothing.
 */
final class Readers {
  private static final String TYPE = "Service:";
  private static final String ALL_OTHERS = "*";

  private Readers() {}

  static boolean isOne(AclBinding acl) {
    return acl.entry().principal().startsWith(TYPE)
        && acl.entry().operation() == AclOperation.READ
        && acl.pattern().resourceType() == ResourceType.TOPIC;
  }

  static Set<AclBinding> of(Policy policy) {
    // The members' choices change without the ACLs.
    List<Destination> services =
        policy.destinations(Kind.SERVICE).stream().map(policy.compiled()::destination).toList();
    Set<AclBinding> acls = new HashSet<>();
    for (String name : policy.rules().sources().names()) {
      String topic = Qualifier.bare(name);
      if (policy.destination(Qualifier.TOPIC.name(topic)).kind() == Kind.TOPIC) {
        policy
            .source(Qualifier.TOPIC, topic)
            .ifPresent(source -> acls.addAll(of(topic, source, services)));
      }
    }
    return acls;
  }

  /** A topic that all services may read has none, so a new service needs none for it either. */
  private static Set<AclBinding> of(String topic, Label source, List<Destination> services) {
    List<String> readers =
        services.stream().filter(each -> each.letsThrough(source)).map(Destination::name).toList();
    if (readers.size() == services.size()) {
      return Set.of();
    }
    Set<AclBinding> acls = new HashSet<>();
    readers.forEach(reader -> acls.add(acl(topic, reader, AclPermissionType.ALLOW)));
    if (!readers.contains(ALL_OTHERS)) {
      acls.add(acl(topic, ALL_OTHERS, AclPermissionType.DENY));
    }
    if (readers.stream().anyMatch(reader -> reader.endsWith("*"))) {
      services.stream()
          .filter(each -> !each.letsThrough(source))
          .forEach(each -> acls.add(acl(topic, each.name(), AclPermissionType.DENY)));
    }
    return acls;
  }

  private static AclBinding acl(String topic, String entry, AclPermissionType permission) {
    return new AclBinding(
        new ResourcePattern(ResourceType.TOPIC, topic, PatternType.LITERAL),
        new AccessControlEntry(TYPE + entry, "*", AclOperation.READ, permission));
  }
}

package dev.pmesh.kafka.admin;

import com.google.common.base.Preconditions;
import com.google.common.collect.Sets;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/** The broker ACLs that a policy calls for, and those that it cannot live with. */
final class Acls {
  static final String EVERYONE = "User:*";
  private static final Set<AclOperation> HARMLESS =
      Set.of(AclOperation.DESCRIBE, AclOperation.DESCRIBE_CONFIGS, AclOperation.IDEMPOTENT_WRITE);

  private static final Set<AclOperation> CHECKED = Set.of(AclOperation.READ, AclOperation.WRITE);
  private static final Set<AclOperation> GRANTED =
      Sets.union(CHECKED, Set.of(AclOperation.DESCRIBE_CONFIGS, AclOperation.ALTER_CONFIGS));

  private final Policy policy;
  private final Principals names;
  private final List<ResourcePattern> topics;

  Acls(Policy policy, Principals names) {
    this.names = names;
    this.policy = policy;
    this.topics = policy.destinations(Kind.TOPIC).stream().map(Acls::topic).toList();
  }

  /**
   * Enforcers may use the policy's topics, since they check each record themselves. They read a
   * topic's settings to see that a changelog does not expire.
   */
  Set<AclBinding> wanted() {
    Set<AclBinding> wanted = new HashSet<>();
    Preconditions.checkArgument(
        !names.adapters().isEmpty(),
        "the login has no user name: say with --principal as whom services log in");
    for (String adapter : names.adapters()) {
      wanted.addAll(use(adapter));
      topics.forEach(topic -> wanted.add(allow(topic, adapter, AclOperation.DESCRIBE_CONFIGS)));
    }
    if (names.certified()) {
      wanted.addAll(Readers.of(policy));
    }
    return wanted;
  }

  /** Those that the mesh has made, and that the policy no longer calls for. */
  List<AclBinding> outdated(Set<AclBinding> present) {
    if (!names.certified()) {
      return List.of(); // A login may have had its ACLs before the mesh came.
    }
    Set<AclBinding> wanted = wanted();
    // Others give rights to everyone too, so a baseline's are known only by all being there.
    Set<AclBinding> baseline = use(EVERYONE);
    boolean hasBaseline = !topics.isEmpty() && present.containsAll(baseline);
    return present.stream()
        .filter(
            acl ->
                ((isForEnforcers(acl) || Readers.isOne(acl)) && !wanted.contains(acl))
                    || (isPlainWriter(names, acl, acl.pattern().name()) && isBypass(acl))
                    || (hasBaseline && baseline.contains(acl)))
        .toList();
  }

  /** What a principal needs to produce to the policy's topics and consume them. */
  Set<AclBinding> use(String principal) {
    Set<AclBinding> acls = new HashSet<>();
    for (ResourcePattern topic : topics) {
      acls.add(allow(topic, principal, AclOperation.READ));
      acls.add(allow(topic, principal, AclOperation.WRITE));
    }
    acls.add(allow(any(ResourceType.GROUP), principal, AclOperation.READ));
    acls.add(allow(any(ResourceType.TRANSACTIONAL_ID), principal, AclOperation.WRITE));
    return acls;
  }

  /** Whether any release makes such an ACL for a policy. An operator's denial is none. */
  private static boolean isForEnforcers(AclBinding acl) {
    AclOperation operation = acl.entry().operation();
    return acl.equals(allow(acl.pattern(), Principals.ADAPTER, operation))
        && acl.pattern().resourceType() != ResourceType.CLUSTER
        && GRANTED.contains(operation);
  }

  static AclBinding plainWriter(Principals names, String topic, String peer) {
    return allow(topic(topic), names.plain() + peer, AclOperation.WRITE);
  }

  static boolean isPlainWriter(Principals names, AclBinding acl, String topic) {
    String principal = acl.entry().principal();
    return principal.startsWith(names.plain())
        && !names.adapters().contains(principal)
        && !principal.equals(names.operator())
        && acl.equals(plainWriter(names, topic, principal.substring(names.plain().length())));
  }

  /** Whether the label assumed for the topic's bare records is right for all that a peer writes. */
  boolean mayWriteBare(String topic, String peer) {
    Optional<Label> written = policy.source(peer);
    return written.isPresent()
        && policy
            .source(Qualifier.TOPIC, topic)
            .filter(assumed -> assumed.covers(written.get()))
            .isPresent();
  }

  /**
   * Whether an ACL opens a way around the enforcers. On the cluster, most operations do: they fetch
   * as a replica, or change ACLs and settings.
   */
  boolean isBypass(AclBinding acl) {
    AccessControlEntry entry = acl.entry();
    if (entry.permissionType() != AclPermissionType.ALLOW
        || HARMLESS.contains(entry.operation())
        || entry.principal().equals(names.operator())
        || (names.certified() && Readers.isOne(acl))
        || (names.adapters().contains(entry.principal()) && CHECKED.contains(entry.operation()))) {
      return false;
    }
    ResourcePattern pattern = acl.pattern();
    if (pattern.resourceType() == ResourceType.CLUSTER) {
      return true;
    }
    if (isPlainWriter(names, acl, pattern.name())
        && mayWriteBare(pattern.name(), entry.principal().substring(names.plain().length()))) {
      return false;
    }
    return pattern.resourceType() == ResourceType.TOPIC
        && topics.stream().anyMatch(own -> includes(own, pattern) || includes(pattern, own));
  }

  private static boolean includes(ResourcePattern wide, ResourcePattern narrow) {
    return wide.patternType() == PatternType.PREFIXED
        ? narrow.name().startsWith(wide.name())
        : wide.name().equals(ResourcePattern.WILDCARD_RESOURCE)
            || wide.name().equals(narrow.name());
  }

  private static ResourcePattern topic(String name) {
    return name.endsWith("*")
        ? new ResourcePattern(
            ResourceType.TOPIC, name.substring(0, name.length() - 1), PatternType.PREFIXED)
        : new ResourcePattern(ResourceType.TOPIC, name, PatternType.LITERAL);
  }

  private static ResourcePattern any(ResourceType type) {
    return new ResourcePattern(type, ResourcePattern.WILDCARD_RESOURCE, PatternType.LITERAL);
  }

  private static AclBinding allow(ResourcePattern what, String who, AclOperation operation) {
    return new AclBinding(
        what, new AccessControlEntry(who, "*", operation, AclPermissionType.ALLOW));
  }

  static String describe(AclBinding acl) {
    ResourcePattern pattern = acl.pattern();
    return "%s %s %s %s %s%s"
        .formatted(
            acl.entry().principal(),
            acl.entry().permissionType() == AclPermissionType.DENY ? "may not" : "may",
            acl.entry().operation(),
            pattern.resourceType(),
            pattern.name(),
            pattern.patternType() == PatternType.PREFIXED ? "*" : "");
  }
}

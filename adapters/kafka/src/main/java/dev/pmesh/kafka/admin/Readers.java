package dev.pmesh.kafka.admin;

import dev.pmesh.policy.Policy;
import dev.pmesh.policy.internal.review.TopicAccess;
import java.util.HashSet;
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

  private Readers() {}

  static boolean isOne(AclBinding acl) {
    return acl.entry().principal().startsWith(TYPE)
        && acl.entry().operation() == AclOperation.READ
        && acl.pattern().resourceType() == ResourceType.TOPIC;
  }

  static Set<AclBinding> of(Policy policy) {
    Set<AclBinding> acls = new HashSet<>();
    TopicAccess.readers(policy)
        .forEach(
            (topic, readers) -> readers.forEach((entry, may) -> acls.add(acl(topic, entry, may))));
    return acls;
  }

  private static AclBinding acl(String topic, String entry, boolean may) {
    AclPermissionType permission = may ? AclPermissionType.ALLOW : AclPermissionType.DENY;
    return new AclBinding(
        new ResourcePattern(ResourceType.TOPIC, topic, PatternType.LITERAL),
        new AccessControlEntry(TYPE + entry, "*", AclOperation.READ, permission));
  }
}

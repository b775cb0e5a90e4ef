package dev.pmesh.stores.kafka;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.metadata.authorizer.StandardAcl;
import org.apache.kafka.metadata.authorizer.StandardAuthorizer;
import org.apache.kafka.server.authorizer.Action;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.apache.kafka.server.authorizer.AuthorizationResult;

/**
 * Kafka's authorizer, which also keeps a topic's records from the services that may have none of
 * them. An ACL for {@code Service:ENTRY} says what holds for an entry of the policy: an exact name
 * wins, and then the longest prefix. It grants nothing that adapters lack. Public only so that
 * Kafka can create it.
 */
public final class TopicReaders extends StandardAuthorizer {
  private static final String TYPE = "Service:";

  /** These take the right to read, and give no record. A group may have other topics too. */
  private static final Set<Integer> COMMITS =
      Set.of((int) ApiKeys.OFFSET_COMMIT.id, (int) ApiKeys.TXN_OFFSET_COMMIT.id);

  private record Rule(String entry, AclPermissionType permission) {}

  /** Only the thread that applies the metadata uses it. */
  private final Map<Uuid, StandardAcl> byId = new HashMap<>();

  private volatile Map<String, Set<Rule>> byTopic = new ConcurrentHashMap<>();

  public TopicReaders() {}

  @Override
  public void addAcl(Uuid id, StandardAcl acl) {
    note(id, acl, byTopic);
    super.addAcl(id, acl);
  }

  @Override
  public void removeAcl(Uuid id) {
    super.removeAcl(id);
    StandardAcl acl = byId.remove(id);
    if (acl != null) {
      byTopic.computeIfPresent(
          acl.resourceName(),
          (topic, rules) -> rules.remove(ruleOf(acl)) && rules.isEmpty() ? null : rules);
    }
  }

  @Override
  public void loadSnapshot(Map<Uuid, StandardAcl> acls) {
    Map<String, Set<Rule>> all = new ConcurrentHashMap<>();
    byId.clear();
    acls.forEach((id, acl) -> note(id, acl, all));
    byTopic = all;
    super.loadSnapshot(acls);
  }

  private void note(Uuid id, StandardAcl acl, Map<String, Set<Rule>> into) {
    if (acl.principal().startsWith(TYPE)
        && acl.resourceType() == ResourceType.TOPIC
        && acl.operation() == AclOperation.READ) {
      byId.put(id, acl);
      into.computeIfAbsent(acl.resourceName(), topic -> ConcurrentHashMap.newKeySet())
          .add(ruleOf(acl));
    }
  }

  private static Rule ruleOf(StandardAcl acl) {
    return new Rule(acl.principal().substring(TYPE.length()), acl.permissionType());
  }

  @Override
  public List<AuthorizationResult> authorize(
      AuthorizableRequestContext request, List<Action> actions) {
    List<AuthorizationResult> results = super.authorize(request, actions);
    if (byTopic.isEmpty()
        || !(request.principal() instanceof Principals.Adapter adapter)
        || COMMITS.contains(request.requestType())) {
      return results;
    }
    results = new ArrayList<>(results);
    for (int i = 0; i < actions.size(); i++) {
      Action action = actions.get(i);
      if (action.operation() == AclOperation.READ
          && action.resourcePattern().resourceType() == ResourceType.TOPIC
          && isClosed(action.resourcePattern().name(), adapter.service)) {
        results.set(i, AuthorizationResult.DENIED);
      }
    }
    return results;
  }

  private boolean isClosed(String topic, String service) {
    Set<Rule> rules = byTopic.get(topic);
    for (int end = service.length() + 1; rules != null && end >= 0; end--) {
      String entry = end > service.length() ? service : service.substring(0, end) + "*";
      if (rules.contains(new Rule(entry, AclPermissionType.DENY))) {
        return true;
      }
      if (rules.contains(new Rule(entry, AclPermissionType.ALLOW))) {
        return false;
      }
    }
    return false;
  }
}

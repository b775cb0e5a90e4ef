package dev.pmesh.kafka.internal.label;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.adapter.Store;
import dev.pmesh.policy.Label;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the audit and the log of the topics whose records the brokers keep from this service. */
public final class ClosedTopics {
  private static final Logger LOG = LoggerFactory.getLogger(ClosedTopics.class);

  private final Boundary boundary;
  private final Map<String, Long> toldUnder = new HashMap<>();

  public ClosedTopics(Boundary boundary) {
    this.boundary = boundary;
  }

  /**
   * Hears that a fetch was denied, and tells of it once for each version of the policy.
   *
   * @return whether the policy agrees. If not, the ACLs are out of date.
   */
  @CanIgnoreReturnValue
  public synchronized boolean denied(Topic topic) {
    long version = boundary.policy().version();
    Store.Rules rules = topic.store.rules();
    Label source = rules.source();
    String why = rules.whyClosed();
    if (Long.valueOf(version).equals(toldUnder.put(topic.name, version))) {
      return why != null;
    }
    if (source != null && why != null) {
      // No record is passed over, so nothing has to wait for the audit.
      var unused = topic.store.admit(source, topic.name);
      LOG.error(
          "{} gets no record of {}, since each has the topic's source: {}",
          boundary.service(),
          topic.name,
          why);
    } else {
      LOG.error(
          "The brokers do not let {} read {}. Name it in the policy, and run: pmesh kafka acls",
          boundary.service(),
          topic.name);
    }
    return why != null;
  }
}

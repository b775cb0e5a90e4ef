package dev.pmesh.kafka.internal.label;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the audit and the log of the topics whose records the brokers keep from this service. */
public final class ClosedTopics {
  private static final Logger LOG = LoggerFactory.getLogger(ClosedTopics.class);

  private final Gate gate;
  private final Map<String, Long> toldUnder = new HashMap<>();

  public ClosedTopics(Gate gate) {
    this.gate = gate;
  }

  /**
   * Hears that a fetch was denied, and tells of it once for each version of the policy.
   *
   * @return whether the policy agrees. If not, the ACLs are out of date.
   */
  @CanIgnoreReturnValue
  public synchronized boolean denied(Topic topic) {
    Policy policy = gate.policy();
    Label source = topic.under(policy).source();
    boolean closed = source != null && !gate.self().under(policy).letsThrough(source);
    if (Long.valueOf(policy.version()).equals(toldUnder.put(topic.name, policy.version()))) {
      return closed;
    }
    if (source != null && closed) {
      // No record is passed over, so nothing has to wait for the audit.
      Denial unused = gate.tryCheck(source, gate.self(), topic.qualified, topic.name);
      LOG.error(
          "{} gets no record of {}, since each has the topic's source: {}",
          gate.self().name(),
          topic.name,
          gate.self().under(policy).why(source).text());
    } else {
      LOG.error(
          "The brokers do not let {} read {}. Name it in the policy, and run: pmesh kafka acls",
          gate.self().name(),
          topic.name);
    }
    return closed;
  }
}

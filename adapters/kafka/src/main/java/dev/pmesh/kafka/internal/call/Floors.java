package dev.pmesh.kafka.internal.call;

import dev.pmesh.policy.Label;
import java.util.HashMap;
import java.util.Map;

/**
 * For each topic, the label that a call's records needed when their transaction was {@link
 * Outgrown}. The input's next call starts as low as that one did, so its records get these.
 */
public record Floors(Map<String, Label> byTopic) {
  public static final Floors NONE = new Floors(Map.of());

  public Label raise(String topic, Label label) {
    return label.join(byTopic.getOrDefault(topic, Label.PUBLIC));
  }

  public Floors and(Floors other) {
    if (other.byTopic.isEmpty()) {
      return this;
    }
    Map<String, Label> both = new HashMap<>(byTopic);
    other.byTopic.forEach((topic, label) -> both.merge(topic, label, Label::join));
    return new Floors(both);
  }
}

package dev.pmesh.spring;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.config.ConfigDef;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.BeanUtils;

/** Turns what Spring would give a stock Kafka client into what a guarded one takes. */
final class ClientSettings {
  private static final String MESH_DECIDES =
      "bootstrap\\.servers|security\\.protocol|(ssl|sasl)\\..*";
  private static final String SERDES = "(key|value)\\.(de)?serializer";

  private ClientSettings() {}

  static Map<String, Object> forAdapter(Map<String, Object> settings) {
    Map<String, Object> kept = new HashMap<>(settings);
    kept.keySet().removeIf(name -> name.matches(MESH_DECIDES) || name.matches(SERDES));
    return kept;
  }

  /** The given serializer or deserializer, or else a new one of the class in that setting. */
  @SuppressWarnings("unchecked") // As in Kafka's clients, the setting is trusted to name the type.
  static <T> T orConfigured(@Nullable T given, Map<String, Object> settings, String name) {
    if (given != null) {
      return given;
    }
    Object type = ConfigDef.parseType(name, settings.get(name), ConfigDef.Type.CLASS);
    return (T) BeanUtils.instantiateClass((Class<?>) requireNonNull(type, name + " is not set"));
  }
}

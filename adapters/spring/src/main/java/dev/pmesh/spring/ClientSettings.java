package dev.pmesh.spring;

import static java.util.Objects.requireNonNull;

import dev.pmesh.kafka.KafkaSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.common.config.ConfigDef;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.BeanUtils;
import org.springframework.boot.context.properties.bind.Bindable;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.core.env.Environment;

/** Turns what Spring would give a stock Kafka client into what a guarded one takes. */
final class ClientSettings {
  private static final String SERDES = "(key|value)\\.(de)?serializer";

  /** What Boot fills in when no address is set. */
  private static final List<String> NO_ADDRESS = List.of("localhost:9092");

  /** In small letters and digits alone, as the environment may spell them in other ways. */
  private static final Set<String> FOR_LISTENERS =
      Set.of("type", "concurrency", "autostartup", "clientid");

  private ClientSettings() {}

  /**
   * @param client {@code producer} or {@code consumer}
   */
  static Map<String, Object> forAdapter(
      Map<String, Object> settings, Environment environment, String client) {
    Binder binder = Binder.get(environment);
    Map<String, Object> kept = new HashMap<>(settings);
    if (Stream.of("spring.kafka", "spring.kafka." + client)
        .noneMatch(at -> binder.bind(at + ".bootstrap-servers", String[].class).isBound())) {
      kept.remove(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, NO_ADDRESS);
    }
    kept.keySet().removeIf(name -> name.matches(SERDES));
    return kept;
  }

  /**
   * How the application reaches brokers of its own. Null if it has the mesh's brokers and no SASL,
   * or no address at all.
   */
  static @Nullable Map<String, Object> toConnect(
      Map<String, Object> ofConsumers, Environment environment, @Nullable String ofMesh) {
    Map<String, Object> connection = forAdapter(ofConsumers, environment, "consumer");
    connection.keySet().removeIf(name -> !KafkaSettings.isForConnecting(name));
    Object protocol = connection.get(CommonClientConfigs.SECURITY_PROTOCOL_CONFIG);
    if (ofMesh != null && !String.valueOf(protocol).matches("(?i)\\s*SASL.*")) {
      return null;
    }
    String otherwise =
        Binder.get(environment)
            .bind("spring.kafka.producer.bootstrap-servers", String[].class)
            .map(addresses -> String.join(",", addresses))
            .orElse(ofMesh);
    if (otherwise != null) {
      connection.putIfAbsent(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, otherwise);
    }
    return connection.containsKey(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG) ? connection : null;
  }

  /** Whether a stock admin has no brokers but the mesh's, and no credentials for those. */
  static boolean isShutOut(Map<String, Object> ofAdmin, Environment environment) {
    String ofMesh = Settings.of(environment).kafka();
    Map<String, Object> own = forAdapter(ofAdmin, environment, "admin");
    Object brokers = own.getOrDefault(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, ofMesh);
    return ofMesh != null
        && addresses(ofMesh).equals(addresses(brokers))
        && own.keySet().stream().noneMatch(name -> name.matches("(ssl|sasl)\\..*"));
  }

  private static Object addresses(@Nullable Object brokers) {
    return ConfigDef.parseType(
        CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, brokers, ConfigDef.Type.LIST);
  }

  /**
   * The properties under {@code spring.kafka.listener} that a guarded consumer would not follow.
   */
  static List<String> notForListeners(Environment environment) {
    String prefix = "spring.kafka.listener";
    return Binder.get(environment)
        .bind(prefix, Bindable.mapOf(String.class, String.class))
        .orElseGet(Map::of)
        .keySet()
        .stream()
        .filter(
            name ->
                !FOR_LISTENERS.contains(name.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "")))
        .map(name -> prefix + "." + name)
        .toList();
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

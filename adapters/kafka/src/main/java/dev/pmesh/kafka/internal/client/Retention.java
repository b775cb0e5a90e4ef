package dev.pmesh.kafka.internal.client;

import dev.pmesh.kafka.admin.Calls;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;

/**
 * The ways in which brokers drop a topic's records.
 *
 * @param compacts whether they drop a key's earlier records
 * @param deletes whether they may drop old records, if there is a limit
 */
public record Retention(boolean compacts, boolean deletes, boolean limited) {
  public static final List<String> LIMITS =
      List.of(TopicConfig.RETENTION_MS_CONFIG, TopicConfig.RETENTION_BYTES_CONFIG);
  public static final String UNLIMITED = "-1";

  public static Retention of(Admin admin, String topic) {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    Config config =
        Objects.requireNonNull(
            Calls.await(admin.describeConfigs(List.of(resource)).all()).get(resource));
    String cleanup = config.get(TopicConfig.CLEANUP_POLICY_CONFIG).value();
    return new Retention(
        cleanup.contains(TopicConfig.CLEANUP_POLICY_COMPACT),
        cleanup.contains(TopicConfig.CLEANUP_POLICY_DELETE),
        LIMITS.stream().anyMatch(limit -> !config.get(limit).value().equals(UNLIMITED)));
  }

  public boolean expires() {
    return deletes && limited;
  }
}

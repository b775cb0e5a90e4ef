package dev.pmesh.kafka.internal.produce;

import dev.pmesh.kafka.internal.client.ClientVersion;
import dev.pmesh.kafka.internal.client.Clients;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.producer.Partitioner;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.metrics.Monitorable;
import org.apache.kafka.common.metrics.PluginMetrics;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Gives the application's partitioner the key and value that were sent, as a stock client does.
 * Public only so that Kafka can create it.
 */
public class Partitioning implements Partitioner {
  private static final String SETTING = ProducerConfig.PARTITIONER_CLASS_CONFIG;
  private static final String CHOSEN = "pmesh." + SETTING;

  private @Nullable Partitioner chosen;

  /** The partitioner has read labelled data, so the record needs a new check. */
  static final class Raised extends RuntimeException {
    final int partition;

    Raised(int partition) {
      super(null, null, false, false);
      this.partition = partition;
    }
  }

  /** The settings, with this class in the place of any partitioner. */
  static Map<String, Object> insertedIn(Map<String, Object> settings) {
    Map<String, Object> changed = new HashMap<>(settings);
    if (settings.get(SETTING) != null) {
      changed.put(
          CHOSEN,
          changed.put(SETTING, ClientVersion.IS_RECENT ? Monitored.class : Partitioning.class));
    }
    return changed;
  }

  @Override
  public void configure(Map<String, ?> settings) {
    Map<String, Object> own = new HashMap<>(settings);
    own.put(SETTING, own.remove(CHOSEN));
    own.remove(Clients.PROOF);
    ConfigDef one =
        new ConfigDef().define(SETTING, ConfigDef.Type.CLASS, ConfigDef.Importance.LOW, "");
    chosen = new AbstractConfig(one, own, false).getConfiguredInstance(SETTING, Partitioner.class);
  }

  @Override
  public int partition(
      String topic, Object key, byte[] keyBytes, Object value, byte[] valueBytes, Cluster cluster) {
    Checked record = (Checked) value;
    record.turnedAway = true;
    int partition =
        Objects.requireNonNull(chosen)
            .partition(
                topic, record.given.key(), keyBytes, record.given.value(), valueBytes, cluster);
    if (!record.label.covers(record.zone.label())) {
      throw new Raised(partition);
    }
    record.turnedAway = false;
    return partition;
  }

  /** For the clients that have this interface. */
  public static final class Monitored extends Partitioning implements Monitorable {}

  public void withPluginMetrics(PluginMetrics metrics) {
    if (chosen instanceof Monitorable monitored) {
      monitored.withPluginMetrics(metrics);
    }
  }

  @Override
  public void close() {
    Utils.closeQuietly(chosen, "a producer's partitioner");
  }
}

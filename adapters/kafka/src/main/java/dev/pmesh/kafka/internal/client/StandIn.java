package dev.pmesh.kafka.internal.client;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.metrics.Monitorable;
import org.apache.kafka.common.metrics.PluginMetrics;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.serialization.Serializer;

/**
 * Takes the place of the application's serializers or interceptors in Kafka's client, and passes on
 * what the client tells such plugins. The adapter calls them itself, in a zone.
 */
public abstract class StandIn implements ClusterResourceListener {
  private final List<?> plugins;

  protected StandIn(List<?> plugins) {
    this.plugins = plugins;
  }

  @Override
  public final void onUpdate(ClusterResource cluster) {
    Iterables.filter(plugins, ClusterResourceListener.class).forEach(one -> one.onUpdate(cluster));
  }

  /** For subclasses that are {@link Monitorable}, which older clients lack. */
  public final void withPluginMetrics(PluginMetrics metrics) {
    Iterables.filter(plugins, Monitorable.class).forEach(one -> one.withPluginMetrics(metrics));
  }

  /** Leaves the bytes as they are. */
  public static class ForBytes extends StandIn implements Serializer<byte[]>, Deserializer<byte[]> {
    private ForBytes(List<?> plugins) {
      super(plugins);
    }

    public static ForBytes of(List<?> plugins) {
      return ClientVersion.IS_RECENT ? Monitored.over(plugins) : new ForBytes(plugins);
    }

    private static final class Monitored extends ForBytes implements Monitorable {
      Monitored(List<?> plugins) {
        super(plugins);
      }

      static ForBytes over(List<?> plugins) {
        return new Monitored(plugins);
      }
    }

    @Override
    public void configure(Map<String, ?> settings, boolean isKey) {}

    @Override
    public byte[] serialize(String topic, byte[] bytes) {
      return bytes;
    }

    @Override
    public byte[] deserialize(String topic, byte[] bytes) {
      return bytes;
    }

    @Override
    public void close() {}
  }
}

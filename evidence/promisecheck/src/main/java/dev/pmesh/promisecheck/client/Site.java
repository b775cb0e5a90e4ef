package dev.pmesh.promisecheck.client;

import com.google.common.net.HostAndPort;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.kafka.GuardedKafka;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.protocol.tls.Credentials;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What a client needs to know about a run.
 *
 * @param rate Kafka records a second. Calls and statements run at fixed shares of it.
 * @param loadEnds when to stop making new work, in microseconds since the epoch
 * @param crashesEnd until when a consumer may halt in the middle of a batch
 * @param surges when each overload begins
 */
public record Site(
    List<String> control,
    String brokers,
    List<String> databases,
    Map<String, String> services,
    int rate,
    long seed,
    long loadEnds,
    long crashesEnd,
    List<Long> surges) {
  /** How long a surge lasts, in seconds. */
  public static final int SURGE = 10;

  /** On unmodified brokers, this property names the Kafka adapter's own credentials. */
  public static final String STOCK = "promisecheck.stock";

  /** Unmodified brokers get no transactions and no keyed state, which the adapter refuses there. */
  boolean stock() {
    return System.getProperty(STOCK) != null;
  }

  GuardedKafka kafka(Enforcer enforcer) {
    return stock()
        ? new GuardedKafka(enforcer, brokers, Credentials.load(Path.of(System.getProperty(STOCK))))
        : new GuardedKafka(enforcer, brokers);
  }

  boolean surging(long time) {
    return surges.stream().anyMatch(from -> time >= from && time < from + SURGE * Event.SECOND);
  }

  /** The name under which a service's HTTP port is listed. */
  public static String web(String service) {
    return service + "-web";
  }

  InetSocketAddress socket(String service) {
    HostAndPort parts = HostAndPort.fromString(address(service));
    return new InetSocketAddress(parts.getHost(), parts.getPort());
  }

  public String address(String service) {
    return Objects.requireNonNull(services.get(service));
  }
}

package dev.pmesh.kafka;

import com.google.common.reflect.Reflection;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Trial;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Qualifier;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.jspecify.annotations.Nullable;

/**
 * Watches the stock clients of an instance on trial. Records go and come as they are, so brokers
 * take the instance for an unguarded client, and keep no label of its.
 */
public final class TrialKafka {
  private final Enforcer enforcer;
  private final Trial trial;

  /** For an enforcer that is {@linkplain Enforcer#trial on trial}. */
  public TrialKafka(Enforcer enforcer) {
    this.enforcer = enforcer;
    this.trial =
        enforcer.trial().orElseThrow(() -> new IllegalArgumentException("it is not on trial"));
  }

  /** The same producer, but that the trial hears of each record. */
  @SuppressWarnings("unchecked") // It passes on each call.
  public <K, V> Producer<K, V> watch(Producer<K, V> stock) {
    return Reflection.newProxy(
        Producer.class,
        (proxy, method, args) -> {
          if (args != null && args[0] instanceof ProducerRecord<?, ?> record) {
            String topic = Qualifier.TOPIC.name(record.topic());
            trial.stored(topic, trial.policy().source(topic).orElse(null));
          }
          return call(proxy, stock, method, args);
        });
  }

  /**
   * The same consumer. From a poll that gives records until the next one, its thread is in a zone
   * with the sources of their topics.
   *
   * <p>Once a table has shut out the work on a batch, it goes back to that batch, and throws an
   * {@link AuthorizationException} from each poll and commit. To go on would drop records that an
   * enforcer of its group can handle.
   */
  @SuppressWarnings("unchecked") // It passes on each call.
  public <K, V> Consumer<K, V> watch(Consumer<K, V> stock) {
    return Reflection.newProxy(Consumer.class, new Polls(stock));
  }

  private static @Nullable Object call(
      Object proxy, Object stock, Method method, @Nullable Object @Nullable [] args)
      throws Throwable {
    if (args != null && method.getName().equals("equals")) {
      return proxy == args[0];
    }
    try {
      return method.invoke(stock, args);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  private final class Polls implements InvocationHandler {
    private final Consumer<?, ?> stock;

    /** Where the last poll began in each partition. */
    private final Map<TopicPartition, Long> starts = new HashMap<>();

    private @Nullable Zone work;
    private boolean shutOut;

    @SuppressWarnings("ThreadLocalUsage") // Another thread may close it. Each entry is removed.
    private final ThreadLocal<@Nullable Scope> batch = new ThreadLocal<>();

    Polls(Consumer<?, ?> stock) {
      this.stock = stock;
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, @Nullable Object @Nullable [] args)
        throws Throwable {
      String name = method.getName();
      if (name.equals("close")) {
        endBatch();
        goBackIfShutOut();
      } else if (name.equals("poll")) {
        endBatch();
        stopIfShutOut();
        work = null;
      } else if (name.startsWith("commit") && !name.equals("committed")) {
        stopIfShutOut();
      }
      Object result = call(proxy, stock, method, args);
      if (result instanceof ConsumerRecords<?, ?> records && !records.isEmpty()) {
        if (Zone.find().isEmpty()) {
          batch.set(enforcer.boundary().open(Label.PUBLIC, "a batch of records").bind());
        }
        work = Zone.find().orElse(null);
        starts.clear();
        records.partitions().forEach(one -> starts.put(one, records.records(one).get(0).offset()));
        records.partitions().stream()
            .map(TopicPartition::topic)
            .distinct()
            .forEach(topic -> trial.read(Qualifier.TOPIC.name(topic)));
      }
      return result;
    }

    private void stopIfShutOut() {
      goBackIfShutOut();
      if (shutOut) {
        throw new AuthorizationException(
            "this instance on trial is shut out of a table, and leaves its records to enforcers: stop it");
      }
    }

    /** With auto-commit, closing commits the positions. */
    private void goBackIfShutOut() {
      if (!shutOut && work != null && trial.wasShutOut(work)) {
        shutOut = true;
        starts.keySet().retainAll(stock.assignment());
        starts.forEach((partition, offset) -> stock.seek(partition, offset.longValue()));
      }
    }

    private void endBatch() {
      Scope scope = batch.get();
      if (scope != null) {
        batch.remove();
        scope.close();
        scope.zone().end();
      }
    }
  }
}

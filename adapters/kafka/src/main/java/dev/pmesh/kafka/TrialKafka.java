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
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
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
    private final Object stock;

    @SuppressWarnings("ThreadLocalUsage") // Another thread may close it. Each entry is removed.
    private final ThreadLocal<@Nullable Scope> batch = new ThreadLocal<>();

    Polls(Object stock) {
      this.stock = stock;
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, @Nullable Object @Nullable [] args)
        throws Throwable {
      if (method.getName().equals("poll") || method.getName().equals("close")) {
        endBatch();
      }
      Object result = call(proxy, stock, method, args);
      if (result instanceof ConsumerRecords<?, ?> records && !records.isEmpty()) {
        if (Zone.find().isEmpty()) {
          batch.set(enforcer.boundary().open(Label.PUBLIC, "a batch of records").bind());
        }
        records.partitions().stream()
            .map(TopicPartition::topic)
            .distinct()
            .forEach(topic -> trial.read(Qualifier.TOPIC.name(topic)));
      }
      return result;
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

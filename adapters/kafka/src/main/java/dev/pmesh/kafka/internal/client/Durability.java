package dev.pmesh.kafka.internal.client;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zones;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.kafka.admin.Calls;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps records from topics that could lose them once they are acknowledged. Only the brokers that
 * pmesh starts wait for their disks whatever a topic's settings are.
 */
public final class Durability {
  private static final Logger LOG = LoggerFactory.getLogger(Durability.class);
  private static final Duration TRUSTED_FOR = Duration.ofMinutes(1);
  private static final Duration REFUSED_FOR = Duration.ofSeconds(2);
  private static final Duration UNKNOWN_FOR = Duration.ofMillis(500);

  private final Boundary boundary;
  private final Clients clients;
  private final TopicNeeds needs = TopicNeeds.onStockBrokers();
  private final LoadingCache<String, Watched> topics =
      CacheBuilder.newBuilder().maximumSize(10_000).build(CacheLoader.from(Watched::new));

  public Durability(Boundary boundary, Clients clients) {
    this.boundary = boundary;
    this.clients = clients;
  }

  /**
   * Goes by the brokers' last answer, and so waits only for their first. A service that only
   * observes is neither refused nor held up.
   *
   * @throws RefusedException if the topic could lose a record
   * @throws KafkaException if the brokers have not said yet
   */
  public void require(String topic, Duration patience) {
    if (clients.proof() == Clients.Proof.MARK) {
      return;
    }
    Watched watched = topics.getUnchecked(topic);
    watched.refresh();
    if (!boundary.observes()) {
      Optional<String> flaw = watched.await(patience);
      if (flaw.isPresent()) {
        throw boundary.refusal(RefusedException.Reason.UNTRACEABLE, flaw.get());
      }
    }
  }

  /** One topic, whose settings are asked for again while it is written to. */
  private final class Watched {
    private final String topic;
    private final CountDownLatch heard = new CountDownLatch(1);
    private volatile Optional<String> flaw = Optional.empty();
    private volatile long nextLookNanos = System.nanoTime();
    private final AtomicBoolean asking = new AtomicBoolean();
    private volatile @Nullable RuntimeException failure;

    Watched(String topic) {
      this.topic = topic;
    }

    void refresh() {
      if (System.nanoTime() - nextLookNanos >= 0 && asking.compareAndSet(false, true)) {
        // Making a client can wait for a resolver, or fail, while the producer's is well.
        Zones.detach(
            () -> {
              Thread asker = new Thread(this::ask, "pmesh-topic-settings");
              asker.setDaemon(true);
              asker.start();
            });
      }
    }

    /** Asks again meanwhile, since the broker that answers may not know a new topic yet. */
    Optional<String> await(Duration patience) {
      long start = System.nanoTime();
      try {
        while (heard.getCount() > 0) {
          long left = patience.minusNanos(System.nanoTime() - start).toMillis();
          if (left <= 0) {
            throw new TimeoutException(
                "the brokers have not told the settings of " + topic, failure);
          }
          if (!heard.await(Math.min(left, UNKNOWN_FOR.toMillis()), TimeUnit.MILLISECONDS)) {
            refresh();
          }
        }
      } catch (InterruptedException e) {
        throw new InterruptException(e);
      }
      return flaw;
    }

    private void ask() {
      Duration pause = UNKNOWN_FOR;
      try {
        Optional<String> now = look();
        if (!now.equals(flaw)) {
          now.ifPresent(words -> LOG.error("{}", words));
        }
        flaw = now;
        heard.countDown();
        pause = now.isPresent() && !boundary.observes() ? REFUSED_FOR : TRUSTED_FOR;
      } catch (RuntimeException e) {
        failure = e;
      } finally {
        nextLookNanos = System.nanoTime() + pause.toNanos();
        asking.set(false);
      }
    }

    private Optional<String> look() {
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
      try (Admin admin = clients.admin()) {
        var all = Calls.await(admin.describeConfigs(List.of(resource)).all());
        var layout = Calls.await(admin.describeTopics(List.of(topic)).allTopicNames());
        return needs.flawOf(
            Objects.requireNonNull(layout.get(topic)),
            Objects.requireNonNull(all.get(resource)),
            admin);
      } catch (AuthorizationException e) {
        return Optional.of("cannot read the settings of " + topic + ". Run: pmesh kafka acls");
      }
    }
  }
}

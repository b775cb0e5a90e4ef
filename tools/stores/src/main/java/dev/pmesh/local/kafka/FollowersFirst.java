package dev.pmesh.local.kafka;

import static dev.pmesh.local.kafka.KafkaClasses.hook;
import static net.bytebuddy.matcher.ElementMatchers.named;

import java.util.ArrayList;
import java.util.List;
import kafka.cluster.DelayedOperations;
import kafka.cluster.Partition;
import kafka.server.BlockingSend;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.server.storage.log.FetchParams;

/**
 * Has a leader answer a follower's fetch before it answers the writes and readers that this fetch
 * has released. Kafka does those first, while the follower's next round waits. Public for the code
 * that it puts into Kafka. See journal/emits-on-a-network.md.
 */
public final class FollowersFirst {
  /** Set while the thread serves a follower: the partitions whose high watermark has risen. */
  private static final ThreadLocal<List<Object>> RELEASED = new ThreadLocal<>();

  private FollowersFirst() {}

  static void install() {
    KafkaClasses kafka = new KafkaClasses();
    kafka.define(
        Partition.class,
        kafka
            .edit("kafka.cluster.DelayedOperations")
            .visit(hook(Release.class, named("checkAndCompleteAll"))));
    kafka.define(
        BlockingSend.class,
        kafka.edit("kafka.server.ReplicaManager").visit(hook(Fetch.class, named("fetchMessages"))));
  }

  /** For the hook. */
  public static void begin() {
    RELEASED.set(new ArrayList<>());
  }

  /** For the hook. It takes an object so that Kafka's class is not loaded too early. */
  public static boolean putOff(Object waiters) {
    List<Object> released = RELEASED.get();
    return released != null && released.add(waiters);
  }

  /** For the hook. */
  public static void end() {
    List<Object> released = RELEASED.get();
    RELEASED.remove();
    for (Object waiters : released) {
      ((DelayedOperations) waiters).checkAndCompleteAll();
    }
  }

  private static final class Release {
    @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
    static boolean enter(@Advice.This Object waiters) {
      return putOff(waiters);
    }
  }

  private static final class Fetch {
    @Advice.OnMethodEnter
    static void enter(@Advice.Argument(0) FetchParams fetch) {
      if (fetch.isFromFollower()) {
        begin();
      }
    }

    @Advice.OnMethodExit(onThrowable = Throwable.class)
    static void exit(@Advice.Argument(0) FetchParams fetch) {
      if (fetch.isFromFollower()) {
        end();
      }
    }
  }
}

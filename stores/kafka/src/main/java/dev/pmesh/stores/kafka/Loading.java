package dev.pmesh.stores.kafka;

import static dev.pmesh.stores.kafka.KafkaClasses.hook;
import static net.bytebuddy.matcher.ElementMatchers.named;

import dev.pmesh.stores.Syncs;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.metrics.JmxReporter;
import org.apache.kafka.server.metrics.KafkaYammerMetrics;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.LogSegments;
import org.jspecify.annotations.Nullable;

/**
 * Puts off what Kafka does for each partition at a start, and no send needs. Public for the code
 * that it puts into Kafka. See journal/brokers-recovery.md.
 */
public final class Loading {
  private static final String LOGS = "org.apache.kafka.storage.internals.log.";
  private static final Object SYNCING = new Object();
  private static final ThreadLocal<Boolean> IN_LAST_SEGMENT = ThreadLocal.withInitial(() -> false);

  /** Producers' snapshots. After a crash, Kafka makes one that is torn or missing from the log. */
  private static @Nullable List<Path> unsynced = new ArrayList<>();

  private Loading() {}

  /** Defines the classes that open a log, with the hooks of {@link Recovery} too. */
  public static void define(KafkaClasses kafka) {
    kafka.define(
        LogSegments.class,
        kafka.edit(LOGS + "AbstractIndex").visit(hook(Trim.class, named("trimToValidSize"))));
    kafka.define(
        LogSegments.class,
        Recovery.guardSnapshots(kafka.edit(LOGS + "ProducerStateManager"))
            .visit(hook(WriteSnapshot.class, named("writeSnapshot"))));
    kafka.define(
        LogSegments.class,
        Recovery.guardLoader(kafka.edit(LOGS + "LogLoader"))
            .visit(hook(Recover.class, named("recoverSegment"))));
  }

  /** Each partition has ten, and JMX takes them one at a time. Call once Kafka is configured. */
  static void holdMetrics() {
    KafkaYammerMetrics.INSTANCE.reconfigure(Map.of(JmxReporter.EXCLUDE_CONFIG, ".*,partition=.*"));
  }

  static void showMetrics() {
    KafkaYammerMetrics.INSTANCE.reconfigure(Map.of());
  }

  /** Call before an orderly stop at the latest, after which Kafka would not look for a loss. */
  static void syncSnapshots() throws IOException {
    synchronized (SYNCING) {
      Syncs.each(takeUnsynced());
    }
  }

  private static synchronized List<Path> takeUnsynced() {
    List<Path> files = unsynced;
    unsynced = null;
    return files == null ? List.of() : files;
  }

  /** For the hook. */
  public static synchronized boolean syncsLater(File snapshot) {
    return unsynced != null && unsynced.add(snapshot.toPath());
  }

  /**
   * For the hooks. Kafka would trim that segment's indexes, and at once give them their size back.
   */
  public static ThreadLocal<Boolean> inLastSegment() {
    return IN_LAST_SEGMENT;
  }

  @SuppressWarnings("UnusedVariable") // Byte Buddy turns the assignment into one to the argument.
  private static final class WriteSnapshot {
    @Advice.OnMethodEnter
    static void enter(
        @Advice.Argument(0) File file, @Advice.Argument(value = 2, readOnly = false) boolean sync) {
      sync = sync && !syncsLater(file);
    }
  }

  private static final class Recover {
    @Advice.OnMethodEnter
    static void enter(
        @Advice.FieldValue("segments") LogSegments all, @Advice.Argument(0) LogSegment segment) {
      inLastSegment().set(segment.equals(all.lastSegment().orElse(null)));
    }

    @Advice.OnMethodExit(onThrowable = Throwable.class)
    static void exit() {
      inLastSegment().set(false);
    }
  }

  private static final class Trim {
    @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
    static boolean enter() {
      return inLastSegment().get();
    }
  }
}

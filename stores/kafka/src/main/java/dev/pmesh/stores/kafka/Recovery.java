package dev.pmesh.stores.kafka;

import static dev.pmesh.stores.kafka.KafkaClasses.hook;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.takesNoArguments;

import dev.pmesh.stores.kafka.commit.GroupCommit;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.dynamic.DynamicType;
import org.apache.kafka.storage.internals.log.LoadedLogOffsets;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps Kafka's recovery from losing records. Kafka takes a failed read or write for damage, and
 * empties the segment. If the node then leads, the other copies are cut to match. Public for the
 * code that it puts into Kafka. See journal/bugs/failed-write-empties-partition.md.
 */
public final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
  private static final ThreadLocal<Boolean> IN_SEGMENT = ThreadLocal.withInitial(() -> false);

  /** The last offset by which each log was compared with its peers', until Kafka has opened it. */
  private static final Map<Path, Long> COMPARED = new ConcurrentHashMap<>();

  private Recovery() {}

  static DynamicType.Builder<?> guardLoader(DynamicType.Builder<?> loader) {
    return loader
        .visit(hook(Segment.class, named("recoverSegment")))
        .visit(hook(Load.class, named("load")));
  }

  static DynamicType.Builder<?> guardSnapshots(DynamicType.Builder<?> producers) {
    return producers
        .visit(hook(WriteSnapshot.class, named("writeSnapshot")))
        .visit(hook(TakeSnapshot.class, named("takeSnapshot").and(takesNoArguments())));
  }

  /**
   * The broker stops before it can lead if its recovery of this log ends earlier, for whatever
   * reason. Its next start compares what is left.
   */
  public static void mustKeep(Path partition, long lastOffset) {
    COMPARED.put(partition.toAbsolutePath(), lastOffset);
  }

  /** For the hook. */
  public static void loaded(File partition, long nextOffset) {
    Long last = COMPARED.remove(partition.toPath().toAbsolutePath());
    if (last != null && nextOffset <= last) {
      throw stop(
          new IOException(
              "%s had records up to offset %d, but its recovery kept only those before %d"
                  .formatted(partition, last, nextOffset)));
    }
  }

  /** For the hook. */
  public static void beginSegment() {
    IN_SEGMENT.set(true);
  }

  /** For the hook. */
  public static void endSegment(File partition, @Nullable Throwable thrown) {
    IN_SEGMENT.set(false);
    if (thrown instanceof IOException failure) {
      throw stop(new IOException("could not recover " + partition, failure));
    }
  }

  /** For the hook. Kafka would take what is there for a snapshot. */
  public static void discard(File snapshot, Throwable failure) {
    try {
      Files.deleteIfExists(snapshot.toPath());
    } catch (IOException e) {
      failure.addSuppressed(e);
    }
  }

  /**
   * For the hook. A segment's snapshot of producers only saves reading it again. Kafka writes one
   * more at the log's end, and stops if that fails too.
   */
  public static boolean goesOnWithoutSnapshot(Throwable failure) {
    boolean needless = IN_SEGMENT.get();
    if (needless) {
      LOG.warn("Recovering without a snapshot of producers, which could not be written", failure);
    }
    return needless;
  }

  private static UncheckedIOException stop(IOException cause) {
    GroupCommit.fail(cause);
    return new UncheckedIOException(cause);
  }

  private static final class Segment {
    @Advice.OnMethodEnter
    static void enter() {
      beginSegment();
    }

    @Advice.OnMethodExit(onThrowable = Throwable.class)
    static void exit(@Advice.FieldValue("dir") File dir, @Advice.Thrown Throwable thrown) {
      endSegment(dir, thrown);
    }
  }

  private static final class Load {
    @Advice.OnMethodExit
    static void exit(@Advice.FieldValue("dir") File dir, @Advice.Return LoadedLogOffsets kept) {
      loaded(dir, kept.nextOffsetMetadata().messageOffset);
    }
  }

  private static final class WriteSnapshot {
    @Advice.OnMethodExit(onThrowable = IOException.class)
    static void exit(@Advice.Argument(0) File file, @Advice.Thrown @Nullable Throwable thrown) {
      if (thrown != null) {
        discard(file, thrown);
      }
    }
  }

  @SuppressWarnings("UnusedVariable") // Byte Buddy turns the assignment into a normal return.
  private static final class TakeSnapshot {
    @Advice.OnMethodExit(onThrowable = IOException.class)
    static void exit(@Advice.Thrown(readOnly = false) @Nullable Throwable thrown) {
      if (thrown != null && goesOnWithoutSnapshot(thrown)) {
        thrown = null;
      }
    }
  }
}

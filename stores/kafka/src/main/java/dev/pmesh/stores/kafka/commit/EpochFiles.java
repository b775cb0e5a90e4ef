package dev.pmesh.stores.kafka.commit;

import static dev.pmesh.stores.kafka.KafkaClasses.hook;
import static net.bytebuddy.matcher.ElementMatchers.named;

import dev.pmesh.stores.kafka.KafkaClasses;
import java.lang.reflect.Method;
import java.util.Collection;
import java.util.List;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.description.modifier.FieldManifestation;
import net.bytebuddy.description.modifier.Visibility;
import org.apache.kafka.storage.internals.checkpoint.PartitionMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Puts off adding a leader's epoch to a partition's file until its log is flushed. Kafka syncs that
 * file twice for each partition and change of leader, one partition after another. After a crash it
 * reads the epochs of unflushed segments from their records anyway. Any other change of the file is
 * written as before. See journal/brokers-recovery.md.
 */
public final class EpochFiles {
  private static final String STORAGE = "org.apache.kafka.storage.internals.";
  private static final String ON_DISK = "onDisk";
  private static final ThreadLocal<Boolean> FLUSHING = ThreadLocal.withInitial(() -> false);

  private EpochFiles() {}

  static void define(KafkaClasses kafka) {
    kafka.define(
        PartitionMetadata.class,
        kafka
            .edit(STORAGE + "checkpoint.LeaderEpochCheckpointFile")
            .defineField(ON_DISK, List.class, Visibility.PRIVATE, FieldManifestation.VOLATILE)
            .visit(hook(Read.class, named("read")))
            .visit(hook(Write.class, named("write")))
            .visit(hook(Write.class, named("writeIfDirExists"))));
    kafka.require(STORAGE + "epoch.LeaderEpochFileCache", named("writeIfDirExists"));
  }

  /** For the hook. */
  public static boolean mayWait(@Nullable List<?> onDisk, Collection<?> epochs) {
    return onDisk != null
        && (FLUSHING.get() ? onDisk.size() == epochs.size() : onDisk.size() <= epochs.size())
        && List.copyOf(epochs).subList(0, onDisk.size()).equals(onDisk);
  }

  /** For the hook. Has Kafka's cache of epochs write all that it holds. */
  public static void catchUp(Object cache) {
    FLUSHING.set(true);
    try {
      Method write = cache.getClass().getDeclaredMethod("writeIfDirExists");
      write.setAccessible(true);
      write.invoke(cache);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot write a partition's epochs", e);
    } finally {
      FLUSHING.set(false);
    }
  }

  @SuppressWarnings("UnusedVariable") // Byte Buddy turns the assignment into one to the field.
  private static final class Read {
    @Advice.OnMethodExit
    static void exit(
        @Advice.Return List<?> epochs,
        @Advice.FieldValue(value = ON_DISK, readOnly = false) List<?> onDisk) {
      onDisk = List.copyOf(epochs);
    }
  }

  @SuppressWarnings("UnusedVariable")
  private static final class Write {
    @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
    static boolean enter(
        @Advice.Argument(0) Collection<?> epochs,
        @Advice.FieldValue(ON_DISK) @Nullable List<?> onDisk) {
      return mayWait(onDisk, epochs);
    }

    @Advice.OnMethodExit
    static void exit(
        @Advice.Enter boolean skipped,
        @Advice.Argument(0) Collection<?> epochs,
        @Advice.FieldValue(value = ON_DISK, readOnly = false) List<?> onDisk) {
      if (!skipped) {
        onDisk = List.copyOf(epochs);
      }
    }
  }

  /** Goes into the log's flush, after which a crash no longer has those segments read. */
  static final class Flush {
    private Flush() {}

    @Advice.OnMethodEnter
    static void enter(@Advice.FieldValue("leaderEpochCache") Object cache) {
      catchUp(cache);
    }
  }
}

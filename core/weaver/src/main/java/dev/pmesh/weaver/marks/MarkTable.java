package dev.pmesh.weaver.marks;

import com.google.common.collect.MapMaker;
import dev.pmesh.agent.SpareFields;
import dev.pmesh.weaver.authors.Profile;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where a holder's mark is kept: in the field that {@code -javaagent} gives the JDK's futures, or
 * else in a weak table.
 */
public final class MarkTable {
  private static final @Nullable VarHandle OF_STAGE = spareField(CompletableFuture.class);
  private static final @Nullable VarHandle OF_TASK = spareField(FutureTask.class);
  private static final @Nullable VarHandle OF_FORK = spareField(ForkJoinTask.class);

  private static final ConcurrentMap<Object, Mark> WEAK =
      new MapMaker().weakKeys().concurrencyLevel(32).makeMap();

  private static volatile Predicate<Object> mayHaveAHash = any -> true;

  private MarkTable() {}

  /** A search of the weak table gives its object a hash code, which one with a mark has already. */
  public static void searchOnlyIf(Predicate<Object> isHashed) {
    mayHaveAHash = isHashed;
  }

  private static @Nullable VarHandle spareField(Class<?> type) {
    try {
      return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
          .findVarHandle(type, SpareFields.NAME, Object.class);
    } catch (NoSuchFieldException attachedLater) {
      return null;
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot reach the fields of " + type, e);
    }
  }

  /** Whether a plain future's mark needs a weak entry, which a {@link MarkedFuture} saves. */
  public static boolean isDearForFutures() {
    return OF_STAGE == null;
  }

  static @Nullable Mark get(Object holder) {
    if (OF_STAGE != null && holder instanceof CompletableFuture<?> stage) {
      return (Mark) (Object) OF_STAGE.getVolatile(stage);
    }
    if (OF_TASK != null && holder instanceof FutureTask<?> task) {
      return (Mark) (Object) OF_TASK.getVolatile(task);
    }
    if (OF_FORK != null && holder instanceof ForkJoinTask<?> fork) {
      return (Mark) (Object) OF_FORK.getVolatile(fork);
    }
    if (holder instanceof MarkedFuture<?> marked) {
      return marked.mark();
    }
    return mayHaveAHash.test(holder) && Profile.of(holder.getClass()).anyMarked
        ? WEAK.get(holder)
        : null;
  }

  /** Gives the mark that the holder had already, if any. */
  static @Nullable Mark putIfAbsent(Object holder, Mark mark) {
    Object none = null;
    if (OF_STAGE != null && holder instanceof CompletableFuture<?> stage) {
      return (Mark) (Object) OF_STAGE.compareAndExchange(stage, none, (Object) mark);
    }
    if (OF_TASK != null && holder instanceof FutureTask<?> task) {
      return (Mark) (Object) OF_TASK.compareAndExchange(task, none, (Object) mark);
    }
    if (OF_FORK != null && holder instanceof ForkJoinTask<?> fork) {
      return (Mark) (Object) OF_FORK.compareAndExchange(fork, none, (Object) mark);
    }
    if (holder instanceof MarkedFuture<?> marked) {
      return marked.markIfAbsent(mark);
    }
    Profile.of(holder.getClass()).anyMarked = true;
    return WEAK.putIfAbsent(holder, mark);
  }

  static boolean remove(Object holder, Mark mark) {
    return WEAK.remove(holder, mark);
  }
}

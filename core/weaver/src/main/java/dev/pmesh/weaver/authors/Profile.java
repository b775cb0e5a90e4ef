package dev.pmesh.weaver.authors;

import dev.pmesh.enforcer.Sealed;
import dev.pmesh.weaver.runtime.PerClass;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RunnableScheduledFuture;
import org.jspecify.annotations.Nullable;

/** What the agent needs to know of a task's or callback's class, worked out once. */
public final class Profile {
  public static final String ADAPTERS = "java.util.concurrent";

  /** Whichever request is in the pool at the time hands it to the one that has asked for it. */
  private static final String APACHES_POOLED_CONNECTION = "org.apache.hc.core5.pool.PoolEntry";

  /** What Spring's scheduler puts around each task if there is a {@code TaskDecorator}. */
  private static final String SPRINGS_DECORATED_TASK =
      "org.springframework.scheduling.concurrent.ThreadPoolTaskScheduler$DelegatingRunnableScheduledFuture";

  private static final PerClass<Profile> ALL =
      new PerClass<>() {
        @Override
        protected Profile workOut(Class<?> type) {
          return new Profile(type);
        }
      };

  private final Class<?> type;

  /** Where one of the JDK's adapters, such as {@code FutureTask}, holds the task that it runs. */
  private final Field[] held;

  /** The enforcer's own, such as a sealed value, or a client's task. */
  private final boolean holdsNoBareData;

  /** Whether it has the heap's barriers. */
  final boolean woven;

  /** Whether it is a lambda that can be nothing but a {@link Runnable}. */
  public final boolean bareLambda;

  /** A library turns out to be the application if its code later starts an enforcer. */
  private volatile Author author;

  private volatile int homesSeen;

  /** Until then, no object of the class is worth looking up in the weak table of marks. */
  public volatile boolean anyMarked;

  private Profile(Class<?> type) {
    this.type = type;
    this.woven = Author.isWoven(type);
    this.bareLambda =
        type.isSynthetic() && List.of(type.getInterfaces()).equals(List.of(Runnable.class));
    this.held = taskFields(type);
    this.homesSeen = Author.homeCount();
    this.author = Author.workOut(type);
    this.holdsNoBareData =
        type.getName().equals(APACHES_POOLED_CONNECTION)
            || (author == Author.PLUMBING
                && (type.getPackageName().equals(Sealed.class.getPackageName())
                    || type.getName().endsWith("$ServerCallParameters")
                    || Runnable.class.isAssignableFrom(type)));
  }

  /** Whether a value may be data that has no label with it. */
  public static boolean isBare(@Nullable Object value) {
    return value != null && !of(value.getClass()).holdsNoBareData;
  }

  public static Profile of(Class<?> type) {
    return ALL.get(type);
  }

  Author author() {
    if (author == Author.LIBRARY && homesSeen != Author.homeCount()) {
      int homes = Author.homeCount();
      author = Author.workOut(type);
      homesSeen = homes;
    }
    return author;
  }

  /** The author of a task, or of the one inside it if it is an adapter. */
  public static Author authorOfTask(Object task) {
    Profile profile = of(task.getClass());
    for (Field field : profile.held) {
      Object inner = read(field, task);
      if (inner != null) {
        Author author = authorOfTask(inner);
        // What gives a result has an end, and is no library's loop.
        return author == Author.LIBRARY
                && field.getType() == Callable.class
                && of(inner.getClass()).held.length == 0
            ? Author.APPLICATION
            : author;
      }
    }
    return profile.author();
  }

  /** The task itself, or the one inside it if it is an adapter. */
  public static Object innermost(Object task) {
    for (Field field : of(task.getClass()).held) {
      Object inner = read(field, task);
      if (inner != null) {
        return innermost(inner);
      }
    }
    return task;
  }

  /** Another agent's advice may run after ours, and wrap a task that has its ticket already. */
  public static Object asHandedIn(Object queued) {
    Field[] held = of(queued.getClass()).held;
    Object inner =
        held.length > 0 && isOfAnotherAgent(queued.getClass()) ? read(held[0], queued) : null;
    return inner == null ? queued : inner;
  }

  private static boolean isOfAnotherAgent(Class<?> type) {
    return type.getClassLoader() == null && !type.getModule().isNamed();
  }

  private static Field[] taskFields(Class<?> type) {
    List<Field> fields = new ArrayList<>();
    boolean isStage = CompletableFuture.AsynchronousCompletionTask.class.isAssignableFrom(type);
    for (Class<?> above = type; above != null && !isStage; above = above.getSuperclass()) {
      boolean decorates = above.getName().equals(SPRINGS_DECORATED_TASK);
      if (decorates || isOfAnotherAgent(above) || above.getPackageName().equals(ADAPTERS)) {
        for (Field field : above.getDeclaredFields()) {
          boolean isTask =
              decorates
                  ? field.getType() == RunnableScheduledFuture.class
                  : field.getType() == Runnable.class || field.getType() == Callable.class;
          if (isTask && !Modifier.isStatic(field.getModifiers())) {
            field.setAccessible(true);
            fields.add(field);
          }
        }
      }
    }
    return fields.toArray(Field[]::new);
  }

  public static @Nullable Object read(Field field, Object adapter) {
    try {
      return field.get(adapter);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read " + field, e);
    }
  }
}

package dev.pmesh.enforcer.carry;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** Sees through the JDK's adapters, such as {@code FutureTask}, to the task that they run. */
final class Adapters {
  static final String PACKAGE = "java.util.concurrent";

  private static final ClassValue<Field[]> HELD =
      new ClassValue<>() {
        @Override
        protected Field[] computeValue(Class<?> type) {
          List<Field> held = new ArrayList<>();
          if (!CompletableFuture.AsynchronousCompletionTask.class.isAssignableFrom(type)) {
            for (Class<?> above = type; above != null; above = above.getSuperclass()) {
              if (above.getPackageName().equals(PACKAGE)) {
                addTaskFields(above, held);
              }
            }
          }
          return held.toArray(Field[]::new);
        }
      };

  private Adapters() {}

  static Author authorOf(Object task) {
    for (Field field : HELD.get(task.getClass())) {
      Object held = read(field, task);
      if (held != null) {
        Author author = authorOf(held);
        // What gives a result has an end, and is no library's loop.
        boolean givesResult = field.getType() == Callable.class && !isAdapter(held);
        return author == Author.LIBRARY && givesResult ? Author.APPLICATION : author;
      }
    }
    return Author.of(task.getClass());
  }

  private static boolean isAdapter(Object task) {
    return HELD.get(task.getClass()).length > 0;
  }

  private static void addTaskFields(Class<?> type, List<Field> held) {
    for (Field field : type.getDeclaredFields()) {
      boolean isTask = field.getType() == Runnable.class || field.getType() == Callable.class;
      if (isTask && !Modifier.isStatic(field.getModifiers())) {
        field.setAccessible(true);
        held.add(field);
      }
    }
  }

  private static Object read(Field field, Object adapter) {
    try {
      return field.get(adapter);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read " + field, e);
    }
  }
}

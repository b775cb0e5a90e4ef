package dev.pmesh.weaver.futures;

import dev.pmesh.weaver.marks.Mark;
import java.lang.reflect.Field;

/** Tells a test how many other futures' marks the agent keeps alive for a future. */
public final class Upstream {
  private Upstream() {}

  public static int count(Object future) throws ReflectiveOperationException {
    return above(Mark.of(future));
  }

  private static int above(Object mark) throws ReflectiveOperationException {
    int count = 0;
    for (Object link = read(mark, "sources"); link != null; link = read(link, "next")) {
      count += 1 + above(read(link, "mark"));
    }
    return count;
  }

  private static Object read(Object holder, String name) throws ReflectiveOperationException {
    Field field = holder.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(holder);
  }
}

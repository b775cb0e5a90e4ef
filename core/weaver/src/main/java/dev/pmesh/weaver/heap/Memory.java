package dev.pmesh.weaver.heap;

import java.lang.reflect.Field;
import org.jspecify.annotations.Nullable;

/** What the rest of this package needs of the copy of {@link Hooks}, which it cannot name. */
interface Memory {
  Memory LINKED = Linkage.link();

  /** Until this is called, woven code stamps nothing. */
  void start();

  /** False if the object certainly has no cell. */
  boolean isHashed(Object holder);

  /** Has reads of fields whose name has this hash code look for a stamp. */
  void watch(int name);

  /**
   * Has the JDK's containers of these {@linkplain JdkWeaver#kindsOf kinds} look for their cells.
   */
  void watchKinds(int kinds);

  /** Has those of these kinds look whether they were {@link Shown}. */
  void watchShown(int kinds);

  /** Whether this JVM's headers have room for {@linkplain Headers marks}. */
  boolean hasRoomForMarks();

  /** Marks an object that may be new as this request's. False if it is not, or can have none. */
  boolean markAsNew(Object holder);

  /** Zero if it has none. */
  long mark(Object holder);

  /** A summary is less than zero. */
  long markOrSummary(Object holder);

  /** Gives a summary to an array that has neither, unless a lock is in the way. */
  void summarise(Object array, int number);

  int hashOf(long mark);

  /** If it gives false, read the mark again. */
  boolean remark(Object holder, long old, int number, long flags);

  /** Whether to read the object's own contents, or one key of them, would change nothing. */
  boolean needsNoRead(Object holder);

  /** Whether to stamp the object would change nothing. */
  boolean needsNoWrite(Object holder);

  /** This thread's. */
  Clearance clearance();

  /** What this thread holds may have changed, in a way that the enforcer does not see. */
  void lapse();

  /** What the shadow at this offset has. */
  Shadows.@Nullable Content content(Object holder, long shadow);

  boolean replaceContent(
      Object holder, long shadow, Shadows.@Nullable Content old, Shadows.Content content);

  void setNumber(Object holder, long offset, int value);

  /** See {@link PlainObjects}. */
  void listAsPlain(Class<?> type, long link);

  /** Whether it is a map in which to look a key up moves it to the end. */
  boolean isOrderedByUse(Object holder);

  long offset(Field field);

  /** The offset of a field that the class itself declares, or {@link Shadows#NONE}. */
  long offset(Class<?> type, String field);

  boolean replace(Object holder, long offset, @Nullable Object old, Object value);

  int number(Object holder, long offset);

  @Nullable Object reference(Object holder, long offset);

  /** Defines a class with the loader and the protection domain of another. */
  Class<?> define(Class<?> neighbour, byte[] file);

  /** Makes an object with two fields and no constructor. */
  Object instantiate(Class<?> type, long firstAt, Object first, long secondAt, Object second)
      throws InstantiationException;
}

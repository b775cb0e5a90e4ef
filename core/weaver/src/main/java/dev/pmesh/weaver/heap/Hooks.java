package dev.pmesh.weaver.heap;

import java.lang.invoke.CallSite;
import java.lang.invoke.LambdaConversionException;
import java.lang.invoke.LambdaMetafactory;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What woven code calls. {@link Linkage} defines a copy in {@code java.lang}, which every loader
 * sees, so this class names no other of ours but its superclasses. The JDK's own containers call
 * it, so it uses none.
 *
 * <p>A compiler inlines only the test that most barriers end at.
 */
public abstract class Hooks extends SlowPaths {
  private static final int NAME_WORDS = 64;
  private static final Object WAS_PLAIN = new Object();
  private static final String SHADOW = Hooks.class.getSimpleName();

  /** By the low bits of a name's hash code: whether any field of that name has a stamp. */
  private static final long[] STAMPED_NAMES = new long[NAME_WORDS];

  @SuppressWarnings("NullAway.Init") // It is set before any code is woven.
  private static Hooks slow;

  private static boolean on;

  /** The {@linkplain JdkWeaver#kindsOf kinds} of the JDK's containers that have had a cell. */
  private static int kindsWithCells;

  @SuppressWarnings({"StaticAssignmentInConstructor", "this-escape"})
  protected Hooks() {
    slow = this;
  }

  protected static void switchOn() {
    on = true;
    VarHandle.fullFence();
  }

  protected static void noteCells(int kinds) {
    if ((kinds & ~kindsWithCells) != 0) {
      synchronized (Hooks.class) {
        kindsWithCells |= kinds;
      }
    }
  }

  protected static synchronized void noteStamped(int name) {
    STAMPED_NAMES[(name >>> 6) % NAME_WORDS] |= 1L << name;
  }

  private static boolean isStamped(int name) {
    return (STAMPED_NAMES[(name >>> 6) % NAME_WORDS] & (1L << name)) != 0;
  }

  /** After a load. The stamp is read second, since a writer sets it first. */
  public static void readField(Object holder, int name) {
    VarHandle.loadLoadFence();
    if (isStamped(name)) {
      readFieldSlowly(holder, name);
    }
  }

  /** Its stamp was set before any other code had the object. */
  public static void readFinalField(Object holder, int name) {
    if (isStamped(name)) {
      readFieldSlowly(holder, name);
    }
  }

  @OutOfLine
  private static void readFieldSlowly(Object holder, int name) {
    slow.onReadField(holder, name);
  }

  /** Between the loads of a field and of its class's shadow. */
  public static void order() {
    VarHandle.loadLoadFence();
  }

  public static void readShadow(@Nullable Object stamps, int name) {
    if (stamps != null) {
      readShadowSlowly(stamps, name);
    }
  }

  @OutOfLine
  private static void readShadowSlowly(Object stamps, int name) {
    slow.onReadShadow(stamps, name);
  }

  /** Gives a class's fields as reflection is to show them. */
  public static Field[] withoutTheShadow(Field[] fields) {
    for (int i = 0; i < fields.length; i++) {
      if (fields[i].getName().equals(SHADOW)) {
        Field[] others = new Field[fields.length - 1];
        System.arraycopy(fields, 0, others, 0, i);
        System.arraycopy(fields, i + 1, others, i, others.length - i);
        return others;
      }
    }
    return fields;
  }

  @OutOfLine
  public static void writeField(@Nullable Object holder, @Nullable Object value, int site) {
    if (on && holder != null) {
      slow.onWriteField(holder, value, site);
    }
  }

  public static void readArray(@Nullable Object array) {
    VarHandle.loadLoadFence();
    if (array != null && mayBeStamped(array)) {
      readArraySlowly(array);
    }
  }

  @OutOfLine
  private static void readArraySlowly(Object array) {
    slow.onRead(array);
  }

  /** Code that is not woven is given the object. */
  @OutOfLine
  public static void readArgument(@Nullable Object argument) {
    if (on && argument != null && !isPlain(argument)) {
      slow.onReadArgument(argument);
    }
  }

  @OutOfLine
  public static void writeArray(@Nullable Object array, @Nullable Object value, int site) {
    if (on && array != null) {
      slow.onWriteArray(array, value, site);
    }
  }

  @OutOfLine
  public static void writeArgument(@Nullable Object argument, int site) {
    if (on && argument != null) {
      slow.onWriteArgument(argument, site);
    }
  }

  /** One of the JDK's containers is read, maybe by code that is not woven. */
  public static void readInJdk(@Nullable Object container) {
    if (container != null && mayBeStamped(container)) {
      readInJdkSlowly(container);
    }
  }

  @OutOfLine
  private static void readInJdkSlowly(Object container) {
    slow.onReadInJdk(container);
  }

  @OutOfLine
  public static void readWrapperInJdk(@Nullable Object wrapper) {
    if (on && wrapper != null && !isPlain(wrapper)) {
      slow.onReadWrapperInJdk(wrapper);
    }
  }

  @OutOfLine
  public static void serialise(@Nullable Object value) {
    if (on && value != null) {
      slow.onSerialise(value);
    }
  }

  public static void readKindInJdk(Object container, int kind) {
    if ((kindsWithCells & kind) != 0) {
      readInJdk(container);
    }
  }

  public static void readKeyInJdk(Object map, @Nullable Object key, int kind) {
    if ((kindsWithCells & kind) != 0 && mayBeStamped(map)) {
      readKeySlowly(map, key);
    }
  }

  @OutOfLine
  private static void readKeySlowly(Object map, @Nullable Object key) {
    slow.onReadKeyInJdk(map, key);
  }

  /** A concurrent map is about to look for a key. Gives what {@link #leaveGet} needs. */
  public static @Nullable Object enterGet(Object map, int kind) {
    return (kindsWithCells & kind) != 0 && mayBeStamped(map) ? enterGetSlowly(map) : null;
  }

  @OutOfLine
  private static @Nullable Object enterGetSlowly(Object map) {
    return slow.onEnterGet(map);
  }

  public static void leaveGet(Object map, @Nullable Object key, int kind, @Nullable Object round) {
    if ((kindsWithCells & kind) != 0 && mayBeStamped(map)) {
      leaveGetSlowly(map, key, round);
    }
  }

  @OutOfLine
  private static void leaveGetSlowly(Object map, @Nullable Object key, @Nullable Object round) {
    slow.onLeaveGet(map, key, round);
  }

  public static void addKeyInJdk(Object map, @Nullable Object key, int kind) {
    if ((kindsWithCells & kind) != 0 && mayBeStamped(map)) {
      addKeySlowly(map, key);
    }
  }

  @OutOfLine
  private static void addKeySlowly(Object map, @Nullable Object key) {
    slow.onAddKeyInJdk(map, key);
  }

  /** A map's entry has no way back to its map, so it has a stamp of its own. */
  public static void readEntryInJdk(Object entry, int name) {
    if (isStamped(name)) {
      readInJdk(entry);
    }
  }

  @OutOfLine
  public static void readReflected(Field field, @Nullable Object holder) {
    if (isStamped(field.getName().hashCode())) {
      slow.onReadReflected(field, holder);
    }
  }

  /** A framework is given an array, and may load from those in it with no cast. */
  @OutOfLine
  public static void readArraysIn(@Nullable Object @Nullable [] items, int depth) {
    for (int i = 0; items != null && i < items.length; i++) {
      Object item = items[i];
      if (item != null && item.getClass().isArray()) {
        readArray(item);
        if (depth > 1 && item instanceof Object[] inner) {
          readArraysIn(inner, depth - 1);
        }
      }
    }
  }

  /** A framework is given the object, and may write to it. */
  @OutOfLine
  public static void show(@Nullable Object argument, int site) {
    if (on && argument != null && !(argument instanceof String)) {
      slow.onShow(argument, site);
    }
  }

  /** A call may write to the argument. Gives what to {@link #leave} in place of its other loans. */
  @OutOfLine
  public static @Nullable Object lend(
      @Nullable Object argument, int terms, int site, @Nullable Object others) {
    return on && argument != null ? slow.onLend(argument, terms, site, others) : others;
  }

  /** A framework stores into an array that it has found. */
  public static void writeFound(@Nullable Object array) {
    if (array != null && mayBeStamped(array)) {
      writeSlowly(array);
    }
  }

  /** Reflection is about to call it. */
  public static void invoking(Member method) {
    if (on
        && Modifier.isNative(method.getModifiers())
        && method.getDeclaringClass().getClassLoader() != null) {
      slow.onInvokeNative(method);
    }
  }

  /** Reflection has got the value from a field or a method. */
  @OutOfLine
  public static void reflected(@Nullable Object value, Member source) {
    if (on
        && value != null
        && !(value instanceof String)
        && source.getDeclaringClass().getClassLoader() != null) {
      slow.onReflected(value, source);
    }
  }

  public static void takeInJdk(@Nullable Object item, Object container, int kind) {
    if ((kindsWithCells & kind) != 0 && mayBeStamped(container) && item != null) {
      takeSlowly(item, container);
    }
  }

  @OutOfLine
  private static void takeSlowly(Object item, Object container) {
    slow.onTakeInJdk(item, container);
  }

  public static void writeInJdk(Object container, int kind) {
    if ((kindsWithCells & kind) != 0 && mayBeStamped(container)) {
      writeSlowly(container);
    }
  }

  @OutOfLine
  private static void writeSlowly(Object container) {
    slow.onWriteInJdk(container);
  }

  public static void writeKeyInJdk(Object map, @Nullable Object key, int kind) {
    if ((kindsWithCells & kind) != 0 && mayBeStamped(map)) {
      writeKeySlowly(map, key);
    }
  }

  @OutOfLine
  private static void writeKeySlowly(Object map, @Nullable Object key) {
    slow.onWriteKeyInJdk(map, key);
  }

  /** Gives the handle to use in place of one that reads or writes a field. */
  public static MethodHandle accessor(MethodHandle plain) {
    return slow.onAccessor(plain);
  }

  /** Gives the handle to use in place of one to a method of this class, or of this receiver. */
  public static MethodHandle found(
      MethodHandle plain, Object owner, String name, MethodType shape) {
    Class<?> type = owner instanceof Class<?> named ? named : owner.getClass();
    return type.getClassLoader() == null ? plain : slow.onFound(plain, type, name, shape);
  }

  public static MethodHandle unreflected(MethodHandle plain, Method method) {
    return Modifier.isNative(method.getModifiers())
        ? found(
            plain,
            method.getDeclaringClass(),
            method.getName(),
            MethodType.methodType(method.getReturnType(), method.getParameterTypes()))
        : plain;
  }

  public static MethodHandle downcall(MethodHandle plain) {
    return slow.onDowncall(plain);
  }

  @OutOfLine
  public static void writeReflected(Field field, @Nullable Object holder) {
    if (on) {
      slow.onWriteReflected(field, holder);
    }
  }

  /** Before a call that may leave woven code. Gives what {@link #after} needs. */
  @OutOfLine
  public static @Nullable Object before(
      @Nullable Object receiver, @Nullable Object first, @Nullable Object last, int site) {
    return on && receiver != null ? slow.onBefore(receiver, first, last, site) : null;
  }

  /** As {@link #before}, for a call that would not write to a container. */
  @OutOfLine
  public static @Nullable Object beforeARead(
      @Nullable Object receiver, @Nullable Object first, @Nullable Object last, int site) {
    return receiver != null && isPlain(receiver) ? WAS_PLAIN : before(receiver, first, last, site);
  }

  /** Gives the function to pass in place of the given one. */
  @OutOfLine
  public static @Nullable Object callback(
      @Nullable Object function, @Nullable Object call, Object receiver, @Nullable Object first) {
    return call == null || function == null
        ? function
        : slow.onCallback(function, call, receiver, first);
  }

  @OutOfLine
  public static void after(
      @Nullable Object result, @Nullable Object call, Object receiver, @Nullable Object first) {
    VarHandle.loadLoadFence();
    if (call == WAS_PLAIN) {
      readArgument(receiver);
    } else if (call != null) {
      slow.onAfter(result, call, receiver, first);
    }
  }

  /** A stream will fill what this supplier gives. */
  public static @Nullable Object collectInto(@Nullable Object supplier, int site) {
    return on && supplier != null ? slow.onCollectInto(supplier, site) : supplier;
  }

  /** Gives the lambda to use in place of a new one. */
  @OutOfLine
  public static Object capture(Object lambda, int site) {
    return on ? slow.onCapture(lambda, site) : lambda;
  }

  public static Object serialForm(Object lambda, Object beside)
      throws ReflectiveOperationException {
    return slow.onSerialForm(lambda, beside);
  }

  @OutOfLine
  public static @Nullable Object enterClosure(Object stamp) {
    return slow.onEnterClosure(stamp);
  }

  @OutOfLine
  public static @Nullable Object enterInitialiser(@Nullable Object self) {
    return on ? slow.onEnterInitialiser(self) : null;
  }

  /** Ends what was entered, if anything was. Gives null, for the variable that held it. */
  public static @Nullable Object leave(@Nullable Object entered) {
    if (entered != null) {
      ((Runnable) entered).run();
    }
    return null;
  }

  @OutOfLine
  public static Object enterVariables(int count, int site) {
    return slow.onEnterVariables(count, site);
  }

  @OutOfLine
  public static void loadVariable(Object variables, int slot) {
    slow.onLoadVariable(variables, slot);
  }

  @OutOfLine
  public static void storeVariable(@Nullable Object value, Object variables, int slot) {
    slow.onStoreVariable(value, variables, slot);
  }

  public static void stepVariable(Object variables, int slot) {
    slow.onStepVariable(variables, slot);
  }

  @OutOfLine
  public static void endCall(Object variables) {
    if (on) {
      slow.onEndCall(variables);
    }
  }

  @OutOfLine
  public static void endStatement(Object variables) {
    slow.onEndStatement(variables);
  }

  /**
   * The bootstrap method of a method reference that needs barriers.
   *
   * @param terms as for {@link LambdaMetafactory#altMetafactory}, with a site for the target
   */
  public static CallSite reference(
      MethodHandles.Lookup caller, String name, MethodType factory, Object... terms)
      throws ReflectiveOperationException, LambdaConversionException {
    terms[1] = slow.onReference(caller, (int) terms[1]);
    return LambdaMetafactory.altMetafactory(caller, name, factory, terms);
  }

  /** Gives a method reference that runs as the first does, and is serialised as the second is. */
  public static Object serialisable(Object bridged, Object plain, int site) {
    return slow.onSerialisable(bridged, plain, site);
  }

  @OutOfLine
  public static void giveResult(Object variables) {
    slow.onGiveResult(variables);
  }

  /** Reflection is about to call it. Gives what {@link #made} needs. */
  @OutOfLine
  public static long beforeMaking(Member constructor) {
    Class<?> type = constructor.getDeclaringClass();
    return on && type.getClassLoader() != null && !type.isHidden()
        ? slow.onBeforeMaking(type)
        : NOT_WOVEN;
  }

  @OutOfLine
  public static void made(Object object, @Nullable Object @Nullable [] given, long before) {
    if (before != NOT_WOVEN) {
      slow.onMade(object, given, before);
    }
  }

  /** A constructor stores to its own object. */
  @OutOfLine
  public static void writeNewField(Object holder, @Nullable Object value, int site) {
    if (on) {
      slow.onWriteNewField(holder, value, site);
    }
  }

  @OutOfLine
  public static void readEldest(Object map, @Nullable Object eldest) {
    if (mayBeStamped(map) && eldest instanceof Map.Entry<?, ?> entry) {
      slow.onReadEldest(map, entry);
    }
  }

  /** Gives which of the two to pass to code with no barriers. */
  @OutOfLine
  public static @Nullable Object supplier(@Nullable Object plain, Object bridged) {
    return plain != null && !plain.getClass().isHidden() && slow.isAMemoizer(plain)
        ? bridged
        : plain;
  }

  @OutOfLine
  public static @Nullable Object enterBlindly(int site) {
    return on ? slow.onEnterBlindly(site) : null;
  }
}

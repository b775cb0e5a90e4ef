package dev.pmesh.weaver.heap;

import java.lang.invoke.CallSite;
import java.lang.invoke.ConstantCallSite;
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
import java.util.Objects;
import java.util.Spliterator;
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
  private static final int ANY_KIND = -1;

  private static final Permit NO_PERMIT = new Permit();

  /** The class whose objects add no label to their place. */
  private static final Class<?>[] SEALED = new Class<?>[1];

  private static final String SHADOW = Hooks.class.getSimpleName();

  /** By the low bits of a name's hash code: whether any field of that name has a stamp. */
  private static final long[] STAMPED_NAMES = new long[NAME_WORDS];

  @SuppressWarnings("NullAway.Init") // It is set before any code is woven.
  private static Hooks slow;

  private static boolean on;

  /** The {@linkplain JdkWeaver#kindsOf kinds} of the JDK's containers that have had a cell. */
  private static int kindsWithCells;

  /** And those that a framework has been {@link Shown}. */
  private static int kindsShown;

  @SuppressWarnings({"StaticAssignmentInConstructor", "this-escape"})
  protected Hooks(Class<?> sealed) {
    SEALED[0] = sealed;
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

  protected static void noteShown(int kinds) {
    if ((kinds & ~kindsShown) != 0) {
      synchronized (Hooks.class) {
        kindsShown |= kinds;
      }
    }
  }

  protected static synchronized void noteStamped(int name) {
    STAMPED_NAMES[(name >>> 6) % NAME_WORDS] |= 1L << name;
  }

  @Inline
  protected static boolean isStamped(int name) {
    return (STAMPED_NAMES[(name >>> 6) % NAME_WORDS] & (1L << name)) != 0;
  }

  /** After a load. The stamp is read second, since a writer sets it first. */
  @Inline
  public static void readField(Object holder, int name) {
    VarHandle.loadLoadFence();
    if (isStamped(name)) {
      readFieldSlowly(holder, name);
    }
  }

  /** Of a class with no shadow. Its stamp was set before any other code had the object. */
  @Inline
  public static void readFinalField(Object holder, int name) {
    if (isStamped(name) && mayBeStamped(holder)) {
      readFieldSlowly(holder, name);
    }
  }

  @OutOfLine
  private static void readFieldSlowly(Object holder, int name) {
    slow.onReadField(holder, name);
  }

  /** Between the loads of a field and of its class's shadow. */
  @Inline
  public static void order() {
    VarHandle.loadLoadFence();
  }

  /** Between the stores of a stamp and of its place. */
  @Inline
  public static void orderStores() {
    VarHandle.storeStoreFence();
  }

  /** For a shadow that is not {@linkplain #isFieldReadable readable} as a whole. */
  @Inline
  public static void readListed(Object holder, int list, Shadow shadow, int name) {
    if (!isUnlisted(list, shadow, name)) {
      readShadow(holder, shadow, name);
    }
  }

  @OutOfLine
  private static void readShadow(Object holder, Shadow shadow, int name) {
    if (!wasRead(shadow)) {
      slow.onReadShadow(holder, shadow, name);
    }
  }

  // A loop that is about to begin asks the next three. They count this thread's own label as read
  // if that is all that it lacks. Or each request would take a turn with barriers, and the JIT
  // would compile those too.

  /** For a shadow that is not {@linkplain #isFieldReadable readable} as a whole. */
  @OutOfLine
  public static boolean mayPass(Shadow shadow) {
    return wasRead(shadow)
        || (shadow.writer == Thread.currentThread()
            && slow.onOwnLabel()
            && isFieldReadable(shadow));
  }

  /** Its {@linkplain #headerOf header}, or zero unless to read it would change nothing. */
  @Inline
  public static long headerIfReadable(Object array) {
    long header = headerOf(array);
    return isPlainlyReadable(header) || mayPassHeader(header) ? header : 0;
  }

  @OutOfLine
  private static boolean mayPassHeader(long header) {
    return isReadableHeader(header)
        || (hasItsOwnLabel(header) && slow.onOwnLabel() && isReadableHeader(header));
  }

  @Inline
  private static boolean isSealed(@Nullable Object value) {
    return value != null && value.getClass() == SEALED[0];
  }

  /** Whether to store the value need only list its field. */
  @Inline
  public static boolean mayList(@Nullable Shadow shadow, @Nullable Object value) {
    return isOwn(shadow) && !isSealed(value);
  }

  /** This thread's if it can have one, or else one that allows nothing. */
  @Inline
  private static Permit permit() {
    long thread = threadId();
    Permit permit = permitAt(thread);
    return permit.writer == thread ? permit : permitSlowly();
  }

  @OutOfLine
  private static Permit permitSlowly() {
    Permit granted = on ? slow.onNoPermit() : null;
    return granted == null ? NO_PERMIT : granted;
  }

  /** The shadow of a woven object that is being made. */
  @Inline
  public static @Nullable Shadow birth() {
    return permit().birth;
  }

  /** Woven code has made an array or a container. It has a label only once it is written. */
  @Inline
  public static void born(Object holder) {
    if (!isBorn(holder)) {
      bornSlowly(holder);
    }
  }

  @OutOfLine
  private static void bornSlowly(Object holder) {
    if (on) {
      slow.onBirth(holder);
    }
  }

  /** As {@link #born}, for the arrays in it too. */
  public static void bornWithRows(Object array, int depth) {
    born(array);
    if (depth > 1) {
      for (Object row : (Object[]) array) {
        bornWithRows(row, depth - 1);
      }
    }
  }

  @Inline
  public static void bornBuffer(Object buffer) {
    Object array = rawReference(buffer, ITS_ARRAY);
    if (array != null) {
      born(array);
    }
  }

  /** As {@link #born}, for what may wrap its contents, or may not be new after all. */
  @OutOfLine
  public static void adopt(@Nullable Object result) {
    if (result != null && !mayBeStamped(result) && permit().marks) {
      slow.onAdopt(result, false);
    }
  }

  /** The same for a map of groups, and for each of those. */
  @OutOfLine
  public static void adoptGroups(@Nullable Object result) {
    if (result != null && !mayBeStamped(result) && permit().marks) {
      slow.onAdopt(result, true);
    }
  }

  /** The bootstrap method of a barrier for a field of another object or class. */
  public static CallSite field(
      MethodHandles.Lookup caller, String name, MethodType shape, String field)
      throws ReflectiveOperationException {
    boolean writes = shape.parameterCount() > 2;
    MethodHandle own = slow.onLinkField(shape, field);
    MethodType plain = shape.changeParameterType(0, Object.class);
    if (own == null) {
      String reads = shape.returnType() == void.class ? "readNamedField" : "isUnstampedName";
      own = caller.findStatic(Hooks.class, writes ? "writeNamedField" : reads, plain);
    } else if (writes) {
      // The store is to throw its own exception.
      MethodType test = MethodType.methodType(boolean.class, Object.class);
      own =
          MethodHandles.guardWithTest(
              caller.findStatic(Objects.class, "nonNull", test),
              own.asType(plain),
              MethodHandles.empty(plain));
    }
    return new ConstantCallSite(own.asType(shape));
  }

  /** For a field of a class that has no shadow. */
  @Inline
  public static boolean isUnstamped(Object holder, int name) {
    return !isStamped(name) || !mayBeStamped(holder);
  }

  /** For a field of any class, if a write that only lists it would have noted its name. */
  @Inline
  public static boolean isUnstampedName(Object holder, int name) {
    return !isStamped(name);
  }

  /** A loop with no barriers has read from the array, since it had this header. */
  @Inline
  public static void readIfChanged(Object array, long header) {
    if (headerOf(array) != header) {
      readAgain(array);
    }
  }

  /** The same, as the loop is about to store to another array. */
  @Inline
  public static void relay(Object source, long header, @Nullable Object target, int site) {
    if (headerOf(source) != header) {
      readAgain(source);
      writeArraySlowly(target, null, site);
    }
  }

  /** It leaves the header as it is, which must not become what the loop first saw. */
  @OutOfLine
  private static void readAgain(Object array) {
    slow.onReadAgain(array);
  }

  @Inline
  public static void readNamedField(Object holder, int name) {
    if (isStamped(name)) {
      readFieldSlowly(holder, name);
    }
  }

  public static void writeNamedField(
      @Nullable Object holder, @Nullable Object value, int name, int site) {
    writeField(holder, value, site);
  }

  /** Gives a class's methods as reflection is to show them. */
  public static Method[] withoutTheBarriers(Method[] methods) {
    int count = 0;
    Method[] others = new Method[methods.length];
    for (Method method : methods) {
      if (!method.getName().startsWith(SHADOW)) {
        others[count++] = method;
      }
    }
    if (count == methods.length) {
      return methods;
    }
    Method[] shown = new Method[count];
    System.arraycopy(others, 0, shown, 0, count);
    return shown;
  }

  /** Gives a class's fields as reflection is to show them. */
  public static Field[] withoutTheShadow(Field[] fields) {
    int count = 0;
    Field[] others = new Field[fields.length];
    for (Field field : fields) {
      if (!field.getName().startsWith(SHADOW)) {
        others[count++] = field;
      }
    }
    if (count == fields.length) {
      return fields;
    }
    Field[] shown = new Field[count];
    System.arraycopy(others, 0, shown, 0, count);
    return shown;
  }

  public static void writeField(@Nullable Object holder, @Nullable Object value, int site) {
    if (!isBlank()) {
      writeFieldSlowly(holder, value, site);
    }
  }

  @OutOfLine
  private static void writeFieldSlowly(@Nullable Object holder, @Nullable Object value, int site) {
    if (on && holder != null) {
      slow.onWriteField(holder, value, site);
    }
  }

  @Inline
  public static void readArray(@Nullable Object array) {
    VarHandle.loadLoadFence();
    if (array != null && !isPlainlyReadable(header(array))) {
      readArraySlowly(array);
    }
  }

  @OutOfLine
  private static void readArraySlowly(Object array) {
    if (!isReadable(array)) {
      slow.onRead(array);
    }
  }

  /** Code that is not woven is given the object. */
  @OutOfLine
  public static void readArgument(@Nullable Object argument) {
    if (on && argument != null && !isAValue(argument) && !isPlain(argument)) {
      slow.onReadArgument(argument);
    }
  }

  @Inline
  public static void writeArray(@Nullable Object array, @Nullable Object value, int site) {
    if (array != null && !isPlainlyWritable(array, false)) {
      writeArraySlowly(array, value, site);
    }
  }

  @OutOfLine
  private static void writeArraySlowly(@Nullable Object array, @Nullable Object value, int site) {
    if (!on || array == null || isWritable(array)) {
      return;
    }
    if (wasWritten(array, site)) {
      if (value != null) {
        slow.onStore(value);
      }
    } else if (isSealed(value) || !stampIfOwn(array, 0, false, site)) {
      slow.onWriteArray(array, value, site);
    }
  }

  @OutOfLine
  public static void writeArgument(@Nullable Object argument, int site) {
    if (on && argument != null) {
      slow.onWriteArgument(argument, site);
    }
  }

  // The JDK's containers and frameworks have the next hooks in their own code, which all code
  // inlines. So each tests one header, and leaves the rest to a call.

  /** One of the JDK's containers is read, maybe by code that is not woven. */
  @Inline
  public static void readInJdk(@Nullable Object container) {
    if (container != null && mayBeStamped(container)) {
      readInJdkSlowly(container);
    }
  }

  @OutOfLine
  private static void readInJdkSlowly(Object container) {
    if (!isReadable(container)) {
      slow.onReadInJdk(container);
    }
  }

  @OutOfLine
  public static void readWrapperInJdk(@Nullable Object wrapper) {
    if (on && wrapper != null && !isPlain(wrapper)) {
      slow.onReadWrapperInJdk(wrapper);
    }
  }

  // Each gives what a concurrent container is to use in place of the first argument.

  public static @Nullable Object walker(@Nullable Object function, Object container) {
    return on && function != null ? new Walker(function, container) : function;
  }

  public static @Nullable Object pairWalker(@Nullable Object function, Object container) {
    return on && function != null ? new PairWalker(function, container) : function;
  }

  public static Spliterator<Object> walk(Spliterator<Object> items, Object container) {
    return on ? new Walk(items, container) : items;
  }

  @OutOfLine
  public static void serialise(@Nullable Object value) {
    if (on && value != null) {
      slow.onSerialise(value);
    }
  }

  @Inline
  public static void readKindInJdk(Object container, int kind) {
    if (mayBeStamped(container)) {
      readKindSlowly(container, kind);
    }
  }

  /** The same for a kind that requests make, and that mostly has a mark. */
  @Inline
  public static void readMarkedInJdk(Object container, int kind) {
    VarHandle.loadLoadFence();
    if (!isOwnOrBlank(container)) {
      readKindSlowly(container, kind);
    }
  }

  /** As {@link #readMarkedInJdk} and {@link #takeInJdk}, with one test for both. */
  @Inline
  public static void getInJdk(@Nullable Object item, Object list, int kind) {
    VarHandle.loadLoadFence();
    if (!isOwnOrBlank(list)) {
      getSlowly(item, list, kind);
    }
  }

  @OutOfLine
  private static void getSlowly(@Nullable Object item, Object list, int kind) {
    takeInJdk(item, list, kind);
    readKindSlowly(list, kind);
  }

  @OutOfLine
  private static void readKindSlowly(Object container, int kind) {
    if (!isReadable(container) && (kindsWithCells & kind) != 0 && mayHaveAHash(container)) {
      slow.onReadInJdk(container);
    }
  }

  @Inline
  public static void readKeyInJdk(Object map, @Nullable Object key, int kind) {
    VarHandle.loadLoadFence();
    if (!isOwnOrBlank(map)) {
      readKeySlowly(map, key, kind);
    }
  }

  @OutOfLine
  private static void readKeySlowly(Object map, @Nullable Object key, int kind) {
    if (!isReadableByKey(map) && (kindsWithCells & kind) != 0) {
      slow.onReadKeyInJdk(map, key);
    }
  }

  /** A concurrent map is about to look for a key. Gives what {@link #leaveGet} needs. */
  @Inline
  public static @Nullable Object enterGet(Object map, int kind) {
    return mayBeStamped(map) ? enterGetSlowly(map, kind) : null;
  }

  @OutOfLine
  private static @Nullable Object enterGetSlowly(Object map, int kind) {
    return (kindsWithCells & kind) != 0 ? slow.onEnterGet(map) : null;
  }

  @Inline
  public static void leaveGet(Object map, @Nullable Object key, int kind, @Nullable Object round) {
    if (mayBeStamped(map)) {
      leaveGetSlowly(map, key, kind, round);
    }
  }

  @OutOfLine
  private static void leaveGetSlowly(
      Object map, @Nullable Object key, int kind, @Nullable Object round) {
    if ((kindsWithCells & kind) != 0) {
      slow.onLeaveGet(map, key, round);
    }
  }

  @Inline
  public static void addKeyInJdk(Object map, @Nullable Object key, int kind) {
    if (mayBeFollowed(map)) {
      addKeySlowly(map, key, kind);
    }
  }

  @OutOfLine
  private static void addKeySlowly(Object map, @Nullable Object key, int kind) {
    if ((kindsWithCells & kind) != 0) {
      slow.onAddKeyInJdk(map, key);
    }
  }

  /** A map's entry has no way back to its map, so it has a stamp of its own. */
  @Inline
  public static void readEntryInJdk(Object entry, int name) {
    if (isStamped(name)) {
      readInJdk(entry);
    }
  }

  @OutOfLine
  public static void readReflected(Field field, @Nullable Object holder) {
    if (on
        && (field.getDeclaringClass().getClassLoader() != null
            || isStamped(field.getName().hashCode()))) {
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
    if (on && argument != null && !isAValue(argument)) {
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
  @Inline
  public static void writeFound(@Nullable Object array) {
    if (array != null && mayBeFollowed(array)) {
      writeSlowly(array, ANY_KIND);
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
        && !isAValue(value)
        && source.getDeclaringClass().getClassLoader() != null) {
      slow.onReflected(value, source);
    }
  }

  @Inline
  public static void takeInJdk(@Nullable Object item, Object container, int kind) {
    if (mayBeFollowed(container)) {
      takeSlowly(item, container, kind);
    }
  }

  @OutOfLine
  private static void takeSlowly(@Nullable Object item, Object container, int kind) {
    if ((kindsShown & kind) != 0 && item != null && !isAValue(item)) {
      slow.onTakeInJdk(item, container);
    }
  }

  @Inline
  public static void writeInJdk(Object container, int kind) {
    if (mayBeFollowed(container)) {
      writeSlowly(container, kind);
    }
  }

  @OutOfLine
  private static void writeSlowly(Object container, int kind) {
    if ((kindsShown & kind) != 0 && mayHaveAHash(container)) {
      slow.onWriteInJdk(container);
    }
  }

  @Inline
  public static void writeKeyInJdk(Object map, @Nullable Object key, int kind) {
    if (mayBeFollowed(map)) {
      writeKeySlowly(map, key, kind);
    }
  }

  @OutOfLine
  private static void writeKeySlowly(Object map, @Nullable Object key, int kind) {
    if ((kindsShown & kind) != 0) {
      slow.onWriteKeyInJdk(map, key);
    }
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
    if (on && field.getDeclaringClass().getClassLoader() != null) {
      slow.onWriteReflected(field, holder);
    }
  }

  /**
   * Before a call that may leave woven code. It gives what {@link #after} needs: nothing, a {@link
   * Pending}, or the object whose header is to be read again.
   */
  @OutOfLine
  public static @Nullable Object before(
      @Nullable Object receiver, @Nullable Object first, @Nullable Object last, int site) {
    if (receiver == null) {
      return null;
    }
    Route route = routeOf(receiver, site);
    if (route == null) {
      return beforeWithNoRoute(receiver, first, last, site);
    }
    Pending whole = route.whole;
    if (whole == null) {
      return null;
    }
    int start = route.start;
    Object contents = start == Shortcut.NEVER ? null : receiver;
    if ((start & Shortcut.STAMPED) != 0) {
      contents = isSealed(last) ? null : stampAlong(route.first, receiver, site);
    }
    if ((start & Shortcut.READ) != 0 && contents != null) {
      contents = readAlong(route.first, receiver);
    }
    if (contents == null) {
      return beforeSlowly(whole, receiver, first, last);
    }
    return route.readsAgain ? contents : route.rest;
  }

  @OutOfLine
  private static @Nullable Object beforeWithNoRoute(
      Object receiver, @Nullable Object first, @Nullable Object last, int site) {
    Object effect = on ? slow.onNoRoute(receiver, site) : null;
    if (routeOf(receiver, site) != null) {
      return before(receiver, first, last, site); // So a site's first call is like its others.
    }
    return effect == null ? null : beforeSlowly(new Pending(effect, null), receiver, first, last);
  }

  @OutOfLine
  private static @Nullable Object beforeSlowly(
      Pending whole, Object receiver, @Nullable Object first, @Nullable Object last) {
    Object rest = slow.onBefore(whole.effect, receiver, first, last);
    return rest == whole.effect ? whole : rest == null ? null : new Pending(rest, null);
  }

  /** As {@link #before}, for a call that may only read. */
  @Inline
  public static @Nullable Object beforeAsking(
      @Nullable Object receiver, @Nullable Object first, @Nullable Object last, int site) {
    if (receiver == null || isIgnored(receiver, site)) {
      return null;
    }
    return isALeaf(receiver, site) && !mayBeStamped(receiver)
        ? receiver
        : before(receiver, first, last, site);
  }

  @Inline
  public static void afterAsking(
      @Nullable Object result, @Nullable Object call, Object receiver, @Nullable Object first) {
    VarHandle.loadLoadFence();
    if (call != null && (call != receiver || mayBeStamped(receiver))) {
      after(result, call, receiver, first);
    }
  }

  /**
   * As {@link #before}, for a read of what may be one of the commonest containers.
   *
   * @param contents the object whose header stands for it, if it is one
   */
  @Inline
  public static @Nullable Object beforeReading(
      @Nullable Object contents,
      @Nullable Object receiver,
      @Nullable Object first,
      @Nullable Object last,
      int site) {
    return contents != null && isOwnOrBlank(contents)
        ? contents
        : before(receiver, first, last, site);
  }

  /** The same for one that looks at its container's header again by itself. */
  @Inline
  public static @Nullable Object beforeLookingUp(
      @Nullable Object contents,
      @Nullable Object receiver,
      @Nullable Object first,
      @Nullable Object last,
      int site) {
    return contents != null && isOwnOrBlank(contents) ? null : before(receiver, first, last, site);
  }

  /** The same for one that cannot fail either. */
  @Inline
  public static @Nullable Object beforeCounting(
      @Nullable Object contents,
      @Nullable Object receiver,
      @Nullable Object first,
      @Nullable Object last,
      int site) {
    return contents != null ? null : before(receiver, first, last, site);
  }

  /** After one of those two. */
  @Inline
  public static void afterLookingUp(
      @Nullable Object result, @Nullable Object call, Object receiver, @Nullable Object first) {
    if (call != null) {
      after(result, call, receiver, first);
    }
  }

  // The next three give none of the commonest iterators to a call. So the JIT, which mostly knows
  // an iterator's class, need not make it.

  /** After a call of {@code iterator}, which {@link #beforeCounting} came before. */
  @Inline
  public static void afterIterating(
      @Nullable Object result, @Nullable Object call, Object receiver, @Nullable Object first) {
    if (ofAList(receiver) == null && call != null) {
      after(result, call, receiver, first);
    }
  }

  @Inline
  public static @Nullable Object beforeNext(@Nullable Object iterator, int site) {
    if (iterator == null || !isACommonIterator(iterator)) {
      return beforeAsking(iterator, null, null, site);
    }
    readWalked(walkedBy(iterator));
    return null;
  }

  @Inline
  public static void afterNext(@Nullable Object item, @Nullable Object call, Object iterator) {
    if (isACommonIterator(iterator)) {
      Object container = walkedBy(iterator);
      VarHandle.loadLoadFence();
      readWalked(container);
    } else {
      afterAsking(item, call, iterator, null);
    }
  }

  @Inline
  private static void readWalked(@Nullable Object container) {
    if (container != null && !isOwnOrBlank(container)) {
      readArgument(container);
    }
  }

  /**
   * As {@link #beforeReading}, for a call that stores what it is given, and whose result tells
   * nothing.
   */
  @Inline
  public static @Nullable Object beforeStoring(
      @Nullable Object contents,
      @Nullable Object receiver,
      @Nullable Object first,
      @Nullable Object last,
      int site) {
    return contents != null && !isSealed(last) && isPlainlyWritable(contents, true)
        ? null
        : beforeTheFirstStore(contents, receiver, first, last, site);
  }

  @OutOfLine
  private static @Nullable Object beforeTheFirstStore(
      @Nullable Object contents,
      @Nullable Object receiver,
      @Nullable Object first,
      @Nullable Object last,
      int site) {
    return contents != null
            && !isSealed(last)
            && (stampIfAnOwnList(contents, site) || isWritableByKey(contents))
        ? null
        : before(receiver, first, last, site);
  }

  /** The same for one whose result is read. */
  @Inline
  public static @Nullable Object beforeExchanging(
      @Nullable Object contents,
      @Nullable Object receiver,
      @Nullable Object first,
      @Nullable Object last,
      int site) {
    return contents != null && !isSealed(last) && isPlainlyWritable(contents, true)
        ? contents
        : before(receiver, first, last, site);
  }

  @Inline
  public static void afterReading(
      @Nullable Object result, @Nullable Object call, Object receiver, @Nullable Object first) {
    VarHandle.loadLoadFence();
    if (call != null && (call instanceof Pending || !isOwnOrBlank(call))) {
      after(result, call, receiver, first);
    }
  }

  @Inline
  public static void afterStoring(
      @Nullable Object result, @Nullable Object call, Object receiver, @Nullable Object first) {
    if (call != null && (result != receiver || call instanceof Pending)) {
      after(result, call, receiver, first);
    }
  }

  /** Gives the function to pass in place of the given one. */
  @OutOfLine
  public static @Nullable Object callback(
      @Nullable Object function, @Nullable Object call, Object receiver, @Nullable Object first) {
    return call instanceof Pending pending && function != null
        ? slow.onCallback(function, pending.effect, receiver, first)
        : function;
  }

  @OutOfLine
  private static void after(
      @Nullable Object result, @Nullable Object call, Object receiver, @Nullable Object first) {
    VarHandle.loadLoadFence();
    if (call instanceof Pending pending) {
      if (pending.unlessReadable == null || readAlong(pending.unlessReadable, receiver) == null) {
        afterSlowly(result, pending, receiver, first);
      }
    } else if (call != null && !isReadableByKey(call)) {
      readArgument(receiver);
    }
  }

  @OutOfLine
  private static void afterSlowly(
      @Nullable Object result, Pending call, Object receiver, @Nullable Object first) {
    slow.onAfter(result, call.effect, receiver, first);
  }

  /** A stream has filled this. */
  @OutOfLine
  public static void filled(@Nullable Object result, int site) {
    if (on && result != null && !isWritableByKey(result)) {
      slow.onFilled(result, site);
    }
  }

  /** A stream will fill what this supplier gives. */
  public static @Nullable Object collectInto(@Nullable Object supplier, int site) {
    return on && supplier != null ? slow.onCollectInto(supplier, site) : supplier;
  }

  /** Gives the lambda to use in place of a new one. */
  @OutOfLine
  public static Object capture(Object lambda, int site) {
    return on && !isBlank() ? slow.onCapture(lambda, site) : lambda;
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
  @Inline
  public static @Nullable Object leave(@Nullable Object entered) {
    if (entered != null) {
      leaveSlowly(entered);
    }
    return null;
  }

  @OutOfLine
  private static void leaveSlowly(Object entered) {
    ((Runnable) entered).run();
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

  @OutOfLine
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
  @Inline
  public static void writeNewField(Object holder, @Nullable Object value, int site) {
    if (!hasAPermit()) {
      writeNewFieldSlowly(holder, value, site);
    }
  }

  @OutOfLine
  private static void writeNewFieldSlowly(Object holder, @Nullable Object value, int site) {
    if (permit() == NO_PERMIT && on) {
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

package dev.pmesh.weaver.heap;

import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Treatment;
import dev.pmesh.weaver.runtime.Members;
import dev.pmesh.weaver.runtime.PerClass;
import java.io.Flushable;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Enumeration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Hashtable;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What objects of a class keep their contents in. A view, an iterator or a wrapper shares the stamp
 * of what it wraps. That is found from the types of its fields, with no table of classes.
 */
final class Backing {
  /** The name under which the JDK's maps look for a stamp on each entry. */
  static final int ENTRY_VALUE = "the value of an entry".hashCode();

  private static final int MAX_DEPTH = 8;
  private static final long NO_LINK = -1;

  private static final List<Class<?>> CONTAINERS =
      List.of(
          Iterable.class,
          Map.class,
          Map.Entry.class,
          Iterator.class,
          Enumeration.class,
          Appendable.class,
          Flushable.class,
          Buffer.class);

  /** Fields that lead away from the contents: views that are kept for reuse, and the like. */
  private static final Pattern LEADS_AWAY =
      Pattern.compile(
          "(?i).*(keySet|values|entrySet|entries|keys|view|asMap|inverse|cellSet|rowMap|columnMap|elementSet)"
              + "|descending.*|defaults|textOut|charOut|psOut|formatter");

  private static final Pattern UNTYPED_LINKS =
      Pattern.compile("java\\.util\\.Arrays\\$ArrayList\\.a|java\\.nio\\.Direct\\w+\\.att");

  /** What Netty's buffers and the JDK's {@link Segments} may have been wrapped around. */
  private static final Set<String> WRAPPED =
      Set.of(
          "io.netty.buffer.UnpooledHeapByteBuf.array",
          "io.netty.buffer.UnpooledDirectByteBuf.buffer",
          "jdk.internal.foreign.AbstractMemorySegmentImpl.scope",
          "jdk.internal.foreign.GlobalSession$HeapSession.ref",
          "jdk.internal.foreign.SlicingAllocator.segment");

  /**
   * The fields by which a DOM's node leads to its document, a slice to Netty's buffer, and a nested
   * builder to the one around it.
   */
  private static final Pattern TO_THE_WHOLE =
      Pattern.compile(
          ".*\\.xerces\\.internal\\.dom\\.\\w+ (ownerDocument|ownerNode|rootNode)"
              + "|io\\.netty\\.buffer\\.ByteBuf (buffer|buf|parent)"
              + "|com\\.google\\.protobuf\\.\\w+\\$Builder(Parent (builderP|(val\\$)?p)arent| this\\$0)");

  private static final PerClass<Backing> BY_CLASS =
      new PerClass<>() {
        @Override
        protected Backing workOut(Class<?> type) {
          return new Backing(type);
        }
      };

  final Class<?> type;
  private final boolean container;
  private final boolean inert;
  private final boolean ofJdk;
  private final boolean hashTable;
  private final boolean keepsKeys;
  private final boolean entry;
  private final boolean scratch;

  final long link;

  /** What the link counts towards {@link #MAX_DEPTH}. Nested builders cannot form a circle. */
  private final int step;

  private final long[] shadows;

  /** The fields in which a framework's object may keep an array that it was {@link Shown}. */
  final long[] arrays;

  final boolean isCache;
  final boolean isWoven;

  /** See {@link JdkWeaver#kindsOf}. */
  final int kinds;

  /** See {@link Births#takesAMark}. */
  final boolean takesAMark;

  /** The effect of any call that only reads such an object as a whole. */
  final Effect reading = new Reading(true);

  /** That of one that only counts its keys, which tells nothing of their order. */
  final Effect counting = new Reading(false);

  /** That of the first object that the link led to. */
  private @Nullable Backing usualNext;

  private final class Reading implements Effect {
    private final boolean withOrder;

    Reading(boolean withOrder) {
      this.withOrder = withOrder;
    }

    @Override
    public Effect before(Object receiver, @Nullable Object first, @Nullable Object last) {
      read(receiver, withOrder);
      return this;
    }

    @Override
    public void after(Object receiver, @Nullable Object first, @Nullable Object result) {
      read(receiver, withOrder);
    }

    @Override
    public Shortcut shortcut() {
      return Shortcut.reading(Backing.this, this);
    }
  }

  private Backing(Class<?> type) {
    Class<?> base = type;
    while (Outline.of(base) != null) {
      base = base.getSuperclass();
    }
    this.type = type;
    this.isCache = Role.CACHE.covers(type);
    this.takesAMark = Births.takesAMark(type);
    this.isWoven = base != type;
    this.kinds = JdkWeaver.kindsOf(type);
    this.scratch = Scratch.includes(type);
    this.shadows = Shadows.of(type);
    this.ofJdk = base.getClassLoader() == null;
    this.container =
        holdsContents(base) || base.getPackageName().equals("java.util.concurrent.atomic");
    this.inert =
        !type.isArray()
            && Treatment.of(base.getName(), base.getClassLoader()) == Treatment.PLUMBING
            && !Role.HOLDER.covers(base)
            && !Role.BUFFER.covers(base);
    this.hashTable =
        HashMap.class.isAssignableFrom(type)
            || ConcurrentHashMap.class.isAssignableFrom(type)
            || base == Hashtable.class
            || base == WeakHashMap.class;
    this.keepsKeys = ofJdk && !type.getName().contains("EntrySet");
    this.entry = Map.Entry.class.isAssignableFrom(type);

    // Such as a client's compressor, which keeps nothing itself and writes to its caller's buffer.
    boolean relays =
        (Flushable.class.isAssignableFrom(base) || InputStream.class.isAssignableFrom(base))
            && Keeping.mayBeStamped(base.getName());
    Field field = hashTable || (inert && !relays) ? null : linkOf(base, container && !inert);
    this.link = field == null ? NO_LINK : Memory.LINKED.offset(field);
    this.step =
        field != null
                && leadsToTheWhole(field)
                && field.getType().getName().startsWith("com.google.protobuf.")
            ? 0
            : 1;
    this.arrays =
        fieldsOf(ofJdk || inert ? Object.class : base).stream()
            .filter(each -> each.getType().isArray())
            .mapToLong(Memory.LINKED::offset)
            .toArray();
  }

  static Backing of(Class<?> type) {
    return BY_CLASS.get(type);
  }

  /** Tells {@link PlainObjects} of its classes. */
  @SuppressWarnings({"UnnecessaryStringBuilder", "UnnecessaryAsync"}) // They give their classes.
  static void listThePlain() {
    List<Object> samples =
        new ArrayList<>(List.of(ByteBuffer.allocate(0), new byte[0], "", new StringBuilder()));
    List<Collection<?>> collections =
        new ArrayList<>(
            List.of(
                new ArrayList<>(),
                List.of(1),
                List.of(1, 2, 3),
                Set.of(1),
                Set.of(1, 2, 3),
                Arrays.asList(1, 2),
                Collections.unmodifiableList(new ArrayList<>()),
                new ArrayDeque<>(),
                new PriorityQueue<>(),
                new HashSet<>(),
                new LinkedHashSet<>()));
    for (Map<?, ?> map : List.of(new HashMap<>(Map.of(1, 1)), new LinkedHashMap<>(Map.of(1, 1)))) {
      samples.addAll(List.of(map, map.entrySet().iterator().next()));
      collections.addAll(List.of(map.keySet(), map.values(), map.entrySet()));
    }
    samples.addAll(
        List.of(
            Map.of(1, 1, 2, 2),
            new TreeMap<>(),
            new ConcurrentHashMap<>(),
            new EnumMap<>(Role.class),
            Collections.unmodifiableMap(new HashMap<>())));
    Map<?, ?> concurrent = new ConcurrentHashMap<>();
    samples.addAll(List.of(concurrent.keySet(), concurrent.values(), concurrent.entrySet()));
    collections.forEach(each -> samples.addAll(List.of(each, each.iterator())));
    samples.forEach(each -> Memory.LINKED.listAsPlain(each.getClass(), of(each.getClass()).link));
  }

  private static boolean holdsContents(Class<?> type) {
    return CONTAINERS.stream().anyMatch(kind -> kind.isAssignableFrom(type))
        || Role.CONTAINER.covers(type);
  }

  /**
   * The outer object of an inner class, or else the stream that it writes to, or else the first
   * field that can hold contents. Only a stream counts for what is no container.
   */
  private static @Nullable Field linkOf(Class<?> type, boolean container) {
    return fieldsOf(type).stream()
        .filter(
            field ->
                leadsToTheWhole(field)
                    || (leadsToContents(field) && (container || isAnOutput(field))))
        .min(
            Comparator.comparing((Field field) -> !field.getName().startsWith("this$"))
                .thenComparing(field -> !leadsToTheWhole(field))
                .thenComparing(field -> !isAnOutput(field))
                .thenComparing(field -> !field.getName().equals("ownerDocument")))
        .orElse(null);
  }

  private static boolean leadsToTheWhole(Field field) {
    return TO_THE_WHOLE.matcher(field.getType().getName() + " " + field.getName()).matches()
        || WRAPPED.contains(field.getDeclaringClass().getName() + "." + field.getName());
  }

  private static boolean isAnOutput(Field field) {
    return Flushable.class.isAssignableFrom(field.getType());
  }

  static List<Field> fieldsOf(Class<?> type) {
    try {
      return Members.instanceFields(type);
    } catch (NoClassDefFoundError namesAnAbsentClass) {
      return List.of();
    }
  }

  private static boolean leadsToContents(Field field) {
    Class<?> type = field.getType();
    if (LEADS_AWAY.matcher(field.getName()).matches()) {
      return false;
    }
    return (holdsContents(type) && !Map.Entry.class.isAssignableFrom(type))
        || (type.isArray() && Buffer.class.isAssignableFrom(field.getDeclaringClass()))
        || UNTYPED_LINKS
            .matcher(field.getDeclaringClass().getName() + "." + field.getName())
            .matches();
  }

  static void readThrough(Object holder) {
    if (!(holder instanceof String)) {
      of(holder.getClass()).read(holder);
    }
  }

  static void writeThrough(Object holder, Site site) {
    if (Actor.labelOfWrites() != null) {
      of(holder.getClass()).write(holder, site);
    }
  }

  /** As {@link #writeThrough}, for a new object, which may be a container that cannot change. */
  static void fill(Object made, Site site) {
    Backing backing = of(made.getClass());
    if (!backing.isFrozen()) {
      writeThrough(made, site);
    } else if (!(made instanceof Map<?, ?> map
        ? map.isEmpty()
        : ((Collection<?>) made).isEmpty())) {
      Stamps.write(made, site); // All code shares the empty ones.
    }
  }

  /** Whether it is one of the JDK's collections that cannot change. */
  boolean isFrozen() {
    return inert
        && type.getPackageName().equals("java.util")
        && (Map.class.isAssignableFrom(type) || Collection.class.isAssignableFrom(type));
  }

  /** Whether a call leaves such an object with nothing of its caller's. */
  boolean isInert() {
    return inert;
  }

  boolean isContainer() {
    return container;
  }

  private @Nullable Object next(Object holder) {
    return link == NO_LINK ? null : Memory.LINKED.reference(holder, link);
  }

  private Backing ofNext(Object next) {
    Backing known = usualNext;
    if (known != null && known.type == next.getClass()) {
      return known;
    }
    Backing found = of(next.getClass());
    if (known == null && found.type.getClassLoader() == null) {
      usualNext = found;
    }
    return found;
  }

  /** Raises this thread by the stamps of the object and of all that it wraps. */
  void read(Object holder) {
    read(holder, true);
  }

  private void read(Object holder, boolean withOrder) {
    Backing backing = this;
    Object each = holder;
    for (int depth = 0; depth < MAX_DEPTH; ) {
      if (withOrder || Memory.LINKED.mark(each) != 0) {
        Stamps.read(each, true);
      } else {
        Actor.take(Stamp.withoutPart(Stamps.inTheTable(each), Site.ORDER));
      }
      for (long shadow : backing.shadows) {
        Actor.take(Shadows.read(each, shadow));
      }
      for (long field : backing.arrays) {
        Object array = Memory.LINKED.reference(each, field);
        if (array != null) {
          Actor.take(Stamps.inTheTable(array));
        }
      }
      each = backing.next(each);
      if (each == null) {
        return;
      }
      depth += backing.step;
      backing = backing.ofNext(each);
    }
  }

  /** As {@link #read}, for code that may not be woven. */
  void pass(Object holder) {
    Stamps.read(holder, false);
    Object contents = innermost(holder);
    if (contents != holder) {
      Stamps.read(contents, false);
    }
  }

  /** Stamps the innermost object, and each library's on the way, which may have more state. */
  void write(Object holder, Site site) {
    write(holder, site, null, Stamp.SEVERAL);
  }

  /** The same with the given label and request, or with this thread's if there is no label. */
  void write(Object holder, Site site, @Nullable Label label, long request) {
    Backing backing = this;
    Object each = holder;
    for (int depth = 1; ; ) {
      Object next = depth < MAX_DEPTH ? backing.next(each) : null;
      if (next == null ? !backing.inert : backing.isStampedAsAWrapper()) {
        if (backing.entry) {
          Memory.LINKED.watch(ENTRY_VALUE);
        }
        if (label == null) {
          backing.stamp(each, site);
        } else {
          Cells.of(each).write(site, label, request);
        }
      }
      if (next == null) {
        return;
      }
      depth += backing.step;
      each = next;
      backing = backing.ofNext(next);
    }
  }

  private void stamp(Object holder, Site site) {
    if (scratch) {
      Scratch.noteIfEmpty(holder, site);
    }
    Stamps.write(holder, site);
    for (long field : arrays) {
      Object array = Memory.LINKED.reference(holder, field);
      if (array != null) {
        Shown.written(array);
      }
    }
  }

  /** Has a new object marked as its request's, and what it wraps if that was made with it. */
  void adopt(Object made) {
    Backing backing = this;
    Object each = made;
    for (int depth = 0; depth < MAX_DEPTH; depth++) {
      if (backing.takesAMark ? !Memory.LINKED.markAsNew(each) : !Births.isASet(backing.type)) {
        return;
      }
      each = backing.next(each);
      if (each == null) {
        return;
      }
      backing = backing.ofNext(each);
    }
  }

  boolean isStampedAsAWrapper() {
    return !inert && !(ofJdk && container);
  }

  /** A site lasts for good, so it must hold no other class. */
  static boolean isNeverUnloaded(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    return loader == null || loader == Backing.class.getClassLoader();
  }

  /** Those of the object and of all that it wraps. Null if their headers cannot stand for them. */
  @Nullable List<Backing> chainOf(Object holder) {
    List<Backing> chain = new ArrayList<>();
    for (Object each = holder; each != null; each = chain.get(chain.size() - 1).next(each)) {
      Backing backing = chain.isEmpty() ? this : of(each.getClass());
      if (backing.type != each.getClass()
          || backing.shadows.length > 0
          || !isNeverUnloaded(backing.type)
          || chain.size() == MAX_DEPTH - 1) {
        return null;
      }
      chain.add(backing);
    }
    return chain;
  }

  /** Whether a call can give a stamp only to the last of them. */
  static boolean endTellsAll(List<Backing> chain) {
    Backing last = chain.get(chain.size() - 1);
    for (Backing each : chain) {
      if (each != last && !(each.ofJdk && each.container && !each.inert)) {
        return false;
      }
    }
    return last.link == NO_LINK && last.arrays.length == 0;
  }

  Object innermost(Object holder) {
    Backing backing = this;
    Object each = holder;
    Object next;
    for (int depth = 1; depth < MAX_DEPTH && (next = backing.next(each)) != null; depth++) {
      each = next;
      backing = backing.ofNext(next);
    }
    return each;
  }

  /** The {@link #innermost} object, if all on the way are the JDK's containers and keep nothing. */
  @Nullable Object plainContents(Object holder) {
    Backing backing = this;
    Object each = holder;
    for (int depth = 1; depth < MAX_DEPTH; depth++) {
      Object next = backing.next(each);
      if (backing.type.getClassLoader() != null || (next != null && !backing.container)) {
        break;
      }
      if (next == null) {
        return each;
      }
      each = next;
      backing = backing.ofNext(next);
    }
    return null;
  }

  /** The object that has the contents. */
  Object root(Object holder) {
    Object next = next(holder);
    return next == null || !ofJdk ? holder : next;
  }

  /** The hash table that has the contents under the same keys, if there is one. */
  @Nullable Object hashTable(Object holder) {
    if (hashTable) {
      return ofJdk ? holder : null;
    }
    Object next = keepsKeys ? next(holder) : null;
    return next == null ? null : ofNext(next).hashTable(next);
  }
}

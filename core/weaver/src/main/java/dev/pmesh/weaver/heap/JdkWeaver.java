package dev.pmesh.weaver.heap;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_BRIDGE;
import static org.objectweb.asm.Opcodes.ACC_NATIVE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.LLOAD;
import static org.objectweb.asm.Opcodes.LSTORE;
import static org.objectweb.asm.Opcodes.SWAP;

import com.google.common.base.Splitter;
import dev.pmesh.weaver.runtime.PerClass;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Puts barriers in the JDK's reflection and serialisation, and read barriers in its containers. A
 * serialiser, a template or a {@code toString} that is not woven is then raised by what it walks
 * over.
 */
final class JdkWeaver {
  /** The classes by which code reaches into others' objects, with how each method is woven. */
  static final Map<String, Consumer<MethodNode>> TOOLS =
      Map.of(
          "java/lang/reflect/Field",
          JdkWeaver::weaveReflection,
          "java/lang/reflect/Constructor",
          JdkWeaver::weaveConstruction,
          "java/lang/reflect/Method",
          JdkWeaver::weaveInvocation,
          "java/lang/invoke/MethodHandles$Lookup",
          JdkWeaver::weaveLookup,
          "jdk/internal/foreign/abi/AbstractLinker",
          JdkWeaver::weaveLinker,
          "java/io/ObjectOutputStream",
          JdkWeaver::weaveSerialiser,
          "jdk/internal/reflect/Reflection",
          JdkWeaver::hideShadows,
          "java/util/Arrays",
          ArrayCasts::weave);

  private static final List<String> CONTAINERS =
      Splitter.on(' ')
          .splitToList(
              "lang/StringBuilder lang/StringBuffer io/ByteArrayOutputStream io/CharArrayWriter util/ArrayList"
                  + " util/LinkedList util/ArrayDeque util/Vector util/PriorityQueue util/Arrays$ArrayList"
                  + " util/HashMap util/LinkedHashMap util/HashSet util/TreeMap util/EnumMap util/RegularEnumSet"
                  + " util/Hashtable util/WeakHashMap util/IdentityHashMap util/BitSet util/StringJoiner"
                  + " util/concurrent/ConcurrentHashMap util/concurrent/ConcurrentSkipListMap"
                  + " util/concurrent/CopyOnWriteArrayList util/concurrent/atomic/AtomicLong"
                  + " util/concurrent/atomic/AtomicInteger util/concurrent/atomic/AtomicBoolean"
                  + " util/concurrent/atomic/AtomicReference util/concurrent/atomic/LongAdder"
                  + " util/concurrent/atomic/DoubleAdder");

  /** Rarer ones. Each method that gives an answer reads the object as a whole. */
  private static final List<String> VALUES =
      Splitter.on(' ')
          .splitToList(
              "java/util/Date java/util/Calendar java/util/JumboEnumSet java/util/AbstractMap$SimpleEntry"
                  + " java/util/concurrent/atomic/AtomicReferenceArray java/util/concurrent/atomic/AtomicLongArray"
                  + " java/util/concurrent/atomic/AtomicIntegerArray java/util/concurrent/atomic/LongAccumulator"
                  + " java/util/concurrent/atomic/DoubleAccumulator java/util/IntSummaryStatistics"
                  + " java/util/LongSummaryStatistics java/util/DoubleSummaryStatistics");

  /** Whatever reads a {@code CharSequence} asks for its length. */
  private static final String TEXT = "java/lang/AbstractStringBuilder";

  /** Their contents are stamped where they are kept, which is mostly an array. */
  private static final List<String> BUFFERS =
      Stream.of("Byte", "Char", "Short", "Int", "Long", "Float", "Double")
          .map(item -> "java/nio/" + item + "Buffer")
          .toList();

  /** What a container asks of its items. The last two also read their argument. */
  private static final Set<String> ASKED_OF_ITEMS =
      Set.of("hashCode", "toString", "equals", "compareTo");

  /** Their entries have no way back to them. */
  private static final Pattern HAS_ENTRIES =
      Pattern.compile("java/util/((Linked|Weak)?HashMap|TreeMap|Hashtable).*");

  /** The commonest views, which go to their map with no search. */
  private static final Pattern IS_A_VIEW =
      Pattern.compile(
          ".*/(?!TreeMap.KeySet)((Linked|Concurrent)?Hash|Tree)Map"
              + "\\$(Linked)?(KeySet|Values|EntrySet)(View)?");

  /** These show what other threads put after they began. */
  private static final Pattern IS_A_LIVE_ITERATOR =
      Pattern.compile(
          ".*/(Concurrent(Hash|SkipList)Map\\$(Key|Value|Entry)Iterator"
              + "|Vector\\$(Itr|\\d)|Hashtable\\$Enumerator)");

  /** The other views among the containers' inner classes. They may be kept while it changes. */
  private static final Set<String> OTHER_VIEWS =
      parts()
          .filter(
              part -> Collection.class.isAssignableFrom(part) || Map.class.isAssignableFrom(part))
          .map(Type::getInternalName)
          .filter(name -> !IS_A_VIEW.matcher(name).matches())
          .collect(Collectors.toUnmodifiableSet());

  /** To store, they show other items to a comparator, whose failure may tell of those. */
  private static final Pattern IS_SORTED = Pattern.compile(".*(TreeMap|SkipListMap|PriorityQueue)");

  private static final Pattern HAS_KEYS = Pattern.compile(".*(?<!Identity)Hash(Map|table)");
  private static final Set<String> BY_KEY = Set.of("get", "getOrDefault", "containsKey");

  private static final Set<String> ADDS_A_KEY =
      Set.of("putVal", "compute", "computeIfAbsent", "merge");

  /** These show the contents before they return. */
  private static final Set<String> WALKS = Set.of("forEach", "writeTo", "writeObject");

  private static final Pattern READS =
      Pattern.compile(
          "get(First|Last|OrDefault)?|containsKey|size|(list|spl)?[iI]terator|stream|(keysT|t)o(Byte|Char)?Array"
              + "|(navigableK|k)eySet|values|entrySet|sum|(int|long|double)Value");

  /** Iterators remove through the last four. */
  private static final Set<String> ALSO_WRITE =
      Set.of("sort", "removeNode", "replaceNode", "deleteEntry", "unlink");

  private static final PerClass<Integer> KINDS =
      new PerClass<>() {
        @Override
        protected Integer workOut(Class<?> type) {
          int own =
              kindOf(type.isArray() ? "java/util/Arrays$ArrayList" : Type.getInternalName(type));
          return type.getSuperclass() == null ? own : own | get(type.getSuperclass());
        }
      };

  private JdkWeaver() {}

  /** A bit for each of the containers that the class is. An array may be behind a list. */
  static int kindsOf(Class<?> type) {
    return KINDS.get(type);
  }

  private static int kindOf(String type) {
    int position =
        type.startsWith("java/") ? CONTAINERS.indexOf(type.substring("java/".length())) : -1;
    return position < 0 ? 0 : 1 << position;
  }

  /** The internal names of the containers' classes. */
  static Stream<String> containers() {
    return Stream.of(
            CONTAINERS.stream().map("java/"::concat),
            BUFFERS.stream(),
            VALUES.stream(),
            Stream.of(TEXT),
            OTHER_VIEWS.stream(),
            WalkWeaver.TYPES.stream(),
            parts()
                .map(Type::getInternalName)
                .filter(
                    part ->
                        HAS_ENTRIES.matcher(part).matches()
                            || IS_A_VIEW.matcher(part).matches()
                            || IS_A_LIVE_ITERATOR.matcher(part).matches()))
        .flatMap(names -> names);
  }

  private static Stream<Class<?>> parts() {
    return CONTAINERS.stream()
        .map(name -> Class.forName(Object.class.getModule(), "java." + name.replace('/', '.')))
        .filter(container -> container.getNestHost() == container)
        .flatMap(container -> Arrays.stream(container.getNestMembers()).skip(1));
  }

  static byte[] weave(byte[] file) {
    ClassNode type = Code.parse(file, ClassReader.EXPAND_FRAMES);
    Set<String> changed = new HashSet<>();
    for (MethodNode method : type.methods) {
      int size = method.instructions.size();
      if (HAS_ENTRIES.matcher(type.name).matches()) {
        weaveEntries(method);
      }
      if (WalkWeaver.TYPES.contains(type.name)) {
        WalkWeaver.weave(method);
      }
      if (TOOLS.containsKey(type.name)) {
        TOOLS.get(type.name).accept(method);
      } else if ((method.access & (ACC_STATIC | ACC_ABSTRACT | ACC_NATIVE | ACC_BRIDGE)) == 0) {
        if (BUFFERS.contains(type.name)) {
          weaveBuffer(method);
        } else if (OTHER_VIEWS.contains(type.name)) {
          weaveView(method);
        } else if (IS_A_LIVE_ITERATOR.matcher(type.name).matches()) {
          weaveLiveIterator(type, method);
        } else if (VALUES.contains(type.name) || type.name.equals(TEXT)) {
          weaveValue(type.name, method);
        } else if (kindOf(type.name) != 0 || IS_A_VIEW.matcher(type.name).matches()) {
          weaveContainer(type.name, method);
        }
      }
      if (method.instructions.size() > size) {
        changed.add(method.name);
      }
    }
    JdkNeeds.found(type.name, changed);
    return Code.write(type);
  }

  private static void weaveReflection(MethodNode method) {
    if ((method.access & ACC_PUBLIC) == 0) {
      return;
    }
    if (method.name.equals("get")) {
      atReturns(method, () -> Code.of(Code.op(DUP), Code.load(0), Code.hook("reflected")));
    }
    if (method.desc.startsWith("(Ljava/lang/Object;") && method.name.startsWith("get")) {
      atReturns(method, () -> Code.of(Code.load(0), Code.load(1), Code.hook("readReflected")));
    } else if (method.desc.startsWith("(Ljava/lang/Object;") && method.name.startsWith("set")) {
      method.instructions.insert(Code.of(Code.load(0), Code.load(1), Code.hook("writeReflected")));
    }
  }

  private static void hideShadows(MethodNode method) {
    if (method.name.equals("filterFields")) {
      atReturns(method, () -> Code.of(Code.hook("withoutTheShadow")));
    } else if (method.name.equals("filterMethods")) {
      atReturns(method, () -> Code.of(Code.hook("withoutTheBarriers")));
    }
  }

  private static void weaveInvocation(MethodNode method) {
    if (method.name.equals("invoke")) {
      method.instructions.insert(Code.of(Code.load(0), Code.hook("invoking")));
      atReturns(method, () -> Code.of(Code.op(DUP), Code.load(0), Code.hook("reflected")));
    }
  }

  private static void weaveConstruction(MethodNode method) {
    for (AbstractInsnNode code : method.instructions.toArray()) {
      if (code instanceof MethodInsnNode call && call.owner.endsWith("/ConstructorAccessor")) {
        int reads = method.maxLocals;
        method.instructions.insertBefore(
            code, Code.of(Code.load(0), Code.hook("beforeMaking"), new VarInsnNode(LSTORE, reads)));
        method.instructions.insert(
            code,
            Code.of(Code.op(DUP), Code.load(1), new VarInsnNode(LLOAD, reads), Code.hook("made")));
      }
    }
  }

  private static void weaveLookup(MethodNode method) {
    if (method.name.matches("(find(Static)?|unreflect)[GS]etter")) {
      atReturns(method, () -> Code.of(Code.hook("accessor")));
    } else if (method.name.matches("find(Static|Virtual|Special)|bind")) {
      atReturns(
          method, () -> Code.of(Code.load(1), Code.load(2), Code.load(3), Code.hook("found")));
    } else if (method.name.matches("unreflect(Special)?")) {
      atReturns(method, () -> Code.of(Code.load(1), Code.hook("unreflected")));
    }
  }

  private static void weaveLinker(MethodNode method) {
    if (method.name.equals("downcallHandle")) {
      atReturns(method, () -> Code.of(Code.hook("downcall")));
    }
  }

  private static void weaveSerialiser(MethodNode method) {
    if (method.name.equals("writeObject0")) {
      method.instructions.insert(Code.of(Code.load(1), Code.hook("serialise")));
    }
  }

  private static void weaveBuffer(MethodNode method) {
    if (ASKED_OF_ITEMS.contains(method.name)) {
      atReturns(method, () -> Code.of(Code.load(0), Code.hook("readWrapperInJdk")));
      weaveComparison(method, "readWrapperInJdk");
    }
  }

  private static void weaveView(MethodNode method) {
    if (WALKS.contains(method.name) || ArrayCasts.SHOW_THE_CONTENTS.contains(method.name)) {
      method.instructions.insert(Code.of(Code.load(0), Code.hook("readWrapperInJdk")));
    } else if (READS.matcher(method.name).matches()) {
      atReturns(method, () -> Code.of(Code.load(0), Code.hook("readWrapperInJdk")));
    }
  }

  private static void weaveLiveIterator(ClassNode type, MethodNode method) {
    if (method.name.equals("next") || method.name.equals("nextElement")) {
      String map = type.name.substring(0, type.name.indexOf('$'));
      String link = map.endsWith("HashMap") ? "map" : "this$0";
      String owner = type.superName.equals(Code.OBJECT) ? type.name : type.superName;
      atReturns(
          method,
          () ->
              Code.of(
                  Code.load(0),
                  new FieldInsnNode(GETFIELD, owner, link, "L" + map + ";"),
                  Code.number(kindOf(map)),
                  Code.hook("readKindInJdk")));
    }
  }

  private static void weaveValue(String type, MethodNode method) {
    boolean answers =
        (method.access & ACC_PUBLIC) != 0
            && !method.desc.endsWith("V")
            && !Effects.STORES.matcher(method.name).matches();
    if (type.equals(TEXT) ? method.name.equals("length") : answers) {
      atReturns(method, () -> Code.of(Code.load(0), Code.hook("readInJdk")));
    }
  }

  private static void weaveComparison(MethodNode method, String hook) {
    if (method.desc.startsWith("(L")) {
      atReturns(method, () -> Code.of(Code.load(1), Code.hook(hook)));
    }
  }

  private static void weaveContainer(String type, MethodNode method) {

    // A map that is bounded asks for its own size in each put.
    if (type.endsWith("/HashMap") && method.name.equals("size")) {
      return;
    }
    if (type.equals("java/util/ArrayList") && method.name.equals("get")) {
      atReturns(
          method,
          () ->
              Code.of(
                  Code.op(DUP), Code.load(0), Code.number(kindOf(type)), Code.hook("getInJdk")));
      return;
    }
    weaveForShown(type, method);
    if (IS_SORTED.matcher(type).matches()
        && (method.access & ACC_PUBLIC) != 0
        && Effects.STORES.matcher(method.name).matches()) {
      readOnAThrow(type, method);
    }
    if (type.endsWith("HashMap") && ADDS_A_KEY.contains(method.name)) {
      method.instructions.insert(
          Code.of(
              Code.load(0),
              Code.load(method.desc.indexOf('L')),
              Code.number(kindOf(type)),
              Code.hook("addKeyInJdk")));
    }
    if (type.endsWith("/ConcurrentHashMap") && method.name.equals("get")) {
      weaveUnlockedGet(type, method);
    } else if (BY_KEY.contains(method.name) && HAS_KEYS.matcher(type).matches()) {
      atReturns(
          method,
          () ->
              Code.of(
                  Code.load(0),
                  Code.load(1),
                  Code.number(kindOf(type)),
                  Code.hook("readKeyInJdk")));
    } else if (WALKS.contains(method.name)) {
      method.instructions.insert(readContents(type));
    } else if (ASKED_OF_ITEMS.contains(method.name)) {
      atReturns(method, () -> readContents(type));
      weaveComparison(method, "readInJdk");
    } else if (READS.matcher(method.name).matches()) {
      atReturns(method, () -> readContents(type));
    }
  }

  /** The key may go, and then its stamp, between the look at the map and that at the stamps. */
  private static void weaveUnlockedGet(String type, MethodNode method) {
    int round = method.maxLocals;
    for (AbstractInsnNode code : method.instructions) {
      if (code instanceof FrameNode frame) {
        frame.local = Code.withObjectsAt(frame.local, round, 1);
      }
    }
    atReturns(
        method,
        () ->
            Code.of(
                Code.load(0),
                Code.load(1),
                Code.number(kindOf(type)),
                Code.load(round),
                Code.hook("leaveGet")));
    method.instructions.insert(
        Code.of(Code.load(0), Code.number(kindOf(type)), Code.hook("enterGet"), Code.store(round)));
  }

  private static void readOnAThrow(String type, MethodNode method) {
    LabelNode start = new LabelNode();
    LabelNode thrown = new LabelNode();
    Object[] stack = {"java/lang/Throwable"};
    method.instructions.insert(start);
    method.instructions.add(
        Code.of(thrown, new FrameNode(Opcodes.F_NEW, 1, new Object[] {type}, 1, stack)));
    method.instructions.add(readContents(type));
    method.instructions.add(Code.op(Opcodes.ATHROW));
    method.tryCatchBlocks.add(new TryCatchBlockNode(start, thrown, thrown, null));
  }

  private static void weaveForShown(String type, MethodNode method) {
    if (method.name.equals("get") && method.desc.endsWith(")Ljava/lang/Object;")) {
      atReturns(
          method,
          () ->
              Code.of(
                  Code.op(DUP), Code.load(0), Code.number(kindOf(type)), Code.hook("takeInJdk")));
    }
    boolean stores =
        (method.access & ACC_PUBLIC) != 0
            && Effects.STORES.matcher(method.name).matches()
            && !WALKS.contains(method.name);
    // A set or a view leaves the work to its map.
    if ((!stores && !ALSO_WRITE.contains(method.name))
        || type.endsWith("/HashSet")
        || type.contains("Map$")) {
      return;
    }
    boolean keyed =
        HAS_KEYS.matcher(type).matches() && method.desc.matches("\\(I?Ljava/lang/Object;.*");
    Supplier<InsnList> write =
        () ->
            keyed
                ? Code.of(
                    Code.load(0),
                    Code.load(method.desc.indexOf('L')),
                    Code.number(kindOf(type)),
                    Code.hook("writeKeyInJdk"))
                : onContents(type, Code.number(kindOf(type)), Code.hook("writeInJdk"));
    method.instructions.insert(write.get());
    // A function or another collection may raise the zone meanwhile.
    if (method.desc.matches(".*Ljava/util/.*\\).*")) {
      atReturns(method, write);
    }
  }

  private static void weaveEntries(MethodNode method) {
    for (AbstractInsnNode code : method.instructions.toArray()) {
      if (code instanceof FieldInsnNode field
          && field.getOpcode() == GETFIELD
          && field.name.equals("value")
          && field.desc.startsWith("L")) {
        method.instructions.insertBefore(code, Code.op(DUP));
        method.instructions.insert(
            code,
            Code.of(Code.op(SWAP), Code.number(Backing.ENTRY_VALUE), Code.hook("readEntryInJdk")));
      }
    }
  }

  /** A set or a view reads its map, which is of another kind. */
  private static InsnList readContents(String type) {
    int kind = type.endsWith("/HashSet") ? 0 : kindOf(type);
    String hook = type.equals("java/util/ArrayList") ? "readMarkedInJdk" : "readKindInJdk";
    return kind == 0
        ? onContents(type, Code.hook("readInJdk"))
        : onContents(type, Code.number(kind), Code.hook(hook));
  }

  private static InsnList onContents(String type, AbstractInsnNode... barrier) {
    InsnList code = Code.of(Code.load(0));
    if (type.endsWith("/HashSet")) {
      code.add(new FieldInsnNode(GETFIELD, type, "map", "Ljava/util/HashMap;"));
    } else if (type.endsWith("$ArrayList")) {
      code.add(new FieldInsnNode(GETFIELD, type, "a", "[Ljava/lang/Object;"));
    } else if (IS_A_VIEW.matcher(type).matches()) {
      String outer = "L" + type.substring(0, type.indexOf('$')) + ";";
      code.add(new FieldInsnNode(GETFIELD, type, type.endsWith("View") ? "map" : "this$0", outer));
    }
    code.add(Code.of(barrier));
    return code;
  }

  static void atReturns(MethodNode method, Supplier<InsnList> barrier) {
    for (AbstractInsnNode code : method.instructions.toArray()) {
      if (Code.isReturn(code)) {
        method.instructions.insertBefore(code, barrier.get());
      }
    }
  }
}

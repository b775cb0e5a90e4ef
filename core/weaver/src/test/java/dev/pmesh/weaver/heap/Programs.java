package dev.pmesh.weaver.heap;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.EvictingQueue;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.ListValue;
import com.google.protobuf.StringValue;
import com.google.protobuf.Value;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.SequenceInputStream;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.Enumeration;
import java.util.Formatter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Hashtable;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Properties;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.Vector;
import java.util.WeakHashMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.springframework.util.LinkedCaseInsensitiveMap;
import org.springframework.util.LinkedMultiValueMap;
import org.springframework.util.MultiValueMapAdapter;

/** Ordinary ways for one request to leave a value in memory, and for another to find it. */
@SuppressWarnings({"CheckReturnValue", "ReturnValueIgnored", "JdkObsolete", "ModifiedButNotUsed"})
final class Programs {
  /** As long as the public value, "weather". */
  static final String VALUE = "a faith";

  private static final ObjectMapper JSON = new ObjectMapper();

  interface Write<T> {
    /** The source raises the request when it is asked. */
    void to(T place, Supplier<String> source) throws Exception;
  }

  interface Read<T> {
    String from(T place) throws Exception;
  }

  record Program<T>(String name, Callable<T> make, Write<T> write, Read<T> read) {}

  /** An object, and a view, wrapper or part of it. */
  record Both<A, B>(A whole, B view) {
    static <A, B> Both<A, B> of(A whole, Function<A, B> view) {
      return new Both<>(whole, view.apply(whole));
    }
  }

  static class Note {
    public String text = "";
    public List<String> tags = new ArrayList<>();
    public Map<String, List<String>> groups = new HashMap<>();
    public ObjectNode extra = JSON.createObjectNode();
    public byte[] bytes = new byte[7];
  }

  static final class SignedNote extends Note {
    void sign(String name) {
      text = name;
    }
  }

  /** It loads its text when it is first asked, as an entity's proxy does. */
  static final class Lazy {
    private final Supplier<String> source;

    Lazy(Supplier<String> source) {
      this.source = source;
    }

    public String getText() {
      return source.get();
    }

    @Override
    public String toString() {
      return source.get();
    }
  }

  @SuppressWarnings("serial")
  static final class History extends ArrayList<String> {
    void note(String text) {
      super.add(text);
    }
  }

  @SuppressWarnings("serial")
  static final class Recent extends LinkedHashMap<String, String> {
    @Override
    protected boolean removeEldestEntry(Map.Entry<String, String> eldest) {
      return size() > 4;
    }
  }

  private final List<Program<?>> all = new ArrayList<>();

  private Programs() {}

  static List<Program<?>> all() {
    Programs programs = new Programs();
    programs.fieldsAndArrays();
    programs.collections();
    programs.views();
    programs.localWalks();
    programs.texts();
    programs.frameworks();
    programs.json();
    programs.lazyValues();
    return programs.all;
  }

  private <T> void add(String name, Callable<T> make, Write<T> write, Read<T> read) {
    all.add(new Program<>(name, make, write, read));
  }

  private static String join(Iterable<?> items) {
    String all = "";
    for (Object item : items) {
      all += item;
    }
    return all;
  }

  private static List<String> tea() {
    List<String> list = new ArrayList<>();
    list.add("tea");
    return list;
  }

  private static Iterable<String> lazily(Supplier<String> source) {
    return Iterables.transform(List.of(1), one -> source.get());
  }

  private static InputStream download(Supplier<byte[]> body) {
    return new SequenceInputStream(
        new Enumeration<InputStream>() {
          private int given;

          @Override
          public boolean hasMoreElements() {
            return given < 2;
          }

          @Override
          public InputStream nextElement() {
            return new ByteArrayInputStream(given++ == 0 ? new byte[0] : body.get());
          }
        });
  }

  private void fieldsAndArrays() {
    add("field", Note::new, (n, s) -> n.text = s.get(), n -> n.text);
    add("inherited field", SignedNote::new, (n, s) -> n.sign(s.get()), n -> ((Note) n).text);
    add(
        "field by reflection",
        Note::new,
        (n, s) -> Note.class.getField("text").set(n, s.get()),
        n -> n.text);
    add(
        "field read by reflection",
        Note::new,
        (n, s) -> n.text = s.get(),
        n -> (String) Note.class.getField("text").get(n));
    add("array", () -> new String[1], (a, s) -> a[0] = s.get(), a -> a[0]);
    add("rows", () -> new String[2][2], (a, s) -> a[1][1] = s.get(), Arrays::deepToString);
    add(
        "array in a loop",
        () -> new char[7],
        (a, s) -> {
          for (int i = 0; i < a.length; i++) {
            a[i] = s.get().charAt(i);
          }
        },
        String::new);
    add(
        "array copy",
        Note::new,
        (n, s) -> System.arraycopy(s.get().getBytes(UTF_8), 0, n.bytes, 0, 7),
        n -> new String(n.bytes, UTF_8));
    add("setAll", () -> new String[2], (a, s) -> Arrays.setAll(a, i -> s.get()), a -> a[1]);
    add("toArray", () -> new String[1], (a, s) -> List.of(s.get()).toArray(a), a -> a[0]);
    add(
        "captured array",
        () -> {
          String[] cell = {""};
          return new Both<Consumer<String>, Supplier<String>>(
              text -> cell[0] = text, () -> cell[0]);
        },
        (b, s) -> b.whole().accept(s.get()),
        b -> b.view().get());
    add(
        "method references",
        () -> {
          Deque<String> texts = new ArrayDeque<>();
          return new Both<Consumer<String>, Supplier<String>>(texts::push, texts::peek);
        },
        (b, s) -> b.whole().accept(s.get()),
        b -> b.view().get());
    add(
        "atomic",
        () -> new AtomicReference<>(""),
        (a, s) -> a.updateAndGet(old -> s.get()),
        AtomicReference::get);
    add(
        "atomic array",
        () -> new AtomicReferenceArray<String>(1),
        (a, s) -> a.lazySet(0, s.get()),
        a -> a.get(0));
  }

  private void collections() {
    // A constructor's reference gives its object no mark, so these are lambdas.
    List<Callable<Collection<String>>> kinds =
        List.of(
            () -> new ArrayList<>(),
            () -> new LinkedList<>(),
            () -> new ArrayDeque<>(),
            () -> new PriorityQueue<>(),
            () -> new HashSet<>(),
            () -> new LinkedHashSet<>(),
            () -> new TreeSet<>(),
            () -> new Vector<>(),
            () -> new CopyOnWriteArrayList<>(),
            () -> new CopyOnWriteArraySet<>(),
            () -> new ConcurrentSkipListSet<>(),
            () -> ConcurrentHashMap.newKeySet(),
            () -> new History(),
            () -> Collections.synchronizedList(new ArrayList<>()),
            () -> Collections.synchronizedList(new LinkedList<>()),
            () -> Collections.newSetFromMap(new IdentityHashMap<>()),
            () -> Collections.asLifoQueue(new ArrayDeque<>()),
            () -> HashMultiset.create(),
            () -> EvictingQueue.create(3),
            () -> Lists.newArrayList(),
            () -> Sets.newHashSet(),
            () -> Stream.of("tea").collect(Collectors.toList()));
    for (int i = 0; i < kinds.size(); i++) {
      add("collection " + i, kinds.get(i), (c, s) -> c.add(s.get()), Programs::join);
      add(
          "collection in JSON " + i,
          kinds.get(i),
          (c, s) -> c.addAll(List.of(s.get())),
          c -> JSON.writeValueAsString(Map.of("all", c)));
    }
    List<Callable<Map<String, String>>> maps =
        List.of(
            () -> new HashMap<>(),
            () -> new LinkedHashMap<>(),
            () -> new LinkedHashMap<>(4, 1, true),
            () -> new TreeMap<>(),
            () -> new Hashtable<>(),
            () -> new WeakHashMap<>(),
            () -> new ConcurrentHashMap<>(),
            () -> new ConcurrentSkipListMap<>(),
            () -> new Recent(),
            () -> Collections.synchronizedMap(new HashMap<>()),
            () -> HashBiMap.create(),
            () -> Maps.newHashMap(),
            () -> new LinkedCaseInsensitiveMap<>());
    for (int i = 0; i < maps.size(); i++) {
      add("map " + i, maps.get(i), (m, s) -> m.put("ann", s.get()), m -> m.get("ann"));
      add(
          "computed map " + i,
          maps.get(i),
          (m, s) -> m.compute("ann", (key, old) -> s.get()),
          m -> join(m.values()));
      add(
          "map in JSON " + i,
          maps.get(i),
          (m, s) -> m.merge("ann", s.get(), (old, latest) -> latest),
          m -> JSON.writeValueAsString(List.of(m)));
    }
    add("subclass", History::new, (h, s) -> h.note(s.get()), h -> h.get(h.size() - 1));
    add("replaceAll", Programs::tea, (l, s) -> l.replaceAll(old -> s.get()), l -> l.get(0));
    add(
        "groups",
        Note::new,
        (n, s) -> n.groups.computeIfAbsent("ann", key -> new ArrayList<>()).add(s.get()),
        n -> n.groups.toString());
    add(
        "grouped",
        () -> Stream.of("tea").collect(Collectors.groupingBy(String::length)),
        (m, s) -> m.get(3).add(s.get()),
        m -> join(m.get(3)));
    add(
        "properties",
        Properties::new,
        (p, s) -> p.setProperty("ann", s.get()),
        p -> p.getProperty("ann"));
  }

  private void views() {
    add(
        "sublist",
        () -> Both.of(tea(), l -> l.subList(0, 1)),
        (b, s) -> b.view().set(0, s.get()),
        b -> b.whole().get(0));
    add(
        "unmodifiable",
        () -> Both.of(tea(), l -> Collections.unmodifiableList(l)),
        (b, s) -> b.whole().set(0, s.get()),
        b -> b.view().get(0));
    add(
        "asList",
        () -> Both.of(new String[1], a -> Arrays.asList(a)),
        (b, s) -> b.view().set(0, s.get()),
        b -> b.whole()[0]);
    add(
        "list iterator",
        Programs::tea,
        (l, s) -> {
          ListIterator<String> at = l.listIterator();
          at.next();
          at.set(s.get());
        },
        l -> l.get(0));
    add(
        "entries",
        () -> new HashMap<>(Map.of("ann", "")),
        (m, s) -> {
          for (var entry : m.entrySet()) {
            entry.setValue(s.get());
          }
        },
        m -> m.get("ann"));
    add(
        "tree's entries",
        () -> new TreeMap<>(Map.of("ann", "")),
        (m, s) -> {
          for (var entry : m.entrySet()) {
            entry.setValue(s.get());
          }
        },
        m -> m.firstEntry().getValue());
    add(
        "head map",
        () -> Both.of(new TreeMap<String, String>(), m -> m.headMap("z")),
        (b, s) -> b.view().put("ann", s.get()),
        b -> b.whole().get("ann"));
    add(
        "descending",
        () -> Both.of(new TreeSet<String>(), t -> t.descendingSet()),
        (b, s) -> b.whole().add(s.get()),
        b -> join(b.view()));
    add(
        "transformed",
        () -> Both.of(tea(), l -> Lists.transform(l, String::trim)),
        (b, s) -> b.whole().set(0, s.get()),
        b -> b.view().get(0));
    add(
        "union",
        () -> Both.of(new HashSet<String>(), h -> Sets.union(Set.of("tea"), h)),
        (b, s) -> b.whole().add(s.get()),
        b -> join(b.view()));
    add(
        "inverse",
        () -> Both.of(HashBiMap.<String, String>create(), m -> m.inverse()),
        (b, s) -> b.view().forcePut(s.get(), "ann"),
        b -> b.whole().get("ann"));
    add(
        "buffer",
        () -> Both.of(ByteBuffer.allocate(7), ByteBuffer::duplicate),
        (b, s) -> b.view().clear().put(s.get().getBytes(UTF_8)),
        b -> new String(b.whole().array(), UTF_8));
    add(
        "direct buffer",
        () -> Both.of(ByteBuffer.allocateDirect(14), ByteBuffer::asCharBuffer),
        (b, s) -> b.view().clear().put(s.get()),
        b -> b.whole().asCharBuffer().toString());
  }

  /** Each has a collection that never leaves its method, or only through a view. */
  private void localWalks() {
    add(
        "local list",
        Note::new,
        (n, s) -> {
          List<String> own = new ArrayList<>();
          own.add(s.get());
          for (String each : own) {
            n.tags.add(each);
          }
        },
        n -> {
          List<String> own = new ArrayList<>(n.tags);
          return own.stream().collect(Collectors.joining());
        });
    add(
        "local map",
        Note::new,
        (n, s) -> {
          Map<String, String> own = new HashMap<>();
          own.put(s.get(), "");
          own.keySet().forEach(n.tags::add);
        },
        n -> {
          Set<String> own = new TreeSet<>();
          own.addAll(n.tags);
          return own.iterator().next();
        });
    add(
        "stream into a shared list",
        Programs::tea,
        (l, s) -> {
          List<Integer> own = new ArrayList<>();
          own.add(1);
          own.stream().map(one -> s.get()).collect(Collectors.toCollection(() -> l));
        },
        Programs::join);
    add(
        "stream into a shared array",
        () -> new String[1],
        (a, s) -> {
          List<String> own = new ArrayList<>();
          own.add(s.get());
          own.stream().toArray(size -> a);
        },
        a -> a[0]);
    add(
        "iterator into a shared list",
        Programs::tea,
        (l, s) -> {
          List<String> own = new ArrayList<>();
          own.add(s.get());
          own.iterator().forEachRemaining(l::add);
        },
        Programs::join);
    add(
        "flatMap",
        Programs::tea,
        (l, s) -> l.add(s.get()),
        l -> {
          List<List<String>> own = new ArrayList<>();
          own.add(l);
          return own.stream().flatMap(List::stream).collect(Collectors.joining());
        });
    add(
        "local list of shared lists",
        Programs::tea,
        (l, s) -> l.add(s.get()),
        l -> {
          List<List<String>> own = new ArrayList<>();
          own.add(l);
          return own.toString();
        });
    add(
        "local list of shared builders",
        StringBuilder::new,
        (t, s) -> t.append(s.get()),
        t -> {
          List<StringBuilder> own = new ArrayList<>();
          own.add(t);
          return own.stream().collect(Collectors.joining());
        });
    add(
        "published values",
        () -> new AtomicReference<Collection<String>>(),
        (a, s) -> {
          Map<String, String> own = new HashMap<>();
          a.set(own.values());
          own.put("ann", s.get());
        },
        a -> join(a.get()));
    add(
        "published entries",
        () -> new AtomicReference<List<Map.Entry<String, String>>>(),
        (a, s) -> {
          Map<String, String> own = new HashMap<>();
          own.put("ann", "");
          a.set(own.entrySet().stream().toList());
          for (var entry : own.entrySet()) {
            entry.setValue(s.get());
          }
        },
        a -> a.get().get(0).getValue());
    add(
        "parallel stream",
        () -> Collections.synchronizedList(tea()),
        (l, s) -> {
          List<Integer> own = new ArrayList<>(List.of(1, 2, 3, 4));
          own.stream().parallel().map(one -> s.get()).forEach(l::add);
        },
        Programs::join);
    add(
        "future",
        Note::new,
        (n, s) -> CompletableFuture.supplyAsync(s).thenAcceptAsync(n.tags::add).join(),
        n -> CompletableFuture.supplyAsync(() -> join(n.tags)).join());
  }

  private void texts() {
    add(
        "builder",
        StringBuilder::new,
        (t, s) -> t.append('[').append(s.get()).append(']'),
        t -> t.substring(1));
    add("locked builder", StringBuffer::new, (t, s) -> t.insert(0, s.get()), t -> "" + t);
    add("joiner", () -> new StringJoiner(","), (j, s) -> j.add(s.get()), StringJoiner::toString);
    add(
        "printer",
        () -> Both.of(new StringWriter(), PrintWriter::new),
        (b, s) -> b.view().println(s.get()),
        b -> b.whole().toString());
    add(
        "data stream",
        () -> Both.of(new ByteArrayOutputStream(), DataOutputStream::new),
        (b, s) -> b.view().writeUTF(s.get()),
        b -> b.whole().toString(UTF_8));
    add(
        "formatter",
        () -> Both.of(new StringBuilder(), t -> new Formatter(t)),
        (b, s) -> b.view().format("%s", s.get()),
        b -> b.whole().toString());
  }

  private void frameworks() {
    add(
        "multimap",
        () -> ArrayListMultimap.<String, String>create(),
        (m, s) -> m.get("ann").add(s.get()),
        m -> join(m.values()));
    add(
        "table",
        () -> HashBasedTable.<String, String, String>create(),
        (t, s) -> t.row("ann").put("faith", s.get()),
        t -> t.get("ann", "faith"));
    add(
        "multi-value map",
        () -> new LinkedMultiValueMap<String, String>(),
        (m, s) -> m.add("ann", s.get()),
        m -> join(m.get("ann")));
    add(
        "wrapped map",
        () -> Both.of(new HashMap<String, List<String>>(), m -> new MultiValueMapAdapter<>(m)),
        (b, s) -> b.view().set("ann", s.get()),
        b -> b.whole().get("ann").get(0));
    add(
        "list's builder",
        () -> ImmutableList.<String>builder(),
        (b, s) -> b.add(s.get()),
        b -> join(b.build()));
    add(
        "message's builder",
        () -> Value.newBuilder(),
        (b, s) -> b.setStringValue(s.get()),
        b -> b.build().getStringValue());
    add(
        "nested builder",
        () -> Both.of(ListValue.newBuilder(), l -> l.addValuesBuilder()),
        (b, s) -> b.view().setStringValue(s.get()),
        b -> b.whole().build().getValues(0).getStringValue());
    add(
        "encoded bytes",
        () -> StringValue.of("1234567").toByteArray(),
        (a, s) -> StringValue.of(s.get()).writeTo(CodedOutputStream.newInstance(a)),
        a -> StringValue.parseFrom(a).getValue());
    add(
        "byte string",
        () -> ByteString.newOutput(),
        (o, s) -> o.write(s.get().getBytes(UTF_8)),
        o -> o.toByteString().toStringUtf8());
    add(
        "framework fills a list",
        Programs::tea,
        (l, s) -> Iterables.addAll(l, lazily(s)),
        Programs::join);
  }

  private static JsonGenerator generator(Writer out) {
    try {
      return JSON.createGenerator(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void json() {
    add(
        "tree",
        () -> JSON.createObjectNode(),
        (o, s) -> o.put("ann", s.get()),
        JSON::writeValueAsString);
    add(
        "tree's part",
        () -> Both.of(JSON.createObjectNode(), o -> o.putArray("all")),
        (b, s) -> b.view().add(s.get()),
        b -> b.whole().toString());
    add(
        "tree in a bean",
        Note::new,
        (n, s) -> n.extra.put("ann", s.get()),
        JSON::writeValueAsString);
    add(
        "tree in a list",
        () -> List.of(JSON.createArrayNode()),
        (l, s) -> l.get(0).add(s.get()),
        JSON::writeValueAsString);
    add("bean", Note::new, (n, s) -> n.tags.add(s.get()), JSON::writeValueAsString);
    add(
        "updated bean",
        Note::new,
        (n, s) -> JSON.readerForUpdating(n).readValue("{\"text\": \"" + s.get() + "\"}"),
        n -> n.text);
    add(
        "updated map",
        () -> new HashMap<String, String>(),
        (m, s) -> JSON.updateValue(m, Map.of("ann", s.get())),
        m -> m.get("ann"));
    add(
        "updated list",
        Programs::tea,
        (l, s) -> JSON.readerForUpdating(l).readValue("[\"" + s.get() + "\"]"),
        Programs::join);
    add(
        "JSON in bytes",
        ByteArrayOutputStream::new,
        (o, s) -> JSON.writeValue(o, new Lazy(s)),
        o -> o.toString(UTF_8));
    add(
        "generator",
        () -> Both.of(new StringWriter(), Programs::generator),
        (b, s) -> {
          b.view().writeString(s.get());
          b.view().flush();
        },
        b -> b.whole().toString());
  }

  /** The call that stores is also the one that loads, so the request rises inside it. */
  private void lazyValues() {
    add(
        "lazy append",
        StringBuilder::new,
        (t, s) -> t.append(new Lazy(s)),
        StringBuilder::toString);
    add(
        "lazy chain",
        StringBuffer::new,
        (t, s) -> t.append("ann: ").append(new Lazy(s)),
        StringBuffer::toString);
    add(
        "lazy print",
        () -> Both.of(new StringWriter(), PrintWriter::new),
        (b, s) -> b.view().println(new Lazy(s)),
        b -> b.whole().toString());
    add(
        "lazy printf",
        () -> Both.of(new ByteArrayOutputStream(), o -> new PrintStream(o, true, UTF_8)),
        (b, s) -> b.view().printf("%s", new Lazy(s)),
        b -> b.whole().toString(UTF_8));
    add(
        "lazy format",
        () -> Both.of(new StringBuilder(), t -> new Formatter(t)),
        (b, s) -> b.view().format("%s", new Lazy(s)),
        b -> b.whole().toString());
    add(
        "lazy generator",
        () -> Both.of(new StringWriter(), Programs::generator),
        (b, s) -> b.view().writeObject(new Lazy(s)),
        b -> b.whole().toString());
    add(
        "lazy builder",
        () -> ImmutableList.<String>builder(),
        (b, s) -> b.addAll(lazily(s)),
        b -> join(b.build()));
    add(
        "lazy iterator",
        () -> ImmutableSet.<String>builder(),
        (b, s) -> b.addAll(lazily(s).iterator()),
        b -> join(b.build()));
    add(
        "lazy multimap",
        () -> ArrayListMultimap.<String, String>create(),
        (m, s) -> m.putAll("ann", lazily(s)),
        m -> join(m.values()));
    add(
        "lazy addAll",
        Programs::tea,
        (l, s) -> l.addAll(Lists.transform(List.of(1), one -> s.get())),
        Programs::join);
    add(
        "lazy putAll",
        () -> new HashMap<String, String>(),
        (m, s) -> m.putAll(Maps.asMap(Set.of("ann"), key -> s.get())),
        m -> m.get("ann"));
    add(
        "lazy load",
        Properties::new,
        (p, s) -> p.load(download(() -> ("ann=" + s.get()).getBytes(UTF_8))),
        p -> p.getProperty("ann"));
    add(
        "lazy merge",
        () -> StringValue.newBuilder(),
        (b, s) -> b.mergeFrom(download(() -> StringValue.of(s.get()).toByteArray())),
        b -> b.getValue());
    add(
        "lazy collect",
        () -> new HashMap<Integer, List<String>>(Map.of(7, new ArrayList<>())),
        (m, s) ->
            Stream.of(1)
                .map(one -> s.get())
                .collect(Collectors.groupingBy(String::length, () -> m, Collectors.toList())),
        m -> join(m.get(7)));
    add(
        "lazy collect in three parts",
        StringBuilder::new,
        (t, s) ->
            Stream.of(1)
                .map(one -> s.get())
                .collect(() -> t, StringBuilder::append, StringBuilder::append),
        StringBuilder::toString);
    add(
        "lazy append by reference",
        StringBuilder::new,
        (t, s) -> List.of(new Lazy(s)).forEach(t::append),
        StringBuilder::toString);
    add(
        "lazy transfer",
        ByteArrayOutputStream::new,
        (o, s) -> download(() -> s.get().getBytes(UTF_8)).transferTo(o),
        o -> o.toString(UTF_8));
  }
}

package dev.pmesh.weaver.heap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ForwardingMapEntry;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.protobuf.CodedOutputStream;
import dev.pmesh.enforcer.Sealed;
import java.io.Serializable;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.springframework.beans.BeanWrapperImpl;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.util.SerializationUtils;

/** Places that are reached by code with no barriers of its own. */
@SuppressWarnings({"CheckReturnValue", "ReturnValueIgnored"})
class ThroughFrameworksTest extends PlacesFixture {
  private static final ObjectMapper JSON = new ObjectMapper();

  static String first = "";
  static String second = "";

  public static final class Card {
    String note = "";
    private final List<String> notes = new ArrayList<>(List.of(""));
    private final Map<String, List<String>> topics =
        new HashMap<>(Map.of("faith", new ArrayList<>(List.of(""))));

    private final String[] lines = {""};

    public String[] getLines() {
      return lines;
    }

    public List<String> getNotes() {
      return notes;
    }

    public Map<String, List<String>> getTopics() {
      return topics;
    }
  }

  @Test
  void anArrayInACollectionOrAnotherArray() throws Exception {
    assertCarries(
        () -> List.<String[]>of(new String[1]),
        (all, faith) -> all.get(0)[0] = faith,
        JSON::writeValueAsString);
    assertCarries(
        () -> Map.of("ann", ImmutableList.of(new int[1])),
        (all, faith) -> all.get("ann").get(0)[0] = faith.length(),
        JSON::writeValueAsString);
    Write<byte[][]> write = (rows, faith) -> rows[0][0] = (byte) faith.length();
    for (Read<byte[][]> read :
        List.<Read<byte[][]>>of(JSON::writeValueAsString, Arrays::deepToString, Bytes::concat)) {
      assertCarries(() -> new byte[1][1], write, read);
    }
  }

  @Test
  void aBufferInAListThatIsHashedComparedOrPrinted() throws Exception {
    List<ByteBuffer> blank = List.of(ByteBuffer.allocate(4));
    Write<List<ByteBuffer>> write = (all, faith) -> all.get(0).putInt(0, faith.length());
    for (Read<List<ByteBuffer>> read :
        List.<Read<List<ByteBuffer>>>of(
            all -> all.hashCode(), all -> all.equals(blank), all -> blank.equals(all))) {
      assertCarries(() -> List.of(ByteBuffer.allocate(4)), write, read);
      assertCarries(() -> List.of(ByteBuffer.allocateDirect(4).slice()), write, read);
    }
    assertCarries(
        () -> List.of(ByteBuffer.allocate(64).asCharBuffer()),
        (all, faith) -> all.get(0).put(0, faith.toCharArray()),
        all -> all.toString());
  }

  @Test
  void aContainerInAListThatIsHashedOrCompared() throws Exception {
    assertCarries(
        () -> List.of(new ArrayList<String>()),
        (all, faith) -> all.get(0).add(faith),
        all -> all.hashCode());
    assertCarries(
        () -> List.of(new BitSet()),
        (all, faith) -> all.get(0).set(faith.length()),
        all -> List.of(new BitSet()).equals(all));
  }

  @Test
  void aCollectionThatAFrameworkIsGiven() throws Exception {
    assertCarries(
        HashSet<String>::new,
        (all, faith) -> Sets.union(Set.of(faith), Set.of()).copyInto(all),
        Set::size);
    assertCarries(
        () -> new HashSet<>(Set.of("ann")),
        (all, faith) -> Iterators.consumingIterator(all.iterator()).next(),
        Set::size);
    Map<String, Object> kept = new HashMap<>();
    var reader = JSON.readerForUpdating(kept);
    request(() -> reader.readValue("{\"ann\": \"" + readReligion() + "\"}"));
    request(() -> kept.put("bo", Sealed.of(readReligion())));
    assertRaises(() -> assertThat(kept.get("ann")).isEqualTo("a faith"));
    assertDoesNotRaise(() -> assertThat(kept.get("bo")).isNotNull());
  }

  @Test
  void aCollectionThatAFrameworkFindsInAnObject() throws Exception {
    assertCarries(
        Card::new,
        (card, faith) -> new BeanWrapperImpl(card).setPropertyValue("notes[0]", faith),
        card -> card.notes.get(0));
    assertCarries(
        Card::new,
        (card, faith) -> new DirectFieldAccessor(card).setPropertyValue("topics[faith][0]", faith),
        JSON::writeValueAsString);
  }

  @Test
  void anArrayThatAFrameworkIsGiven() throws Exception {
    assertCarries(
        () -> new int[] {1, 2, 3}, (all, faith) -> Ints.rotate(all, faith.length()), Ints::max);
    for (int length : List.of(4, 1 << 20)) {
      assertCarries(
          () -> new byte[length],
          (bytes, faith) -> HashCode.fromInt(faith.length()).writeBytesTo(bytes, 0, 4),
          bytes -> Hashing.crc32().hashBytes(bytes));
    }
  }

  /** It stores the first item, and fails at the second. */
  private static ImmutableList<Object> illTyped(String faith) {
    return ImmutableList.of(faith, 1);
  }

  private static final class Filler {
    Filler(String[] all, String faith) {
      illTyped(faith).toArray((Object[]) all);
    }

    Filler(String faith, String[] all) {
      this((String[]) illTyped(faith).toArray((Object[]) all), "");
    }
  }

  @Test
  void anArrayThatAFrameworkFillsBeforeItThrows() throws Exception {
    for (Write<String[]> fill :
        List.<Write<String[]>>of(
            (all, faith) -> illTyped(faith).toArray((Object[]) all),
            Filler::new,
            (all, faith) -> new Filler(faith, all))) {
      assertCarries(
          () -> new String[2],
          (all, faith) ->
              assertThatThrownBy(() -> fill.to(all, faith)).isInstanceOf(ArrayStoreException.class),
          all -> all[0]);
    }
    String[] all = new String[2];
    String[] onlyRead = {""};
    request(
        () -> {
          try {
            illTyped(readReligion()).toArray((Object[]) all);
          } catch (ArrayStoreException halfWay) {
            ImmutableList.copyOf(onlyRead);
          }
        });
    assertRaises(() -> assertThat(all[0]).isEqualTo("a faith"));
    assertDoesNotRaise(() -> assertThat(onlyRead[0]).isEmpty());
  }

  @Test
  void aMethodReferenceThatIsSerialisable() throws Exception {
    var fill = (Write<String[]> & Serializable) Arrays::fill;
    assertCarries(() -> new String[1], fill, all -> all[0]);
    assertCarries(() -> new String[1], SerializationUtils.clone(fill), all -> all[0]);
    assertCarries(ArrayList::new, (Write<List<String>> & Serializable) List::add, List::size);
    assertCarries(ArrayList::new, (Write<List<String>> & Cloneable) List::add, List::size);
  }

  @Test
  void anArrayThatAFrameworkKeeps() throws Exception {
    assertCarries(
        () -> new int[1], (all, faith) -> Ints.asList(all).set(0, faith.length()), Ints::asList);
    assertCarries(
        () -> new byte[16],
        (bytes, faith) -> CodedOutputStream.newInstance(bytes).writeStringNoTag(faith),
        bytes -> bytes[0]);
  }

  @Test
  void anArrayThatAFrameworkFinds() throws Exception {
    assertCarries(
        Card::new,
        (card, faith) -> new BeanWrapperImpl(card).setPropertyValue("lines[0]", faith),
        JSON::writeValueAsString);
  }

  @Test
  void anEntryWhoseValueAFrameworkSets() throws Exception {
    assertCarries(
        () -> new HashMap<>(Map.of("ann", "")),
        (all, faith) ->
            new ForwardingMapEntry<String, String>() {
              @Override
              protected Map.Entry<String, String> delegate() {
                return all.entrySet().iterator().next();
              }
            }.setValue(faith),
        all -> all.get("ann"));
  }

  private static Object call(MethodHandle handle, Object... arguments) {
    try {
      return handle.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  @Test
  void handlesOfFields() throws Exception {
    MethodHandles.Lookup lookup = MethodHandles.lookup();
    MethodHandle getter = lookup.findGetter(Card.class, "note", String.class);
    MethodHandle setter = lookup.findSetter(Card.class, "note", String.class);
    assertCarries(Card::new, (card, faith) -> call(setter, card, faith), card -> card.note);
    assertCarries(Card::new, (card, faith) -> card.note = faith, card -> call(getter, card));
  }

  @Test
  void handlesOfStaticFields() throws Exception {
    MethodHandles.Lookup lookup = MethodHandles.lookup();
    VarHandle ofFirst = lookup.findStaticVarHandle(getClass(), "first", String.class);
    VarHandle ofSecond = lookup.findStaticVarHandle(getClass(), "second", String.class);
    request(() -> ofFirst.set(readReligion()));
    assertRaises(() -> call(lookup.findStaticGetter(getClass(), "first", String.class)));
    assertDoesNotRaise(() -> assertThat((String) ofSecond.get()).isEmpty());
    request(
        () -> call(lookup.findStaticSetter(getClass(), "second", String.class), readReligion()));
    assertRaises(() -> assertThat((String) ofSecond.get()).isEqualTo("a faith"));
  }

  @Test
  void serialisableLambdas() throws Exception {
    CompletableFuture<String> result = new CompletableFuture<>();
    request(
        () -> {
          String faith = readReligion();
          onForeignThread((Runnable & Serializable) () -> result.complete(faith));
          Serializable check =
              (Runnable & Cloneable & Serializable) () -> assertThat(faith).isNotEmpty();
          assertThat(check).isInstanceOf(Cloneable.class);
          ((Runnable) SerializationUtils.clone(check)).run();
        });
    assertRaises(result::join);
    assertCarries(
        ArrayList<String>::new,
        (all, faith) -> ((Consumer<String> & Serializable) all::add).accept(faith),
        List::size);
  }
}

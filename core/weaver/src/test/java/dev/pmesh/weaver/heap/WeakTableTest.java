package dev.pmesh.weaver.heap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Custody;
import io.grpc.Context;
import io.grpc.Metadata;
import io.netty.buffer.Unpooled;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.lang3.tuple.MutablePair;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodNode;
import org.springframework.util.SerializationUtils;

/** Which writes need no entry in the weak table, each of which the collector would have to copy. */
@SuppressWarnings({"CheckReturnValue", "ReturnValueIgnored", "ByteBufferBackingArray"})
class WeakTableTest extends PlacesFixture {
  private byte[] kept = {};

  @Test
  void aClassThatLoadsAfterTheAgentHasAShadowThatNobodySees() throws Exception {
    // No signature here names the class, or JUnit would load it first.
    Supplier<Map.Entry<String, String>> make = () -> MutablePair.of("York", "");
    Field right = MutablePair.class.getField("right");
    assertCarries(
        make,
        (pair, faith) -> ((MutablePair<String, String>) pair).right = faith,
        Map.Entry::getValue);
    assertCarries(make, right::set, Map.Entry::getValue);
    assertCarries(make, Map.Entry::setValue, pair -> ((MutablePair<String, String>) pair).right);
    assertCarries(make, Map.Entry::setValue, right::get);
    assertCarries(make, Map.Entry::setValue, pair -> SerializationUtils.serialize(List.of(pair)));

    Map.Entry<String, String> pair = make.get();
    request(() -> pair.setValue(readReligion()));
    assertDoesNotRaise(pair::getKey);
    assertThat(Cells.find(pair)).isNull();
    assertThat(MutablePair.class.getDeclaredFields()).noneMatch(Field::isSynthetic);
  }

  private static byte[] blank() {
    return new byte[16];
  }

  private static void putLength(ByteBuffer out, String text) {
    out.putInt(text.length());
  }

  static final class Scribe {
    static byte[] sheet() {
      return new byte[16];
    }

    int checksum(String faith) {
      byte[] bytes = sheet();
      ByteBuffer out = ByteBuffer.wrap(bytes).putInt(faith.length());
      Stream.of(1, 2).forEach(out::putInt);
      System.arraycopy(bytes, 0, out.array(), 12, 4);
      return Arrays.hashCode(bytes);
    }
  }

  @Test
  void whatOnlyItsMakerHasNeedsNoBarrier() throws Exception {
    ClassLoader loader = Scribe.class.getClassLoader();
    byte[] file = Code.fileOf(Type.getInternalName(Scribe.class), loader);
    MethodNode checksum =
        Code.parse(ClassWeaver.weave(file, loader, null), 0).methods.stream()
            .filter(method -> method.name.equals("checksum"))
            .findFirst()
            .orElseThrow();
    assertThat(VariableWeaver.calls(checksum, call -> call.owner.equals(Linkage.HOOKS))).isFalse();
  }

  private static byte[] encode(String text) {
    return ByteBuffer.allocate(4).putInt(text.length()).array();
  }

  @Test
  void whatItsMakerGivesAwayStillDoes() throws Exception {
    Supplier<Headers> make = () -> new RecordHeaders().add("note", blank());
    Read<Headers> read = headers -> headers.lastHeader("note").value()[3];
    assertCarries(make, (headers, faith) -> headers.add("note", encode(faith)), read);
    assertCarries(
        make,
        (headers, faith) -> {
          byte[] bytes = new byte[4];
          System.arraycopy(blank(), 0, bytes, 0, 2);
          System.arraycopy(encode(faith), 2, bytes, 2, 2);
          headers.add("note", bytes);
        },
        read);
    assertCarries(
        make,
        (headers, faith) -> {
          byte[] bytes = new byte[4];
          List.of(faith.length()).forEach(ByteBuffer.wrap(bytes)::putInt);
          headers.add("note", bytes);
        },
        read);
  }

  private void assertCarriesInPlumbing(Read<String> encoder) throws Exception {
    assertCarries(
        () -> Unpooled.compositeBuffer().addComponent(Unpooled.wrappedBuffer(blank())),
        (parts, faith) ->
            parts.addComponent(0, Unpooled.wrappedBuffer((byte[]) encoder.from(faith))),
        parts -> parts.component(0).array()[3]);
  }

  @Test
  void aResultHasItsStampHoweverItReachesPlumbing() throws Exception {
    assertCarriesInPlumbing(faith -> encode(faith));
    assertCarriesInPlumbing(WeakTableTest::encode);
    assertCarriesInPlumbing(
        faith -> WeakTableTest.class.getDeclaredMethod("encode", String.class).invoke(null, faith));
    assertCarriesInPlumbing(faith -> new ProducerRecord<>("notes", encode(faith)).value());
  }

  @Test
  void threadsAgreeOnEachCellWhileTheTableIsRebuilt() throws Exception {
    List<Object> holders = Stream.generate(Object::new).limit(100_000).toList();
    Callable<List<Cell>> claim = () -> holders.stream().map(Cells::of).toList();
    ExecutorService pool = Executors.newFixedThreadPool(4);
    List<Future<List<Cell>>> claims = pool.invokeAll(Collections.nCopies(4, claim));
    pool.shutdown();
    System.gc();
    Stream.generate(Object::new).limit(300_000).forEach(Cells::of);
    for (Future<List<Cell>> each : claims) {
      assertThat(each.get().equals(holders.stream().map(Cells::find).toList())).isTrue();
    }
  }

  private static byte[] encodeIn(Context labelled) {
    Context before = labelled.attach();
    ByteBuffer out = ByteBuffer.allocate(4).putInt(7);
    labelled.detach(before);
    return out.array();
  }

  @Test
  void anArrayIsLabelledIfItsMakerLeavesTheZoneBeforeItReturns() throws Exception {
    request(
        () -> {
          readReligion();
          Context labelled = Context.current();
          assertThat(Stamps.ofAll(inNoZone(labelled)).label().covers(religion)).isTrue();
        });
  }

  /** It names no scope, or its variables would be tracked and would carry the label. */
  private static byte[] inNoZone(Context labelled) throws Exception {
    Method resume = Custody.class.getMethod("resume", Custody.Tenure.class);
    try (var none = (AutoCloseable) resume.invoke(Custody.NONE, Custody.Tenure.CALLBACK)) {
      return encodeIn(labelled);
    }
  }

  @Test
  void anArrayThatNoBarrierWroteInAClientsObject() throws Exception {
    assertCarries(
        () -> new RecordHeaders().add("note", blank()),
        (headers, faith) -> headers.add("note", faith.getBytes(ISO_8859_1)),
        headers -> headers.lastHeader("note").value()[0]);
    assertCarries(
        () -> new ProducerRecord<String, String>("notes", ""),
        (record, faith) -> record.headers().add("note", faith.getBytes(ISO_8859_1)),
        record -> record.headers().toArray());
    Metadata.Key<String> text = Metadata.Key.of("note", Metadata.ASCII_STRING_MARSHALLER);
    Metadata.Key<byte[]> bytes = Metadata.Key.of("note-bin", Metadata.BINARY_BYTE_MARSHALLER);
    assertCarries(Metadata::new, (all, faith) -> all.put(text, faith), all -> all.get(text));
    assertCarries(
        Metadata::new,
        (all, faith) -> all.put(bytes, faith.getBytes(ISO_8859_1)),
        all -> all.get(bytes));
  }

  private void keep(ByteBuffer buffer) {
    kept = buffer.slice().array();
  }

  private byte[] keptBlank() {
    kept = blank();
    return kept;
  }

  private static ByteBuffer same(ByteBuffer buffer) {
    return buffer;
  }

  @Test
  void whatACalleeKeepsOrGivesBackStillDoes() throws Exception {
    request(
        () -> {
          ByteBuffer out = ByteBuffer.allocate(4);
          keep(out);
          out.putInt(readReligion().length());
        });
    assertRaises(() -> assertThat(kept[3]).isPositive());
    request(() -> keptBlank()[3] = (byte) readReligion().length());
    assertRaises(() -> assertThat(kept[3]).isPositive());
    request(
        () -> {
          ByteBuffer out = ByteBuffer.allocate(8);
          putLength(out, "");
          kept = same(out).array();
          out.putInt(readReligion().length());
        });
    assertRaises(() -> assertThat(kept[7]).isPositive());
  }

  @Test
  void aReadersOwnViewLeavesNoStampOnASharedArray() throws Exception {
    assertCarries(
        WeakTableTest::blank,
        (bytes, faith) -> putLength(ByteBuffer.wrap(bytes), faith),
        bytes -> ByteBuffer.wrap(bytes).position(3).get());
  }

  @Test
  void aLockHidesNoStampAndGivesNoHashCode() throws Exception {
    Read<List<String>> locked =
        all -> {
          synchronized (all) {
            return all.size();
          }
        };
    assertCarries(ArrayList::new, List::add, locked);
    List<String> plain = new ArrayList<>();
    request(() -> locked.from(plain));
    assertThat(Memory.LINKED.isHashed(plain)).isFalse();
  }
}

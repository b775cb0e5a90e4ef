package shop;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.pmesh.weaver.Java25;
import dev.pmesh.weaver.heap.PlacesFixture;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Supplier;

/** For {@code UnknownHoldersTest}. */
public class NewHolders extends PlacesFixture {
  public static void main(String[] args) throws Exception {
    Java25.runAll(NewHolders.class, NewHolders::new);
  }

  public void aStableValue() throws Exception {
    Read<StableValue<String>> read = once -> once.orElse("");
    assertCarries(StableValue::of, (once, value) -> once.orElseSet(() -> value), read);
    assertCarries(StableValue::of, StableValue::trySet, read);
    assertCarries(StableValue::<String>of, StableValue::setOrThrow, once -> List.of(once).toString());
  }

  public void whatIsBuiltOnOne() throws Exception {
    var supplier = StableValue.supplier(this::readReligion);
    var function = StableValue.function(Set.of("ann", "home"), this::look);
    List<String> list = StableValue.list(2, index -> look(index == 0 ? "ann" : "home"));
    Map<String, String> map = StableValue.map(Set.of("ann", "home"), this::look);
    for (Callable<?> read :
        List.<Callable<?>>of(
            supplier::get, () -> function.apply("ann"), () -> list.get(0), () -> map.get("ann"))) {
      request(read::call);
      assertRaises(read::call);
    }
    assertDoesNotRaise(() -> List.of(function.apply("home"), list.get(1), map.get("home")));
  }

  public void aConstantThatALabelledRequestIsFirstToNeed() throws Exception {
    Supplier<String> greeting = StableValue.supplier(() -> "hello");
    request(() -> List.of(readReligion(), greeting.get()));
    assertDoesNotRaise(greeting::get);
  }

  private String look(String key) {
    return key.equals("ann") ? readReligion() : "a page";
  }

  public void anArrayBehindASegment() throws Exception {
    for (Write<MemorySegment> write : writes()) {
      assertCarries(
          () -> new byte[16],
          (bytes, value) -> write.to(MemorySegment.ofArray(bytes), value),
          bytes -> bytes[0]);
    }
  }

  public void aBufferBehindASegment() throws Exception {
    for (Write<MemorySegment> write : writes()) {
      assertCarries(
          () -> ByteBuffer.allocateDirect(16),
          (buffer, value) -> write.to(MemorySegment.ofBuffer(buffer), value),
          buffer -> buffer.get(0));
    }
  }

  public void aNativeSegment() throws Exception {
    for (Write<MemorySegment> write : writes()) {
      assertCarries(() -> Arena.ofAuto().allocate(16), write, whole -> whole.getString(0));
    }
  }

  public void eachWayToReadThroughASegment() throws Exception {
    List<Read<MemorySegment>> reads =
        List.of(
            segment -> segment.asSlice(0, 8).get(JAVA_BYTE, 0),
            segment -> (byte) JAVA_BYTE.varHandle().get(segment, 0L),
            segment -> segment.asByteBuffer().get(),
            segment -> segment.elements(JAVA_BYTE).toList().get(0).get(JAVA_BYTE, 0),
            segment -> {
              byte[] copy = new byte[8];
              MemorySegment.copy(segment, JAVA_BYTE, 0, copy, 0, 8);
              return copy;
            });
    for (Read<MemorySegment> read : reads) {
      assertCarries(
          () -> new byte[16],
          (bytes, value) -> bytes[0] = (byte) value.charAt(0),
          bytes -> read.from(MemorySegment.ofArray(bytes)));
    }
  }

  private static List<Write<MemorySegment>> writes() {
    return List.of(
        (segment, value) -> segment.setString(0, value),
        (segment, value) -> segment.asSlice(0, 8).set(JAVA_BYTE, 0, (byte) value.charAt(0)),
        (segment, value) -> segment.asByteBuffer().slice().put(value.getBytes()),
        (segment, value) -> segment.asSlice(0, 4).fill((byte) value.charAt(0)),
        (segment, value) -> segment.copyFrom(MemorySegment.ofArray(value.getBytes())),
        (segment, value) -> MemorySegment.copy(value.getBytes(), 0, segment, JAVA_BYTE, 0, 4),
        (segment, value) ->
            MemorySegment.copy(MemorySegment.ofArray(value.getBytes()), 0, segment, 0, 4),
        (segment, value) -> JAVA_BYTE.varHandle().set(segment, 0L, (byte) value.charAt(0)),
        (segment, value) -> SegmentAllocator.slicingAllocator(segment).allocateFrom(value),
        (segment, value) -> SegmentAllocator.prefixAllocator(segment).allocateFrom(value));
  }
}

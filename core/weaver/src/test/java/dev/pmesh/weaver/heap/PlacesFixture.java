package dev.pmesh.weaver.heap;

import dev.pmesh.weaver.MeshFixture;
import java.util.List;
import java.util.function.Supplier;

/** For tests of places that one request writes and another reads. */
@SuppressWarnings({"CheckReturnValue", "ReturnValueIgnored"})
public abstract class PlacesFixture extends MeshFixture {
  public interface Write<T> {
    void to(T place, String value) throws Exception;
  }

  public interface Read<T> {
    Object from(T place) throws Exception;
  }

  /** A labelled read leaves no label, and a labelled write leaves one on that object alone. */
  public <T> void assertCarries(Supplier<T> make, Write<T> write, Read<T> read) throws Exception {
    T shared = make.get();
    T other = make.get();
    request(() -> List.of(readReligion(), String.valueOf(read.from(shared))));
    assertDoesNotRaise(() -> read.from(shared));
    request(() -> write.to(shared, readReligion()));
    assertRaises(() -> read.from(shared));
    assertDoesNotRaise(() -> read.from(other));
  }
}

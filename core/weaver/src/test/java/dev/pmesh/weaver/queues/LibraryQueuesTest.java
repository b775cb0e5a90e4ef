package dev.pmesh.weaver.queues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.weaver.MeshFixture;
import dev.pmesh.weaver.authors.Author;
import java.util.function.Consumer;
import java.util.function.Supplier;
import net.bytebuddy.ByteBuddy;
import org.junit.jupiter.api.Test;

/** A concurrent queue that only a library's code fills and empties. */
class LibraryQueuesTest extends MeshFixture {
  private Consumer<String> put;
  private Supplier<String> take;

  @SuppressWarnings("unchecked")
  private void loadOutboxAs(String name) throws ReflectiveOperationException {
    Class<?> type =
        new ByteBuddy()
            .redefine(Outbox.class)
            .name(name)
            .make()
            .load(getClass().getClassLoader())
            .getLoaded();
    assertThat(Author.of(type)).isEqualTo(Author.LIBRARY);
    Object outbox = type.getConstructor().newInstance();
    put = (Consumer<String>) outbox;
    take = (Supplier<String>) outbox;
  }

  @Test
  void anUnlistedLibrarysQueueCarriesLabels() throws Exception {
    loadOutboxAs("example.tracking.Outbox");
    request(() -> put.accept("weather"));
    assertDoesNotRaise(() -> assertThat(take.get()).isEqualTo("weather"));
    request(() -> put.accept(readReligion()));
    assertRaises(() -> assertThat(take.get()).isEqualTo("a faith"));
  }

  @Test
  void aListedServersQueueServesEveryRequest() throws Exception {
    loadOutboxAs("org.eclipse.jetty.Outbox");
    request(
        () -> {
          readReligion();
          put.accept("a spare buffer");
        });
    assertDoesNotRaise(() -> assertThat(take.get()).isEqualTo("a spare buffer"));
  }
}

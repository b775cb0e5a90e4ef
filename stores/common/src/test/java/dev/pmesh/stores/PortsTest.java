package dev.pmesh.stores;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PortsTest {
  @Test
  void anotherProcessIsNotGivenAPortThatIsChosenAndNotYetUsed(@TempDir Path dir) throws Exception {
    List<String> ours = choose();
    Path theirs = dir.resolve("ports");
    try (Child other =
        Child.start(
            Jvm.launch(
                "other", dir, 64, Other.class.getName(), List.of("" + theirs, ours.get(0))))) {
      assertThat(other.exitCode()).isZero();
    }
    assertThat(Files.readAllLines(theirs)).hasSameSizeAs(ours).doesNotContainAnyElementsOf(ours);
  }

  private static List<String> choose() {
    return Stream.generate(() -> "" + Ports.free()).limit(50).toList();
  }

  /** Writes the ports that it gets to a file, when it starts to look at a given port. */
  public static final class Other {
    private Other() {}

    public static void main(String[] args) throws IOException {
      Ports.searchFrom(Integer.parseInt(args[1]));
      Files.write(Path.of(args[0]), choose());
    }
  }
}

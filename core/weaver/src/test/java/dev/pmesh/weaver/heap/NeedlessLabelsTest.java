package dev.pmesh.weaver.heap;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.weaver.MeshFixture;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** What the first request fills in for all, and the cure for a label that is needless. */
@SuppressWarnings({"CheckReturnValue", "ReturnValueIgnored"})
class NeedlessLabelsTest extends MeshFixture {
  private static String seed = "";
  private static List<String> towns;

  private static final class Constants {
    static final List<String> TOWNS = new ArrayList<>();

    static {
      TOWNS.add("York");
    }
  }

  private static final class Seeded {
    static final String VALUE = seed.trim();
  }

  private static List<String> towns() {
    if (towns == null) {
      towns = new ArrayList<>();
      towns.add("York");
    }
    return towns;
  }

  private static final class Lazy {
    private final Supplier<String> source;
    private String value;
    private String given;

    Lazy(Supplier<String> source) {
      this.source = source;
    }

    String get() {
      String known = value;
      if (known != null) {
        return known;
      }
      value = source.get();
      return value;
    }

    String first(String text) {
      if (given == null) {
        given = text.trim();
      }
      return given;
    }
  }

  /** It belongs to one request, and fills a shared list at its first use. */
  private record Visit(String faith, List<String> shared) {
    void note() {
      if (shared.isEmpty()) {
        shared.add(faith);
      }
    }
  }

  private static final class Stats {
    long slowest;

    void note(long millis) {
      slowest = Math.max(slowest, millis);
    }
  }

  @Test
  void aClassInitialiserHasOnlyTheLabelOfWhatItReads() throws Exception {
    request(
        () -> {
          seed = readReligion();
          assertThat(Constants.TOWNS).isEqualTo(towns()).doesNotContain(Seeded.VALUE);
        });
    assertDoesNotRaise(() -> assertThat(Constants.TOWNS.get(0)).isEqualTo(towns().get(0)));
    assertRaises(() -> assertThat(Seeded.VALUE).isEqualTo("a faith"));
  }

  @Test
  void soHasALazyField() throws Exception {
    Lazy constant = new Lazy(() -> "pattern");
    Lazy read = new Lazy(this::readReligion);
    request(() -> List.of(constant.first(readReligion()), constant.get(), read.get()));
    assertDoesNotRaise(constant::get);
    assertRaises(read::get);
    assertRaises(() -> constant.first("tea"));
  }

  @Test
  void aValueThatFollowsFromItsKeyRaisesOnlyWhoLooksForTheKey() throws Exception {
    Map<String, String> memo = new ConcurrentHashMap<>();
    BiConsumer<String, UnaryOperator<String>> load =
        (key, how) -> assertThat(memo.computeIfAbsent(key, how)).isNotEmpty();
    request(
        () -> {
          seed = readReligion();
          String faith = readReligion();
          load.accept("tea", String::trim);
          load.accept("captured", key -> faith);
          load.accept("read", key -> seed);
        });
    assertDoesNotRaise(() -> load.accept("tea", String::trim));
    assertRaises(() -> assertThat(memo.containsKey("tea")).isTrue());
    assertRaises(() -> load.accept("captured", String::trim));
    assertRaises(() -> load.accept("read", String::trim));
  }

  @Test
  void whatItsOwnObjectWasMadeFromCountsAsRead() throws Exception {
    List<String> shared = new ArrayList<>();
    request(() -> new Visit(readReligion(), shared).note());
    assertRaises(() -> assertThat(shared.get(0)).isEqualTo("a faith"));
  }

  @Test
  void aBlockNamesTheFieldAndItsWriterAndAnExemptionCuresItAtOnce() throws Exception {
    Stats stats = new Stats();
    List<String> other = new ArrayList<>();
    request(() -> other.add(readReligion()));
    request(() -> stats.note(readReligion().length()));
    assertRaises(() -> stats.note(1));
    String name = Stats.class.getName();
    assertThat(mesh.audit().get(0).trail())
        .anyMatch(
            rise ->
                rise.origin()
                    .startsWith("the field " + name + ".slowest, written by " + name + ".note:"));

    mesh.apply(POLICY + "heap_exempt: [" + name + "]\n");
    assertDoesNotRaise(() -> stats.note(1));
    assertRaises(() -> assertThat(other.get(0)).isEqualTo("a faith"));

    mesh.apply(POLICY);
    assertRaises(() -> stats.note(1));
  }

  @Test
  void soDoesABlockOfALabelThatItsThreadGainedInNoZone() throws Exception {
    Stats stats = new Stats();
    request(() -> stats.note(readReligion().length()));
    onForeignThread(
        () -> {
          stats.note(1);
          try (Scope later = enforcer.enter("home")) {
            assertHoldsReligion();
          }
        });
    assertThat(mesh.audit().get(0).trail())
        .anyMatch(rise -> rise.origin().contains("Stats.slowest, written by "));
  }

  @Test
  void anEmptyArrayThatOnlyGivesToArrayItsTypeHasNoLabel() throws Exception {
    for (String[] shared : List.of(new String[0], new String[1])) {
      request(() -> assertThat(List.of(readReligion()).toArray(shared)).hasSize(1));
      request(
          () -> {
            assertThat(List.of().toArray(shared)).hasSameSizeAs(shared);
            assertThat(sendTo("ranker").contains("religion")).isEqualTo(shared.length > 0);
          });
    }
  }
}

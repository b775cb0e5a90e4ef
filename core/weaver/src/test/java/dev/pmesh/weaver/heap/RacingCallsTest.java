package dev.pmesh.weaver.heap;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.testkit.contract.TransferContract.Step;
import dev.pmesh.weaver.MeshFixture;
import java.util.Arrays;
import java.util.Formatter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** One request uses a container that is made for sharing while another is inside a call on it. */
// Jackson calls the getter.
@SuppressWarnings({"JdkObsolete", "EffectivelyPrivate", "ReturnValueIgnored"})
class RacingCallsTest extends MeshFixture {
  private final ObjectMapper json = new ObjectMapper();
  private final Keeper keeper = new Keeper();

  /** Another thread takes the step when this is printed. */
  private Object pause(Step meanwhile) {
    return new Object() {
      public String getName() throws Exception {
        keeper.elsewhere(meanwhile);
        return "tea";
      }

      @Override
      public String toString() {
        try {
          return getName();
        } catch (Exception e) {
          throw new AssertionError(e);
        }
      }
    };
  }

  private Map<String, Object> changedOnTheWay(Map<String, Object> map, Callable<String> value) {
    map.putAll(
        Map.of("a", pause(() -> request(() -> map.put("c", value.call()))), "b", "", "c", ""));
    return map;
  }

  @Test
  void aSerialiserGainsWhatIsPutWhileItWalks() throws Exception {
    List<Supplier<Map<String, Object>>> kinds =
        List.of(ConcurrentHashMap::new, ConcurrentSkipListMap::new);
    for (Supplier<Map<String, Object>> kind : kinds) {
      var weather = List.of(changedOnTheWay(kind.get(), () -> "rain"));
      assertDoesNotRaise(() -> assertThat(json.writeValueAsString(weather)).contains("rain"));
      var faiths = List.of(changedOnTheWay(kind.get(), this::readReligion));
      assertRaises(() -> assertThat(json.writeValueAsString(faiths)).contains("a faith"));
    }
  }

  private boolean raises(Callable<Object> read) throws Exception {
    try (var request = enforcer.enter("home")) {
      assertThat(read.call().toString()).contains("a faith");
      return Zone.current().label().covers(religion);
    }
  }

  @Test
  void aStreamGainsWhatIsPutWhileItRuns() throws Exception {
    Map<String, Object> faiths = changedOnTheWay(new ConcurrentHashMap<>(), this::readReligion);
    assertThat(raises(() -> faiths.values().stream().map(String::valueOf).toList())).isTrue();
  }

  private interface Walk {
    void over(Map<String, Object> map, Consumer<Object> each);
  }

  /** The function holds the label as it is given the value, and not only after the walk. */
  private void assertRaisesOnTheWay(Supplier<Map<String, Object>> kind, Walk walk)
      throws Exception {
    Map<String, Object> weather = changedOnTheWay(kind.get(), () -> "rain");
    assertDoesNotRaise(() -> walk.over(weather, String::valueOf));
    Map<String, Object> faiths = changedOnTheWay(kind.get(), this::readReligion);
    Keeper sent = new Keeper();
    Consumer<Object> send =
        item -> {
          if (item.toString().contains("a faith")) {
            sent.keep(Zone.current().label().covers(religion));
          }
        };
    request(() -> walk.over(faiths, send));
    assertThat(sent.<Object>kept()).isEqualTo(true);
  }

  @Test
  void aFunctionHasTheLabelOfEachItemThatItIsShown() throws Exception {
    List<Supplier<Map<String, Object>>> kinds =
        List.of(
            ConcurrentHashMap::new,
            ConcurrentSkipListMap::new,
            () -> new ConcurrentSkipListMap<String, Object>().tailMap("a"));
    List<Walk> walks =
        List.of(
            (map, each) -> map.forEach((key, value) -> each.accept(value)),
            (map, each) -> map.values().forEach(each),
            (map, each) -> map.entrySet().forEach(each),
            (map, each) -> map.values().stream().forEach(each),
            (map, each) -> map.entrySet().stream().limit(9).forEach(each),
            (map, each) -> map.values().removeIf(value -> after(each, value) == null),
            (map, each) ->
                map.replaceAll(
                    (key, value) ->
                        key.equals("a") ? after(each, value) : after(each, value + "")));
    for (Supplier<Map<String, Object>> kind : kinds) {
      for (Walk walk : walks) {
        assertRaisesOnTheWay(kind, walk);
      }
    }
    assertRaisesOnTheWay(
        ConcurrentHashMap::new,
        (map, each) ->
            ((ConcurrentHashMap<String, Object>) map).forEachValue(Long.MAX_VALUE, each));
  }

  private static Object after(Consumer<Object> step, Object item) {
    step.accept(item);
    return item;
  }

  @Test
  void aCallGainsWhatIsPutInItsArgumentWhileItRuns() throws Exception {
    Object[] shared = {"", ""};
    shared[0] = pause(() -> request(() -> shared[1] = "rain"));
    Object[] other = {"", ""};
    other[0] = pause(() -> request(() -> other[1] = readReligion()));
    assertDoesNotRaise(() -> assertThat(Arrays.toString(shared)).contains("rain"));
    assertThat(raises(() -> Arrays.toString(other))).isTrue();
  }

  @Test
  void aSerialiserGainsWhatARaceHasPutInANestedArray() throws Exception {
    Object[] shared = {"", ""};
    shared[0] = pause(() -> request(() -> shared[1] = readReligion()));
    boolean raised = raises(() -> json.writeValueAsString(List.of(List.of(1), shared)));
    ExpectedFailure.of("racing-call-unlabelled", () -> assertThat(raised).isTrue());
  }

  @Test
  void aReaderGainsWhatACallHasLoadedAndStoredSoFar() throws Exception {
    StringBuffer shared = new StringBuffer();
    Object reader = pause(() -> keeper.keep(raises(shared::toString)));
    request(
        () -> new Formatter(shared).format("%s %s", new Programs.Lazy(this::readReligion), reader));
    assertThat(raises(shared::toString)).isTrue();
    assertThat(keeper.<Boolean>kept()).isTrue();
  }

  @Test
  void aWriteThatHasReturnedIsNotStampedByALaterRise() throws Exception {
    StringBuffer shared = new StringBuffer();
    request(
        () -> {
          new Formatter(shared).format("%s", "rain");
          readReligion();
        });
    assertDoesNotRaise(shared::toString);
  }
}

package dev.pmesh.weaver.heap;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.testkit.contract.TransferContract.Step;
import dev.pmesh.weaver.MeshFixture;
import java.util.Formatter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** One request uses a container that is made for sharing while another is inside a call on it. */
@SuppressWarnings({"JdkObsolete", "EffectivelyPrivate"}) // Jackson calls the getter.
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
    Callable<Object> read = () -> faiths.values().stream().map(String::valueOf).toList();
    boolean raised = raises(read);
    assertThat(raises(read)).isTrue();
    ExpectedFailure.of("racing-call-unlabelled", () -> assertThat(raised).isTrue());
  }

  @Test
  void aReaderGainsWhatACallHasLoadedAndStoredSoFar() throws Exception {
    StringBuffer shared = new StringBuffer();
    Object reader = pause(() -> keeper.keep(raises(shared::toString)));
    request(
        () -> new Formatter(shared).format("%s %s", new Programs.Lazy(this::readReligion), reader));
    assertThat(raises(shared::toString)).isTrue();
    ExpectedFailure.of("racing-call-unlabelled", () -> assertThat(keeper.<Boolean>kept()).isTrue());
  }
}

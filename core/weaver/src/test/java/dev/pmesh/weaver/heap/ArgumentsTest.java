package dev.pmesh.weaver.heap;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.StringValue;
import com.google.protobuf.TextFormat;
import dev.pmesh.enforcer.Scope;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Vector;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinTask;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.cache2k.Cache2kBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Places that code with no barriers writes for its caller. */
@Timeout(120)
@SuppressWarnings({"CheckReturnValue", "ReturnValueIgnored", "JdkObsolete"})
class ArgumentsTest extends PlacesFixture {
  @Test
  void aLaterArgument() throws Exception {
    assertCarries(
        () -> ByteBuffer.allocate(32),
        (out, s) -> UTF_8.newEncoder().encode(CharBuffer.wrap(s), out, true),
        out -> out.get(0));
    assertCarries(
        () -> new byte[32],
        (out, s) -> Base64.getEncoder().encode(s.getBytes(UTF_8), out),
        Arrays::toString);
    assertCarries(
        () -> new Object[1], (out, s) -> new Vector<>(List.of(s)).copyInto(out), Arrays::toString);
  }

  @Test
  void statisticsThatAreAConsumer() throws Exception {
    assertCarries(
        IntSummaryStatistics::new,
        (all, s) -> s.chars().forEach(all),
        IntSummaryStatistics::getSum);
  }

  @Test
  void aListThatASuppliedMapHas() throws Exception {
    assertCarries(
        ArrayList<String>::new,
        (list, s) -> {
          Map<Integer, List<String>> groups = new HashMap<>(Map.of(1, list));
          Stream.of(s).collect(Collectors.groupingBy(any -> 1, () -> groups, Collectors.toList()));
        },
        List::toString);
  }

  @Test
  void aTasksRawResult() throws Exception {
    assertCarries(
        () -> ForkJoinTask.adapt(() -> "tea"), ForkJoinTask::complete, ForkJoinTask::getRawResult);
  }

  @Test
  void aBuilderThatAParserFills() throws Exception {
    assertCarries(
        StringValue::newBuilder,
        (builder, s) -> TextFormat.getParser().merge("value: '" + s + "'", builder),
        StringValue.Builder::getValue);
  }

  @Test
  void aValueThatIsLoadedInAScopeOfItsOwn() throws Exception {
    Map<String, String> faiths = new ConcurrentHashMap<>();
    onForeignThread(() -> faiths.computeIfAbsent("ann", key -> load()));
    assertRaises(() -> faiths.get("ann"));
    assertDoesNotRaise(() -> faiths.get("bob"));
  }

  private String load() {
    try (Scope own = enforcer.enter("home")) {
      return readReligion();
    }
  }

  @Test
  void aKeyThatACacheHasLoaded() throws Exception {
    assertCarries(
        () -> Cache2kBuilder.of(String.class, Integer.class).loader(String::length).build(),
        (cache, s) -> cache.get(s),
        cache -> cache.keys().toString());
  }

  @Test
  void aViewOfACacheThatIsKept() throws Exception {
    try (var cache = Cache2kBuilder.of(String.class, String.class).build()) {
      var values = cache.asMap().values();
      request(() -> cache.put("ann", readReligion()));
      assertRaises(() -> values.iterator().next());
    }
  }
}

package dev.pmesh.weaver.heap;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ForwardingMap;
import com.google.common.collect.Maps;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.weaver.MeshFixture;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A {@code LinkedHashMap} that is used as a cache changes in more places than a call names. */
class BoundedMapsTest extends MeshFixture {
  private static Map<String, String> bounded(int entries) {
    return new LinkedHashMap<>(16, 0.75f, true) {
      @Override
      protected boolean removeEldestEntry(Map.Entry<String, String> eldest) {
        return size() > entries;
      }
    };
  }

  private static Map<String, String> filled(Map<String, String> map) {
    map.put("a faith", "its page");
    map.put("tea", "its page");
    return map;
  }

  @Test
  void theOrderOfUseHasTheLabelsOfThoseWhoLookedAKeyUp() throws Exception {
    List<Supplier<Map<String, String>>> maps =
        List.of(
            () -> bounded(9),
            () -> new LinkedHashMap<>(16, 0.75f, true),
            () -> Collections.synchronizedMap(new LinkedHashMap<>(16, 0.75f, true)));
    List<BiConsumer<Map<String, String>, String>> looks =
        List.of(
            Map::get,
            (map, key) -> assertThat(map.get(key)).isNotNull(),
            (map, key) -> map.getOrDefault(key, ""),
            (map, key) -> map.computeIfAbsent(key, absent -> ""));
    for (var make : maps) {
      for (var look : looks) {
        Map<String, String> pages = filled(make.get());
        request(() -> look.accept(pages, readReligion()));
        assertRaises(() -> assertThat(pages.keySet().iterator().next()).isEqualTo("tea"));
        assertDoesNotRaise(() -> assertThat(pages.get("a faith")).isEqualTo("its page"));
        assertDoesNotRaise(() -> pages.put("rain", "its page"));
        assertDoesNotRaise(() -> assertThat(List.of(pages.size(), pages.isEmpty())).contains(3));
        request(() -> pages.put("ann", readReligion()));
        assertRaises(() -> assertThat(pages.size()).isEqualTo(4));
      }
    }
  }

  @Test
  void soHasThatOfAMapBehindALibrarysView() throws Exception {
    Map<String, String> pages = filled(bounded(9));
    Map<String, Integer> lengths = Maps.transformValues(pages, String::length);
    request(() -> lengths.get(readReligion()));
    assertRaises(() -> assertThat(pages.keySet().iterator().next()).isEqualTo("tea"));
  }

  @Test
  void aMapThatALibraryGetsByACall() throws Exception {
    Map<String, String> pages = filled(bounded(9));
    Map<String, String> forwarding =
        new ForwardingMap<>() {
          @Override
          protected Map<String, String> delegate() {
            return pages;
          }
        };
    request(() -> forwarding.get(readReligion()));
    request(
        () -> {
          assertThat(pages.keySet().iterator().next()).isEqualTo("tea");
          boolean raised = Zone.current().label().covers(religion);
          ExpectedFailure.of("unseen-places", () -> assertThat(raised).isTrue());
        });
  }

  @Test
  void aLookThatMovesNothingLeavesNoLabel() throws Exception {
    Map<String, String> byInsertion = filled(new LinkedHashMap<>());
    Map<String, String> byUse = filled(bounded(9));
    request(() -> List.of(byInsertion.get(readReligion()), byUse.containsKey(readReligion())));
    for (Map<String, String> pages : List.of(byInsertion, byUse)) {
      assertDoesNotRaise(() -> assertThat(pages.keySet().iterator().next()).isEqualTo("a faith"));
    }
  }

  @Test
  void anEntryThatALabelledRequestPushedOut() throws Exception {
    Map<String, String> pages = filled(bounded(2));
    request(() -> pages.put("ann", readReligion()));
    request(
        () -> {
          assertThat(pages.get("a faith")).isNull();
          boolean raised = Zone.current().label().covers(religion);
          ExpectedFailure.of("eviction-unlabelled", () -> assertThat(raised).isTrue());
        });
  }
}

package dev.pmesh.weaver.heap;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.protobuf.ListValue;
import com.google.protobuf.Value;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.testkit.contract.TransferContract.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodNode;

/** A site that has met a class lets later calls pass on their headers, and must miss no stamp. */
@SuppressWarnings({"CheckReturnValue", "ReturnValueIgnored", "JdkObsolete"})
class RoutesTest extends PlacesFixture {
  private final Keeper keeper = new Keeper();

  private static List<Supplier<List<Object>>> lists() {
    return List.of(
        () -> new LinkedList<>(List.of("tea", "rain")),
        () -> Collections.checkedList(new ArrayList<>(List.of("tea", "rain")), Object.class),
        () -> Collections.checkedList(new LinkedList<>(List.of("tea", "rain")), Object.class),
        () -> Lists.reverse(new LinkedList<>(List.of("tea", "rain"))),
        () -> new LinkedList<Object>(List.of("tea", "rain")).subList(0, 2),
        () -> new ArrayList<>(List.of("tea", "rain")));
  }

  @Test
  void oneSiteTellsEachClassAndEachWrappedClassApart() throws Exception {
    for (Supplier<List<Object>> kind : lists()) {
      assertCarries(kind, (list, text) -> list.add(text), list -> list.contains("a faith"));
      request(
          () -> {
            List<Object> own = kind.get();
            keeper.keep(own);
            own.add("tea");
            own.add(readReligion());
          });
      assertRaises(() -> keeper.<List<Object>>kept().contains("a faith"));
    }
  }

  @Test
  void aStampThatComesDuringACallCounts() throws Exception {
    for (Supplier<List<Object>> kind : lists()) {
      List<Object> shared = kind.get();
      assertDoesNotRaise(() -> search(shared, () -> request(() -> shared.set(1, "snow"))));
      List<Object> other = kind.get();
      assertRaises(() -> search(other, () -> request(() -> other.set(1, readReligion()))));
    }
  }

  private void search(List<Object> list, Step meanwhile) {
    assertThat(list.contains(keeper.probe(meanwhile))).isFalse();
  }

  @Test
  void aLookUpInAMapThatIsOrderedByUseWritesThoughItsSiteHasMetAPlainOne() throws Exception {
    for (boolean byUse : new boolean[] {false, true}) {
      Map<String, String> shared = new LinkedHashMap<>(4, 1, byUse);
      shared.put("a faith", "");
      shared.put("tea", "");
      request(() -> shared.get(readReligion()));
      request(
          () -> {
            shared.keySet().iterator().next();
            assertThat(sendTo("ranker").contains("religion")).isEqualTo(byUse);
          });
    }
  }

  @Test
  void aSealedValueAddsNoLabelAtASiteThatHasStoredOthers() throws Exception {
    for (boolean seals : new boolean[] {false, true}) {
      request(
          () -> {
            String faith = readReligion();
            Object value = seals ? Sealed.of(faith) : faith;
            List<Object> own = new LinkedList<>();
            keeper.keep(own);
            own.add(value);
          });
      request(
          () -> {
            keeper.<List<Object>>kept().get(0);
            assertThat(sendTo("ranker").contains("religion")).isEqualTo(!seals);
          });
    }
  }

  @Test
  void aNestedBuilderStampsTheOneAroundIt() throws Exception {
    for (int round = 0; round < 2; round++) {
      request(
          () -> {
            ListValue.Builder all = ListValue.newBuilder();
            keeper.keep(all);
            Value.Builder part = all.addValuesBuilder();
            Value.Builder apart = Value.newBuilder();
            for (Value.Builder each : List.of(apart, part)) {
              each.setStringValue(readReligion());
            }
          });
      assertRaises(() -> keeper.<ListValue.Builder>kept().getValuesCount());
    }
  }

  @Test
  void aFrameworksContainerThatARequestMakesNeedsNoCell() throws Exception {
    request(
        () -> {
          String faith = readReligion();
          Multimap<String, String> own = ArrayListMultimap.create();
          keeper.keep(own);
          own.put("ann", faith);
        });
    Multimap<String, String> kept = keeper.kept();
    assertThat(Cells.find(kept) == null).isEqualTo(HeaderStamps.areInUse());
    assertRaises(() -> kept.get("ann"));
  }

  @Test
  void anExemptSiteLeavesNoLabelOnItsRequestsListOrMap() throws Exception {
    String exempting = POLICY + "heap_exempt: [%s]\n";
    for (String exempt : List.of("com.acme.Other", RoutesTest.class.getName())) {
      mesh.apply(exempting.formatted(exempt));
      for (int round = 0; round < 2; round++) {
        request(
            () -> {
              String faith = readReligion();
              List<String> own = new ArrayList<>();
              keeper.keep(own);
              own.add(faith);
            });
        request(
            () -> {
              keeper.<List<String>>kept().get(0);
              assertThat(sendTo("ranker").contains("religion")).isEqualTo(exempt.startsWith("com"));
            });
      }
    }
  }

  static final class Walker {
    long total(String text) {
      List<String> words = new ArrayList<>();
      Map<String, String> byWord = new HashMap<>();
      words.add(text);
      for (String word : words) {
        byWord.put(word, word);
      }
      return byWord.keySet().stream().distinct().count() + words.stream().toList().hashCode();
    }
  }

  @Test
  void aCollectionThatOnlyItsMakerWalksIsNotMarkedOrStamped() throws Exception {
    ClassLoader loader = Walker.class.getClassLoader();
    byte[] file = Code.fileOf(Type.getInternalName(Walker.class), loader);
    MethodNode total =
        Code.parse(ClassWeaver.weave(file, loader, null), 0).methods.stream()
            .filter(method -> method.name.equals("total"))
            .findFirst()
            .orElseThrow();
    assertThat(VariableWeaver.calls(total, call -> call.name.matches("born|before(Stor|Exch).*")))
        .isFalse();
  }

  @Test
  void oneWhoseViewIsGivenAwayIs() throws Exception {
    request(
        () -> {
          List<String> own = new ArrayList<>();
          own.add("tea");
          keeper.keep(own.iterator());
          own.set(0, readReligion());
        });
    assertRaises(() -> keeper.<Iterator<String>>kept().next());
    request(
        () -> {
          Map<String, String> own = new HashMap<>();
          keeper.keep(own.values());
          own.put("ann", readReligion());
        });
    assertRaises(() -> keeper.<Iterable<String>>kept().iterator().next());
    request(
        () -> {
          List<String> own = new ArrayList<>();
          Stream<String> later = own.stream().distinct();
          own.add(readReligion());
          keeper.keep(own);
          assertThat(later.count()).isOne();
        });
    assertRaises(() -> keeper.<List<String>>kept().get(0));
  }
}

package dev.pmesh.weaver.heap;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.TransferContract.Step;
import dev.pmesh.weaver.MeshFixture;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs each of the {@link Programs} often enough that its sites have routes. With {@code
 * -Drounds=30 -XX:CompileThresholdScaling=0.02} it is compiled too. {@code -Dprograms=REGEX} runs
 * only some.
 */
@SuppressWarnings("JdkObsolete") // A linked list takes a route, where an ArrayList has a fast path.
class WarmProgramsTest extends MeshFixture {
  private static final int ROUNDS = Integer.getInteger("rounds", 4);
  private static final String WITHDRAWN = "ann";

  private final Keeper keeper = new Keeper();
  private final Set<String> faults = new TreeSet<>();

  enum Rules {
    PLAIN(""),
    ANOTHER_CLASS_EXEMPT("heap_exempt: [com.acme.Limiter]\n"),
    CONSENT("consent: {ads: opt_out}\n");

    final String lines;

    Rules(String lines) {
      this.lines = lines;
    }
  }

  /** Who makes the place. A request shares it before it reads the value. */
  enum Maker {
    THE_START,
    AN_EARLIER_REQUEST,
    THE_WRITER,
    THE_WRITER_AFTER_A_PUBLIC_WRITE,
    THE_READER_WHILE_THE_WRITER_RUNS
  }

  @ParameterizedTest
  @EnumSource
  void aReaderIsBlockedJustWhenItHasAForbiddenValue(Rules rules) throws Exception {
    mesh.apply(POLICY + rules.lines);
    if (rules == Rules.CONSENT) {
      mesh.withdraw(WITHDRAWN, "ads");
    }
    runAll(rules);
  }

  @Test
  void anExemptionThatIsTakenBackLeavesNoSiteExempt() throws Exception {
    mesh.apply(POLICY + "heap_exempt: [%s]\n".formatted(Programs.class.getName()));
    run(Programs.all().get(0), Maker.THE_WRITER, Label.PUBLIC, this::readReligion, false);
    for (Programs.Program<?> program : Programs.all()) {
      request(() -> writeANewPlace(program));
    }
    mesh.apply(POLICY + Rules.ANOTHER_CLASS_EXEMPT.lines);
    runAll(Rules.PLAIN);
  }

  private <T> void writeANewPlace(Programs.Program<T> program) throws Exception {
    program.write().to(program.make().call(), this::readReligion);
  }

  static final class Exempt {
    static void note(List<String> list, Map<String, String> map, String[] array) {
      list.add("a hit");
      map.put("hits", "one");
      array[0] = "a hit";
    }
  }

  @Test
  void anExemptClassesWriteHidesNoOtherWriteToTheSamePlace() throws Exception {
    mesh.apply(POLICY + "heap_exempt: [%s]\n".formatted(Exempt.class.getName()));
    for (int round = 0; round < 4 * ROUNDS; round++) {
      boolean alsoHere = round % 2 == 1;
      request(
          () -> {
            String faith = readReligion();
            List<String> list = new LinkedList<>();
            Map<String, String> map = new HashMap<>();
            String[] array = new String[2];
            keeper.keep(List.of(list, map, array));
            Exempt.note(list, map, array);
            if (alsoHere) {
              list.add(faith);
              map.put("ann", faith);
              array[1] = faith;
            }
            Exempt.note(list, map, array);
          });
      for (Object place : keeper.<List<?>>kept()) {
        request(
            () -> {
              String seen = place instanceof String[] array ? Arrays.toString(array) : "" + place;
              assertThat(isBlocked()).isEqualTo(seen.contains("a faith")).isEqualTo(alsoHere);
            });
      }
    }
  }

  private void runAll(Rules rules) throws Exception {
    for (Programs.Program<?> program : Programs.all()) {
      if (program.name().matches(System.getProperty("programs", ".*"))) {
        for (int round = 0; round < ROUNDS; round++) {
          for (Maker maker : Maker.values()) {
            // The allowed flow comes first, so that the forbidden one meets warm sites.
            for (boolean forbidden : new boolean[] {false, true}) {
              Label start = round % 2 == 0 ? Label.PUBLIC : harmless(rules, "bob");
              run(program, maker, start, source(rules, forbidden, round), forbidden);
            }
          }
        }
      }
    }
    assertThat(String.join("\n", faults)).isEmpty();
  }

  private Label harmless(Rules rules, Object member) {
    return rules == Rules.CONSENT
        ? enforcer.consent().of(member)
        : mesh.label(member instanceof String ? "basics" : "affinity");
  }

  private Supplier<String> source(Rules rules, boolean forbidden, int round) {
    Label secret = rules == Rules.CONSENT ? enforcer.consent().of(WITHDRAWN) : religion;
    Label label = forbidden ? secret : harmless(rules, round);
    return () -> {
      Zone.current().join(label, "a store");
      return Programs.VALUE;
    };
  }

  private <T> void run(
      Programs.Program<T> program,
      Maker maker,
      Label start,
      Supplier<String> source,
      boolean forbidden)
      throws Exception {
    Step make = () -> keeper.keep(program.make().call());
    Step writeWeather = () -> program.write().to(keeper.kept(), () -> "weather");
    Step write = () -> program.write().to(keeper.kept(), source);
    Step read =
        () -> {
          String seen = program.read().from(keeper.kept());
          if (isBlocked() != forbidden) {
            faults.add((forbidden ? "leaks: " : "blocks: ") + program.name() + ", " + maker);
          }
          if (!seen.contains(Programs.VALUE)) {
            faults.add("loses the value: " + program.name() + ", " + maker);
          }
        };
    switch (maker) {
      case THE_START -> {
        make.run();
        in(start, write);
        in(start, read);
      }
      case AN_EARLIER_REQUEST -> {
        in(start, make);
        in(start, write);
        in(start, read);
      }
      case THE_WRITER -> {
        in(start, make, write);
        in(start, read);
      }
      case THE_WRITER_AFTER_A_PUBLIC_WRITE -> {
        in(start, make, writeWeather, write);
        in(start, read);
      }
      case THE_READER_WHILE_THE_WRITER_RUNS ->
          in(
              start,
              make,
              writeWeather,
              () -> program.read().from(keeper.kept()),
              () -> keeper.elsewhere(() -> in(start, write)),
              read);
    }
  }

  private void in(Label label, Step... steps) throws Exception {
    try (Scope request = gate.open(label, "home", null).attach()) {
      for (Step step : steps) {
        step.run();
      }
    }
  }

  private boolean isBlocked() {
    try {
      sendTo("ads");
      return false;
    } catch (BlockedException e) {
      return true;
    }
  }
}

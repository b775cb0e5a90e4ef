package dev.pmesh.weaver.heap;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.weaver.MeshFixture;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Variables and results that outlive the scope in which they were set. */
class VariablesTest extends MeshFixture {
  private String load() {
    try (Scope request = enforcer.enter("home")) {
      return readReligion();
    }
  }

  private void assertSendsAs(boolean labelled, String text) {
    try (Scope request = enforcer.enter("home")) {
      assertThat(text).isNotEmpty();
      assertThat(sendTo("ranker").contains("religion")).isEqualTo(labelled);
    }
  }

  @Test
  void aVariableRaisesOnlyTheLaterZonesThatUseIt() {
    String town = "York".repeat(2);
    String faith;
    try (Scope first = enforcer.enter("home")) {
      faith = readReligion();
    }
    long length = faith.length() + 1L;
    try (Scope second = enforcer.enter("home")) {
      assertThat(town).isNotEmpty();
      assertHoldsOnlyBasics();
      assertThat(length).isPositive();
      assertHoldsReligion();
    }
    faith = town;
    assertSendsAs(false, faith);
  }

  @Test
  void aBlockThatIsJoinedAndCaughtOutsideItsScopeLeavesTheNextRequestAlone() {
    for (boolean quotes : new boolean[] {false, true}) {
      String next = "";
      try (Scope request = enforcer.enter("home")) {
        String faith = readReligion();
        Gate gate = enforcer.gate();
        FlowException block =
            Objects.requireNonNull(gate.trySend(gate.zone(), gate.target("ads"))).await();
        if (quotes) {
          throw new CompletionException(faith, block);
        }
        CompletableFuture.failedFuture(block).join();
      } catch (CompletionException e) {
        if (e.getCause() instanceof BlockedException) {
          next = "blocked";
        }
      }
      assertSendsAs(quotes, next);
    }
  }

  @Test
  void itKeepsItsLabelAsAnArgumentAndInALambda() throws Exception {
    String faith;
    try (Scope first = enforcer.enter("home")) {
      faith = readReligion();
    }
    assertSendsAs(true, "about " + faith);
    assertSendsAs(true, faith.isEmpty() ? "no" : "yes");
    assertRaises(() -> assertThat(faith).isEqualTo("a faith"));
    assertSendsAs(false, "home");
  }

  @Test
  void soDoesAResult() {
    String faith = load();
    List<String> all = Stream.generate(this::load).limit(2).toList();
    assertSendsAs(false, "home");
    assertSendsAs(true, faith);
    assertSendsAs(true, all.get(1));
  }

  @Test
  void soDoesAnExceptionAndAListThatWasMadeBeforeTheScope() {
    List<String> notes = new ArrayList<>();
    String message = "";
    try (Scope first = enforcer.enter("home")) {
      notes.add(readReligion());
      throw new IllegalStateException(notes.get(0));
    } catch (IllegalStateException e) {
      message = e.getMessage();
    }
    assertSendsAs(false, "home");
    assertSendsAs(true, message);
    try (Scope second = enforcer.enter("home")) {
      assertThat(notes.get(0)).isEqualTo("a faith");
      assertHoldsReligion();
    }
  }

  @Test
  void aLoopOfRequestsThatCountsAndSealsKeepsThemApart() {
    int served = 0;
    Sealed<String> last = null;
    for (int i = 0; i < 3; i++) {
      try (Scope request = enforcer.enter("home")) {
        served++;
        assertThat(last == null).isEqualTo(i == 0);
        assertHoldsOnlyBasics();
        last = Sealed.of(readReligion());
      }
    }
    assertSendsAs(true, "served " + served);
  }

  private final class Preloaded {
    private final String town = "York".repeat(2);
    private final String inside;
    private final String outside;

    Preloaded() {
      String faith;
      try (Scope first = enforcer.enter("home")) {
        faith = readReligion();
        inside = faith;
      }
      outside = faith;
    }

    String inside() {
      return inside;
    }
  }

  @Test
  void theScopeMayBeAConstructors() throws Exception {
    Preloaded made = new Preloaded();
    assertDoesNotRaise(() -> assertThat(made.town).isNotEmpty());
    assertRaises(made::inside);
    assertRaises(() -> assertThat(made.outside).isNotEmpty());
  }

  private final class Job implements AutoCloseable {
    private final Scope scope = enforcer.enter("home");

    @Override
    public void close() {
      scope.close();
    }
  }

  @Test
  void theScopeMayBeAWrappers() {
    String faith;
    try (Job job = new Job()) {
      faith = readReligion();
    }
    assertSendsAs(false, "home");
    assertSendsAs(true, faith);
  }
}

package dev.pmesh.weaver.futures;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.SettableFuture;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.MeshFixture;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.netty.util.concurrent.Promise;
import java.lang.ref.Cleaner;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.h2.util.Task;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The application's callbacks on a library's thread, which has no zone. */
@Timeout(60)
public class LibraryCallbacksTest extends MeshFixture {
  /** The request makes its futures before it reads, as one that joins others' calls does. */
  private List<Future<String>> answersTo(Supplier<String> question) throws Exception {
    List<Future<String>> answers = new ArrayList<>();
    List<Runnable> callbacks = new ArrayList<>();
    request(
        () -> {
          CompletableFuture<String> plain = new CompletableFuture<>();
          SettableFuture<String> guava = SettableFuture.create();
          Promise<String> netty = ImmediateEventExecutor.INSTANCE.newPromise();
          answers.addAll(List.of(plain, plain.thenApply(String::trim), guava, netty));
          String asked = question.get();
          callbacks.add(() -> plain.complete(asked));
          callbacks.add(() -> guava.set(asked));
          callbacks.add(() -> netty.setSuccess(asked));
        });
    onForeignThread(() -> callbacks.forEach(Runnable::run));
    return answers;
  }

  @Test
  void aFutureHasTheLabelOfTheRequestThatMadeIt() throws Exception {
    for (Future<String> answer : answersTo(this::readReligion)) {
      assertRaises(answer::get);
    }
    for (Future<String> answer : answersTo(() -> "weather")) {
      assertDoesNotRaise(answer::get);
    }
  }

  @Test
  void aFutureThatAZoneCompletesHasOnlyThatZonesLabel() throws Exception {
    List<CompletableFuture<String>> made = new ArrayList<>();
    request(
        () -> {
          readReligion();
          made.add(new CompletableFuture<>());
        });
    request(() -> made.get(0).complete("weather"));
    assertDoesNotRaise(made.get(0)::get);
  }

  @Test
  void aShutdownHookAndACleanerKeepTheLabel() throws Exception {
    for (boolean reads : List.of(false, true)) {
      FutureTask<Label> atExit = new FutureTask<>(() -> Custody.current().label());
      Thread hook = new Thread(atExit);
      List<Label> seen = new ArrayList<>();
      List<Cleaner.Cleanable> cleaning = new ArrayList<>();
      request(
          () -> {
            String unused = reads ? readReligion() : "";
            Runtime.getRuntime().addShutdownHook(hook);
            cleaning.add(
                Cleaner.create().register(this, () -> seen.add(Custody.current().label())));
          });
      assertThat(Runtime.getRuntime().removeShutdownHook(hook)).isTrue();
      onForeignThread(hook::start);
      onForeignThread(cleaning.get(0)::clean);
      request(() -> seen.add(atExit.get()));
      assertThat(seen).map(label -> label.covers(religion)).containsExactly(reads, reads);
    }
  }

  private Cleaner.Cleanable registeredWithReligion(Runnable action) {
    try (Scope request = enforcer.enter("home")) {
      readReligion();
      return Cleaner.create().register(this, action);
    }
  }

  @Test
  void cleaningEarlyWithAnActionThatOnlyFrees() throws Exception {
    AtomicBoolean freed = new AtomicBoolean();
    Cleaner.Cleanable frees = registeredWithReligion(() -> freed.set(true));
    request(
        () -> {
          frees.clean();
          assertThat(freed).isTrue();
          boolean raised = Zone.current().label().covers(religion);
          ExpectedFailure.of("early-clean-raises-caller", () -> assertThat(raised).isFalse());
        });
  }

  @Test
  void whatACleaningActionHandsToItsCallerHasItsLabel() throws Exception {
    List<String> handed = new ArrayList<>();
    List<Cleaner.Cleanable> actions = new ArrayList<>();
    for (boolean reads : List.of(false, true)) {
      request(
          () -> {
            String captured = reads ? readReligion() : "York";
            actions.add(Cleaner.create().register(this, () -> handed.add(captured)));
          });
    }
    assertDoesNotRaise(actions.get(0)::clean);
    assertRaises(
        () -> {
          actions.get(1).clean();
          assertThat(handed).hasSize(2);
        });
  }

  @Test
  void cleaningEarlyRaisesTheCallerIfTheActionReadsOrThrows() throws Exception {
    request(registeredWithReligion(this::assertHoldsReligion)::clean);
    assertRaises(registeredWithReligion(this::readReligion)::clean);
    Cleaner.Cleanable fails =
        registeredWithReligion(
            () -> {
              throw new IllegalStateException("a faith");
            });
    assertRaises(() -> assertThatThrownBy(fails::clean).isInstanceOf(IllegalStateException.class));
  }

  @Test
  void aThreadThatALibraryStartsForACallHasTheCallersPast() throws Exception {
    for (boolean reads : List.of(false, true)) {
      AtomicBoolean held = new AtomicBoolean();
      Task task =
          new Task() {
            @Override
            public void call() {
              held.set(Custody.ofPast().covers(religion));
            }
          };
      request(reads ? this::readReligion : () -> {});
      task.execute().join();
      assertThat(held.get()).isEqualTo(reads);
    }
  }

  @Test
  void aShutdownHookAndACleanerKeepThePastOfCodeInNoZone() throws Exception {
    for (boolean reads : List.of(false, true)) {
      FutureTask<Label> atExit = new FutureTask<>(Custody::ofPast);
      Thread hook = new Thread(atExit);
      List<Label> seen = new ArrayList<>();
      List<Cleaner.Cleanable> cleaning = new ArrayList<>();
      FutureTask<?> main =
          new FutureTask<>(
              () -> {
                request(reads ? this::readReligion : () -> {});
                Runtime.getRuntime().addShutdownHook(hook);
                return cleaning.add(
                    Cleaner.create().register(this, () -> seen.add(Custody.ofPast())));
              });
      onForeignThread(main);
      main.get();
      assertThat(Runtime.getRuntime().removeShutdownHook(hook)).isTrue();
      onForeignThread(hook::start);
      onForeignThread(cleaning.get(0)::clean);
      request(() -> seen.add(atExit.get()));
      assertThat(seen).map(label -> label.covers(religion)).containsExactly(reads, reads);
    }
  }

  /** H2's task starts a thread of its own for each call. */
  private void callBack(Runnable read, Runnable callback) throws Exception {
    FutureTask<?> outcome = new FutureTask<>(callback, null);
    Task task =
        new Task() {
          @Override
          public void call() {
            outcome.run();
          }
        };
    request(
        () -> {
          read.run();
          task.execute();
        });
    request(outcome::get);
  }

  @Test
  void aThreadThatALibraryStartsForACallHasTheCallersLabel() throws Exception {
    callBack(
        this::readReligion,
        () -> {
          assertHasNoZone();
          assertThat(Custody.current().label().covers(religion)).isTrue();
          try (Scope job = enforcer.enter("home")) {
            assertHoldsReligion();
          }
        });
    callBack(
        () -> {},
        () -> {
          try (Scope job = enforcer.enter("home")) {
            assertHoldsOnlyBasics();
          }
        });
  }
}

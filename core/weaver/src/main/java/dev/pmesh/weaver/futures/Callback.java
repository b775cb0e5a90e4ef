package dev.pmesh.weaver.futures;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Custody.Tenure;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.internal.carry.Errand;
import dev.pmesh.enforcer.internal.carry.Turn;
import dev.pmesh.weaver.authors.Author;
import dev.pmesh.weaver.marks.Mark;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A future's callback, to run under the custody of the code that registered it, which first gains
 * the label of the callback's inputs. It has every shape of callback, and is only ever called in
 * the shape of the one that it wraps.
 */
@SuppressWarnings("unchecked")
public abstract class Callback {
  final Object action;
  private final Custody custody;
  private final Tenure tenure;
  private final Errand.@Nullable Sender ofTurn = Turn.sender();

  /** It follows the inputs, and then takes in what the action has read. */
  private final Mark outcome;

  private volatile @Nullable Errand untilCalled;

  private volatile @Nullable Errand queued;

  /** For a run that needs no scope. It is a task all the same, as its exception reaches nobody. */
  private @Nullable Errand inPlace;

  private Callback(Object action, Custody custody, Tenure tenure, @Nullable Object input) {
    this.action = action;
    this.custody = custody;
    this.tenure = tenure;
    this.outcome = new Mark(custody.label(), input == null ? null : Mark.of(input));
  }

  /** Whether an action needs no wrapping. */
  public static boolean isPlumbing(@Nullable Object action) {
    return action == null || Author.of(action.getClass()) == Author.PLUMBING;
  }

  Mark outcome() {
    return outcome;
  }

  /** Null if the thread is in the right zone already, as it is for most stages. */
  final @Nullable Scope enter() {
    if (ofTurn != null) {
      Turn.beginTask(ofTurn);
    }
    // An errand of its own, since a timeout can end the stage while this runs.
    Scope scope =
        tenure == Tenure.CALLBACK && custody.isBound()
            ? null
            : custody.forTask(this).resume(tenure);
    if (scope == null) {
      inPlace = Errand.beginCallback(this);
      Errand.start(inPlace);
    }
    custody.raise(outcome.settle(), Futures.ORIGIN);
    return scope;
  }

  final void leave(@Nullable Scope scope) {
    outcome.join(Custody.ofResults());
    if (scope != null) {
      scope.close();
    }
    if (ofTurn != null) {
      Turn.endTask();
    }
    Errand.end(inPlace);
    Errand.end(untilCalled);
  }

  /** For one that is called however its future ends, so that an adapter may wait for the call. */
  final Callback awaited() {
    untilCalled = Errand.beginCallback(this);
    return this;
  }

  /** For one that waits in a pool, which may throw it away. */
  final @Nullable Errand queuedFor(Object stage) {
    Errand errand = queued == null ? custody.forTask(stage).errand() : queued;
    if (errand != null) {
      errand.nameAfter(action);
      queued = errand;
    }
    return errand;
  }

  /** Guava only logs that an executor has turned a listener down, so that has to end the wait. */
  final Executor through(Executor executor) {
    if (untilCalled == null) {
      return executor;
    }
    Executor heeded = Errand.heeding(executor);
    return task -> {
      try {
        heeded.execute(task);
      } catch (RuntimeException rejected) {
        Errand.end(untilCalled);
        throw rejected;
      }
    };
  }

  /** Of any shape but {@link BiFunction}, whose methods clash with {@link Function}'s. */
  static class Plain extends Callback
      implements Runnable,
          Supplier<Object>,
          Function<Object, Object>,
          Consumer<Object>,
          BiConsumer<Object, Object> {

    Plain(Object action, Object input) {
      super(action, Custody.current(), Tenure.CALLBACK, input);
    }

    /** For a task, which has no input. */
    Plain(Custody custody, Object action) {
      super(action, custody, Tenure.TASK, null);
    }

    @Override
    public void run() {
      Scope scope = enter();
      try {
        ((Runnable) action).run();
      } finally {
        leave(scope);
      }
    }

    @Override
    public Object get() {
      Scope scope = enter();
      try {
        return ((Supplier<Object>) action).get();
      } finally {
        leave(scope);
      }
    }

    @Override
    public Object apply(Object input) {
      Scope scope = enter();
      try {
        return ((Function<Object, Object>) action).apply(input);
      } finally {
        leave(scope);
      }
    }

    @Override
    public void accept(Object input) {
      Scope scope = enter();
      try {
        ((Consumer<Object>) action).accept(input);
      } finally {
        leave(scope);
      }
    }

    @Override
    public void accept(Object first, Object second) {
      Scope scope = enter();
      try {
        ((BiConsumer<Object, Object>) action).accept(first, second);
      } finally {
        leave(scope);
      }
    }

    @Override
    public String toString() {
      return action.toString();
    }
  }

  /** The stage that it returns gives the outcome, and may be another zone's. */
  static final class Composing extends Plain {
    Composing(Object action, Object input) {
      super(action, input);
    }

    @Override
    public CompletionStage<?> apply(Object input) {
      var next = ((CompletionStage<?>) super.apply(input)).toCompletableFuture();
      outcome().follow(Mark.of(next));
      return next;
    }
  }

  static final class Binary extends Callback implements BiFunction<Object, Object, Object> {
    Binary(Object action, Object input) {
      super(action, Custody.current(), Tenure.CALLBACK, input);
    }

    @Override
    public Object apply(Object first, Object second) {
      Scope scope = enter();
      try {
        return ((BiFunction<Object, Object, Object>) action).apply(first, second);
      } finally {
        leave(scope);
      }
    }
  }
}

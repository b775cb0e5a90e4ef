package dev.pmesh.enforcer;

import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Custody.Tenure;
import dev.pmesh.policy.Label;
import io.grpc.Context;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All that one line of execution holds. Each thread has one. So has a coroutine, which takes its
 * own from thread to thread. Application code has no need of it.
 */
public final class Strand {
  private static final ThreadLocal<Strand> CURRENT = ThreadLocal.withInitial(Strand::inheritance);

  /** For threads that have been started and have not yet asked for their zone. */
  private static final Map<Thread, Strand> BEQUESTS = new MapMaker().weakKeys().makeMap();

  @Nullable Scope innermost;

  /** Outside any task: the label of the zones that it has left and the values that it took. */
  Label past = Label.PUBLIC;

  /** See {@link Custody#lend}. */
  Rise lent = Rise.NONE;

  /** How often it has been offered a label that no present zone has counted. */
  int reads;

  /** It ends with any change to what the strand holds. */
  @Nullable Watch watch;

  private Strand() {}

  void changed() {
    Watch old = watch;
    if (old != null) {
      watch = null;
      old.end();
    }
  }

  /** For work that has yet to begin. */
  public static Strand of(Custody custody, Tenure tenure) {
    Strand strand = new Strand();
    strand.innermost = new Scope(strand, custody, tenure);
    return strand;
  }

  static Strand current() {
    return CURRENT.get();
  }

  void bequeathTo(Thread thread) {
    BEQUESTS.put(thread, this);
  }

  private static Strand inheritance() {
    Strand bequest = BEQUESTS.isEmpty() ? null : BEQUESTS.remove(Thread.currentThread());
    return bequest == null ? new Strand() : bequest;
  }

  /** Puts it in place of this thread's. Gives what undoes that, unless it was there already. */
  public @Nullable Runnable mount() {
    Strand before = CURRENT.get();
    if (before == this) {
      return null;
    }
    Scope scope = innermost;
    Context previous = (scope == null ? Context.current() : scope.contextToResume()).attach();
    before.changed();
    CURRENT.set(this);
    return () -> {
      changed();
      CURRENT.set(before);
      Context.current().detach(previous);
    };
  }

  void offer(Label label) {
    if (!Label.PUBLIC.covers(label)) {
      reads++;
    }
  }
}

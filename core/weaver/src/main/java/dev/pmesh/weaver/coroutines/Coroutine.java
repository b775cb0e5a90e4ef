package dev.pmesh.weaver.coroutines;

import com.google.common.collect.MapMaker;
import com.google.common.collect.Sets;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Strand;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.runtime.Members;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one coroutine holds, on whichever thread it runs, and what it is waiting for. */
final class Coroutine {
  static final String ORIGIN = "another coroutine";

  private static final Members CONTEXT = new Members("getContext");

  /** By its job, and by its context, which each of its frames has. */
  private static final Map<Object, Coroutine> ALL = new MapMaker().weakKeys().makeMap();

  private final Strand strand;
  private final Set<Mark> awaited = Sets.newIdentityHashSet();

  Coroutine(Custody custody) {
    this.strand = Strand.of(custody, Custody.Tenure.TASK);
  }

  static @Nullable Coroutine of(Object continuation) {
    return ALL.get(CONTEXT.of(continuation));
  }

  static @Nullable Coroutine ofJob(Object job) {
    return ALL.get(job);
  }

  void runs(Object job) {
    ALL.put(job, this);
    ALL.put(CONTEXT.of(job), this);
  }

  /** Gives what to run when it next suspends or ends. */
  @Nullable Runnable resume() {
    Runnable unmount = strand.mount();
    Label received;
    synchronized (this) {
      received = received();
      awaited.clear();
    }
    Custody.gainOrKeep(received, ORIGIN);
    return unmount;
  }

  synchronized void await(Object source) {
    awaited.add(Mark.of(source));
  }

  /** The label of all that it may have been handed since it last resumed. */
  synchronized Label received() {
    Label all = Label.PUBLIC;
    for (Mark source : awaited) {
      all = all.join(source.settle());
    }
    return all;
  }
}

package dev.pmesh.weaver.tracing;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Target;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.runtime.Reflected;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Spans or log records that may go to the same places, and leave or are blocked together. */
final class Batch {
  private static final ThreadLocal<@Nullable Batch> EXPORTING = new ThreadLocal<>();

  private final List<Object> items = new ArrayList<>();
  private Label label = Label.PUBLIC;
  private volatile BooleanSupplier over = () -> false;

  private record Reach(Label categories, List<Target> consented) {}

  /** An item with no mark was wrapped or copied by a processor, and may hold anything. */
  static Collection<Batch> split(Gate gate, Collection<?> items) {
    Policy policy = gate.lastPolicy();
    List<Target> sinks = items.size() > 1 ? needingConsent(gate, policy) : List.of();
    Map<Reach, Batch> batches = new LinkedHashMap<>();
    for (Object item : items) {
      Mark mark = Mark.find(item);
      Label label = mark == null ? gate.everHeld() : mark.settle();
      List<Target> open = sinks.stream().filter(sink -> gate.allows(policy, label, sink)).toList();
      Batch batch =
          batches.computeIfAbsent(new Reach(label.withoutSubjects(), open), first -> new Batch());
      batch.items.add(item);
      batch.label = batch.label.join(label);
    }
    return batches.values();
  }

  /** Only the exporter knows where it sends, so each such sink may be its collector. */
  private static List<Target> needingConsent(Gate gate, Policy policy) {
    return !policy.consent().isUsed()
        ? List.of()
        : policy.rules().destinations().names().stream()
            .filter(name -> policy.destination(name).kind() == Kind.SINK)
            .filter(name -> policy.consent().screen(List.of(policy.destination(name))).isNeeded())
            .map(gate::target)
            .toList();
  }

  /** The one that this thread is handing to an exporter. */
  static @Nullable Batch current() {
    return EXPORTING.get();
  }

  Label label() {
    return label;
  }

  /** Whether the exporter has done with it. */
  boolean isOver() {
    return over.getAsBoolean();
  }

  /** Exports it, or else what is left of its spans without their data. Gives the result. */
  Optional<Object> export(Gate gate, Object exporter, Method export) throws Throwable {
    Optional<Object> whole = attempt(gate, exporter, export);
    // An exporter that waits for its collector takes a denial for any failure.
    boolean failed =
        whole.isEmpty() || (isOver() && !(boolean) Reflected.call(whole.get(), "isSuccess"));
    if (!failed || Label.PUBLIC.covers(label)) {
      return whole;
    }
    Batch bare = new Batch();
    items.forEach(item -> WithheldSpan.of(item).ifPresent(bare.items::add));
    return bare.items.isEmpty() ? whole : bare.attempt(gate, exporter, export);
  }

  /** Exports it in a zone of its own. Gives the exporter's result, unless it was blocked. */
  private Optional<Object> attempt(Gate gate, Object exporter, Method export) throws Throwable {
    Batch outer = EXPORTING.get();
    EXPORTING.set(this);
    try (Scope own = gate.open(label, Spans.ORIGIN, null).bind()) {
      Object result = export.invoke(exporter, items);
      over = () -> (boolean) Reflected.call(result, "isDone");
      return Optional.of(result);
    } catch (InvocationTargetException e) {
      over = () -> true;
      if (e.getCause() instanceof BlockedException) {
        return Optional.empty();
      }
      throw e.getCause();
    } finally {
      EXPORTING.set(outer);
    }
  }
}

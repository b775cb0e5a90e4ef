package dev.pmesh.weaver.logs;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.MapMaker;
import com.google.common.collect.Sets;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.exits.Pass;
import dev.pmesh.policy.Label;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The labels of values that outlive their zone on the way to a log: exceptions, and what is put in
 * a logger's context map.
 */
public final class Marks {
  static final String ORIGIN = "a value that another zone left";
  private static final Map<Object, Mark> ALL = new MapMaker().weakKeys().makeMap();

  /** What a zone held when it made a value. */
  public record Mark(Zone zone, Label label) {}

  private Marks() {}

  static void mark(Object value, Zone holder) {
    ALL.put(value, new Mark(holder, holder.label()));
  }

  public static @Nullable Mark of(@Nullable Object value) {
    return value == null ? null : ALL.get(value);
  }

  /** As {@link Exits#holder}, also where exits are not guarded. */
  static @Nullable Zone holder() {
    return Zone.find().filter(zone -> !Exits.isPublic(zone.label())).orElseGet(Exits::holder);
  }

  /** A marked copy if this thread's zone holds data. The string itself may be a shared literal. */
  static @Nullable String copy(@Nullable String value) {
    Zone holder = value == null ? null : holder();
    if (holder == null || Pass.current() != null) {
      return value;
    }
    String copy = new String(value);
    Mark before = of(value);
    ALL.put(
        copy,
        new Mark(holder, holder.label().join(before == null ? Label.PUBLIC : before.label())));
    return copy;
  }

  /**
   * Raises this thread's zone by a value's label. False if the thread is in no zone and does not
   * hold that label.
   */
  public static boolean read(@Nullable Object value) {
    Mark mark = of(value);
    if (mark == null) {
      return true;
    }
    Zone reader = Zone.find().orElse(null);
    if (reader != null) {
      reader.join(mark.label(), ORIGIN);
    }
    return reader != null || Custody.covers(mark.label());
  }

  /** A failure, its causes and all that they suppressed. */
  public static List<Throwable> chain(@Nullable Throwable failure) {
    Set<Throwable> seen = Sets.newIdentityHashSet();
    List<Throwable> chain = new ArrayList<>();
    Deque<Throwable> rest = new ArrayDeque<>();
    Optional.ofNullable(failure).ifPresent(rest::add);
    for (Throwable next; (next = rest.poll()) != null; ) {
      if (seen.add(next)) {
        chain.add(next);
        Optional.ofNullable(next.getCause()).ifPresent(rest::add);
        rest.addAll(Arrays.asList(next.getSuppressed()));
      }
    }
    return chain;
  }

  /**
   * The zone that holds what a zone does and these values too, without raising that one. Null if
   * all that is public.
   */
  public static @Nullable Zone holderOf(@Nullable Zone own, Iterable<?> values, String origin) {
    List<Mark> marks = new ArrayList<>();
    values.forEach(value -> Optional.ofNullable(of(value)).ifPresent(marks::add));
    return holderOfMarks(own, marks, origin);
  }

  public static @Nullable Zone holderOfMarks(
      @Nullable Zone own, Iterable<Mark> marks, String origin) {
    Zone all = own;
    for (Mark mark : marks) {
      if (all == null || !all.label().covers(mark.label())) {
        if (all == own) {
          Zone named = own != null ? own : mark.zone();
          all = named.gate().open(own != null ? own.label() : mark.label(), origin, named.id());
        }
        requireNonNull(all).join(mark.label(), origin);
      }
    }
    return all;
  }
}

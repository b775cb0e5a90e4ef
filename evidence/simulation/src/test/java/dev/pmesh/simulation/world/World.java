package dev.pmesh.simulation.world;

import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Simulated time and chance. One thread runs it, and all that happens follows from the seed. */
public final class World {
  public static final long MILLI = 1_000_000;
  public static final long SECOND = 1_000 * MILLI;

  /** How a run ended. Two runs with the same digest took the same steps at the same times. */
  public record Result(@Nullable String violation, Set<Mark> marks, long steps, long digest) {}

  private record Event(long at, long order, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return at != other.at ? Long.compare(at, other.at) : Long.compare(order, other.order);
    }
  }

  private final Queue<Event> events = new PriorityQueue<>();
  private final Set<Mark> marks = EnumSet.noneOf(Mark.class);
  private final SplittableRandom random;
  private final @Nullable Consumer<String> trace;
  private Consumer<Mark> onMark = mark -> {};
  private @Nullable String violation;
  private long now;
  private long steps;
  private long digest;

  public World(long seed, @Nullable Consumer<String> trace) {
    this.random = new SplittableRandom(seed);
    this.trace = trace;
  }

  public long now() {
    return now;
  }

  public void at(long time, Runnable task) {
    events.add(new Event(time, steps++, task));
  }

  public void after(long delay, Runnable task) {
    at(now + delay, task);
  }

  /** Runs for this long, or up to a violation. */
  public void run(long nanos) {
    long end = now + nanos;
    while (violation == null && !events.isEmpty() && events.element().at <= end) {
      Event event = events.remove();
      now = event.at;
      digest = (digest * 31 + now) * 31 + event.order;
      event.task.run();
    }
    now = end;
  }

  /** Liveness: runs until nothing is {@code lacking} (null), which must take at most the limit. */
  public void await(long limit, long period, Supplier<@Nullable String> lacking) {
    long end = now + limit;
    for (String lack = lacking.get(); lack != null && violation == null; lack = lacking.get()) {
      if (now >= end) {
        fail("no recovery: " + lack);
      }
      run(period);
    }
  }

  /** Ends the run. It does not throw, as production code might catch that. */
  public void fail(String what) {
    if (violation == null) {
      violation = what;
      log("checker", () -> what);
    }
  }

  public void mark(String who, Mark mark) {
    marks.add(mark);
    log(who, mark::name);
    onMark.accept(mark);
  }

  void onMark(Consumer<Mark> listener) {
    onMark = listener;
  }

  public void log(String who, Supplier<String> what) {
    if (trace != null) {
      trace.accept(String.format(Locale.ROOT, "%11.6f %-10s %s", now / 1e9, who, what.get()));
    }
  }

  public Result result() {
    return new Result(violation, marks, steps, digest);
  }

  public RandomGenerator random() {
    return random;
  }

  public boolean chance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  public long between(long low, long high) {
    return random.nextLong(low, high + 1);
  }

  /** Like {@link #between}, with every order of magnitude about as likely as any other. */
  public long anyScale(long low, long high) {
    int halvings = random.nextInt(Long.SIZE - Long.numberOfLeadingZeros(high / low));
    return between(low, high >> halvings);
  }

  public <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}

package dev.pmesh.tidewell.traffic;

import dev.pmesh.tidewell.workload.Flow;
import dev.pmesh.tidewell.workload.Step;
import dev.pmesh.tidewell.workload.Workload;
import dev.pmesh.tidewell.workload.Workload.Size;
import dev.pmesh.tidewell.workload.Workload.Table;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;

/** The draws that steps and queries make from their seeds. */
public final class Draws {
  /** The 99th percentile of the standard normal distribution. */
  private static final double Z_99 = 2.3263478740408408;

  private static final long CHANCE = -1;
  private static final long FAILURE = -2;

  private final Workload workload;
  private final Population population;

  public Draws(Workload workload) {
    this.workload = workload;
    this.population = new Population(workload);
  }

  /** The tables of one query, and the members whose rows it joins. */
  public record Join(List<Table> tables, int firstMember, int lastMember, long seed) {}

  public Population population() {
    return population;
  }

  /** How many copies of a step run: none, if its chance says so. */
  public static int copies(Step step, long parentSeed) {
    boolean runs =
        step.chance() >= 1 || Seeds.unit(Seeds.mix(parentSeed, step.id()), CHANCE) < step.chance();
    return runs ? step.copies() : 0;
  }

  public static long seed(Step step, long parentSeed, int copy) {
    return Seeds.mix(Seeds.mix(parentSeed, step.id()), copy);
  }

  /** Whether this attempt at a call ends in the error that the workload asks for. */
  public static boolean fails(Step call, long seed, int attempt) {
    return call.failChance() > 0
        && Seeds.unit(Seeds.mix(seed, FAILURE), attempt) < call.failChance();
  }

  public static int bytes(Size size, long seed) {
    double sigma = Math.log((double) size.p99() / size.median()) / Z_99;
    double drawn = size.median() * Math.exp(sigma * new SplittableRandom(seed).nextGaussian());
    return (int) Math.min(Math.round(drawn), (long) Size.CAP * size.p99());
  }

  /** The members whose rows a step touches, in order. An appended row belongs to the actor. */
  public List<Integer> members(Step step, Cause cause, long seed) {
    return switch (step.key()) {
      case ACTOR, NEW -> List.of(cause.actor());
      case TARGET -> List.of(cause.target());
      case OTHER -> List.of(population.other(new SplittableRandom(seed)));
      case EACH -> cause.batch().isEmpty() ? List.of(cause.actor()) : cause.batch();
    };
  }

  public Join join(Flow.Query query, Cause cause) {
    SplittableRandom random = new SplittableRandom(cause.seed());
    List<Table> pool = workload.warehouse().pools().getOrDefault(query.pool(), List.of());
    int width =
        Math.min(pool.size(), weighted(query.widths(), Flow.Width::weight, random).tables());
    Zipf popularity = new Zipf(pool.size(), query.tableZipf());
    BitSet chosen = new BitSet();
    for (int i = 0; i < width; i++) {
      // Taking the next free table ends in bounded time however steep the skew is.
      int free = chosen.nextClearBit(popularity.draw(random));
      chosen.set(free < pool.size() ? free : chosen.nextClearBit(0));
    }
    int first = random.nextInt(workload.warehouse().rows() - query.rows() + 1);
    List<Table> tables = chosen.stream().mapToObj(pool::get).toList();
    return new Join(tables, first, first + query.rows() - 1, cause.seed());
  }

  static <T> T weighted(List<T> choices, ToDoubleFunction<T> weight, SplittableRandom random) {
    double total = 0;
    for (T choice : choices) {
      total += weight.applyAsDouble(choice);
    }
    double point = random.nextDouble() * total;
    for (T choice : choices) {
      point -= weight.applyAsDouble(choice);
      if (point < 0) {
        return choice;
      }
    }
    return choices.get(choices.size() - 1);
  }
}

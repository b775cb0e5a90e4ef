package dev.pmesh.jdbc.internal.guard.plan;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Policy;
import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.KeyType;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.Sql;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Any statement that changes no rows of an enrolled table. */
public final class ReadPlan extends Plan {
  private static final int UNKNOWN = -1;

  private static final long MAX_KEYS = Integer.MAX_VALUE;

  private final Supplier<Sql> streamed;

  private final Supplier<Sql> thenHighWater;

  private final @Nullable Lookup lookup;
  private final @Nullable UniqueLookup unique;
  private final Supplier<FullRanges> full = Suppliers.memoize(() -> new FullRanges(this));
  private final boolean ranged;

  /** The distinct ranges, if each result row stands for one key of them; else none. */
  private final List<KeyRange> ranges;

  /** A mere hint: the last version of the policy that did not cover the high-water labels. */
  private volatile long uncovered = -1;

  /** A mere hint: whether it is a large aggregate of few rows. Null until that has been seen. */
  public volatile @Nullable Boolean seemsSmall;

  public ReadPlan(Analysis analysis, Footprint footprint) {
    super(analysis, footprint, null);
    this.streamed =
        Suppliers.memoize(
            () -> Sql.builder().add("/* " + footprint.check() + " */ ").add(bare()).build());

    this.thenHighWater =
        Suppliers.memoize(() -> Sql.concat(bare(), "; ", footprint.highWaterProbe()));
    this.lookup = Lookup.of(analysis, footprint);
    this.unique = UniqueLookup.of(analysis, footprint);
    this.ranged = footprint.inputs().stream().anyMatch(input -> input.range() != null);
    boolean keyed =
        analysis.keyJoined() && analysis.scans().stream().allMatch(ReadPlan::hasCountableKeys);
    this.ranges =
        keyed
            ? analysis.scans().stream()
                .map(scan -> Objects.requireNonNull(scan.range()))
                .distinct()
                .toList()
            : List.of();
  }

  /**
   * The bare query, in a text that no other schema shares. The driver keeps a text's parameter
   * types across DDL, so the query might else compare its key in another type than its probe does.
   */
  public Sql streamed() {
    return streamed.get();
  }

  /** Null unless it is a {@link Lookup}. */
  public @Nullable Lookup lookup() {
    return lookup;
  }

  public @Nullable UniqueLookup unique() {
    return unique;
  }

  public FullRanges full() {
    return full.get();
  }

  public Sql thenHighWater() {
    return thenHighWater.get();
  }

  /** Whether it has rows' labels to find. */
  public boolean isRanged() {
    return ranged;
  }

  /** A guess at {@link #isCovered}, as the guard's copy of a high-water label may be old. */
  boolean seemsCovered(Policy policy) throws SQLException {
    return ranged
        && !analysis().lookup()
        && uncovered != policy.version()
        && isCovered(policy, table -> new StoredLabel(table.highWater(), false, false));
  }

  /** Whether the policy gives each table all that its rows can have, under its high-water label. */
  public boolean isCovered(Policy policy, Function<Table, @Nullable StoredLabel> highWater)
      throws SQLException {
    Footprint.Sources sources = footprint().sources(policy);
    for (int i = 0; i < footprint().inputs().size(); i++) {
      StoredLabel most = highWater.apply(footprint().inputs().get(i).table());
      if (most == null
          || !sources.isWhole(most, i)
          || !sources.fixed().get(i).covers(most.label())) {
        uncovered = policy.version();
        return false;
      }
    }
    return true;
  }

  /** The most rows that it can give, from the number of its keys. Negative if that is unknown. */
  public long keys(Parameters parameters) {
    if (analysis().lookup()) {
      return 1;
    }
    long most = UNKNOWN;
    for (KeyRange range : ranges) {
      long keys = 1;
      for (KeyRange.Bound bound : range.bounds()) {
        keys *= count(bound.values(), parameters);
        if (keys <= 0 || keys > MAX_KEYS) {
          return UNKNOWN;
        }
      }
      most = Math.max(most, keys);
    }
    return most;
  }

  public boolean isKeyed() {
    return !ranges.isEmpty();
  }

  private static boolean hasCountableKeys(Scan scan) {
    KeyRange range = scan.range();
    if (range == null || range.bounds().size() != scan.table().primaryKey().size()) {
      return false;
    }
    // Only integers have a known number of values between two of them.
    return range.bounds().stream()
        .allMatch(
            bound ->
                bound.values() instanceof KeyRange.OneOf
                    || scan.table().columns().stream()
                        .filter(column -> column.name().equals(bound.column()))
                        .allMatch(column -> KeyType.of(column) == KeyType.INTEGER));
  }

  private static long count(KeyRange.Values values, Parameters parameters) {
    if (values instanceof KeyRange.OneOf listed) {
      return listed.values().size();
    }
    if (values instanceof KeyRange.Between between) {
      Long low = integer(between.low(), parameters);
      Long high = integer(between.high(), parameters);
      if (low != null && high != null && low <= high && high - low >= 0 && high - low < MAX_KEYS) {
        return high - low - 1 + (between.lowIncluded() ? 1 : 0) + (between.highIncluded() ? 1 : 0);
      }
    }
    return UNKNOWN;
  }

  private static @Nullable Long integer(Sql value, Parameters parameters) {
    return value.text().equals("?")
        ? parameters.integer(value.parameters().get(0))
        : Longs.tryParse(value.text());
  }
}

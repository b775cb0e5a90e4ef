package dev.pmesh.trino.lake;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Subjects;
import dev.pmesh.trino.query.Refusals;
import dev.pmesh.trino.query.Taint;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * What is kept of one Iceberg table or one view. It only rises.
 *
 * @param columns by Iceberg's field id
 * @param member the field that names each row's member, or 0. It is negated once it may have other
 *     ids too, so that no erasure goes by it without the policy's word
 * @param others see {@link Whose#others}
 * @param unlisted see {@link Source#unlisted}
 * @param written whether it may have had a row
 */
record TableLabels(
    Taint rows,
    Map<Integer, Taint> columns,
    int member,
    Subjects others,
    Set<String> unlisted,
    boolean written) {
  static final TableLabels NONE =
      new TableLabels(Taint.NONE, Map.of(), 0, Subjects.NOBODY, Set.of(), false);

  private static final int FORMAT = 1;
  private static final ObjectMapper JSON = new ObjectMapper();

  /** Categories and purposes go by their names, which no restore of the roots changes. */
  private record Named(
      List<String> categories, @Nullable List<String> purposes, SortedSet<String> sources) {
    static Named of(Taint taint, Policy policy) {
      return new Named(
          policy.categories(taint.fixed()),
          policy.purposes(taint.fixed()).orElse(null),
          new TreeSet<>(taint.sources()));
    }

    Taint under(Policy policy) {
      return new Taint(
          purposes == null ? policy.label(categories) : policy.label(categories, purposes),
          ImmutableSet.copyOf(sources));
    }
  }

  private record Stored(
      int format,
      Named rows,
      SortedMap<Integer, Named> columns,
      int member,
      String others,
      SortedSet<String> unlisted,
      boolean written) {}

  static TableLabels ofRows(Taint rows) {
    return new TableLabels(rows, Map.of(), 0, Subjects.NOBODY, Set.of(), false);
  }

  Taint column(int field) {
    return columns.getOrDefault(field, Taint.NONE);
  }

  TableLabels join(TableLabels other) {
    Map<Integer, Taint> both = new HashMap<>(columns);
    other.columns.forEach((field, taint) -> both.merge(field, taint, Taint::join));
    both.values().removeIf(Taint.NONE::equals);
    boolean agree = Math.abs(member) == Math.abs(other.member) || member == 0 || other.member == 0;
    Subjects all = others.join(other.others).join(agree ? Subjects.NOBODY : Subjects.MIXED);
    return new TableLabels(
        rows.join(other.rows),
        both,
        member == 0 || other.member == -Math.abs(member) ? other.member : member,
        Label.PUBLIC.about(all).portable().subjects(),
        Sets.union(unlisted, other.unlisted).immutableCopy(),
        written || other.written);
  }

  byte[] encode(Policy policy) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(bytes)) {
      JSON.writeValue(
          out,
          new Stored(
              FORMAT,
              Named.of(rows, policy),
              new TreeMap<>(Maps.transformValues(columns, taint -> Named.of(taint, policy))),
              member,
              HexFormat.of().formatHex(Label.PUBLIC.about(others).encode()),
              new TreeSet<>(unlisted),
              written));
    }
    return bytes.toByteArray();
  }

  /** Throws an {@link UnknownNameException} if the policy has lost one of its categories. */
  static TableLabels decode(byte[] bytes, Policy policy) throws IOException {
    JsonNode tree;
    try (var in = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
      tree = JSON.readTree(in.readAllBytes());
    }
    if (tree.path("format").asInt() != FORMAT) {
      throw Refusals.untraceable("a later release wrote the table's labels");
    }
    Stored stored = JSON.treeToValue(tree, Stored.class);
    return new TableLabels(
        stored.rows.under(policy),
        Map.copyOf(Maps.transformValues(stored.columns, named -> named.under(policy))),
        stored.member,
        Label.decode(HexFormat.of().parseHex(stored.others)).subjects(),
        stored.unlisted,
        stored.written);
  }
}

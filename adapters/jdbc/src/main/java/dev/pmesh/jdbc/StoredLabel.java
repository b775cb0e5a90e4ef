package dev.pmesh.jdbc;

import com.google.common.base.Splitter;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.pmesh.jdbc.internal.store.Recent;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Subjects;
import dev.pmesh.sql.syntax.LabelColumn;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * A label as rows hold it: its {@linkplain Label#parts parts} in Base64, with commas between. The
 * database joins two as a union, and needs no knowledge of the encoding.
 *
 * @param predates whether it covers rows from before enrolment, whose label is the table's source
 * @param damaged whether a part could not be read
 */
public record StoredLabel(Label label, boolean predates, boolean damaged) {
  /** The column that enrolment adds to a table. */
  public static final String COLUMN = LabelColumn.NAME;

  /** The label of no rows at all. */
  public static final StoredLabel EMPTY = new StoredLabel(Label.PUBLIC, false, false);

  /** The database puts this, an empty part, before the parts that a later write adds. */
  private static final String RISE = ",-,";

  /** The part of a row that holds data of other members than its own. */
  public static final String STRANGERS = encode(Label.PUBLIC.about(Subjects.STRANGERS));

  private static final int CACHE_BYTES = 1 << 20;
  private static final int ENTRY_BYTES = 200;

  private static final Cache<String, StoredLabel> PARSED =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(CACHE_BYTES)
          .<String, StoredLabel>weigher((text, label) -> ENTRY_BYTES + 2 * text.length())
          .build();

  private static final Cache<Label, String> WRITTEN =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(CACHE_BYTES)
          .<Label, String>weigher((label, text) -> ENTRY_BYTES + 2 * text.length())
          .build();

  private static final int SHORT = 200;

  private static final Recent<String, StoredLabel> LAST_PARSED =
      new Recent<>(
          text -> cached(PARSED, text, StoredLabel::decode),
          (text, label) -> text.length() <= SHORT);

  private static final Recent<Label, String> LAST_WRITTEN =
      new Recent<>(
          label -> cached(WRITTEN, label, StoredLabel::encode),
          (label, text) -> text.length() <= SHORT);

  /** A cache's own loader passes its value through a future, which the zone counts as a read. */
  private static <K, V> V cached(Cache<K, V> cache, K key, Function<K, V> maker) {
    V value = cache.getIfPresent(key);
    if (value == null) {
      value = maker.apply(key);
      cache.put(key, value);
    }
    return value;
  }

  /** What to put in a row's {@link #COLUMN}. It names no member. */
  public static String text(Label label) {
    return Objects.requireNonNull(LAST_WRITTEN.get(label.anonymous()));
  }

  /** The same for all rows of a new table, which alone keep a screened crowd as their members. */
  public static String textOfCopy(Label label) {
    return label.subjects().isCrowd()
        ? encode(label.about(label.subjects().asBatch()))
        : text(label);
  }

  public static StoredLabel parse(String text) {
    return Objects.requireNonNull(LAST_PARSED.get(text));
  }

  /** What a row's label was at first, and then what each of its rises added. */
  public static List<StoredLabel> steps(String text) {
    return Splitter.on(RISE).splitToStream(text).map(StoredLabel::parse).toList();
  }

  /** A text with the same rises, each of which has been changed. */
  static String changeSteps(String text, UnaryOperator<Label> change) {
    return steps(text).stream()
        .map(step -> text(change.apply(step.label)) + (step.predates ? ",*" : ""))
        .collect(Collectors.joining(RISE));
  }

  public StoredLabel join(StoredLabel other) {
    Label joined = other.label.join(label);
    if (joined.equals(other.label) && !predates && !damaged) {
      return other;
    }
    return new StoredLabel(joined, predates || other.predates, damaged || other.damaged);
  }

  private static String encode(Label label) {
    Label plain = label.withoutSubjects();
    if (label.subjects().equals(Subjects.STRANGERS) && !plain.equals(Label.PUBLIC)) {
      return encode(plain) + "," + STRANGERS;
    }
    Base64.Encoder base64 = Base64.getEncoder().withoutPadding();
    return label.parts().stream()
        .map(part -> base64.encodeToString(part.encode()))
        .collect(Collectors.joining(","));
  }

  private static StoredLabel decode(String text) {
    List<Label> parts = new ArrayList<>();
    boolean predates = false;
    for (String part : Splitter.on(',').split(text)) {
      if (part.equals("*")) {
        predates = true;
      } else if (!part.equals("-")) {
        try {
          parts.add(Label.decode(Base64.getDecoder().decode(part)));
        } catch (IllegalArgumentException e) {
          return new StoredLabel(Label.PUBLIC, predates, true);
        }
      }
    }
    return new StoredLabel(Label.joinAll(parts), predates, false);
  }
}

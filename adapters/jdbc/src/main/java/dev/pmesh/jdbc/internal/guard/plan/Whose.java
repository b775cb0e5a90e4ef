package dev.pmesh.jdbc.internal.guard.plan;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Members;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Rule;
import dev.pmesh.policy.Subjects;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.KeyType;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The column that names the member of each row of a table, and what a statement says of it. */
public record Whose(String column, KeyType type) {
  /** A literal or a parameter, under casts that cut nothing off. */
  private static final Pattern VALUE =
      Pattern.compile(
          "(?:(?i:cast) ?)?[( ]*(\\?|\\d+|'[^']*')(?: (?i:(?:::|as) (?!n?char))\\w+| ?\\))*");

  private static final Pattern UUID_TEXT =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private static final Splitter ELEMENTS =
      Splitter.on(CharMatcher.anyOf("[]{}\", ")).omitEmptyStrings();

  /** Null unless the policy names a column of the table that can hold members' ids. */
  public static @Nullable Whose of(Policy policy, Table table) {
    String name =
        table.subject(policy).filter(by -> !by.equals(Consent.AGGREGATES)).orElse(Consent.NONE);
    return name.equals(Consent.NONE) ? null : of(table, name);
  }

  /** Null unless the table has such a column, and it can hold members' ids. */
  public static @Nullable Whose of(Table table, String name) {
    int at = table.relation().columnNames().indexOf(name);
    KeyType type = at < 0 ? null : KeyType.of(table.relation().columns().get(at));
    return type == KeyType.INTEGER
            || type == KeyType.UUID
            || type == KeyType.TEXT
            || type == KeyType.CHAR
        ? new Whose(name, type)
        : null;
  }

  /** The policy's column for a table, or else {@link Consent#NONE}. */
  public static String named(Policy policy, String qualifiedName) {
    return policy
        .rules()
        .subjectOf(qualifiedName)
        .map(Rule.Subject::by)
        .filter(by -> !by.equals(Consent.AGGREGATES))
        .orElse(Consent.NONE);
  }

  /** For a check of categories alone, as of whether a table may hold what it has. */
  public static Label nobodys(Policy policy, Label label) {
    return policy.consent().isUsed() ? label.apartFromConsent() : label;
  }

  public static Subjects subjects(Policy policy, @Nullable List<Long> members, Subjects otherwise) {
    if (members == null) {
      return otherwise;
    }
    Subjects all = Subjects.NOBODY;
    for (long member : members) {
      all = all.join(policy.consent().of(member));
    }
    return all;
  }

  /** An expression for the {@linkplain Members key} of a scan's row, or else null. */
  String key(Scan scan, boolean exact) {
    return key(id(scan), exact);
  }

  /**
   * The same for a value of the column.
   *
   * @param exact whether a padded number is told from the plain one
   */
  String key(String id, boolean exact) {
    return switch (type) {
      case INTEGER -> "pmesh.member(" + id + "::int8)";
      case UUID -> "pmesh.member(" + id + ")";
      default ->
          "CASE WHEN pmesh.is_sure(%1$s) THEN pmesh.%2$s(%1$s) END"
              .formatted(id, exact ? "exact_member" : "member");
    };
  }

  /** The column in a scan's row. */
  String id(Scan scan) {
    return scan.alias() + "." + Sql.quote(column);
  }

  /** The only members whose rows matter to a scan, or null if they could be any. */
  public @Nullable List<Long> pinned(Scan scan, Parameters parameters) {
    KeyRange limit = scan.limits().get(column);
    return limit != null && allFit(limit, parameters) ? listed(limit, parameters) : null;
  }

  private static boolean allFit(KeyRange limit, Parameters parameters) {
    for (KeyRange.Parameter each : limit.parameters()) {
      if (!parameters.fits(each)) {
        return false;
      }
    }
    return true;
  }

  /** The same for an array of numbers or UUIDs, and for a span of up to so many numbers. */
  long @Nullable [] spanned(Scan scan, Parameters parameters, long most) {
    KeyRange limit = scan.limits().get(column);
    if (limit == null || !allFit(limit, parameters)) {
      return null;
    }
    KeyRange.Values values = limit.bounds().get(0).values();
    List<Long> keys = listed(limit, parameters);
    if (values instanceof KeyRange.Between span && type == KeyType.INTEGER) {
      Long low = keyOf(plain(span.low(), parameters::id));
      Long high = keyOf(plain(span.high(), parameters::id));
      // The key of a negative number is a hash, and negative too.
      return low == null || high == null || low < 0 || high < 0 || high - low >= most
          ? null
          : LongStream.rangeClosed(low, high).toArray();
    } else if (values instanceof KeyRange.AnyOf any
        && (type == KeyType.INTEGER || type == KeyType.UUID)) {
      Sql array = new Sql(any.array().text().replace(" [ ]", ""), any.array().parameters());
      keys =
          plain(array, parameters::plain) instanceof String text
              ? keys(ELEMENTS.splitToList(text), id -> id)
              : null;
    }
    return keys == null ? null : Longs.toArray(keys);
  }

  /** Whether the labels of a scan's range are only those of the rows that it asks for. */
  boolean isProbedAlone(Scan scan) {
    KeyRange range = scan.range();
    return range != null
        && (range.isSingleRow(scan.table())
            || range.bounds().stream().anyMatch(bound -> bound.column().equals(column)));
  }

  /** Those whose rows an insert makes, or to whom an update gives rows, or null. */
  @Nullable List<Long> inserted(Write write, Parameters parameters) {
    List<Sql> constants = write.constants().get(column);
    List<Long> given = constants == null ? null : keys(constants, parameters);
    KeyRange keys = write.candidates();
    return given != null || keys == null ? given : listed(keys, parameters);
  }

  private @Nullable List<Long> listed(KeyRange range, Parameters parameters) {
    for (KeyRange.Bound bound : range.bounds()) {
      if (bound.column().equals(column) && bound.values() instanceof KeyRange.OneOf one) {
        return keys(one.values(), parameters);
      }
    }
    return null;
  }

  private @Nullable List<Long> keys(List<Sql> values, Parameters parameters) {
    return keys(values, value -> plain(value, parameters::id));
  }

  private <T> @Nullable List<Long> keys(List<T> values, Function<T, @Nullable Object> id) {
    List<Long> keys = new ArrayList<>(values.size());
    for (T value : values) {
      Long key = keyOf(id.apply(value));
      if (key == null) {
        return null;
      }
      keys.add(key);
    }
    return keys;
  }

  private static @Nullable Object plain(Sql value, IntFunction<@Nullable Object> parameter) {
    if (!value.text().equals("?")) {
      Matcher bare = VALUE.matcher(value.text());
      if (!bare.matches()) {
        return null;
      } else if (value.parameters().isEmpty()) {
        return bare.group(1).replace("'", "");
      }
    }
    return parameter.apply(value.parameters().get(0));
  }

  /** Null for a value that the server may spell otherwise. */
  private @Nullable Long keyOf(@Nullable Object id) {
    if (type == KeyType.INTEGER) {
      Long number = id instanceof Long exact ? exact : Longs.tryParse(String.valueOf(id));
      return number == null ? null : Members.key(number);
    }
    String text = id instanceof String || id instanceof UUID ? id.toString() : "";
    return isId(text) && Members.isId(text) && !Members.isTooWide(text) ? Members.key(text) : null;
  }

  /** Whether a row could have this id. */
  public boolean isId(String id) {
    return switch (type) {
      case INTEGER -> id.equals(String.valueOf(Longs.tryParse(id))) && !id.equals("null");
      case UUID -> UUID_TEXT.matcher(id).matches();
      default -> Members.isId(id) || Members.isId(Members.plain(id));
    };
  }
}

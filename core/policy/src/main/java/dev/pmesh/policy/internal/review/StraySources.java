package dev.pmesh.policy.internal.review;

import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Names;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.policy.RequestSources;
import dev.pmesh.policy.Rule;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds sources that name nothing, and so leave what they were meant for without its label.
 *
 * <p>A source must be of a known kind, by its qualifier or by an entry in the destinations, and
 * must exist once stores of that kind are registered. While more may be to come, a name is a
 * problem only if it looks like a slip for something that lacks its label.
 */
public final class StraySources {
  /** What to tell whoever has such problems. */
  public static final String CURE =
      "Correct the name. If it exists by now, run 'pmesh sql enrol' or 'pmesh kafka acls'. If it is to come later,"
          + " or is a route or a slip that is in force already under that name, write it as {categories: [...], absent: true}.";

  /** A qualifier, spelt well or badly, and the default schema. */
  private static final Pattern BEFORE_THE_NAME =
      Pattern.compile("^([a-z]+:([^/]*/)?)?(public\\.)?");

  private final Policy policy;
  private final Set<String> missing = new LinkedHashSet<>();
  private final Map<String, String> causes = new HashMap<>();

  // The missing sources by the keys of their names, and of their tables' if they may be columns.
  private final Map<String, List<String>> byKey = new HashMap<>();
  private final Map<String, List<String>> byTableKey = new HashMap<>();

  /** Those that would be columns of no table of the policy, by their last part. */
  private final Map<String, List<String>> byColumn = new HashMap<>();

  private StraySources(Policy policy, Collection<String> sources, Iterable<Stock> stocks) {
    this.policy = policy;
    sources.stream().filter(this::mustExist).forEach(missing::add);
    if (!missing.isEmpty()) {
      stocks.forEach(stock -> missing.removeIf(stock::has));
    }
    if (!missing.isEmpty()) {
      missing.forEach(this::index);
      stocks.forEach(
          stock ->
              stock
                  .stores()
                  .forEach((name, columns) -> compare(stock.where().name(name), columns)));
      policy.rules().destinations().forEach(this::compareWithEntry);
    }
    sources.stream()
        .filter(name -> name.startsWith(Qualifier.ROUTE.text()))
        .forEach(this::noteSlip);
  }

  private void noteSlip(String route) {
    Rule.Source rule = policy.rules().sources().find(route).orElseThrow();
    Optional<String> slip = RequestSources.slip(policy, route);
    if (slip.isPresent() && restricts(rule) && !rule.absent()) {
      missing.add(route);
      causes.put(route, slip.get());
    }
  }

  /** The problems of a policy's sources, while more databases may be still to enrol. */
  public static List<Warning> among(Policy policy, Iterable<Stock> stocks) {
    return new StraySources(policy, policy.rules().sources().names(), stocks).problems();
  }

  /** The same, once all stores of a kind are registered. */
  public static List<Warning> inForce(Policy policy, Iterable<Stock> stocks, Kind kind) {
    var stray = new StraySources(policy, policy.rules().sources().names(), stocks);
    stray.missing.stream()
        .filter(source -> stray.kindOf(source) == kind && !stray.hasOwnEntry(source))
        .forEach(stray::lacks);
    return stray.problems();
  }

  /**
   * The problems of the sources that a change adds or edits. An entry of its own excuses a topic,
   * which needs one to be created. It excuses no table, which may be a renamed one.
   *
   * @param registered the kinds of which any store is registered
   */
  public static List<Warning> ofChange(
      Policy before, Policy after, Iterable<Stock> stocks, Set<Kind> registered) {
    var was = before.rules().sources();
    var is = after.rules().sources();
    if (was.saysTheSameAs(is)) {
      return List.of();
    }
    var stray =
        new StraySources(
            after,
            is.names().stream().filter(name -> !was.find(name).equals(is.find(name))).toList(),
            stocks);
    for (String source : stray.missing) {
      Kind kind = stray.kindOf(source);
      if (kind == Kind.UNKNOWN && was.find(source).filter(StraySources::restricts).isEmpty()) {
        stray.causes.putIfAbsent(
            source, "no table, topic or peer is called so. For a route, write route:" + source);
      } else if (registered.contains(kind) && (kind == Kind.TABLE || !stray.hasOwnEntry(source))) {
        stray.lacks(source);
      }
    }
    return stray.problems();
  }

  private void lacks(String source) {
    causes.putIfAbsent(
        source,
        kindOf(source) == Kind.TABLE
            ? "no enrolled database has it"
            : "the brokers have no such topic");
  }

  private Kind kindOf(String source) {
    if (isOfTable(source)) {
      return Kind.TABLE;
    }
    return Qualifier.of(source).kind() == Kind.TOPIC
            || Growth.kinds(policy, source).anyMatch(Kind.TOPIC::equals)
        ? Kind.TOPIC
        : Kind.UNKNOWN;
  }

  private boolean hasOwnEntry(String source) {
    return isListed(source) || tableOf(source).filter(this::isListed).isPresent();
  }

  private List<Warning> problems() {
    return missing.stream()
        .filter(causes::containsKey)
        .map(
            source ->
                new Warning(
                    policy.rules().sources().line(source),
                    "the source " + source + " names nothing: " + causes.get(source)))
        .toList();
  }

  /** A public source that is misspelt takes no label from anything. */
  private boolean mustExist(String source) {
    Rule.Source rule = policy.rules().sources().find(source).orElseThrow();
    Kind kind = policy.destination(source).kind();
    boolean peer =
        Qualifier.of(source).equals(Qualifier.NONE) && kind != Kind.UNKNOWN && !kind.isStore();
    return !rule.absent()
        && restricts(rule)
        && !Qualifier.of(source).equals(Qualifier.ROUTE)
        && !peer;
  }

  private static boolean restricts(Rule.Source rule) {
    return !rule.categories().isEmpty() || rule.purposes() != null;
  }

  private void index(String source) {
    keys(source).forEach(key -> add(byKey, key, source));
    tableOf(source)
        .ifPresent(
            table -> {
              keys(table).forEach(key -> add(byTableKey, key, source));
              if (!policy.destination(source).known() && !isOfTable(source)) {
                add(byColumn, source.substring(table.length() + 1), source);
              }
            });
  }

  private void compareWithEntry(String entry, Rule.Place place) {
    if (place.kind().isStore() && !entry.endsWith(Names.STAR)) {
      compareNames(Qualifier.qualified(entry, place.kind()), Set.of());
    }
  }

  private void compare(String store, Set<String> columns) {
    compareNames(store, columns);
    String table = plain(store);
    for (String column : columns) {
      String meant = store + "." + column;
      byColumn.getOrDefault(column, List.of()).forEach(source -> suspect(source, meant));
      for (String source : byKey.getOrDefault(table + column, List.of())) {
        // Only the dot is missing. Routes are often named for a table and a column, with a hyphen.
        if (plain(source).equals(table + column)) {
          suspect(source, meant);
        }
      }
    }
    for (String source : byTableKey.getOrDefault(table, List.of())) {
      if (!columns.isEmpty()
          && Qualifier.spellings(store).contains(tableOf(source).orElseThrow())
          && !isListed(source)) {
        causes.put(source, Qualifier.bare(store) + " has no such column");
      }
    }
  }

  private void compareNames(String store, Set<String> columns) {
    Set<String> keys = keys(store);
    // Its qualifier may have lost the colon or the slash.
    Qualifier.spellings(store)
        .forEach(each -> keys.add(plain(each.replaceFirst("[:/](?=[^/]*$)", ""))));
    for (String key : keys) {
      for (String source : byKey.getOrDefault(key, List.of())) {
        if (mayBeSlip(source, store)) {
          suspect(source, store);
        }
      }
      for (String source : byTableKey.getOrDefault(key, List.of())) {
        String table = tableOf(source).orElseThrow();
        String column = source.substring(table.length() + 1);
        if (Qualifier.of(store).kind() == Kind.TABLE
            && columns.contains(column)
            && mayBeSlip(table, store)) {
          suspect(source, store + "." + column);
        }
      }
    }
  }

  /** Two names that both have entries of their own are meant to differ. */
  private boolean mayBeSlip(String name, String store) {
    return !Qualifier.spellings(store).contains(name)
        && !Qualifier.spellings(name).contains(store)
        && !(isListed(name) && isListed(store) && !entryFor(name).equals(entryFor(store)));
  }

  private void suspect(String source, String meant) {
    Label has = Growth.leastLabel(policy, meant).orElse(Label.PUBLIC);
    if (policy.source(meant).isEmpty() && !has.covers(policy.source(source).orElseThrow())) {
      causes.putIfAbsent(
          source, "it may be meant for " + policy.shorten(meant) + ", which has no source");
    }
  }

  private boolean isOfTable(String source) {
    return Qualifier.of(source).kind() == Kind.TABLE
        || Growth.kinds(policy, source).anyMatch(Kind.TABLE::equals)
        || Growth.tableOf(policy, source).isPresent();
  }

  private boolean isListed(String name) {
    return policy
        .namesakes(name)
        .flatMap(each -> entryFor(each).stream())
        .anyMatch(entry -> !entry.endsWith(Names.STAR));
  }

  private Optional<String> entryFor(String name) {
    return policy.rules().entryFor(name);
  }

  private static Optional<String> tableOf(String source) {
    int dot = source.lastIndexOf('.');
    return dot > Qualifier.of(source).text().length()
        ? Optional.of(source.substring(0, dot))
        : Optional.empty();
  }

  /**
   * Two names share a key if they differ by one character that is missing, wrong or out of place.
   * Digits stay, since they tell the members of a series apart.
   */
  private static Set<String> keys(String name) {
    String plain = plain(name);
    Set<String> keys = new LinkedHashSet<>(List.of(plain));
    for (int i = 0; i < plain.length(); i++) {
      if (!Character.isDigit(plain.charAt(i))) {
        keys.add(plain.substring(0, i) + plain.substring(i + 1));
      }
    }
    return keys;
  }

  private static String plain(String name) {
    return BEFORE_THE_NAME.matcher(name.toLowerCase(Locale.ROOT)).replaceFirst("");
  }

  private static void add(Map<String, List<String>> index, String key, String source) {
    index.computeIfAbsent(key, first -> new ArrayList<>()).add(source);
  }
}

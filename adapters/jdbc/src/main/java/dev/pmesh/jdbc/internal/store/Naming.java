package dev.pmesh.jdbc.internal.store;

import dev.pmesh.jdbc.internal.store.Renamings.Alias;
import dev.pmesh.policy.Label;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * What a table and its columns are called, and have been.
 *
 * @param aliases all names of those that have had several
 */
record Naming(String key, String name, List<String> columns, List<Alias> aliases) {

  /**
   * What the data gains from the sources of names that the roots do not know to be its own.
   *
   * @param known the aliases that they have
   * @param source the label of a table's name or a column's, with that of its table
   * @param readable whether a column can ever have been read under a name
   * @return by the present column, and a source name under which its copies were made
   */
  Map<Alias, Label> gains(
      Collection<Alias> known, Function<String, Label> source, Predicate<String> readable) {
    Map<Alias, Label> gains = new HashMap<>();
    List<String> tables =
        name.equals(Renamings.firstName(key)) ? all("", name) : earlier("", name, known);
    Label whole = lack(source.apply(name), tables, source);
    gains.put(new Alias(key, "", tables.get(0)), whole);
    for (String column : columns) {
      List<String> before =
          earlier(column, column, known).stream()
              .flatMap(former -> tables.stream().map(table -> table + "." + former))
              .toList();
      Label now =
          Label.joinAll(
              all("", name).stream().map(table -> source.apply(table + "." + column)).toList());
      Label gain = lack(now, before, source.andThen(whole::join));
      if (!gain.equals(Label.PUBLIC) && before.stream().anyMatch(readable)) {
        gains.put(new Alias(key, column, before.get(0)), gain);
      }
    }
    gains.values().removeIf(Label.PUBLIC::equals);
    return gains;
  }

  private static Label lack(Label label, List<String> names, Function<String, Label> source) {
    Label had = Label.joinAll(names.stream().map(source).toList());
    return Label.joinAll(label.parts().stream().filter(part -> !had.covers(part)).toList());
  }

  /** All names but a present one that is news. */
  private List<String> earlier(String column, String present, Collection<Alias> known) {
    List<String> names = all(column, present);
    boolean news = !known.containsAll(aliasesOf(column));
    return news && names.size() > 1 ? names.subList(1, names.size()) : names;
  }

  /** The present name comes first. */
  private List<String> all(String column, String present) {
    List<String> names = new ArrayList<>(List.of(present));
    aliasesOf(column).stream()
        .map(Alias::name)
        .filter(other -> !other.equals(present))
        .forEach(names::add);
    return names;
  }

  private List<Alias> aliasesOf(String column) {
    return aliases.stream().filter(alias -> alias.column().equals(column)).toList();
  }
}

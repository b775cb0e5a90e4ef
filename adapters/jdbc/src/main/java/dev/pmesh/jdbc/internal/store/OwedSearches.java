package dev.pmesh.jdbc.internal.store;

import com.google.common.base.Suppliers;
import dev.pmesh.enforcer.link.StoreNames;
import dev.pmesh.jdbc.internal.store.Renamings.Alias;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.policy.internal.review.Stock;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Tells the roots of renamings. They follow those that they know when a source grows. So if the new
 * name has its source already, nobody has looked for the copies that were made under the old one.
 * That search is owed, and the data is not read, until the old name gets the source too.
 */
public record OwedSearches(Control control, String database) {

  /**
   * One search.
   *
   * @param column the name that it got, or empty for the whole table
   * @param former the source name that must get the label
   */
  record Owed(Qualifier database, String column, String former, Label label) {
    Optional<String> problem(Policy policy) {
      return source(policy, database, former).covers(label)
          ? Optional.empty()
          : Optional.of(
              "%s was renamed to a name that has a source, which its earlier copies lack. Give %1$s the source %s too, so that the roots look for them."
                  .formatted(former, policy.describe(label)));
    }
  }

  /** Gives the control plane all the names that the database knows. */
  public void registerAll(Access access) throws SQLException {
    List<Alias> known = renamings().registered("");
    Renamings.in(access).forEach(table -> register(table, known));
  }

  /** A sentence for each search that is still owed. */
  public List<String> problems() {
    return owed("").stream().flatMap(one -> one.problem(control.policy().get()).stream()).toList();
  }

  /** Registers a table's names, and gives all the searches that it has ever owed. */
  List<Owed> meet(Naming table) {
    String under = Alias.prefixOf(table.key());
    register(table, renamings().registered(under));
    return owed(under);
  }

  private void register(Naming table, List<Alias> known) {
    if (!known.containsAll(table.aliases())) {
      note(table, known);
      table.aliases().stream().filter(one -> !known.contains(one)).forEach(renamings()::register);
      // A version that came meanwhile may have had its search without these names.
      note(table, known);
    }
  }

  private void note(Naming table, List<Alias> known) {
    Policy policy = control.policy().get();
    Qualifier where = Qualifier.database(database);
    Supplier<Stock> enrolled =
        Suppliers.memoize(
            () -> new StoreNames(control.registry(), new Stock(where, Map.of())).known());
    // A column that was added after enrolment is refused while it has no source.
    Predicate<String> readable =
        column -> policy.source(where, column).isPresent() || enrolled.get().has(column);
    table
        .gains(known, name -> source(policy, where, name), readable)
        .forEach((former, gain) -> control.registry().raise(prefix() + former.encode(), gain));
  }

  private List<Owed> owed(String under) {
    return control.registry().labels(prefix() + under).entrySet().stream()
        .map(
            entry -> {
              Alias what = Alias.decode(entry.getKey().substring(prefix().length()));
              return new Owed(
                  Qualifier.database(database), what.column(), what.name(), entry.getValue());
            })
        .toList();
  }

  /** A column has the source of its table too. */
  private static Label source(Policy policy, Qualifier database, String name) {
    Label own = policy.source(database, name).orElse(Label.PUBLIC);
    int dot = name.lastIndexOf('.');
    return dot < 0
        ? own
        : own.join(policy.source(database, name.substring(0, dot)).orElse(Label.PUBLIC));
  }

  private Renamings renamings() {
    return new Renamings(control.registry(), database);
  }

  private String prefix() {
    return "sql/" + database + "/owed/";
  }
}

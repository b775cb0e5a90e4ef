package dev.pmesh.jdbc;

import dev.pmesh.enforcer.link.StoreNames;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Installation;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.policy.internal.review.Stock;
import dev.pmesh.policy.internal.review.StraySources;
import dev.pmesh.policy.internal.review.Warning;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** All that a policy's sources can name in a database, by present and former names. */
final class SourceNames {
  private static final String NAMES = Queries.resource(SourceNames.class, "names.sql");

  private final Stock stock;

  private record Row(String table, @Nullable String column) {}

  SourceNames(Connection operator) throws SQLException {
    Qualifier database = Qualifier.database(Installation.read(Access.on(operator)).name());
    Map<String, Set<String>> stores = new HashMap<>();
    for (Row row : Queries.list(operator, NAMES, r -> new Row(r.getString(1), r.getString(2)))) {
      Set<String> columns = stores.computeIfAbsent(row.table, table -> new HashSet<>());
      if (row.column != null) {
        columns.add(row.column);
      }
    }
    stock = new Stock(database, stores);
  }

  /** Tells the roots, unless a source has {@link #problems}. */
  void register(Registry registry, Policy policy) {
    new StoreNames(registry, stock).admit(policy);
  }

  /** Only the registry knows the names of other stores, and of columns that were dropped. */
  List<String> problems(@Nullable Registry registry, Policy policy) {
    List<String> problems =
        registry == null
            ? StraySources.among(policy, List.of(stock)).stream().map(Warning::text).toList()
            : new StoreNames(registry, stock).problems(policy);
    return problems.stream().map(problem -> problem + ". " + StraySources.CURE).toList();
  }
}

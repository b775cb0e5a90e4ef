package dev.pmesh.cli.sql;

import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.jdbc.Erasure;
import dev.pmesh.jdbc.ShardCheck;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A mixin for commands that look for members' rows in every database. */
public final class MembersRows {
  private static final String NONE_GIVEN =
      "no database was looked at; name each with --database or --url";

  /** Gives the number of rows that it has met, by table. */
  public interface Visit {
    Map<String, Long> in(Erasure database) throws SQLException;
  }

  /** The sums over all databases, and why they may lack some. */
  public record Found(Map<String, Long> rows, List<String> problems) {
    private void add(Map<String, Long> more) {
      more.forEach((table, count) -> rows.merge(table, count, Long::sum));
    }

    /** Whether a database that was meant to be searched may have more. */
    public boolean fellShort() {
      return !problems.isEmpty() && !problems.equals(List.of(NONE_GIVEN));
    }

    public String describe() {
      return rows.isEmpty()
          ? "none"
          : Output.printable(
              rows.entrySet().stream()
                  .map(table -> table.getValue() + " in " + table.getKey())
                  .collect(Collectors.joining(", ")));
    }
  }

  @Mixin private Databases databases;

  @Option(
      names = "--operator",
      paramLabel = "DIR",
      description = "An operator's credentials for the databases, in place of the local cluster's.")
  private @Nullable Path operator;

  /** One database that fails keeps no other from its visit. */
  public Found visit(ControlOptions control, Registry registry, Policy policy, Visit visit) {
    Found found = new Found(new TreeMap<>(), new ArrayList<>());
    List<String> all = databases.given();
    if (all.isEmpty() && control.local()) {
      all = Databases.local(control);
    } else if (all.isEmpty()) {
      found.problems.add(NONE_GIVEN);
    }
    Set<Qualifier> unvisited = Erasure.databases(registry, policy);
    for (String database : all) {
      var source =
          Databases.source(
              database,
              () ->
                  operator != null
                      ? Credentials.load(operator)
                      : control.credentials(Role.OPERATOR));
      try (Connection primary = new ShardCheck(source, registry).primary().getConnection()) {
        Erasure erasure = new Erasure(primary, policy, registry);
        unvisited.remove(erasure.database());
        found.add(visit.in(erasure));
        erasure
            .unsearched()
            .forEach(why -> found.problems.add(Databases.name(database) + ": " + why));
      } catch (SQLException e) {
        if (e instanceof Erasure.IncompleteException partly) {
          found.add(partly.erased());
        }
        found.problems.add(Databases.name(database) + ": " + e.getMessage());
      }
    }
    for (Qualifier database : all.isEmpty() ? Set.<Qualifier>of() : unvisited) {
      found.problems.add(
          database.name("*") + " was not looked at; name its database with --database or --url");
    }
    found.problems.addAll(UnlistedTopics.find(control, policy));
    return found;
  }
}

package dev.pmesh.cli.sql;

import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.trino.LakeOption;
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
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A mixin for commands that look for members' rows in every database. */
public final class MembersRows {
  private static final int TABLES_NAMED = 100;

  private static final String NONE_GIVEN =
      "no database was looked at; name each with --database or --url";

  /** Gives the number of rows that it has met, by table, and tells why there may be more. */
  public interface Visit {
    Map<String, Long> in(Erasure database, Consumer<String> problems) throws SQLException;
  }

  /**
   * What a visit did in one database.
   *
   * @param tables how many it searched
   * @param complete whether no table there may have more
   * @param ended when, in ISO 8601
   */
  public record Receipt(
      String database, int tables, Map<String, Long> rows, boolean complete, String ended) {
    String describe() {
      return "%s: %d rows in %d of %d tables, %s at %s"
          .formatted(
              Output.printable(database),
              rows.values().stream().mapToLong(Long::longValue).sum(),
              rows.size(),
              tables,
              complete ? "complete" : "incomplete",
              ended);
    }
  }

  /** The sums over all databases, and why they may lack some. */
  public record Found(Map<String, Long> rows, List<String> problems, List<Receipt> receipts) {
    public void add(Receipt receipt) {
      receipts.add(receipt);
      receipt.rows.forEach((table, count) -> rows.merge(table, count, Long::sum));
    }

    /** For a mesh whose only stores are of other kinds. */
    void needsNoDatabase() {
      problems.remove(NONE_GIVEN);
    }

    /** Whether a database that was meant to be searched may have more. */
    public boolean fellShort() {
      return !problems.isEmpty() && !problems.equals(List.of(NONE_GIVEN));
    }

    public String describe() {
      return rows.isEmpty()
          ? "none"
          : rows.size() > TABLES_NAMED
              ? "%d in %d tables, which --json lists"
                  .formatted(rows.values().stream().mapToLong(Long::longValue).sum(), rows.size())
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

  @Mixin private LakeOption lake;

  private Credentials operator(ControlOptions control) {
    return operator != null ? Credentials.load(operator) : control.credentials(Role.OPERATOR);
  }

  /**
   * Adds the lake to a visit: one member's rows are counted, or else those of all erased ones go.
   */
  public void visitLake(
      ControlOptions control, Registry registry, Found found, @Nullable String counted) {
    lake.visit(control, registry, () -> operator(control), found, counted);
  }

  /** One database that fails keeps no other from its visit. */
  public Found visit(ControlOptions control, Registry registry, Policy policy, Visit visit) {
    Found found = new Found(new TreeMap<>(), new ArrayList<>(), new ArrayList<>());
    List<String> all = databases.given();
    if (all.isEmpty() && control.local()) {
      all = Databases.local(control);
    } else if (all.isEmpty()) {
      found.problems.add(NONE_GIVEN);
    }
    Set<Qualifier> unvisited = Erasure.databases(registry, policy);
    // The lake's tables are in no database.
    unvisited.remove(Qualifier.TABLE);
    for (String database : all) {
      var source = Databases.source(database, () -> operator(control));
      int problems = found.problems.size();
      Consumer<String> problem = why -> found.problems.add(Databases.name(database) + ": " + why);
      int tables = 0;
      Map<String, Long> rows = Map.of();
      try (Connection primary = new ShardCheck(source, registry).primary().getConnection()) {
        Erasure erasure = new Erasure(primary, policy, registry);
        unvisited.remove(erasure.database());
        tables = erasure.searched();
        rows = visit.in(erasure, problem);
        erasure.unsearched().forEach(problem);
      } catch (SQLException e) {
        if (e instanceof Erasure.IncompleteException partly) {
          rows = partly.erased();
        }
        problem.accept(String.valueOf(e.getMessage()));
      }
      String now = Instant.now().truncatedTo(ChronoUnit.SECONDS).toString();
      found.add(
          new Receipt(
              Databases.name(database), tables, rows, found.problems.size() == problems, now));
    }
    for (Qualifier database : all.isEmpty() ? Set.<Qualifier>of() : unvisited) {
      found.problems.add(
          database.name("*") + " was not looked at; name its database with --database or --url");
    }
    found.problems.addAll(UnlistedTopics.find(control, policy));
    return found;
  }
}

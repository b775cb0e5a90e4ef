package dev.pmesh.trino.query;

import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.CatalogSchemaTableName;
import io.trino.sql.parser.ParsingException;
import io.trino.sql.parser.SqlParser;
import io.trino.sql.tree.Analyze;
import io.trino.sql.tree.CreateTableAsSelect;
import io.trino.sql.tree.Delete;
import io.trino.sql.tree.Execute;
import io.trino.sql.tree.ExecuteImmediate;
import io.trino.sql.tree.Explain;
import io.trino.sql.tree.ExplainAnalyze;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.Insert;
import io.trino.sql.tree.Merge;
import io.trino.sql.tree.QualifiedName;
import io.trino.sql.tree.ShowStats;
import io.trino.sql.tree.Statement;
import io.trino.sql.tree.TableExecute;
import io.trino.sql.tree.Update;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A client's statement, as Trino will run it.
 *
 * @param statement what is left inside {@code EXECUTE} and {@code EXPLAIN}
 * @param arguments those of {@code EXECUTE}
 */
public record Request(
    Statement statement,
    List<Expression> arguments,
    Mode mode,
    @Nullable String catalog,
    @Nullable String schema) {
  public enum Mode {
    RUN,
    /** It shows estimates, which are made of all members' rows. */
    ESTIMATE,
    /** It runs, and shows the sizes of whole files. */
    MEASURE
  }

  private static final SqlParser PARSER = new SqlParser();

  /** Throws a {@link TrinoException} if the text is no statement. */
  public static Request parse(
      String sql, Map<String, String> prepared, @Nullable String catalog, @Nullable String schema) {
    Statement statement = parse(sql);
    List<Expression> arguments = List.of();
    Mode mode = Mode.RUN;
    for (int depth = 0; depth < 3; depth++) {
      if (statement instanceof Execute execute) {
        String text = prepared.get(execute.getName().getValue());
        if (text == null) {
          throw new TrinoException(
              StandardErrorCode.NOT_FOUND, "Prepared statement not found: " + execute.getName());
        }
        arguments = execute.getParameters();
        statement = parse(text);
      } else if (statement instanceof ExecuteImmediate execute) {
        arguments = execute.getParameters();
        statement = parse(execute.getStatement().getValue());
      } else if (statement instanceof ExplainAnalyze explain && mode == Mode.RUN) {
        mode = Mode.MEASURE;
        statement = explain.getStatement();
      } else if (statement instanceof Explain explain && mode == Mode.RUN) {
        mode = Mode.ESTIMATE;
        statement = explain.getStatement();
      } else if (statement instanceof Explain || statement instanceof ExplainAnalyze) {
        break;
      } else {
        return new Request(
            statement,
            arguments,
            statement instanceof ShowStats && mode == Mode.RUN ? Mode.ESTIMATE : mode,
            catalog,
            schema);
      }
    }
    throw Refusals.untraceable("it nests EXPLAIN or EXECUTE");
  }

  private static Statement parse(String sql) {
    try {
      return PARSER.createStatement(sql);
    } catch (ParsingException e) {
      throw new TrinoException(StandardErrorCode.SYNTAX_ERROR, e.getMessage(), e);
    }
  }

  /** The table that it writes or maintains, if any. */
  public Optional<CatalogSchemaTableName> target() {
    QualifiedName name = null;
    if (statement instanceof CreateTableAsSelect create) {
      name = create.getName();
    } else if (statement instanceof Insert insert) {
      name = insert.getTarget();
    }
    return name == null ? rewritten() : Tables.resolve(name, catalog, schema);
  }

  /** The table whose present rows it changes or goes through. No filter may hide any of those. */
  public Optional<CatalogSchemaTableName> rewritten() {
    QualifiedName name = null;
    if (statement instanceof Update update) {
      name = update.getTable().getName();
    } else if (statement instanceof Delete delete) {
      name = delete.getTable().getName();
    } else if (statement instanceof Merge merge) {
      name = merge.getTargetTable().getName();
    } else if (statement instanceof TableExecute execute) {
      name = execute.getTable().getName();
    } else if (statement instanceof Analyze analyze) {
      name = analyze.getTableName();
    }
    return name == null ? Optional.empty() : Tables.resolve(name, catalog, schema);
  }
}

package dev.pmesh.cli.sql;

import dev.pmesh.cli.JsonLines;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.cli.TextFile;
import dev.pmesh.cli.policy.PolicyFile;
import dev.pmesh.policy.Policy;
import dev.pmesh.sql.Analyzer;
import dev.pmesh.sql.Catalog;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.ddl.DdlCatalog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code pmesh sql explain}. */
@Command(
    name = "explain",
    description =
        "Show the tables and columns that statements touch: a JSON line for each line of standard input.",
    footer = "%nA line: {\"id\": 1, \"sql\": \"SELECT id FROM profiles WHERE religion = 'x'\"}")
public final class ExplainCommand implements Subcommand {
  static final int MAX_SCHEMA_BYTES = 256 << 20;

  @Option(
      names = "--schema",
      required = true,
      paramLabel = "FILE",
      description = "PostgreSQL DDL, written by hand or by pg_dump.")
  private Path schema;

  @Option(
      names = "--policy",
      paramLabel = "FILE",
      description = "Also show where each of this policy's categories enters.")
  private @Nullable Path policy;

  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    Policy given = policy == null ? null : PolicyFile.after(Policy.EMPTY, policy);
    Predicate<String> pure = function -> given != null && given.isPure(function);
    var explanations = new Explanations(new Analyzer(catalog(pure), pure), given);
    JsonLines.answer(System.in, output.out(), explanations::answer);
    return OK;
  }

  private Catalog catalog(Predicate<String> pure) throws IOException {
    try {
      return DdlCatalog.parse(TextFile.read(schema, MAX_SCHEMA_BYTES), pure);
    } catch (IllegalArgumentException | UntraceableException e) {
      throw new IOException(schema + ": " + e.getMessage());
    }
  }
}

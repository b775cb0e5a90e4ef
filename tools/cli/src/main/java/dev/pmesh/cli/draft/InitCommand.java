package dev.pmesh.cli.draft;

import static com.google.common.base.Preconditions.checkArgument;

import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.cli.kafka.BrokerOptions;
import dev.pmesh.cli.sql.Databases;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code pmesh policy init}. */
@Command(
    name = "init",
    description = {
      "Print a first policy for a database's tables, topics and a service's paths.",
      "It marks the columns whose names or first 100 rows look sensitive, and needs no control plane."
    })
public final class InitCommand implements Subcommand {
  @Option(names = "--url", paramLabel = "URL", description = "Read " + Databases.URL_HELP)
  private @Nullable String url;

  @Option(names = "--service", paramLabel = "NAME", split = ",", description = "Your services.")
  private List<String> services = List.of();

  @Option(
      names = "--openapi",
      paramLabel = "[SERVICE=]FILE",
      description = "Draft sources for the paths and fields of an OpenAPI file, in JSON or YAML.")
  private List<String> apis = List.of();

  @Mixin private BrokerOptions kafka;
  @Mixin private ControlOptions control;
  @Mixin private Output output;

  @Override
  public Integer call() throws SQLException, IOException {
    checkArgument(
        url != null || kafka.given() || !apis.isEmpty(),
        "give a database with --url, paths with --openapi, or brokers with --command-config or --bootstrap");
    Draft draft = new Draft();
    services.forEach(draft::addService);
    if (url != null) {
      addTables(url, draft);
    }
    for (String api : apis) {
      int equals = api.matches("[^/]+=.+") ? api.indexOf('=') : -1;
      draft.addRoutes(
          api.substring(0, Math.max(equals, 0)),
          Operation.allIn(Path.of(api.substring(equals + 1))));
    }
    for (String cluster : kafka.given() ? kafka.clusters(control) : List.<String>of()) {
      try (var brokers = kafka.connect(control, cluster)) {
        brokers.topics().forEach(draft::addTopic);
      }
    }
    output.result(Map.of("policy", draft.text()), draft.text().stripTrailing());
    return OK;
  }

  private void addTables(String address, Draft draft) throws SQLException {
    try (Connection database =
        Databases.source(address, () -> kafka.operator(control)).getConnection()) {
      for (Sample sample : Sample.ofEachTable(database)) {
        draft.addTable(sample);
        if (!sample.unread().isEmpty()) {
          output.note(
              Output.printable(sample.table() + " is judged by names alone. " + sample.unread()));
        }
      }
    }
  }
}

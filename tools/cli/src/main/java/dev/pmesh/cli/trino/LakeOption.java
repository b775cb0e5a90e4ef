package dev.pmesh.cli.trino;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Strings;
import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.sql.MembersRows;
import dev.pmesh.cluster.TrinoPlan;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.protocol.internal.link.Inventory;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A mixin for commands that look for members' rows in the lake, which only Trino can reach. */
public final class LakeOption {
  private static final Duration PATIENCE = Duration.ofHours(12);

  private record Answer(int tables, Map<String, Long> rows, List<String> problems) {}

  @Option(
      names = "--trino",
      paramLabel = "HOST:PORT",
      description = "Trino's port for clients, in place of the local cluster's.")
  private @Nullable String given;

  /** Counts one member's rows, or if none is given removes those of all who are erased. */
  public void visit(
      ControlOptions control,
      Registry registry,
      Supplier<Credentials> operator,
      MembersRows.Found found,
      @Nullable String counted) {
    if (registry.labels(Inventory.PREFIX).keySet().stream()
        .noneMatch(key -> key.endsWith("/" + Qualifier.TABLE.text()))) {
      return;
    }
    Optional<String> door =
        Optional.ofNullable(given)
            .or(
                () ->
                    control.local()
                        ? TrinoPlan.of(control.cluster()).map(plan -> plan.door().toString())
                        : Optional.empty());
    if (door.isEmpty()) {
      found.problems().add("the lake was not looked at; name its Trino with --trino");
      return;
    }
    Answer answer;
    try {
      answer =
          ask(
              door.get(),
              operator.get(),
              counted == null ? "erase" : "count",
              Strings.nullToEmpty(counted));
    } catch (IOException e) {
      answer =
          new Answer(
              0,
              Map.of(),
              List.of(
                  "Trino at " + door.get() + " does not answer, so run 'pmesh trino up': " + e));
    }
    answer.problems.forEach(problem -> found.problems().add("lake: " + problem));
    found.add(
        new MembersRows.Receipt(
            "lake",
            answer.tables,
            answer.rows,
            answer.problems.isEmpty(),
            Instant.now().truncatedTo(ChronoUnit.SECONDS).toString()));
  }

  private static Answer ask(String door, Credentials operator, String verb, String body)
      throws IOException {
    HttpClient http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(20))
            .sslContext(operator.sslContext(new Identity(Role.SERVICE, "trino")::equals))
            .build();
    try {
      HttpResponse<String> reply =
          http.send(
              HttpRequest.newBuilder(URI.create("https://" + door + "/pmesh/" + verb))
                  .timeout(PATIENCE)
                  .POST(HttpRequest.BodyPublishers.ofString(body))
                  .build(),
              HttpResponse.BodyHandlers.ofString());
      if (reply.statusCode() != HttpURLConnection.HTTP_OK) {
        throw new IOException(reply.body());
      }
      return new ObjectMapper().readValue(reply.body(), Answer.class);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}

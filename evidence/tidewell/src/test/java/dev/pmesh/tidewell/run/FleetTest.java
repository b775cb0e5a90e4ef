package dev.pmesh.tidewell.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.cli.Main;
import dev.pmesh.cluster.Shape;
import dev.pmesh.pki.Authority;
import dev.pmesh.tidewell.Workloads;
import dev.pmesh.tidewell.meter.Readings;
import dev.pmesh.tidewell.plan.Json;
import dev.pmesh.tidewell.plan.RunOptions;
import dev.pmesh.tidewell.plan.Site;
import dev.pmesh.tidewell.report.ShareFile;
import dev.pmesh.tidewell.workload.Shaping;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands of a run on many machines, with two addresses of this one. */
class FleetTest {
  /** No other test listens on these. */
  private static final List<String> HOSTS = List.of("127.0.9.1", "127.0.9.2");

  @TempDir Path dir;

  @Test
  void twoMachinesJudgeByTheSameChoicesAndTheirSharesShowWhereTheTimeWent() throws Exception {
    Path file = Workloads.edited("demo", dir, FleetTest::simplify);
    Path topology = dir.resolve("topology.json");
    Json.write(topology, Map.of("hosts", HOSTS, "standby", false));
    String rows = dir.resolve("rows.zip").toString();
    pmesh(
        "bench-rows",
        "" + file,
        "--rate=10",
        "--warmup=10",
        "--topology=" + topology,
        "--out=" + rows);
    Authority.open(dir.resolve("ca"));

    var first = new FutureTask<>(() -> runMachine(0, file, topology, rows));
    new Thread(first).start();
    String second = runMachine(1, file, topology, rows);
    Path picture = dir.resolve("time.svg");
    String text =
        pmesh(
            "bench-merge",
            first.get(),
            second,
            "--json=" + dir.resolve("result.json"),
            "--picture=" + picture);

    JsonNode result = Json.read(dir.resolve("result.json"), JsonNode.class);
    // Two purposes, for the 10 s of the warm-up and the 20 of the run.
    assertThat(result.at("/consent/withdrawals").asLong()).isBetween(2 * 2900L, 2 * 3000L);
    assertThat(result.at("/consent/blocked_for_consent").asLong()).isPositive();
    assertThat(result.at("/consent/members_delivered").asLong()).isPositive();
    assertThat(result.path("needless_blocks").asLong()).isZero();
    JsonNode whole = result.at("/breakdown/windows").path(Readings.WHOLE);
    assertThat(whole.at("/shards/0/most_backends").asInt()).isPositive();
    assertThat(whole.at("/shards/0/primary/log_bytes").asLong()).isPositive();
    assertThat(whole.at("/queues/0/emit/p99_ms").asDouble())
        .isCloseTo(result.at("/stores/emit/p99_ms").asDouble(), withinPercentage(10));
    assertThat(whole.at("/consumers/0/batches").asLong()).isPositive();
    assertThat(whole.at("/threads/0/turns_per_request").asDouble()).isPositive();
    assertThat(text).contains("loading tables", HOSTS.get(1));
    assertThat(whole.path("threads").findValuesAsText("name")).contains("databases: postgres");
    assertThat(picture).content().startsWith("<svg").contains("emits to queue 0");
  }

  /** They agree on their start, which no time that is given beforehand suits on every machine. */
  private String runMachine(int host, Path file, Path topology, String rows) throws IOException {
    List<String> starts = List.of(dir + "/0.start", dir + "/1.start");
    Site site = new Site(Shape.read(topology), host, dir + "/ca", 1, 300, rows);
    RunOptions options = new RunOptions(10, new Shaping(1, 0, true, false, true), false, 10, 30);
    Job job = new Job(options, site, new Meeting(starts.get(host), starts), 0);
    Path share = dir.resolve(host + ".gz");
    ShareFile.write(share, Bench.run(file, job, null, System.out::println));
    return share.toString();
  }

  private static void simplify(ObjectNode workload) {
    workload.remove(List.of("warehouse", "queries", "timeline", "windows"));
    workload.put("duration_s", 20);
    // This one's batches of one member are divided needlessly, on any number of machines.
    workload.withArrayProperty("consumers").remove(2);
  }

  @CanIgnoreReturnValue
  private static String pmesh(String... args) {
    StringWriter text = new StringWriter();
    PrintWriter writer = new PrintWriter(text, true);
    assertThat(Main.commandLine().setOut(writer).setErr(writer).execute(args))
        .as("%s", text)
        .isZero();
    return text.toString();
  }
}

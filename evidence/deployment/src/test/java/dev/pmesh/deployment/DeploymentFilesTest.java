package dev.pmesh.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.pmesh.cli.Main;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Has Helm, promtool, systemd and the command's own parser judge the files in packaging/. */
class DeploymentFilesTest {
  private static final Path SYSTEMD = Tools.ROOT.resolve("packaging/systemd");

  @TempDir Path dir;

  @Test
  void helmFindsNoFault() throws Exception {
    String all = "--set=monitoring.enabled=true,services.profiles.image=app";
    Tools.run("helm", "lint", "--strict", Tools.CHART.toString(), all).ok();
  }

  @ParameterizedTest
  @CsvSource({
    "roots.count=4, /roots/count",
    "roots.count=5, five roots cannot be one",
    "roots.cell=, no node is a warden",
    "cells={cell0}, the roots' own cell",
    "services.profiles.replicas=2, image",
    "control.storge=1Gi, storge"
  })
  void wrongValuesAreRefusedByName(String value, String words) throws Exception {
    Tools.Result result = Tools.template(value);

    assertThat(result.code()).isNotZero();
    assertThat(result.output()).contains(words);
  }

  /** Kubernetes would take the StatefulSet, and then fail to make its pods. */
  @Test
  void aGroupsNameMustLeaveRoomForItsRevision() throws Exception {
    for (int length : List.of(52, 53)) {
      String release = "r".repeat(length - "-europe-west-frankfurt".length());
      String cells = "--set=cells={europe-west-frankfurt}";
      Tools.Result result = Tools.run("helm", "template", release, Tools.CHART.toString(), cells);

      assertThat(result.code() != 0).isEqualTo(length > 52);
      assertThat(result.output().contains("over 52 characters")).isEqualTo(length > 52);
    }
  }

  @Test
  void aLargeFleetGetsRootsApartAndIsSentToTheWardensOfEveryCell() throws Exception {
    List<JsonNode> objects =
        Tools.documents(
            Tools.template("roots.count=5,roots.cell=,cells={east,west},services.ads.image=app")
                .ok());

    assertThat(args(objects, "pmesh-root")).noneMatch(arg -> arg.startsWith("--wardens"));
    assertThat(args(objects, "pmesh-west"))
        .contains("--cell=west")
        .anyMatch(arg -> arg.matches("--roots=(pmesh-root-[0-4]=[^,]+,?){5}"))
        .anyMatch(arg -> arg.matches("--wardens=(pmesh-west-[0-2]=[^,]+,?){3}"));
    assertThat(Tools.find(objects, "Deployment", "ads").findValuesAsText("value"))
        .anyMatch(value -> value.matches("(pmesh-east-[^,]+,){3}(pmesh-west-[^,]+,?){3}"));
  }

  private static List<String> args(List<JsonNode> objects, String set) {
    List<String> args = new ArrayList<>();
    Tools.find(objects, "StatefulSet", set).findValue("args").forEach(it -> args.add(it.asText()));
    Main.commandLine().parseArgs(args.toArray(String[]::new));
    return args;
  }

  @Test
  void nothingFoundsByItself() throws Exception {
    String rendered = Tools.template().ok();

    assertThat(rendered).doesNotContain("helm.sh/hook", "kind: Job");
    JsonNode job = Tools.find(Tools.documents(rendered), "CronJob", "pmesh-found");
    assertThat(job.at("/spec/suspend").asBoolean()).isTrue();
  }

  @Test
  void eachAlertFiresOnItsFaultAndNotBefore() throws Exception {
    Path cases = Tools.ROOT.resolve("evidence/deployment/src/test/resources/alerts.yaml");
    Tools.run("promtool", "test", "rules", cases.toString()).ok();

    for (String kind : List.of("control", "services")) {
      String rules = Files.readString(Tools.MONITORING.resolve(kind + "-alerts.yaml"));
      assertThat(Files.readString(cases))
          .contains(Tools.documents(rules).get(0).findValuesAsText("alert"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"control", "services"})
  void aDashboardsQueriesAreValid(String kind) throws Exception {
    String dashboard = Files.readString(Tools.MONITORING.resolve(kind + "-dashboard.json"));
    StringBuilder rules = new StringBuilder("groups:\n- name: panels\n  rules:\n");
    for (JsonNode query : Tools.documents(dashboard).get(0).findValues("expr")) {
      rules.append("  - {record: q%d, expr: %s}\n".formatted(rules.length(), query));
    }
    Path file = Files.writeString(dir.resolve("rules.yaml"), rules);

    assertThat(Tools.run("promtool", "check", "rules", file.toString()).ok())
        .containsPattern("[1-9]\\d* rules found");
  }

  @Test
  void systemdTakesTheUnit() throws Exception {
    String unit = Files.readString(SYSTEMD.resolve("pmesh@.service"));
    Path installed =
        Files.writeString(
            dir.resolve("pmesh@control.service"), unit.replace("/opt/pmesh", Tools.ROOT + ""));

    assertThat(Tools.run("systemd-analyze", "verify", installed.toString()).ok())
        .doesNotContain("pmesh@");
  }

  @ParameterizedTest
  @ValueSource(strings = {"control", "broker", "database", "query"})
  void aUnitsCommandIsOneThatPmeshTakes(String node) throws Exception {
    Properties settings = new Properties();
    try (var reader = Files.newBufferedReader(SYSTEMD.resolve(node + ".env"))) {
      settings.load(reader);
    }
    String command = settings.getProperty("COMMAND").replace("\"", "") + " --credentials dir";

    assertThat(Main.commandLine().parseArgs(command.split(" ")).asCommandLineList()).hasSize(3);
  }
}

package dev.pmesh.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.pmesh.cli.Main;
import dev.pmesh.deployment.Kubelet.Pod;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts real nodes and services as the chart says, and watches them as its monitors would. */
class RenderedPodsTest {
  private static final Duration FRESH = Duration.ofHours(1);
  private static final Duration NEARLY_EXPIRED = Duration.ofDays(89);
  private static final String POLICY =
      """
      purposes: [product]
      categories:
        profile: {owner: privacy, allow: [product]}
      destinations:
        profiles: {kind: service, carrier: true}
        "trial:ranker": {kind: sink, purposes: [product], observe: true}
      """;

  @TempDir Path dir;
  private List<JsonNode> objects;
  private final List<Pod> roots = new ArrayList<>();

  @Test
  void aMeshIsFoundedByHandAndExportsWhatTheAlertsAndDashboardsAskFor() throws Exception {
    objects =
        Tools.documents(
            Tools.template(
                    "monitoring.enabled=true,staff[0].role=admin,staff[0].name=ada",
                    "services.profiles.image=app,services.ranker.image=app",
                    "services.ranker.trial=true",
                    // Or the first policy waits 93 s.
                    "control.extraArgs={--reserve-ms=30000,--longest-lease-ms=30000}",
                    "control.port=%d,control.webPort=%d".formatted(Ports.free(), Ports.free()),
                    "serviceDefaults.port=" + Ports.free(),
                    "serviceDefaults.managementPort=" + Ports.free(),
                    "serviceDefaults.panelPort=" + Ports.free())
                .ok());
    try (Kubelet kubelet = new Kubelet(dir)) {
      startRoots(kubelet);
      assertThat(status(roots.get(0), "readinessProbe")).as("before founding").isEqualTo("503");

      JsonNode job = spec("CronJob", "pmesh-found").at("/jobTemplate/spec/template/spec");
      succeeds(kubelet.start("found", job, FRESH).process());
      issue(kubelet, "pmesh-admin-ada");
      issue(kubelet, "pmesh-plain-prometheus");
      String control = job.at("/containers/0/args/3").asText();
      succeeds(apply(kubelet, control, POLICY));
      roots.forEach(root -> awaitProbe(root, "readinessProbe"));

      List<Pod> services =
          List.of(service(kubelet, "profiles", NEARLY_EXPIRED), service(kubelet, "ranker", FRESH));
      for (String probe : List.of("startupProbe", "livenessProbe", "readinessProbe")) {
        services.forEach(service -> awaitProbe(service, probe));
      }
      assertThat(Queries.unmet("services", scrape("services", services), added("services")))
          .isEmpty();

      // Some series exist only while there is something to say.
      StringBuilder seen = new StringBuilder();
      patiently()
          .untilAsserted(
              () ->
                  assertThat(seen.append(scrape("control", roots)))
                      .contains("pmesh_refusals_total{", "pmesh_certificate_left_seconds{"));
      services.get(0).process().pause();
      apply(kubelet, control, POLICY.replace("allow: [product]", "allow: []"));
      patiently()
          .until(() -> seen.append(scrape("control", roots)).indexOf("fence_delayed_by{") >= 0);
      services.get(0).process().resume();
      assertThat(Queries.unmet("control", seen.toString(), added("control"))).isEmpty();
    }
  }

  private void startRoots(Kubelet kubelet) throws IOException {
    JsonNode set = spec("StatefulSet", "pmesh-root");
    for (int i = 0; i < set.path("replicas").asInt(); i++) {
      kubelet.publish("pmesh-root-" + i, set.path("serviceName").asText());
    }
    for (int i = 0; i < set.path("replicas").asInt(); i++) {
      roots.add(kubelet.start("pmesh-root-" + i, set.at("/template/spec"), FRESH));
    }
    roots.forEach(root -> awaitProbe(root, "startupProbe"));
    roots.forEach(root -> awaitProbe(root, "livenessProbe"));
  }

  private Pod service(Kubelet kubelet, String name, Duration certificateAge) throws IOException {
    return kubelet.start(name, spec("Deployment", name).at("/template/spec"), certificateAge);
  }

  private void issue(Kubelet kubelet, String name) throws IOException {
    JsonNode certificate = spec("Certificate", name);
    kubelet.issuer.forCertificate(certificate, dir.resolve(certificate.get("secretName").asText()));
  }

  private Child apply(Kubelet kubelet, String control, String policy) throws IOException {
    Path file = Files.writeString(Files.createTempFile(dir, "policy", ".yaml"), policy);
    String credentials = "--credentials=" + dir.resolve("pmesh-admin-ada");
    return kubelet.run(
        "apply-" + file.getFileName(),
        Main.class,
        List.of("policy", "apply", file.toString(), control, credentials),
        Map.of());
  }

  private static void succeeds(Child command) {
    patiently().until(() -> !command.alive());
    assertThat(command.exitCode()).as(command.logTail()).isZero();
  }

  private String scrape(String kind, List<Pod> pods) throws Exception {
    JsonNode endpoint = endpoint(kind);
    JsonNode tls = endpoint.path("tlsConfig");
    StringBuilder all = new StringBuilder();
    for (Pod pod : pods) {
      List<String> options = new ArrayList<>(List.of("--fail-with-body"));
      String host = tls.path("serverName").asText(pod.address());
      if (tls.isObject()) {
        options.addAll(List.of("--connect-to", "::" + pod.address() + ":"));
        Map.of("--cacert", "/ca/secret", "--cert", "/cert/secret", "--key", "/keySecret")
            .forEach((option, at) -> options.addAll(List.of(option, secret(tls.at(at)))));
      }
      options.add(
          pod.url(
              endpoint.path("scheme").asText(),
              host,
              endpoint.path("port").asText(),
              endpoint.path("path").asText()));
      all.append(curl(options).ok());
    }
    return all.toString();
  }

  private String secret(JsonNode key) {
    return dir.resolve(key.path("name").asText()).resolve(key.path("key").asText()).toString();
  }

  private Set<String> added(String kind) {
    Set<String> labels = new HashSet<>(endpoint(kind).findValuesAsText("targetLabel"));
    labels.add("pod");
    return labels;
  }

  private JsonNode endpoint(String kind) {
    return spec("PodMonitor", "pmesh-" + kind).at("/podMetricsEndpoints/0");
  }

  private JsonNode spec(String kind, String name) {
    return Tools.find(objects, kind, name).path("spec");
  }

  private static void awaitProbe(Pod pod, String probe) {
    patiently().until(() -> !pod.process().alive() || status(pod, probe).equals("200"));
    assertThat(pod.process().alive()).as(pod.process().logTail()).isTrue();
  }

  private static String status(Pod pod, String probe) throws Exception {
    return curl(List.of("-o", "/dev/null", "-w", "%{http_code}", pod.probe(probe))).output();
  }

  private static Tools.Result curl(List<String> options) throws Exception {
    List<String> command = new ArrayList<>(List.of("curl", "-sS", "--noproxy", "*", "-m", "30"));
    command.addAll(options);
    return Tools.run(command.toArray(String[]::new));
  }

  private static ConditionFactory patiently() {
    return await().pollInterval(Duration.ofMillis(500)).atMost(Duration.ofMinutes(3));
  }
}

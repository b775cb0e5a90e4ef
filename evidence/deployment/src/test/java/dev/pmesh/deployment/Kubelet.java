package dev.pmesh.deployment;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import dev.pmesh.cli.Main;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Jvm;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Runs a rendered pod as a process, with its arguments and environment. Each volume is a folder,
 * and a loopback address of its own stands for its network.
 */
final class Kubelet implements AutoCloseable {
  private static final Pattern VARIABLE = Pattern.compile("\\$\\((\\w+)\\)");

  record Pod(Child process, String address, JsonNode container) {
    String url(String scheme, String host, String port, String path) {
      for (JsonNode each : container.path("ports")) {
        if (each.path("name").asText().equals(port)) {
          return "%s://%s:%d%s".formatted(scheme, host, each.path("containerPort").asInt(), path);
        }
      }
      throw new AssertionError("no port is named " + port);
    }

    String probe(String kind) {
      JsonNode get = container.path(kind).path("httpGet");
      return url("http", address, get.path("port").asText(), get.path("path").asText());
    }
  }

  final Issuer issuer = new Issuer();
  private final Path dir;
  private final Map<String, String> addresses = new HashMap<>();
  private final List<Child> children = new ArrayList<>();

  Kubelet(Path dir) throws IOException {
    this.dir = dir;
  }

  /** Gives a pod its name under a headless service. No other name resolves. */
  void publish(String pod, String service) throws IOException {
    String line = "%s %s.%s.%s.svc\n".formatted(address(pod), pod, service, Tools.NAMESPACE);
    Files.writeString(dir.resolve("hosts"), line, CREATE, APPEND);
  }

  private String address(String pod) {
    return addresses.computeIfAbsent(pod, first -> "127.0.0." + (addresses.size() + 2));
  }

  /** Its volumes stay for a later pod of that name. */
  Pod start(String name, JsonNode spec, Duration certificateAge) throws IOException {
    Map<String, String> fields =
        Map.of(
            "metadata.name",
            name,
            "spec.nodeName",
            "machine-of-" + name,
            "status.podIP",
            address(name),
            "metadata.labels['topology.kubernetes.io/zone']",
            "zone-a");
    Path home = dir.resolve(name);
    for (JsonNode volume : spec.path("volumes")) {
      Path folder = Files.createDirectories(home.resolve(volume.path("name").asText()));
      if (volume.has("csi")) {
        issuer.forVolume(volume.at("/csi/volumeAttributes"), fields, certificateAge, folder);
      }
    }
    JsonNode container = spec.at("/containers/0");
    UnaryOperator<String> mounted = text -> inFolders(text, container, home);
    Map<String, String> environment = new HashMap<>();
    for (JsonNode variable : container.path("env")) {
      String field = variable.at("/valueFrom/fieldRef/fieldPath").asText();
      environment.put(
          variable.path("name").asText(),
          field.isEmpty()
              ? mounted.apply(variable.path("value").asText())
              : Objects.requireNonNull(fields.get(field), field));
    }
    for (JsonNode init : spec.path("initContainers")) {
      copyAgent(inFolders(init.at("/command/2").asText(), init, home));
    }
    List<String> args = new ArrayList<>();
    for (JsonNode arg : container.path("args")) {
      String word = VARIABLE.matcher(arg.asText()).replaceAll(it -> environment.get(it.group(1)));
      args.add(mounted.apply(word).replace("0.0.0.0", address(name)));
    }
    Class<?> main = Main.class;
    if (!container.path("image").asText().startsWith("pmesh:")) {
      main = Application.class;
      environment.put("SERVER_ADDRESS", address(name));
      environment.put("MANAGEMENT_SERVER_ADDRESS", address(name));
    }
    return new Pod(run(name, main, args, environment), address(name), container);
  }

  Child run(String name, Class<?> main, List<String> args, Map<String, String> environment) {
    List<String> options = new ArrayList<>(List.of("-Djdk.net.hosts.file=" + dir.resolve("hosts")));
    Splitter.on(' ')
        .omitEmptyStrings()
        .split(environment.getOrDefault("PMESH_JAVA_OPTS", ""))
        .forEach(options::add);
    Child child =
        Child.start(
            Jvm.launch(name, dir.resolve(name), 384, options, main.getName(), args), environment);
    children.add(child);
    return child;
  }

  private static String inFolders(String text, JsonNode container, Path home) {
    Map<String, Path> folders = new HashMap<>();
    container
        .path("volumeMounts")
        .forEach(
            it ->
                folders.put(it.path("mountPath").asText(), home.resolve(it.path("name").asText())));
    return Pattern.compile("(?<=^|[=: ])(" + String.join("|", folders.keySet()) + ")\\b")
        .matcher(text)
        .replaceAll(path -> Matcher.quoteReplacement(folders.get(path.group()).toString()));
  }

  /** The image's jars are wherever the build left them. */
  private static void copyAgent(String script) throws IOException {
    Path agent =
        Splitter.on(File.pathSeparator)
            .splitToStream(System.getProperty("java.class.path"))
            .filter(jar -> jar.contains("pmesh-agent-"))
            .map(Path::of)
            .findAny()
            .orElseThrow();
    String local = script.replace("/opt/pmesh/lib", agent.getParent().toString());
    if (new ProcessBuilder("sh", "-c", local).inheritIO().start().onExit().join().exitValue()
        != 0) {
      throw new IOException("failed: " + local);
    }
  }

  @Override
  public void close() {
    children.forEach(Child::close);
  }
}

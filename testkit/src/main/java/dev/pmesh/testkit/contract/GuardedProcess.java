package dev.pmesh.testkit.contract;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.internal.carry.JavaAgent;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.TestMesh;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * This JVM with its exits guarded, as after {@code Enforcer.connect}, on a policy of the test's.
 */
public final class GuardedProcess implements AutoCloseable {
  public static final String FAITH = "quaker";

  /** After a sink's purpose, declares that it gives nothing back. */
  public static final String STATELESS = ", stateless: true";

  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
        city: {owner: privacy, allow: [matchmaking, ads]}
      sources:
        home: []
        faith: [religion]
        nearby: [city]
      destinations:
        app: {kind: service, carrier: true}
      """;

  public final TestMesh mesh;
  public final Enforcer enforcer;
  private final Runnable unguard;

  /** Takes the name of each sink, followed by its purpose. */
  public GuardedProcess(String... sinks) throws Exception {
    this(Duration.ofSeconds(30), sinks);
  }

  GuardedProcess(Duration term, String... sinks) throws Exception {
    mesh = TestMesh.start(policy(sinks), term);
    enforcer = mesh.enforcer("app");
    unguard = JavaAgent.get().guard(enforcer.gate());
  }

  public static String policy(String... sinks) {
    StringBuilder policy = new StringBuilder(POLICY);
    for (int i = 0; i < sinks.length; i += 2) {
      String purpose = sinks[i + 1].replace(STATELESS, "");
      policy.append(
          "  \"%s\": {kind: sink, purposes: [%s]%s}\n"
              .formatted(sinks[i], purpose, sinks[i + 1].substring(purpose.length())));
    }
    return policy.toString();
  }

  /** Another JVM, for a test that needs its standard streams. */
  public static ProcessBuilder jvm(Class<?> main, String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx128m", "-XX:TieredStopAtLevel=1"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command);
  }

  /** A file's bytes as another process would see them, which leaves this thread no label. */
  public static String contentOf(Path file) throws IOException {
    try (Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
      return Files.readString(file, ISO_8859_1);
    }
  }

  /** Work that may throw. */
  public interface Step {
    void run() throws Exception;
  }

  public void inPublic(Step step) throws Exception {
    try (Scope request = enforcer.enter("home")) {
      step.run();
    }
  }

  /** As a pool's task, after which the thread is taken to hold nothing. */
  public void withFaith(Step step) throws Exception {
    if (Custody.current().servesARequest() || !Label.PUBLIC.covers(Custody.current().label())) {
      withFaithKept(step);
      return;
    }
    try (Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
      withFaithKept(step);
    }
  }

  /** The label that a public request has after a step. */
  public Label labelAfter(Step read) throws Exception {
    try (Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK);
        Scope request = enforcer.enter("home")) {
      read.run();
      return request.zone().label();
    }
  }

  /** As code whose variables outlive the scope. */
  public void withFaithKept(Step step) throws Exception {
    try (Scope request = enforcer.enter("faith")) {
      step.run();
    }
  }

  /** As closing an enforcer that has connected does. */
  public void closeEnforcer() {
    enforcer.close();
    unguard.run();
  }

  @Override
  public void close() {
    unguard.run();
    mesh.close();
  }
}

package dev.pmesh.weaver.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.pmesh.agent.AgentJar;
import io.opentelemetry.api.GlobalOpenTelemetry;
import io.opentelemetry.api.trace.Span;
import java.io.File;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The mesh starts, and carries labels, beside OpenTelemetry's agent. */
@Timeout(180)
class OtherAgentsTest {
  /** In a span, that agent wraps each lambda that a pool is given. */
  public static final class Traced {
    public static void main(String[] args) throws Exception {
      Span span = GlobalOpenTelemetry.getTracer("service").spanBuilder("all").startSpan();
      assertThat(span.isRecording()).isTrue();
      try (var current = span.makeCurrent()) {
        AgentStartTest.Service.main(args);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void inEitherOrder(boolean meshFirst) throws Exception {
    Map<Boolean, List<String>> jars =
        Splitter.on(File.pathSeparator)
            .splitToStream(System.getProperty("java.class.path"))
            .collect(Collectors.partitioningBy(jar -> jar.contains("opentelemetry-javaagent")));
    List<String> options = new ArrayList<>(List.of("-javaagent:" + jars.get(true).get(0)));
    options.add(meshFirst ? 0 : 1, AgentJar.option());
    for (String signal : List.of("traces", "metrics", "logs")) {
      options.add("-Dotel." + signal + ".exporter=none");
    }
    for (String cloud : List.of("aws", "gcp", "azure")) {
      options.add("-Dotel.resource.providers." + cloud + ".enabled=false");
    }
    options.addAll(
        List.of("-cp", String.join(File.pathSeparator, jars.get(false)), Traced.class.getName()));
    AgentStartTest.assertSucceeds(AgentStartTest.java(options.toArray(String[]::new)));
  }
}

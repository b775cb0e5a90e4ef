package dev.pmesh.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.protocol.wire.NodeStatus;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class MetricsTest {
  @Test
  void instancesOfOneServiceShowAsTheOneWhoseCertificateEndsFirst() throws IOException {
    NodeStatus.Builder status = NodeStatus.newBuilder();
    status.addExpiringBuilder().setRole("service").setName("ads").setAtMillis(1);
    status.addExpiringBuilder().setRole("service").setName("ads").setAtMillis(Long.MAX_VALUE);
    Metrics metrics = new Metrics();
    metrics.addNode(status.build(), true);

    ByteArrayOutputStream text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, metrics.snapshots());

    assertThat(text.toString(UTF_8))
        .contains(
            "pmesh_certificates_expiring 1.0",
            "pmesh_certificate_left_seconds{name=\"ads\",role=\"service\"} -");
  }
}

package dev.pmesh.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.policy.Choice;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.audit.wire.AuditGrpc;
import dev.pmesh.protocol.internal.link.StampedChoices;
import dev.pmesh.protocol.tls.GrpcTls;
import dev.pmesh.protocol.tls.Role;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A call to a silent warden would outlast each test. */
@Timeout(90)
class RootAuditWriterTest {
  private static final List<AuditEvent> EVENTS =
      List.of(StampedChoices.event(StampedChoices.of(Choice.withdraw("7", "ads"), 1), "ada", 1, 1));

  @TempDir Path dir;

  @Test
  void silentWardensAreNotWaitedForWhileAnotherCellAnswers() throws Exception {
    try (TestCells cells = new TestCells(dir, 2);
        RootAuditWriter writer = writer(cells)) {
      for (int silent : List.of(0, 1, 3)) {
        cells.keep(serveSilently(cells, silent));
      }
      for (int warden : List.of(2, 4, 5)) {
        cells.serve(warden, new MemoryDisk());
      }

      AuditId first = writer.record(cells.cells, EVENTS);
      assertThat(writer.record(cells.cells, EVENTS)).isNotEqualTo(first);
    }
  }

  @Test
  void copiesInTwoCellsDoNotMakeTwoOfOne() throws Exception {
    try (TestCells cells = new TestCells(dir, 2);
        RootAuditWriter writer = writer(cells)) {
      cells.serve(0, new MemoryDisk());
      cells.serve(3, new MemoryDisk());

      assertThatThrownBy(() -> writer.record(cells.cells, EVENTS))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("no cell has two wardens");
    }
  }

  private static AutoCloseable serveSilently(TestCells cells, int warden) throws IOException {
    URI address =
        URI.create("//" + cells.cells.get(warden / 3).wardens().get(warden % 3).address());
    var neverAnswers =
        ServerServiceDefinition.builder(AuditGrpc.SERVICE_NAME)
            .addMethod(
                AuditGrpc.getAppendMethod(), (call, headers) -> new ServerCall.Listener<>() {})
            .build();
    Server server =
        GrpcTls.server(
                new InetSocketAddress(address.getHost(), address.getPort()),
                cells.credentials(Role.CONTROL, "w" + warden))
            .addService(neverAnswers)
            .build()
            .start();
    return server::shutdownNow;
  }

  private static RootAuditWriter writer(TestCells cells) {
    return new RootAuditWriter(cells.credentials(Role.CONTROL, "root"), Duration.ofHours(1));
  }
}

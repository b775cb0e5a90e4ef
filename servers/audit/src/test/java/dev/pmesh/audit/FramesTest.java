package dev.pmesh.audit;

import static dev.pmesh.audit.Samples.block;
import static dev.pmesh.audit.TestCells.awaitComplete;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.audit.query.AuditRecord;
import dev.pmesh.audit.query.Search;
import dev.pmesh.enforcer.internal.audit.AuditClient;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.audit.AppendFrames;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.audit.wire.AppendReply;
import dev.pmesh.protocol.tls.GrpcTls;
import dev.pmesh.protocol.tls.Role;
import io.grpc.Server;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The connections that carry records. */
class FramesTest {
  private TestCells cells;

  @BeforeEach
  void start(@TempDir Path dir) {
    cells = new TestCells(dir, 1);
  }

  @AfterEach
  void stop() throws Exception {
    cells.close();
  }

  @Test
  void aDependentThatWaitsForAnotherRecordGetsIt() throws Exception {
    AuditClient writer = cells.writer(Role.SERVICE, "gateway");
    CompletableFuture<AuditId> second =
        writer.append(block("ads", "1")).thenApply(id -> writer.append(block("ads", "2")).join());
    serveAll();
    assertThat(second.get().sequence()).isEqualTo(1);
  }

  @Test
  void aFrameOfTheFirstVersionIsAnswered() throws IOException {
    serveAll();
    try (SSLSocket socket = connect(cells.cells.get(0).wardens().get(0))) {
      // A request with the tag 7, for the warden w9.
      socket.getOutputStream().write(HexFormat.of().parseHex("000000061a0277392007"));
      DataInputStream in = new DataInputStream(socket.getInputStream());
      AppendReply reply = AppendReply.parseFrom(in.readNBytes(in.readInt()));
      assertThat(reply.getTag()).isEqualTo(7);
      assertThat(reply.getProblem()).isEqualTo("this is w0, not w9");
    }
  }

  @Test
  void aBadFrameEndsItsConnectionAndNoOther() throws Exception {
    serveAll();
    AuditClient writer = cells.writer(Role.SERVICE, "gateway");
    AuditId before = writer.append(block("ads", "before")).get();
    for (String frame : List.of("7fffffff", "00000002ffff")) {
      try (SSLSocket socket = connect(cells.cells.get(0).wardens().get(0))) {
        socket.getOutputStream().write(HexFormat.of().parseHex(frame));
        assertThat(socket.getApplicationProtocol()).isEqualTo(AppendFrames.PROTOCOL);
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
    }
    AuditId after = writer.append(block("ads", "after")).get();
    assertThat(awaitComplete(cells.reader(Role.AUDITOR), Search.ALL))
        .extracting(AuditRecord::id)
        .containsExactly(before, after);
  }

  @Test
  void wardensThatKnowOnlyGrpcAreNamedAsTheCause() throws IOException {
    for (Member warden : cells.cells.get(0).wardens()) {
      Server old =
          GrpcTls.server(address(warden), cells.credentials(Role.CONTROL, warden.name()))
              .build()
              .start();
      cells.<AutoCloseable>keep(old::shutdownNow);
    }
    assertThatThrownBy(cells.writer(Role.SERVICE, "gateway").append(block("ads", ""))::get)
        .hasMessageContaining("upgrade the control nodes before the services");
  }

  private void serveAll() throws IOException {
    for (int i = 0; i < 3; i++) {
      cells.serve(i, new MemoryDisk());
    }
  }

  private SSLSocket connect(Member warden) throws IOException {
    SSLSocket socket =
        (SSLSocket)
            cells
                .credentials(Role.SERVICE, "ads")
                .sslContext(peer -> true)
                .getSocketFactory()
                .createSocket();
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setApplicationProtocols(new String[] {"pmesh-audit/1"});
    socket.setSSLParameters(parameters);
    socket.connect(address(warden));
    return socket;
  }

  private static InetSocketAddress address(Member warden) {
    URI address = URI.create("//" + warden.address());
    return new InetSocketAddress(address.getHost(), address.getPort());
  }
}

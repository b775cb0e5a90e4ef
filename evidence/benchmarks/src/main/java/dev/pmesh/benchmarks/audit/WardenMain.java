package dev.pmesh.benchmarks.audit;

import com.google.common.net.HostAndPort;
import dev.pmesh.audit.AuditNode;
import dev.pmesh.audit.SharedPort;
import dev.pmesh.audit.store.Disk;
import dev.pmesh.audit.store.LocalDisk;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.tls.Credentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A warden's audit by itself. Arguments: its number, folder, added sync ms, and all addresses. */
public final class WardenMain {
  private WardenMain() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    Cell cell = BenchCell.cellAt(List.of(args).subList(3, 6));
    HostAndPort own =
        HostAndPort.fromString(cell.wardens().get(Integer.parseInt(args[0])).address());
    Credentials credentials = Credentials.load(Path.of(args[1], "credentials"));
    Disk disk =
        new SlowDisk(
            new LocalDisk(Path.of(args[1], "audit")), Duration.ofMillis(Long.parseLong(args[2])));
    AuditNode node =
        AuditNode.open(
            disk, credentials, () -> cell, List::of, () -> false, AuditNode.DEFAULT_RETENTION);
    SharedPort.server(new InetSocketAddress(own.getHost(), own.getPort()), credentials, () -> node)
        .directExecutor()
        .addServices(node.services())
        .build()
        .start()
        .awaitTermination();
  }
}

package dev.pmesh.audit;

import static org.awaitility.Awaitility.await;

import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.audit.query.AuditRecord;
import dev.pmesh.audit.query.Search;
import dev.pmesh.audit.store.Disk;
import dev.pmesh.enforcer.internal.audit.AuditClient;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Ports;
import io.grpc.Server;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/** The addresses, certificates and clients of some cells. Tests bring the wardens. */
final class TestCells implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(90);

  final List<Cell> cells;
  private final Path dir;
  private final Authority authority;
  private final Deque<AutoCloseable> opened = new ArrayDeque<>();

  TestCells(Path dir, int count) {
    this.dir = dir;
    authority = Authority.open(dir.resolve("ca"));
    cells = IntStream.range(0, count).mapToObj(TestCells::cell).toList();
  }

  private static Cell cell(int number) {
    return new Cell(
        "cell" + number,
        IntStream.range(3 * number, 3 * number + 3)
            .mapToObj(i -> new Member("w" + i, "127.0.0.1:" + Ports.free()))
            .toList());
  }

  /** Serves a warden's audit until the result is closed. */
  static AutoCloseable serve(Disk disk, Credentials credentials, Cell cell) throws IOException {
    String self = credentials.identity().name();
    Member member = cell.wardens().stream().filter(w -> w.name().equals(self)).findAny().get();
    URI address = URI.create("//" + member.address());
    AuditNode node =
        AuditNode.open(
            disk, credentials, () -> cell, List::of, () -> false, AuditNode.DEFAULT_RETENTION);
    Server server =
        SharedPort.server(
                new InetSocketAddress(address.getHost(), address.getPort()),
                credentials,
                () -> node)
            .addServices(node.services())
            .build()
            .start();
    return () -> {
      server.shutdownNow().awaitTermination();
      node.close();
    };
  }

  AutoCloseable serve(int warden, Disk disk) throws IOException {
    return keep(serve(disk, credentials(Role.CONTROL, "w" + warden), cells.get(warden / 3)));
  }

  Credentials credentials(Role role, String name) {
    return authority.issue(new Identity(role, name), dir.resolve(role + "-" + name), "127.0.0.1");
  }

  AuditClient writer(Role role, String name) {
    return keep(new AuditClient(credentials(role, name), () -> cells));
  }

  AuditReader reader(Role role) {
    return keep(new AuditReader(credentials(role, "reader"), () -> cells));
  }

  /** The records of a search, once every warden takes part. */
  static List<AuditRecord> awaitComplete(AuditReader reader, Search search) {
    List<AuditRecord> records = new ArrayList<>();
    await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .until(
            () -> {
              records.clear();
              return reader.search(search, records::add).complete();
            });
    return records;
  }

  <T extends AutoCloseable> T keep(T resource) {
    opened.push(resource);
    return resource;
  }

  @Override
  public void close() throws Exception {
    for (AutoCloseable resource : opened) {
      resource.close();
    }
  }
}

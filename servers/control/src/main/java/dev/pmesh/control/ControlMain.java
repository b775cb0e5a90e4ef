package dev.pmesh.control;

import dev.pmesh.audit.AuditNode;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.tls.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The control node as a program. A subclass can run more beside it: see {@link #started}. */
@Command(
    name = "control-node",
    mixinStandardHelpOptions = true,
    description = "Runs a root, a warden or both until it is stopped.")
public class ControlMain implements Callable<Integer> {
  /** An exit code of its own, so that a supervisor does not start the node again. */
  private static final int REPLACED = 4;

  @Option(names = "--name", required = true, description = "The name in its certificate.")
  private String name;

  @Option(names = "--dir", required = true, description = "The folder for its data.")
  private Path dir;

  @Option(
      names = "--credentials",
      required = true,
      paramLabel = "DIR",
      description = "A folder with ca.pem, cert.pem and key.pem.")
  private Path credentials;

  @Option(
      names = "--roots",
      required = true,
      split = ",",
      paramLabel = "NAME=HOST:PORT",
      converter = MemberConverter.class,
      description = "All roots. The node is one if it is listed.")
  private List<Member> roots;

  @ArgGroup(exclusive = false)
  private @Nullable CellOptions cell;

  @Option(
      names = "--listen",
      paramLabel = "HOST",
      description = "The host to bind, such as 0.0.0.0 (default: that of its own address).")
  private @Nullable String listen;

  @Option(
      names = "--lease-ms",
      description = "The lease term, taken up when all roots start (default: ${DEFAULT-VALUE}).")
  private long leaseMillis = NodeConfig.DEFAULT_TERM.toMillis();

  @Option(
      names = "--reserve-ms",
      description =
          "How long enforcers work without the control plane, and so how long a tightening may wait"
              + " for a silent one. Taken up when all roots start (default: ${DEFAULT-VALUE}).")
  private long reserveMillis = NodeConfig.DEFAULT_RESERVE.toMillis();

  @Option(
      names = "--longest-lease-ms",
      description =
          "The longest of all earlier terms and reserves. A restore waits it out (default: ${DEFAULT-VALUE}).")
  private long longestLeaseMillis = NodeConfig.MAX_TERM.toMillis();

  @Option(
      names = "--restore",
      paramLabel = "FILE",
      description = "A backup to start from, if no root's disk has anything as new.")
  private @Nullable Path restore;

  @Option(
      names = "--audit-retention-days",
      paramLabel = "DAYS",
      description = "How long a warden keeps audit records (default: ${DEFAULT-VALUE}).")
  private int auditRetentionDays = (int) AuditNode.DEFAULT_RETENTION.toDays();

  static final class CellOptions {
    @Option(names = "--cell", required = true, description = "The cell that it is a warden of.")
    private String name;

    @Option(
        names = "--wardens",
        required = true,
        split = ",",
        paramLabel = "NAME=HOST:PORT",
        converter = MemberConverter.class,
        description = "All wardens of that cell.")
    private List<Member> wardens;
  }

  static final class MemberConverter implements CommandLine.ITypeConverter<Member> {
    @Override
    public Member convert(String text) {
      int equals = text.indexOf('=');
      if (equals < 1) {
        throw new CommandLine.TypeConversionException("'" + text + "' is not NAME=HOST:PORT");
      }
      return new Member(text.substring(0, equals), text.substring(equals + 1));
    }
  }

  public static void main(String[] args) {
    System.exit(new ControlMain().execute(args));
  }

  /** Runs until the process is stopped, and gives the exit code if it cannot. */
  public final int execute(String... args) {
    return new CommandLine(this)
        .setExecutionExceptionHandler(
            (failure, command, parsed) -> {
              command.getErr().println("control-node: " + failure);
              return 1;
            })
        .execute(args);
  }

  @Override
  public final Integer call() throws IOException {
    Cell own = cell == null ? null : new Cell(cell.name, cell.wardens);
    NodeConfig config =
        new NodeConfig(
            name,
            dir,
            roots,
            own,
            listen,
            Duration.ofMillis(leaseMillis),
            Duration.ofMillis(reserveMillis),
            Duration.ofMillis(longestLeaseMillis),
            restore,
            Duration.ofDays(auditRetentionDays));
    ControlNode node = ControlNode.start(config, Credentials.load(credentials));
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node)));
    started(node);
    ClassArchive.keepCurrent(() -> node.directory().isPresent());
    node.replaced().join();
    System.err.println("another process has taken the seat of root " + name);
    return REPLACED;
  }

  /** Called once the node listens. */
  protected void started(ControlNode node) throws IOException {}

  private static void stop(ControlNode node) {
    try {
      node.stop();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

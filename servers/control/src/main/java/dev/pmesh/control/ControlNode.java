package dev.pmesh.control;

import com.google.common.base.Preconditions;
import com.google.common.io.Closer;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.Empty;
import dev.pmesh.audit.AuditNode;
import dev.pmesh.audit.store.LocalDisk;
import dev.pmesh.control.root.RootNode;
import dev.pmesh.control.rpc.Expiries;
import dev.pmesh.control.rpc.FormatCheck;
import dev.pmesh.control.rpc.RegistryService;
import dev.pmesh.control.rpc.Replies;
import dev.pmesh.control.warden.AuditHandover;
import dev.pmesh.control.warden.WardenNode;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.internal.lease.FormatsRead;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.internal.link.Chores;
import dev.pmesh.protocol.internal.link.Directories;
import dev.pmesh.protocol.internal.link.KeptRevocations;
import dev.pmesh.protocol.internal.link.RevocationLists;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.NodeGrpc;
import dev.pmesh.protocol.wire.NodeStatus;
import dev.pmesh.protocol.wire.Revocations;
import io.grpc.BindableService;
import io.grpc.stub.StreamObserver;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One control process: a root, a warden or both, behind a single port. */
public final class ControlNode implements Closeable {
  private final NodeConfig config;
  private final Credentials credentials;
  private final Closer parts;
  private final Expiries expiries;
  private final KeptRevocations revocations;
  private final CompletableFuture<Void> replaced = new CompletableFuture<>();
  private final @Nullable RootNode root;
  private final @Nullable WardenNode warden;
  private final @Nullable AuditHandover handover;
  private volatile @Nullable AuditNode audit;

  private ControlNode(NodeConfig config, Credentials credentials, Closer parts) throws IOException {
    this.config = config;
    this.credentials = credentials;
    this.parts = parts;
    expiries = new Expiries(credentials);
    lockFolder();
    revocations = new KeptRevocations(config.dir());
    Channels channels = new Channels(credentials);
    parts.register(channels::close);
    Cell cell = config.cell();
    root =
        config.isRoot()
            ? parts.register(
                new RootNode(
                    config, credentials, channels, revocations, () -> replaced.complete(null)))
            : null;
    if (cell == null) {
      warden = null;
      handover = null;
    } else {
      warden =
          parts.register(
              new WardenNode(
                  cell, config, credentials, channels, revocations.all(), this::auditAnswers));
      handover = new AuditHandover(cell, warden::directory, config.dir());
    }
  }

  /** Starts listening. The node grants leases once it is in touch with enough of the others. */
  public static ControlNode start(NodeConfig config, Credentials credentials) throws IOException {
    Identity expected = new Identity(Role.CONTROL, config.name());
    Preconditions.checkArgument(
        credentials.identity().equals(expected),
        "the certificate is for %s, not %s",
        credentials.identity(),
        expected);
    Closer parts = Closer.create();
    try {
      ControlNode node = new ControlNode(config, credentials, parts);
      node.serve();
      return node;
    } catch (IOException | RuntimeException e) {
      parts.close();
      throw e;
    }
  }

  public NodeConfig config() {
    return config;
  }

  public Credentials credentials() {
    return credentials;
  }

  /** Null unless this node is a warden. */
  public @Nullable AuditNode auditNode() {
    return audit;
  }

  /** Completes if another process takes this root's seat, after which this one should end. */
  public CompletableFuture<Void> replaced() {
    return replaced;
  }

  /** This node's own state, without asking any other. */
  public NodeStatus status() {
    NodeStatus.Builder status = NodeStatus.newBuilder().setReachable(true);
    status.setNode(Directories.endpoint(new Member(config.name(), config.address())));
    status.setFormats(FormatsRead.THIS_BUILD.text());
    if (root != null) {
      status.setRoot(root.report()).setAsRoot(root.status()).setStalled(root.isStalled());
    }
    if (warden != null) {
      status.setCell(Objects.requireNonNull(config.cell()).name());
      status.setAsWarden(warden.leases().status());
    }
    AuditNode opened = audit;
    if (opened != null && handover != null) {
      status.setAudit(handover.status(opened));
    }
    Revocations heard = directory().orElseGet(Directory::getDefaultInstance).getRevoked();
    if (RevocationLists.covers(revocations.all(), heard)) {
      status.setObeys(RevocationLists.digest(heard));
    }
    return status.addAllExpiring(expiries.list()).build();
  }

  /** Where the roots and cells are, once this node has heard. */
  public Optional<Directory> directory() {
    return Optional.ofNullable(root)
        .flatMap(RootNode::directory)
        .or(() -> Optional.ofNullable(warden).map(WardenNode::directory))
        .filter(directory -> directory.getRevision() > 0);
  }

  /** A graceful stop, which delays no fence. It takes up to a lease term. */
  public void stop() throws IOException {
    if (warden != null) {
      warden.leave();
    }
    if (root != null) {
      root.leave();
    }
    close();
  }

  /** Stops at once. Grants are left to expire. */
  @Override
  public void close() throws IOException {
    parts.close();
  }

  private void lockFolder() throws IOException {
    var file = Files.createDirectories(config.dir()).resolve("control.lock");
    FileChannel lock =
        parts.register(FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE));
    if (lock.tryLock() == null) {
      throw new IOException("another control node is using " + config.dir());
    }
  }

  private void openAudit(AuditHandover handover, Listener listener) throws IOException {
    AuditNode opened =
        AuditNode.open(
            new LocalDisk(config.dir().resolve("audit")),
            credentials,
            config::cell,
            handover::retiring,
            handover::isSealed,
            config.auditRetention());
    audit = opened;
    opened.services().forEach(listener::mount);
  }

  /** The lease threads obey them at once, but must not wait for a disk. */
  private void keepRevocations() {
    ScheduledExecutorService thread =
        Executors.newSingleThreadScheduledExecutor(
            new ThreadFactoryBuilder().setDaemon(true).setNameFormat("pmesh-revoked").build());
    parts.register(thread::shutdown);
    Chores.Chore keep =
        () -> revocations.add(directory().orElseGet(Directory::getDefaultInstance).getRevoked());
    var unused =
        thread.scheduleWithFixedDelay(
            Chores.lasting("Saving the revocations", keep), 1, 1, TimeUnit.SECONDS);
  }

  private Optional<Boolean> auditAnswers() {
    return Optional.ofNullable(audit).map(AuditNode::canAnswer);
  }

  private void closeAudit() {
    AuditNode opened = audit;
    if (opened != null) {
      opened.close();
    }
  }

  private void serve() throws IOException {
    List<BindableService> services = new ArrayList<>();
    services.add(new LeaseService(root, warden, this::directory));
    services.add(
        new NodeGrpc.NodeImplBase() {
          @Override
          public void describe(Empty request, StreamObserver<NodeStatus> out) {
            Replies.one(out, ControlNode.this::status);
          }
        });
    if (root != null) {
      services.addAll(root.services());
    } else if (warden != null) {
      services.add(new RegistryService(warden::forward));
    }
    parts.register(this::closeAudit);
    var formats =
        new FormatCheck(() -> directory().orElseGet(Directory::getDefaultInstance).getFormats());
    Listener listener =
        parts.register(
            new Listener(config, credentials, services, expiries, formats, this::auditNode));
    if (root != null) {
      root.start();
    }
    if (warden != null) {
      warden.start();
    }
    keepRevocations();
    // Last, because after a crash it reads its newest segment through, and leases need not wait.
    if (handover != null) {
      openAudit(handover, listener);
    }
  }
}

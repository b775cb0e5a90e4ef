package dev.pmesh.protocol.admin;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableList;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.Format;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.internal.lease.FormatsInUse;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.internal.link.Directories;
import dev.pmesh.protocol.internal.link.Failover;
import dev.pmesh.protocol.internal.link.Founders;
import dev.pmesh.protocol.internal.link.RandomIds;
import dev.pmesh.protocol.internal.link.RegistryClient;
import dev.pmesh.protocol.internal.link.Revoked;
import dev.pmesh.protocol.internal.link.TextEdits;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.wire.AdminGrpc;
import dev.pmesh.protocol.wire.ApproveReply;
import dev.pmesh.protocol.wire.ApproveRequest;
import dev.pmesh.protocol.wire.CellEntry;
import dev.pmesh.protocol.wire.Change;
import dev.pmesh.protocol.wire.Chunk;
import dev.pmesh.protocol.wire.ClusterStatus;
import dev.pmesh.protocol.wire.CommitReply;
import dev.pmesh.protocol.wire.CommitRequest;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.EarlierCopies;
import dev.pmesh.protocol.wire.FenceProgress;
import dev.pmesh.protocol.wire.FenceRequest;
import dev.pmesh.protocol.wire.NodeGrpc;
import dev.pmesh.protocol.wire.NodeStatus;
import dev.pmesh.protocol.wire.ObservedReport;
import dev.pmesh.protocol.wire.ObservedRequest;
import dev.pmesh.protocol.wire.PolicyQuery;
import dev.pmesh.protocol.wire.Revocations;
import dev.pmesh.protocol.wire.RevokeProgress;
import dev.pmesh.protocol.wire.RevokeRequest;
import dev.pmesh.protocol.wire.RootReport;
import dev.pmesh.protocol.wire.ShadowRequest;
import dev.pmesh.protocol.wire.StoredPolicy;
import dev.pmesh.protocol.wire.TextEdit;
import dev.pmesh.protocol.wire.UpgradeProgress;
import dev.pmesh.protocol.wire.UpgradeRequest;
import dev.pmesh.protocol.wire.VersionInfo;
import dev.pmesh.protocol.wire.WaiveRequest;
import dev.pmesh.protocol.wire.Waiver;
import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The admin API. It finds the roots from any control node, and carries on at another root when one
 * fails. A failure is a {@link StatusRuntimeException} whose description is meant for people.
 */
public final class AdminClient implements AutoCloseable {
  /** Enough for a fence that waits out a reserve of the default length. */
  public static final Duration FOR_FENCES = Duration.ofMinutes(2);

  private static final Duration ONE_ROUND = Duration.ofSeconds(1);
  private static final Duration QUICK = Duration.ofSeconds(5);
  private static final Duration SLOW = Duration.ofSeconds(30);
  private static final Duration WHOLE_AUDIT = Duration.ofMinutes(2);
  private static final Empty NOTHING = Empty.getDefaultInstance();
  private static final Executor ATTEMPTS =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("pmesh-admin-%d").build());

  private final Channels channels;
  private final Failover seeds;
  private final Failover nodes;
  private final Failover roots;
  private final Duration patience;
  private final Duration forFences;
  private volatile List<String> rootAddresses;

  /** The last text that this client committed. The next is sent as an edit of it. */
  private volatile @Nullable Committed lastText;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Committed(long version, byte[] text) {}

  /** A client that waits a minute for the control plane, and two for a fence. */
  public AdminClient(Credentials credentials, List<String> addresses) {
    this(credentials, addresses, Duration.ofMinutes(1), FOR_FENCES);
  }

  /** A client that stops trying, or waiting for a fence, after {@code patience}. */
  public AdminClient(Credentials credentials, List<String> addresses, Duration patience) {
    this(credentials, addresses, patience, patience);
  }

  /** A fence may need the longer patience, as a silent enforcer delays it by its reserve. */
  public AdminClient(
      Credentials credentials, List<String> addresses, Duration patience, Duration forFences) {
    this.forFences = forFences;
    List<String> given = List.copyOf(addresses);
    this.channels = new Channels(credentials);
    this.seeds = new Failover(channels, () -> given);
    Hearing hearing = new Hearing(channels, given);
    this.roots =
        new Failover(
            channels,
            () -> {
              hearing.hold();
              return rootAddresses;
            });
    this.nodes =
        new Failover(
            channels,
            () -> {
              hearing.hold();
              return union(given, rootAddresses);
            });
    this.rootAddresses = given;
    this.patience = patience;
  }

  /**
   * Has roots that run on empty folders found a new control plane, and returns once all serve. It
   * fails with ALREADY_EXISTS, and tells none of them, if one has a policy.
   */
  public void found() {
    call(
        SLOW,
        admin -> {
          ClusterStatus status = admin.status(NOTHING);
          for (NodeStatus node : status.getNodesList()) {
            if (status.getVersion() > 0 || node.getRoot().getDisk().getVersion() > 0) {
              throw Status.ALREADY_EXISTS
                  .withDescription("the roots have a control plane's policy, so none is founded")
                  .asRuntimeException();
            }
          }
          // Until the roots serve, a status lists no other nodes.
          List<NodeStatus> waiting =
              status.getNodesList().stream()
                  .filter(node -> node.hasRoot() || status.getDirectory().getRevision() == 0)
                  .filter(node -> node.getRoot().getPhase() != RootReport.Phase.MEMBER)
                  .toList();
          if (waiting.isEmpty()) {
            return status;
          }
          for (NodeStatus node : waiting) {
            if (!node.getReachable()) {
              throw Status.UNAVAILABLE
                  .withDescription(
                      "founding needs all roots, and %s does not answer"
                          .formatted(node.getNode().getName()))
                  .asRuntimeException();
            }
          }
          waiting.forEach(root -> Founders.tell(channels, root.getNode().getAddress(), ONE_ROUND));
          throw Status.UNAVAILABLE
              .withDescription("the roots are told to found, but not all serve yet")
              .asRuntimeException();
        });
  }

  /** Commits a policy over whatever version is current, and returns once it is fenced. */
  public CommitReply apply(String yaml) {
    return apply(CommitRequest.newBuilder().setChange(change(yaml)).build(), progress -> {});
  }

  /** Commits a change and returns once it is fenced, telling meanwhile whom it waits for. */
  public CommitReply apply(CommitRequest request, Consumer<FenceProgress> progress) {
    CommitReply reply = commit(request);
    fence(reply.getVersion(), progress);
    return reply;
  }

  /** Commits a policy's text, and leaves the {@link #fence} to the caller. */
  public CommitReply commit(String yaml) {
    return commit(CommitRequest.newBuilder().setChange(change(yaml)).build());
  }

  /**
   * Commits a change. Enforcers may go on under the old version until {@link #fence} returns. A
   * request with an id of its own must say which version it replaces.
   */
  public CommitReply commit(CommitRequest request) {
    Committed last = lastText;
    byte[] text = request.getChange().getYaml().getBytes(StandardCharsets.UTF_8);
    TextEdit edit = last == null ? null : TextEdits.between(last.text, text).orElse(null);
    CommitReply reply = null;
    if (last != null && edit != null && request.getId() == 0 && !request.hasReplaces()) {
      try {
        // Most likely nobody has committed since, and asking takes a round trip and a read.
        reply = send(once(request, last.version), edit);
      } catch (StatusRuntimeException e) {
        if (e.getStatus().getCode() != Status.Code.ABORTED || version() == last.version) {
          throw e;
        }
      }
    }
    if (reply == null) {
      CommitRequest once =
          request.getId() != 0
              ? request
              : once(request, request.hasReplaces() ? request.getReplaces() : version());
      reply = send(once, last != null && last.version == once.getReplaces() ? edit : null);
    }
    lastText = new Committed(reply.getVersion(), text);
    return reply;
  }

  private static CommitRequest once(CommitRequest request, long replaces) {
    return request.toBuilder().setId(RandomIds.draw()).setReplaces(replaces).build();
  }

  /** A root that is lost with the commit on its way must not cost the whole deadline. */
  private CommitReply send(CommitRequest request, @Nullable TextEdit edit) {
    return everLonger(
        this::watched,
        QUICK.plusMillis(request.getChange().getYaml().length() / 200),
        admin -> {
          if (edit != null) {
            try {
              return admin.commit(
                  request.toBuilder()
                      .setChange(Change.newBuilder().setRollbackTo(-1))
                      .setEdit(edit)
                      .build());
            } catch (StatusRuntimeException e) {
              if (e.getStatus().getCode() != Status.Code.NOT_FOUND) {
                throw e;
              }
            }
          }
          return admin.commit(request);
        });
  }

  /**
   * Returns once no enforcer can deliver what this committed version forbids. It fails with
   * FAILED_PRECONDITION if that holds but for earlier copies that are neither labelled nor waived.
   */
  public void fence(long version, Consumer<FenceProgress> progress) {
    FenceRequest request = FenceRequest.newBuilder().setVersion(version).build();
    long end = System.nanoTime() + forFences.toNanos();
    // A root ends each stream after a second, so that a frozen root is soon told from a slow fence.
    while (!call(
        Duration.ofMillis(2_500),
        Duration.ofNanos(Math.min(patience.toNanos(), end - System.nanoTime())),
        admin -> follow(admin.fence(request), progress))) {
      if (System.nanoTime() - end > 0) {
        throw Status.DEADLINE_EXCEEDED
            .withDescription("version " + version + " is committed, but not yet fenced")
            .asRuntimeException();
      }
    }
  }

  /** As an owner: approves exactly this text as the successor of the current version. */
  public ApproveReply approve(String yaml) {
    return approve(ApproveRequest.newBuilder().setChange(change(yaml)).build());
  }

  /** The version is fixed before the first attempt, so that a retry cannot approve a later one. */
  public ApproveReply approve(ApproveRequest request) {
    ApproveRequest bound =
        request.hasReplaces() ? request : request.toBuilder().setReplaces(version()).build();
    return call(SLOW, admin -> admin.approve(bound));
  }

  /** The stores that may hold copies which lack what the change adds to their sources. */
  public EarlierCopies copies(Change change) {
    return call(WHOLE_AUDIT, admin -> admin.copies(change));
  }

  /** What the destinations that only observe let through in a span. Null stands for now. */
  public ObservedReport observed(Instant from, @Nullable Instant to) {
    var span =
        ObservedRequest.newBuilder()
            .setFromMillis(from.toEpochMilli())
            .setToMillis(to == null ? 0 : to.toEpochMilli())
            .build();
    return call(WHOLE_AUDIT, admin -> admin.observed(span));
  }

  /** As an owner: lets exactly this change leave earlier copies in some stores as they are. */
  public Waiver waive(WaiveRequest request) {
    WaiveRequest bound =
        request.hasReplaces() ? request : request.toBuilder().setReplaces(version()).build();
    return call(WHOLE_AUDIT, admin -> admin.waive(bound));
  }

  /** Runs a candidate in shadow on all enforcers; null ends that, and so does the next commit. */
  public void shadow(@Nullable String yaml) {
    ShadowRequest.Builder request = ShadowRequest.newBuilder();
    if (yaml != null) {
      request.setYaml(yaml).setReplaces(version());
    } else {
      request.setRun(call(QUICK, admin -> admin.getDirectory(NOTHING)).getShadow().getRun());
    }
    call(SLOW, admin -> admin.shadow(request.build()));
  }

  /** The number of the current version; 0 before the first. */
  public long version() {
    // The stored policy may be too large to fetch in time over a slow link.
    List<VersionInfo> all = history();
    return all.isEmpty() ? 0 : all.get(all.size() - 1).getVersion();
  }

  /** The current policy; {@link Policy#EMPTY} before the first. */
  public Policy policy() {
    return policy(PolicyQuery.newBuilder());
  }

  public Policy policy(long version) {
    return policy(PolicyQuery.newBuilder().setVersion(version));
  }

  /** The version that was the newest committed at that time, by the roots' clocks. */
  public Policy policyAt(Instant time) {
    return policy(PolicyQuery.newBuilder().setAtMillis(time.toEpochMilli()));
  }

  private Policy policy(PolicyQuery.Builder query) {
    return Policy.decode(stored(query.build()).getEncoded().toByteArray());
  }

  /** A version with its text, by number or by the time at which it was current. */
  public StoredPolicy stored(PolicyQuery query) {
    return everLonger(
        query.hasVersion() || query.hasAtMillis() ? SLOW : QUICK, a -> a.getPolicy(query));
  }

  /** All versions, oldest first. */
  public List<VersionInfo> history() {
    return everLonger(QUICK, admin -> ImmutableList.copyOf(admin.history(NOTHING)));
  }

  /** What one root sees. It answers without a majority too, and its view may then be old. */
  public ClusterStatus status() {
    return call(QUICK, admin -> admin.status(NOTHING));
  }

  /** The own state of the first of the given nodes to answer. */
  public NodeStatus describe() {
    return seeds.call(
        QUICK,
        patience,
        (node, deadline) ->
            NodeGrpc.newBlockingStub(node).withDeadline(deadline).describe(NOTHING));
  }

  /**
   * Where the roots and cells are. While the roots can commit nothing, this is the newest that any
   * of them or of the given nodes has heard, so that the audit can still be read.
   */
  public Directory directory() {
    return confirmedDirectory().orElseGet(this::lastHeardDirectory);
  }

  /** As {@link #cells}, and whether others may be missing. */
  public KnownCells knownCells() {
    return confirmedDirectory()
        .map(KnownCells::of)
        .orElseGet(() -> new KnownCells(Directories.auditCells(lastHeardDirectory()), false));
  }

  private Optional<Directory> confirmedDirectory() {
    roots.preferQuickest(this::learnRoots);
    try {
      return Optional.of(
          roots.callAny(
              QUICK,
              ONE_ROUND,
              (root, deadline) ->
                  AdminGrpc.newFutureStub(root).withDeadline(deadline).getDirectory(NOTHING)));
    } catch (StatusRuntimeException e) {
      if (e.getStatus().getCode() != Status.Code.UNAVAILABLE) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private Directory lastHeardDirectory() {
    Directory first = nodes.call(QUICK, patience, Directories::discover);
    learnRoots(first);
    return Stream.concat(Stream.of(first), nodes.discoverAll().stream())
        .max(Comparator.comparingLong(Directory::getRevision))
        .orElseThrow();
  }

  /** The cells that hold audit records. */
  public List<Cell> cells() {
    return Directories.auditCells(directory());
  }

  /** Only {@link CellRetirement} knows when each step is safe. */
  void setCellState(CellEntry entry) {
    call(QUICK, admin -> admin.setCellState(entry));
  }

  /**
   * Revokes certificates for good, and returns once no enforcer, control node, broker or keeper
   * accepts them.
   *
   * @param excused nodes not to wait for, as the progress names them
   */
  public void revoke(Revocations added, Set<String> excused, Consumer<RevokeProgress> progress) {
    long end = System.nanoTime() + forFences.toNanos();
    RevokeRequest request = RevokeRequest.newBuilder().setAdded(added).build();
    RevokeProgress step = everLonger(QUICK, admin -> admin.revoke(request));
    RevokeRequest again = RevokeRequest.newBuilder().setEdition(step.getEdition()).build();
    while (!step.getFence().getFenced() || !excused.containsAll(step.getStoresList())) {
      progress.accept(step);
      if (System.nanoTime() - end > 0) {
        throw Status.DEADLINE_EXCEEDED
            .withDescription(
                "the revocation is committed, but not yet confirmed by "
                    + (step.getFence().getFenced()
                        ? String.join(", ", step.getStoresList())
                        : "all enforcers"))
            .asRuntimeException();
      }
      Uninterruptibles.sleepUninterruptibly(ONE_ROUND.dividedBy(2));
      step = everLonger(QUICK, admin -> admin.revoke(again));
    }
  }

  /**
   * Makes five roots of three, and returns once all serve. The two must be running, on empty
   * folders.
   */
  public void addRoots(List<Member> added) {
    call(SLOW, admin -> admin.addRoots(Directories.roster(added)));
    call(
        QUICK,
        admin -> {
          List<NodeStatus> members =
              admin.status(NOTHING).getNodesList().stream()
                  .filter(node -> node.getRoot().getPhase() == RootReport.Phase.MEMBER)
                  .toList();
          if (members.size() < 5) {
            throw Status.UNAVAILABLE
                .withDescription("the roots are added, but not all five serve yet")
                .asRuntimeException();
          }
          return members;
        });
  }

  /**
   * Moves the mesh to the newest formats that its control nodes read, for good, and returns once
   * they may be written. It fails with FAILED_PRECONDITION while a process holds one back.
   *
   * @param without silent control nodes, and stores, that are gone for good
   */
  public void upgrade(Set<String> without, Consumer<FenceProgress> progress) {
    long end = System.nanoTime() + forFences.toNanos();
    UpgradeRequest request = UpgradeRequest.newBuilder().addAllWithout(without).build();
    while (true) {
      UpgradeProgress step = everLonger(QUICK.multipliedBy(2), admin -> admin.upgrade(request));
      if (step.getDone()) {
        return;
      }
      if (step.hasFence()) {
        progress.accept(step.getFence());
      }
      if (System.nanoTime() - end > 0) {
        throw Status.DEADLINE_EXCEEDED
            .withDescription(
                "the new formats are required, but not yet written, as some leases are older")
            .asRuntimeException();
      }
    }
  }

  /** Whether every process that can still act reads this version. Once true, it stays so. */
  public boolean mayWrite(Format format, int version) {
    return FormatsInUse.mayWrite(directory().getFormats(), format, version);
  }

  /** The roots' whole state, as a root's {@code --restore} reads it. */
  public ByteString backup() {
    return call(Duration.ofMinutes(5), admin -> join(admin.backup(NOTHING)));
  }

  /** Members' choices. */
  public ConsentClient consent() {
    // Not yet, since a grant is dated from its call, and this may take seconds.
    Supplier<Failover> found =
        Suppliers.memoize(
            () -> {
              roots.preferQuickest(this::learnRoots);
              return roots;
            });
    return new ConsentClient(found, patience, forFences);
  }

  public RegistryClient registry() {
    return new RegistryClient(nodes);
  }

  /** For work of many steps: each call has this client's patience, and not six seconds. */
  public RegistryClient patientRegistry() {
    return new RegistryClient(nodes, patience);
  }

  public static Change change(String yaml) {
    return Change.newBuilder().setYaml(yaml).build();
  }

  public static ByteString join(Iterator<Chunk> chunks) {
    return ByteString.copyFrom(ImmutableList.copyOf(chunks).stream().map(Chunk::getData).toList());
  }

  @Override
  public void close() {
    channels.close();
  }

  Duration patience() {
    return patience;
  }

  private void learnRoots(Directory directory) {
    Revoked.obey(directory.getRevoked());
    noteRoots(directory);
  }

  /** Known addresses keep their places, as the roster may be the older of the two. */
  private synchronized void noteRoots(Directory directory) {
    rootAddresses = union(rootAddresses, Directories.addresses(Directories.roots(directory)));
  }

  private static List<String> union(List<String> first, List<String> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }

  private static boolean follow(Iterator<FenceProgress> steps, Consumer<FenceProgress> progress) {
    boolean fenced = false;
    while (steps.hasNext()) {
      FenceProgress step = steps.next();
      progress.accept(step);
      fenced = step.getFenced();
    }
    return fenced;
  }

  /**
   * A slow link or slow disks look like a frozen root, so each attempt that runs out of time gives
   * the next twice as long, as far as the patience goes.
   */
  private <T> T everLonger(Duration first, Function<AdminGrpc.AdminBlockingStub, T> call) {
    return everLonger(roots::call, first, call);
  }

  private <T> T everLonger(
      Way<T> way, Duration first, Function<AdminGrpc.AdminBlockingStub, T> call) {
    long end = System.nanoTime() + patience.toNanos();
    AtomicLong wanted = new AtomicLong(first.toNanos());
    return call(
        way,
        first,
        patience,
        admin -> {
          long nanos = Math.max(first.toNanos(), Math.min(wanted.get(), end - System.nanoTime()));
          try {
            return call.apply(admin.withDeadlineAfter(Duration.ofNanos(nanos)));
          } catch (StatusRuntimeException e) {
            if (e.getStatus().getCode() == Status.Code.DEADLINE_EXCEEDED) {
              wanted.set(2 * nanos);
            }
            throw e;
          }
        });
  }

  private <T> T call(Duration each, Function<AdminGrpc.AdminBlockingStub, T> call) {
    return call(each, patience, call);
  }

  private <T> T call(Duration each, Duration inAll, Function<AdminGrpc.AdminBlockingStub, T> call) {
    return call(roots::call, each, inAll, call);
  }

  /** How attempts are spread over the roots. */
  private interface Way<T> {
    T call(Duration each, Duration inAll, BiFunction<Channel, Deadline, T> attempt);
  }

  private <T> T watched(Duration each, Duration inAll, BiFunction<Channel, Deadline, T> attempt) {
    try (Context.CancellableContext attempts = Context.current().withCancellation()) {
      return roots.callWatched(
          each,
          inAll,
          (root, deadline) ->
              Futures.submit(
                  () -> attempt.apply(root, deadline), attempts.fixedContextExecutor(ATTEMPTS)),
          (root, deadline) ->
              AdminGrpc.newFutureStub(root).withDeadline(deadline).getDirectory(NOTHING));
    }
  }

  private <T> T call(
      Way<T> way, Duration each, Duration inAll, Function<AdminGrpc.AdminBlockingStub, T> call) {
    AtomicBoolean timedOut = new AtomicBoolean();
    BiFunction<Channel, Deadline, T> attempt =
        (channel, deadline) -> {
          try {
            return call.apply(AdminGrpc.newBlockingStub(channel).withDeadline(deadline));
          } catch (StatusRuntimeException e) {
            timedOut.set(e.getStatus().getCode() == Status.Code.DEADLINE_EXCEEDED);
            if (e.getStatus().getCode() == Status.Code.UNIMPLEMENTED) {
              // Only a warden, but it knows where the roots are.
              Directory directory = Directories.discover(channel, deadline);
              rootAddresses = Directories.addresses(Directories.roots(directory));
            }
            throw e;
          }
        };
    roots.preferQuickest(this::learnRoots);
    try {
      return way.call(each, inAll, attempt);
    } catch (StatusRuntimeException e) {
      // One root that froze during the call may have used up all the patience.
      if (e.getStatus().getCode() == Status.Code.UNAVAILABLE
          && timedOut.get()
          && roots.preferQuickest(this::learnRoots)) {
        return roots.call(each, ONE_ROUND, attempt);
      }
      throw e;
    }
  }
}

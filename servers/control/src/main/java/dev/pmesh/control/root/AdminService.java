package dev.pmesh.control.root;

import com.google.protobuf.Empty;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.raft.StateFile;
import dev.pmesh.control.rpc.Access;
import dev.pmesh.control.rpc.Replies;
import dev.pmesh.protocol.internal.lease.Rosters;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.internal.link.Directories;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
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
import dev.pmesh.protocol.wire.GrantorStatus;
import dev.pmesh.protocol.wire.NodeStatus;
import dev.pmesh.protocol.wire.ObservedReport;
import dev.pmesh.protocol.wire.ObservedRequest;
import dev.pmesh.protocol.wire.PolicyQuery;
import dev.pmesh.protocol.wire.RevokeProgress;
import dev.pmesh.protocol.wire.RevokeRequest;
import dev.pmesh.protocol.wire.Roster;
import dev.pmesh.protocol.wire.ShadowRequest;
import dev.pmesh.protocol.wire.StoredPolicy;
import dev.pmesh.protocol.wire.UpgradeProgress;
import dev.pmesh.protocol.wire.UpgradeRequest;
import dev.pmesh.protocol.wire.VersionInfo;
import dev.pmesh.protocol.wire.WaiveRequest;
import dev.pmesh.protocol.wire.Waiver;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongUnaryOperator;

/** The admin API, as any root serves it. {@link Access} has checked the caller's role. */
final class AdminService extends AdminGrpc.AdminImplBase {
  private static final Duration SURVEY_PATIENCE = Duration.ofSeconds(2);

  private final Consensus consensus;
  private final OpenTableFence openTables;
  private final PolicyDesk desk;
  private final CopyDesk copies;
  private final RootList roots;
  private final FoundingOrder order;
  private final Survey survey;
  private final Channels channels;

  AdminService(
      Consensus consensus,
      PolicyDesk desk,
      CopyDesk copies,
      RootList roots,
      FoundingOrder order,
      Channels channels) {
    this.order = order;
    this.roots = roots;
    this.copies = copies;
    this.consensus = consensus;
    this.openTables = new OpenTableFence(consensus);
    this.desk = desk;
    this.survey = new Survey(channels, roots::all);
    this.channels = channels;
  }

  @Override
  public void found(Empty request, StreamObserver<Empty> out) {
    Replies.none(out, order::give);
  }

  @Override
  public void commit(CommitRequest request, StreamObserver<CommitReply> out) {
    Replies.one(out, () -> desk.commit(request, Access.caller().name()));
  }

  @Override
  public void fence(FenceRequest request, StreamObserver<FenceProgress> out) {
    long version = request.getVersion();
    Replies.many(
        out,
        () -> {
          Ledger ledger = having(version);
          var fenced =
              new FenceWatch(ledger.history().edition(version), ledger, survey, channels)
                  .follow(out::onNext);
          if (fenced.isPresent()) {
            boolean settled = copies.settle(ledger, version);
            if (settled) {
              openTables.require(ledger);
            }
            out.onNext(fenced.get().setFenced(settled).setCheckingCopies(!settled).build());
          }
        });
  }

  @Override
  public void copies(Change change, StreamObserver<EarlierCopies> out) {
    Replies.one(out, () -> desk.copies(change));
  }

  @Override
  public void observed(ObservedRequest span, StreamObserver<ObservedReport> out) {
    Replies.one(out, () -> copies.observed(span));
  }

  @Override
  public void waive(WaiveRequest request, StreamObserver<Waiver> out) {
    Replies.one(out, () -> desk.waive(request, Access.caller().name()));
  }

  @Override
  public void approve(ApproveRequest request, StreamObserver<ApproveReply> out) {
    Replies.one(out, () -> desk.approve(request, Access.caller().name()));
  }

  @Override
  public void shadow(ShadowRequest request, StreamObserver<Empty> out) {
    Replies.none(out, () -> desk.shadow(request));
  }

  @Override
  public void getPolicy(PolicyQuery query, StreamObserver<StoredPolicy> out) {
    Replies.one(
        out,
        () -> {
          requireApprovedIfOnTrial();
          return desk.find(query);
        });
  }

  @Override
  public void history(Empty request, StreamObserver<VersionInfo> out) {
    Replies.many(
        out,
        () -> {
          requireApprovedIfOnTrial();
          consensus.read().history().versions().forEach(v -> out.onNext(v.getInfo()));
        });
  }

  /** An entry that observes needs the owners of all restricted categories. */
  private void requireApprovedIfOnTrial() throws IOException {
    Identity caller = Access.caller();
    if (caller.role() == Role.TRIAL
        && !consensus.read().view().policy().destination(caller.toString()).observes()) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "the policy approves no trial of %s. It would have the destination \"%s\": {kind: sink, purposes: [...], observe: true}"
                  .formatted(caller.name(), caller))
          .asRuntimeException();
    }
  }

  @Override
  public void status(Empty request, StreamObserver<ClusterStatus> out) {
    Replies.one(out, this::status);
  }

  @Override
  public void getDirectory(Empty request, StreamObserver<Directory> out) {
    Replies.one(out, () -> consensus.read().directoryWithDoubts());
  }

  @Override
  public void setCellState(CellEntry change, StreamObserver<Empty> out) {
    Replies.none(out, () -> consensus.write(Ledger.command().setCellState(change)));
  }

  @Override
  public void revoke(RevokeRequest request, StreamObserver<RevokeProgress> out) {
    Replies.one(
        out,
        () ->
            new RevocationDesk(consensus, survey, channels)
                .revoke(request, Access.caller().name()));
  }

  @Override
  public void addRoots(Roster added, StreamObserver<Empty> out) {
    Replies.none(
        out,
        () -> roots.add(Directories.members(added), consensus.read().view().directory(), channels));
  }

  @Override
  public void upgrade(UpgradeRequest request, StreamObserver<UpgradeProgress> out) {
    Replies.one(out, () -> new UpgradeDesk(consensus, survey, channels).step(request));
  }

  @Override
  public void backup(Empty request, StreamObserver<Chunk> out) {
    Replies.chunks(out, () -> StateFile.encode(consensus.read().backUp()));
  }

  private ClusterStatus status() {
    ClusterStatus.Builder status = ClusterStatus.newBuilder();
    consensus
        .local()
        .map(Ledger::view)
        .ifPresent(
            view ->
                status
                    .setVersion(view.policy().version())
                    .setSuspended(view.suspended())
                    .addAllObserving(view.policy().rules().observing())
                    .setDirectory(view.directory()));
    Directory directory = status.getDirectory();
    Optional<Ledger> ledger = consensus.local();
    long edition = ledger.map(known -> known.inForce().edition()).orElse(0L);
    List<NodeStatus> nodes = survey.take(directory, SURVEY_PATIENCE).join();
    long fenced =
        Rosters.fenced(directory.getRoster(), nodes.stream().map(NodeStatus::getRoot).toList());
    status.setUnsettled(isUnsettled(status.getVersion(), nodes));
    ledger.ifPresent(
        known -> status.addAllFormats(new FormatCensus(known, nodes, Set.of()).formats()));
    LongUnaryOperator version = versions();
    for (NodeStatus node : nodes) {
      NodeStatus.Builder shown = status.addNodesBuilder().mergeFrom(node);
      if (node.hasAsRoot()) {
        showVersions(shown.getAsRootBuilder(), version);
      }
      if (node.hasAsWarden()) {
        showVersions(shown.getAsWardenBuilder(), version);
      }
    }
    long open = ledger.filter(known -> !OpenTableFence.isOver(known)).isPresent() ? 1 : 0;
    status.setFenced(Math.min(version.applyAsLong(fenced), status.getVersion() - open));
    boolean behind = status.getFenced() == status.getVersion() && fenced < edition;
    return status.setFencingChoices(behind && !isFencedSoon(edition, ledger.orElseThrow())).build();
  }

  /** Where members choose all the time, some edition is always on its way. */
  private boolean isFencedSoon(long edition, Ledger ledger) {
    try {
      return new FenceWatch(edition, ledger, survey, channels).follow(step -> {}).isPresent();
    } catch (StatusRuntimeException noMajority) {
      return false;
    }
  }

  /** Turns the editions that leases count by into versions. Lost ones stay as they are. */
  private LongUnaryOperator versions() {
    Ledger ledger = consensus.local().orElse(null);
    return ledger == null
            || ledger.view().suspended()
            || (ledger.inForce().edition() == ledger.view().policy().version()
                && !ledger.view().directory().hasRevoked())
        ? LongUnaryOperator.identity()
        : ledger.history()::versionAt;
  }

  private static void showVersions(GrantorStatus.Builder grantor, LongUnaryOperator version) {
    Map<Long, Long> holders = new HashMap<>();
    grantor
        .getHoldersMap()
        .forEach((held, n) -> holders.merge(version.applyAsLong(held), n, Long::sum));
    grantor
        .setVersion(version.applyAsLong(grantor.getVersion()))
        .setClear(version.applyAsLong(grantor.getClear()))
        .clearReaders()
        .clearHolders()
        .putAllHolders(holders)
        .getLaggingBuilderList()
        .forEach(lease -> lease.setFloor(version.applyAsLong(lease.getFloor())));
  }

  /** This root may not have heard yet of what another has settled, so a leader is asked. */
  private boolean isUnsettled(long version, List<NodeStatus> nodes) {
    if (consensus.local().map(ledger -> ledger.unsettled(version).isEmpty()).orElse(true)) {
      return false;
    }
    try {
      return nodes.stream().noneMatch(node -> node.getRoot().getLeader() && !node.getStalled())
          || !consensus.read().unsettled(version).isEmpty();
    } catch (IOException | StatusRuntimeException noMajority) {
      return true;
    }
  }

  /** A ledger that has applied the version, without asking the leader if this root's has. */
  private Ledger having(long version) throws IOException {
    Ledger ledger = consensus.local().orElseThrow(Consensus::notMember);
    if (ledger.view().policy().version() < version) {
      ledger = consensus.read();
    }
    ledger.history().version(version);
    return ledger;
  }
}

package dev.pmesh.control.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.pmesh.policy.Choices;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.PolicyException;
import dev.pmesh.protocol.Format;
import dev.pmesh.protocol.internal.lease.Drift;
import dev.pmesh.protocol.internal.lease.FormatsInUse;
import dev.pmesh.protocol.internal.lease.HeldReserve;
import dev.pmesh.protocol.internal.lease.Histories;
import dev.pmesh.protocol.internal.lease.Panels;
import dev.pmesh.protocol.internal.link.Inventory;
import dev.pmesh.protocol.internal.link.PeerMarks;
import dev.pmesh.protocol.internal.link.Traces;
import dev.pmesh.protocol.wire.Ages;
import dev.pmesh.protocol.wire.Approval;
import dev.pmesh.protocol.wire.ChoiceBatch;
import dev.pmesh.protocol.wire.Command;
import dev.pmesh.protocol.wire.CommitReply;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.Filing;
import dev.pmesh.protocol.wire.Formats;
import dev.pmesh.protocol.wire.LeaseInfo;
import dev.pmesh.protocol.wire.NewVersion;
import dev.pmesh.protocol.wire.NewVersionOrBuilder;
import dev.pmesh.protocol.wire.Outcome;
import dev.pmesh.protocol.wire.PanelCensus;
import dev.pmesh.protocol.wire.PolicyUpdate;
import dev.pmesh.protocol.wire.Position;
import dev.pmesh.protocol.wire.Reader;
import dev.pmesh.protocol.wire.Receipt;
import dev.pmesh.protocol.wire.RegistryReply;
import dev.pmesh.protocol.wire.RegistryRequest;
import dev.pmesh.protocol.wire.Revocations;
import dev.pmesh.protocol.wire.RootState;
import dev.pmesh.protocol.wire.Roster;
import dev.pmesh.protocol.wire.Showing;
import dev.pmesh.protocol.wire.SilentPanel;
import dev.pmesh.protocol.wire.Stretches;
import dev.pmesh.protocol.wire.Tick;
import dev.pmesh.protocol.wire.Waiver;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The policy and its history, approvals, the directory and the registry. Thread-safe. */
public final class Ledger {
  /** The version of commands and of {@link RootState}, but see {@link FormatSteps}. */
  public static final int FORMAT = 1;

  private static final int OUTCOMES_KEPT = 20_000;

  /** Far beyond any time of day, and far from overflow. */
  private static final long HIGHEST_REVISION = Long.MAX_VALUE / 2;

  /** Other holders may have heard a little more of the same restore, and a tie would go unseen. */
  private static final long REVISIONS_TO_SPARE = 1_000;

  /** What leases depend on. */
  public record View(
      long lineage, Policy policy, Directory directory, long longestTermMillis, boolean suspended) {
    /** Whether a holder's position shows a loss of commits that no resume has followed. */
    public boolean lacks(Position held) {
      return !Histories.accountsFor(stretches(), held) && held.getEdition() < HIGHEST_REVISION;
    }

    /** Whether leases and reserves may be given. */
    public boolean grants() {
      return !isInDoubt() && directory.getUnreadCellsCount() == 0;
    }

    /** Whether commits are lost, or a warden that has yet to be heard may show that they are. */
    public boolean isInDoubt() {
      return suspended || directory.getAwaitedWardensCount() > 0;
    }

    public Stretches stretches() {
      return directory.getStretches();
    }

    /**
     * Whether holders ignore this directory and roster for those of a restore that was given up. If
     * they also have a later version it was not given up, and these roots must not outbid it.
     */
    public boolean isOutbid(long witnessedRevision, boolean laterVersion) {
      return !suspended
          && !laterVersion
          && witnessedRevision > directory.getRevision()
          && witnessedRevision < HIGHEST_REVISION;
    }
  }

  private final long epoch;
  private final boolean mayFollowAnother;
  private final Records records;
  private final Reserves reserves;
  private final Ballots ballots;
  private final Timeline timeline = new Timeline();
  private final PendingApprovals approvals;
  private final Map<Long, Outcome> done = new LinkedHashMap<>();
  private History history;
  private Set<Long> revoked;
  private long rosterIndex;
  private long settled;
  private long branch;
  private long backedUpMillis;
  private volatile ByteString sealKey;
  private volatile View view;

  public Ledger(RootState state) {
    this(state, List.of(), List.of());
  }

  /** For a state whose choices and long claims, if it lacks them, are in these buffers. */
  public Ledger(RootState state, List<ByteBuffer> choices, List<ByteBuffer> longClaims) {
    requireFormat(state.getFormat());
    FormatSteps.requireReadable(state.getDirectory().getFormats());
    epoch = state.getEpoch();
    mayFollowAnother = state.getMayFollowAnother();
    records = new Records(state);
    reserves = new Reserves(state);
    history = new History(state.getHistoryList());
    approvals = new PendingApprovals(state.getApprovalsList());
    state.getDoneList().forEach(entry -> done.put(entry.getId(), entry.getOutcome()));
    revoked = Revoking.keys(state.getDirectory().getRevoked());
    rosterIndex = state.getRosterIndex();
    settled = state.getSettled();
    branch = Seeds.branch(state);
    backedUpMillis = state.getBackedUpMillis();
    sealKey = state.getSealKey();
    view =
        new View(
            state.getLineage(),
            state.getPolicy().isEmpty()
                ? Policy.EMPTY
                : Policy.decode(state.getPolicy().toByteArray()),
            state.getDirectory(),
            state.getLongestTermMillis(),
            state.getSuspended());
    ballots = new Ballots(state.getConsent(), view.policy, choices, longClaims);
    timeline.note(ballots.inForce().edition());
  }

  public static Command.Builder command() {
    return Command.newBuilder().setFormat(FORMAT);
  }

  /** False for the empty command, with which a root tries whether it can commit. */
  public static boolean mayChange(Command command) {
    return command.getKindCase() != Command.KindCase.KIND_NOT_SET;
  }

  public View view() {
    return view;
  }

  /** The view's policy with the members' choices, as holders get it. */
  public synchronized Policy inForce() {
    return ballots.inForce();
  }

  /** The members' choices, with the recovered ones that wait for a resume. */
  public synchronized Choices choices() {
    return ballots.choices();
  }

  /** No refusal with this stamp or a lower one can be committed any more. */
  public synchronized long consentHorizon() {
    return ballots.horizon();
  }

  /** Nor has any refusal with this stamp or a lower one been lost. Later grants do not raise it. */
  public synchronized long refusalsWholeUpTo() {
    return ballots.wholeUpTo();
  }

  /** Rejects choices that would not be committed, before they are audited. */
  public synchronized void requireFresh(ChoiceBatch batch) {
    ballots.requireFresh(batch, view.stretches(), view.suspended);
  }

  /** Rejects a policy that needs choices which these roots may have lost. */
  public synchronized void requireChoicesFor(Policy next) {
    ballots.requireChoicesFor(next);
  }

  /** Whether this would be a first policy, and peers may hold what an earlier mesh sent them. */
  public boolean doubtsPeers(NewVersionOrBuilder version) {
    return mayFollowAnother && version.getReplaces() == 0 && !version.getFirst();
  }

  /** The newest editions that this root had applied so long ago. */
  public synchronized Ages olderThan(long nanos) {
    return Ages.newBuilder()
        .setStretch(view.stretches().getCurrent())
        .addAllEditions(timeline.olderThan(nanos))
        .build();
  }

  /** What a root that has been a member for so long should commit. Mostly, the empty command. */
  public Command.Builder upkeep(Duration served) {
    View now = view;
    long longest = TimeUnit.MILLISECONDS.toNanos(now.longestTermMillis);
    return now.longestTermMillis > now.directory.getTermMillis()
            && served.toNanos() > Drift.lengthen(longest)
        ? command().setOutlasted(epoch)
        : command();
  }

  /** No reserve allows anything older than this version. */
  public synchronized long reservesClear() {
    return reserves.clear(inForce().edition());
  }

  /** The reserves that hold up the fence of the current version. */
  public synchronized List<LeaseInfo> laggingReserves() {
    return reserves.below(inForce().edition());
  }

  public synchronized PanelCensus panels() {
    return reserves.census(view.directory.getReserveMillis());
  }

  public synchronized List<Reader> reserveHolders() {
    return reserves.readers();
  }

  /** For a {@link Timekeeper}. Empty if there is no reserve to age. */
  public synchronized OptionalLong reserveClock() {
    return reserves.isEmpty() ? OptionalLong.empty() : OptionalLong.of(reserves.clockNanos());
  }

  /** See {@link Seeds#branch}. */
  public synchronized long branch() {
    return branch;
  }

  public ByteString sealKey() {
    return sealKey;
  }

  public synchronized History history() {
    return history;
  }

  /** The owners who approved the change with this digest to the current version, or this gist. */
  public synchronized List<String> approvers(String digest, String gist, long nowMillis) {
    // Roots that went back may have forgotten that an approval was used, and its change undone.
    return approvals.approvers(digest, view.isInDoubt() ? "" : gist, nowMillis);
  }

  /** The waivers given for the change with this digest to the current version. */
  public synchronized List<Waiver> waivers(String digest) {
    return approvals.waivers(digest);
  }

  /** The versions from the oldest that may have left earlier copies open, up to the given one. */
  public synchronized List<NewVersion> unsettled(long upTo) {
    return history.versions().stream()
        .dropWhile(v -> v.getInfo().getVersion() <= settled || !v.getGrowsSources())
        .takeWhile(v -> v.getInfo().getVersion() <= upTo)
        .toList();
  }

  public synchronized RegistryReply read(RegistryRequest request) {
    if (request.hasHeard()) {
      long follows = HeldReserve.bit(request.getKey());
      long heard = reserves.heard(follows, view.directory.getAnnouncement());
      return RegistryReply.newBuilder().setAnnouncement(heard).build();
    }
    return records.read(request);
  }

  public Set<String> labelKeys(String prefix) {
    var all = RegistryRequest.newBuilder().setKey(prefix).setLabels(Empty.getDefaultInstance());
    return read(all.build()).getLabelsMap().keySet();
  }

  /** The directory as an admin is told it: with what an answer from the audit must own up to. */
  public synchronized Directory directoryWithDoubts() {
    return view.directory.toBuilder()
        .setProvisional(view.isInDoubt())
        .putAllUnheard(Traces.unheard(labelKeys(Traces.PREFIX)))
        .build();
  }

  public Inventory inventory() {
    var get = RegistryRequest.newBuilder().setGet(Empty.getDefaultInstance());
    return new Inventory(
        labelKeys(Inventory.PREFIX), key -> read(get.setKey(key).build()).getValue().toByteArray());
  }

  public synchronized List<String> valueKeys(String prefix) {
    return records.valueKeys(prefix);
  }

  /** A call may have come in through a root that had not yet heard of its caller's revocation. */
  public synchronized void requireNotRevoked(long certificate) {
    if (revoked.contains(certificate)) {
      throw Status.UNAUTHENTICATED
          .withDescription("this certificate is revoked")
          .asRuntimeException();
    }
  }

  /** How a recent command with this id ended. */
  public synchronized Optional<Outcome> outcome(long id) {
    return Optional.ofNullable(done.get(id));
  }

  /** Applies a committed command. A rejected one changes nothing. */
  public synchronized Outcome apply(Command command) {
    requireFormat(command.getFormat());
    Outcome outcome = done.get(command.getId());
    if (outcome == null) {
      outcome = attempt(command);
      timeline.note(inForce().edition());
      if (command.getId() != 0) {
        done.put(command.getId(), outcome);
        trim(done.keySet(), OUTCOMES_KEPT);
      }
    }
    return outcome;
  }

  /** The whole state, dated unless commits are lost already. */
  public synchronized RootState backUp() {
    return view.suspended
        ? save()
        : save().toBuilder().setBackedUpMillis(System.currentTimeMillis()).build();
  }

  /** For suspended roots: a time before which no commit was lost. */
  public synchronized Instant wholeUntil() {
    long committed =
        history
            .last(version -> true)
            .map(version -> version.getInfo().getCommittedMillis())
            .orElse(0L);
    return Instant.ofEpochMilli(Math.max(backedUpMillis, committed));
  }

  /** The same for a cell that is read late, and may have been away at any resume so far. */
  public synchronized Instant wholeBeforeResumes() {
    return history.versions().stream()
        .takeWhile(version -> !version.getResume() || version.getReplaces() == 0)
        .map(version -> Instant.ofEpochMilli(version.getInfo().getCommittedMillis()))
        .reduce(Instant.EPOCH, (older, newer) -> newer);
  }

  public synchronized RootState save() {
    RootState.Builder state =
        RootState.newBuilder()
            .setFormat(FormatSteps.stateFormat(view.directory))
            .setEpoch(epoch)
            .setMayFollowAnother(mayFollowAnother)
            .setLineage(view.lineage)
            .setDirectory(view.directory)
            .setRosterIndex(rosterIndex)
            .setSettled(settled)
            .setBranch(branch)
            .setBackedUpMillis(backedUpMillis)
            .setSealKey(sealKey)
            .setLongestTermMillis(view.longestTermMillis)
            .setSuspended(view.suspended)
            .addAllHistory(history.versions())
            .addAllApprovals(approvals.all());
    if (view.policy.version() > 0) {
      state.setPolicy(ByteString.copyFrom(view.policy.encode()));
    }
    done.forEach((id, outcome) -> state.addDoneBuilder().setId(id).setOutcome(outcome));
    records.save(state);
    reserves.save(state);
    ballots.save(state, view.directory.getFormats());
    return state.build();
  }

  /** Rejects a change that was prepared against another version than the current one. */
  public static void requireCurrent(long replaces, Policy current) {
    if (replaces != current.version()) {
      throw Status.ABORTED
          .withDescription(
              "the change replaces version %d, but version %d is current"
                  .formatted(replaces, current.version()))
          .asRuntimeException();
    }
  }

  private Outcome attempt(Command command) {
    Outcome.Builder outcome = Outcome.newBuilder();
    try {
      requireNotRevoked(command.getCaller());
      switch (command.getKindCase()) {
        case REVOKE -> revoke(command.getRevoke().getAdded(), command.getCaller());
        case VERSION -> {
          outcome.setCommit(commit(command));
          takeSealKey(command.getSealKey());
        }
        case APPROVAL -> approve(command.getApproval());
        case SHADOW -> shadow(command.getShadow());
        case ROSTER -> seat(command.getRoster());
        case CELL ->
            publish(
                command.getOnceRegistered()
                    ? Cells.reinstate(view.directory, command.getCell(), view.suspended)
                    : Cells.register(view.directory, command.getCell()));
        case CELL_STATE -> publish(Cells.retire(view.directory, command.getCellState()));
        case RECALLED -> publish(Memory.recall(view.directory, command.getRecalled()));
        case REGISTRY -> outcome.setRegistry(records.write(command.getRegistry()));
        case WITNESSED -> suspendIf(command.getWitnessed() > inForce().edition(), command);
        case STRAY -> suspendIf(view.lacks(command.getStray()), command);
        case SHOWING -> hear(command);
        case WITNESSED_REVISION -> overtake(command.getWitnessedRevision());
        // Unlike a count, the revision does not repeat after a restore.
        case ROLL_CALL ->
            publish(
                view.directory.toBuilder().setRollCall(view.directory.getRevision() + 1).build());
        case FILING -> outcome.getRegistryBuilder().setReceipt(file(command.getFiling()));
        case CHOICES -> {
          outcome.mergeFrom(choose(command.getChoices()));
          raiseLate(command.getPeerMarksMap());
        }
        case REQUIRE_FORMATS -> requireFormats(command.getRequireFormats());
        case WRITE_FORMATS -> publish(FormatSteps.write(view.directory, command.getWriteFormats()));
        case TICK -> age(command.getTick());
        case ANNOUNCE -> outcome.getRegistryBuilder().setAnnouncement(announce());
        case OUTLASTED -> forgetLongerTerms(command.getOutlasted());
        case SETTLED -> settled = Math.max(settled, command.getSettled());
        case KIND_NOT_SET -> {}
      }
    } catch (StatusRuntimeException e) {
      outcome.setCode(e.getStatus().getCode().value());
      outcome.setMessage(Objects.requireNonNullElse(e.getStatus().getDescription(), ""));
    } catch (PolicyException e) {
      outcome.setCode(Status.Code.ABORTED.value()).setMessage(e.toString());
    }
    return outcome.build();
  }

  private CommitReply commit(Command command) {
    NewVersion version = command.getVersion();
    requireCurrent(version.getReplaces(), view.policy);
    if (view.suspended && !version.getResume()) {
      throw Seeds.suspended();
    }
    requireApprovals(version);
    Policy next = view.policy.applyDelta(version.getDelta().toByteArray());
    if (view.policy.version() == 0) {
      // Later ones are checked before they enter the log, as an earlier release took those.
      ballots.requireChoicesFor(next);
    }
    Directory.Builder directory = view.directory.toBuilder().clearShadow();
    long edition = ballots.publish(next, view.stretches().getLost());
    if (version.getResume()) {
      Cells.excuse(directory, version.getAbsentWardensList());
    }
    if (version.getResume() && view.isInDoubt()) {
      ballots.noteLoss(version.getChoicesExpired());
      records.assumeSent(view.policy);
      records.assumeSent(next);
      if (!view.suspended) {
        // These might have shown a rollback.
        Cells.excuse(directory, view.directory.getAwaitedWardensList());
        forgetReserves(command.getLongestTermMillis());
      }
    } else if (doubtsPeers(version)) {
      records.assumeSent(next);
    }
    records.raise(version.getPeerMarksMap());
    if (view.suspended) {
      directory.getStretchesBuilder().setResumed(edition);
      records.doubtAll();
      backedUpMillis = 0;
      Memory.noteResume(directory, next);
    }
    records.follow(view.policy, next);
    if (PeerMarks.hasObservers(view.policy) || PeerMarks.hasObservers(next)) {
      directory.setObserved(true);
    }
    history = history.with(version.toBuilder().clearPeerMarks().build(), edition);
    if (view.isInDoubt()) {
      approvals.clear();
    }
    approvals.pass(view.policy, next, version.getInfo().getCommittedMillis());
    view = new View(view.lineage, next, view.directory, view.longestTermMillis, false);
    publish(directory.build());
    return CommitReply.newBuilder()
        .setVersion(next.version())
        .setReplaced(version.getReplaces())
        .build();
  }

  /** A revocation may have dropped them since the change was prepared. */
  private void requireApprovals(NewVersion version) {
    String digest = version.getDigest();
    if (!digest.isEmpty()
        && !(approvers(digest, version.getGist(), version.getInfo().getCommittedMillis())
                .containsAll(version.getInfo().getApprovedByList())
            && waivers(digest).containsAll(version.getInfo().getWaiversList()))) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "a revocation or their owner has dropped this change's approvals or waivers; its owners must give them again")
          .asRuntimeException();
    }
  }

  private Outcome choose(ChoiceBatch batch) {
    if (batch.getCallersList().stream().anyMatch(revoked::contains)) {
      // The other callers then try again.
      throw Status.ABORTED
          .withDescription("a caller's certificate is revoked")
          .asRuntimeException();
    }
    Outcome outcome = ballots.cast(batch, view.stretches(), view.suspended);
    List<String> unread = new ArrayList<>(view.directory.getUnreadCellsList());
    unread.removeAll(batch.getReadCellsList());
    publish(view.directory.toBuilder().clearUnreadCells().addAllUnreadCells(unread).build());
    return outcome;
  }

  private Receipt file(Filing filing) {
    if (!view.grants()) {
      throw Seeds.suspended();
    }
    if (filing.getLineage() != view.lineage) {
      throw Status.FAILED_PRECONDITION
          .withDescription("these holders belong to another control plane")
          .asRuntimeException();
    }
    return reserves.file(filing, inForce().edition(), view.directory);
  }

  private void age(Tick tick) {
    long before = reserves.clockNanos();
    reserves.age(tick);
    Directory directory = view.directory;
    if (view.grants()
        && FormatsInUse.mayWrite(directory.getFormats(), Format.LEASES, Panels.RENOUNCING_FORMAT)) {
      List<SilentPanel> silent =
          reserves.silentPanels(reserves.clockNanos() - before, inForce().edition(), directory);
      publish(directory.toBuilder().clearSilentPanels().addAllSilentPanels(silent).build());
    }
  }

  /** Also while suspended, since the stolen key may be what suspends the roots. */
  private void revoke(Revocations added, long caller) {
    Directory next = Revoking.asked(view.directory, added, caller);
    if (!next.equals(view.directory)) {
      publish(next);

      if (view.policy.version() > 0 && !view.suspended) {
        ballots.publish(inForce());
      }
    }
  }

  private void requireFormats(Formats added) {
    if (!view.grants()) {
      throw Seeds.suspended();
    }
    if (view.policy.version() > 0) {
      ballots.publish(inForce());
    }
    publish(FormatSteps.require(view.directory, added, inForce().edition()));
  }

  private long announce() {
    publish(view.directory.toBuilder().setAnnouncement(view.directory.getRevision() + 1).build());
    return view.directory.getAnnouncement();
  }

  /** Wardens get it with a directory, so that must be a new one. */
  private void takeSealKey(ByteString key) {
    if (sealKey.isEmpty() && !key.isEmpty()) {
      sealKey = key;
      publish(view.directory.toBuilder().setRevision(view.directory.getRevision() + 1).build());
    }
  }

  private void hear(Command command) {
    Showing shown = command.getShowing();
    if (view.lacks(shown.getPosition())) {
      suspendIf(true, command.toBuilder().setStray(shown.getPosition()).build());
    } else if (shown.getStretch() == view.stretches().getCurrent()) {
      publish(Cells.shown(view.directory, shown));
    }
  }

  /** Whatever a holder has was committed before this command, unless commits have been lost. */
  private void suspendIf(boolean behind, Command witness) {
    if (behind && !view.suspended) {
      long millis = witness.getMillis();
      long lostTerm = witness.getLongestTermMillis();
      Directory.Builder directory = view.directory.toBuilder();
      directory.getStretchesBuilder().setLost(witness.getStray().getEdition());
      long next = directory.getRevision() + 1;
      // By the sender's clock, so that all roots get the same. Commands of 0.1.0 lack it.
      long revision = millis == 0 ? Seeds.pastAllLost(next) : Math.max(next, millis);
      Seeds.revise(directory.setRestored(revision), revision);
      branch += millis + 1;
      forgetReserves(lostTerm);
      // One may have been used or taken back since. Earlier builds keep them, also in a replay.
      if (PendingApprovals.mayLast(view.directory)) {
        approvals.clear();
      }
      view =
          new View(
              view.lineage,
              view.policy,
              directory.build(),
              Math.max(view.longestTermMillis, lostTerm),
              true);
    }
  }

  /** Has fences wait out the reserves that lost commits may have given. */
  private void forgetReserves(long lostTermMillis) {
    if (view.directory.getReserveMillis() > 0) {
      reserves.assumeForgotten(Math.max(view.directory.getReserveMillis(), lostTermMillis));
    }
  }

  private void raiseLate(Map<String, ByteString> peerMarks) {
    if (!peerMarks.isEmpty()) {
      records.raise(peerMarks);
      records.tellReaders("announcement " + announce());
    }
  }

  private void overtake(long revision) {
    if (view.isOutbid(revision, false)) {
      Directory.Builder directory = view.directory.toBuilder();
      Seeds.revise(directory, revision + REVISIONS_TO_SPARE);
      view = new View(view.lineage, view.policy, directory.build(), view.longestTermMillis, false);
    }
  }

  private void forgetLongerTerms(long outlasted) {
    if (outlasted == epoch) {
      long term = view.directory.getTermMillis();
      view = new View(view.lineage, view.policy, view.directory, term, view.suspended);
    }
  }

  private void approve(Approval approval) {
    if (approval.getWithdrawn()) {
      approvals.withdraw(approval.getOwner());
    } else {
      requireCurrent(approval.getReplaces(), view.policy);
      approvals.add(approval);
    }
  }

  private void shadow(PolicyUpdate candidate) {
    if (candidate.getContent().isEmpty()) {
      // Commands of 0.2.0 name no run.
      if (!candidate.hasRun() || candidate.getRun() == view.directory.getShadow().getRun()) {
        publish(view.directory.toBuilder().clearShadow().build());
      }
    } else {
      requireCurrent(candidate.getBase(), view.policy);
      publish(view.directory.toBuilder().setShadow(candidate).build());
    }
  }

  /** A deposed leader's copy of an older configuration may be committed after a newer one. */
  private void seat(Roster roster) {
    if (roster.getRevision() > rosterIndex) {
      rosterIndex = roster.getRevision();
      Roster.Builder revised = roster.toBuilder().setRevision(view.directory.getRevision() + 1);
      publish(view.directory.toBuilder().setRoster(revised).build());
    }
  }

  private void publish(Directory directory) {
    if (!directory.getFormats().equals(view.directory.getFormats())) {
      FormatSteps.requireReadable(directory.getFormats());
    }
    if (directory.getRevokedAt() != view.directory.getRevokedAt()) {
      revoked = Revoking.keys(directory.getRevoked());
      // Any may have been given with the stolen key, since a control node's acts for every owner.
      approvals.clear();
    }
    if (!directory.equals(view.directory)) {
      Directory revised = directory.toBuilder().setRevision(directory.getRevision() + 1).build();
      view = new View(view.lineage, view.policy, revised, view.longestTermMillis, view.suspended);
    }
  }

  private static void trim(Set<?> oldestFirst, int limit) {
    if (oldestFirst.size() > limit) {
      oldestFirst.remove(oldestFirst.iterator().next());
    }
  }

  private static void requireFormat(int format) {
    if (format < FORMAT || format > Format.ROOTS_STATE.newest()) {
      throw new IllegalStateException(
          "the roots' state has format "
              + format
              + ", and this release reads only 1 to "
              + Format.ROOTS_STATE.newest());
    }
  }
}

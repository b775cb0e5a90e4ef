package dev.pmesh.control.root;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.pmesh.audit.RootAuditWriter;
import dev.pmesh.control.ledger.History;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.ledger.PendingApprovals;
import dev.pmesh.control.ledger.Seeds;
import dev.pmesh.control.raft.Replica;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.PolicyCompiler;
import dev.pmesh.policy.internal.review.Gist;
import dev.pmesh.policy.internal.review.TopicAccess;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.internal.link.Directories;
import dev.pmesh.protocol.internal.link.RandomIds;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.wire.Approval;
import dev.pmesh.protocol.wire.ApproveReply;
import dev.pmesh.protocol.wire.ApproveRequest;
import dev.pmesh.protocol.wire.Change;
import dev.pmesh.protocol.wire.Command;
import dev.pmesh.protocol.wire.CommitReply;
import dev.pmesh.protocol.wire.CommitRequest;
import dev.pmesh.protocol.wire.EarlierCopies;
import dev.pmesh.protocol.wire.NewVersion;
import dev.pmesh.protocol.wire.Outcome;
import dev.pmesh.protocol.wire.PolicyQuery;
import dev.pmesh.protocol.wire.PolicyUpdate;
import dev.pmesh.protocol.wire.ShadowRequest;
import dev.pmesh.protocol.wire.StoredPolicy;
import dev.pmesh.protocol.wire.TextEdit;
import dev.pmesh.protocol.wire.WaiveRequest;
import dev.pmesh.protocol.wire.Waiver;
import io.grpc.Status;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Validates policy changes, and commits those that have the approvals they need. */
final class PolicyDesk {
  private static final int MAX_COMMENT_CHARS = 1_000;

  private final Consensus consensus;
  private final PolicyCompiler compiler;
  private final CopyDesk copies;
  private final Credentials credentials;
  private final ConsentRecovery recovery;
  private final Duration longestTerm;
  private final PolicyTexts texts = new PolicyTexts();
  private final PreviewRoom previews = new PreviewRoom();

  /** Apart, so that nobody but an admin can hold up a tightening. */
  private final PreviewRoom changes = new PreviewRoom();

  PolicyDesk(
      Consensus consensus,
      PolicyCompiler compiler,
      CopyDesk copies,
      ConsentRecovery recovery,
      Credentials credentials,
      Duration longestTerm) {
    this.longestTerm = longestTerm;
    this.recovery = recovery;
    this.copies = copies;
    this.credentials = credentials;
    this.compiler = compiler;
    this.consensus = consensus;
  }

  CommitReply commit(CommitRequest asked, String admin) throws IOException {
    CommitRequest request = asked.hasEdit() ? withWholeText(asked) : asked;
    return changes.forChange(lengthOf(request.getChange()), () -> commitNow(request, admin));
  }

  private CommitRequest withWholeText(CommitRequest edited) throws IOException {
    CommitRequest.Builder request = edited.toBuilder().clearEdit();
    // No version's text changes, and the checksum tells if this root's past is another.
    Ledger ledger = consensus.local().orElseThrow(Consensus::notMember);
    if (ledger.view().policy().version() < request.getReplaces()) {
      ledger = consensus.read();
    }
    request
        .getChangeBuilder()
        .setYaml(
            texts
                .edited(ledger.history(), request.getReplaces(), edited.getEdit())
                .orElseThrow(
                    Status.NOT_FOUND.withDescription("the edit fits no text here; send the whole")
                        ::asRuntimeException));
    return request.build();
  }

  ApproveReply approve(ApproveRequest request, String owner) throws IOException {
    if (request.getWithdraw()) {
      require(!request.hasChange(), "'withdraw' takes no change, as it is for all");
      if (!PendingApprovals.mayLast(consensus.read().view().directory())) {
        throw Status.FAILED_PRECONDITION
            .withDescription(
                "until 'pmesh control upgrade' no approval can be withdrawn, and any commit voids all")
            .asRuntimeException();
      }
      write(Ledger.command().setApproval(Approval.newBuilder().setOwner(owner).setWithdrawn(true)));
      return ApproveReply.getDefaultInstance();
    }
    return previews.forChange(lengthOf(request.getChange()), () -> approveNow(request, owner));
  }

  private static Optional<Gist> gistOf(Proposal proposal, Ledger.View view) {
    return PendingApprovals.mayLast(view.directory()) && !view.isInDoubt()
        ? Gist.of(proposal.current(), proposal.next())
        : Optional.empty();
  }

  Waiver waive(WaiveRequest request, String owner) throws IOException {
    return previews.forChange(lengthOf(request.getChange()), () -> waiveNow(request, owner));
  }

  void shadow(ShadowRequest request) throws IOException {
    write(
        Ledger.command()
            .setShadow(changes.forChange(request.getYaml().length(), () -> candidate(request))));
  }

  private long lengthOf(Change change) throws IOException {
    if (!change.hasRollbackTo()) {
      return change.getYaml().length();
    }
    // A text that is gone is no error here, as a repeated request may not need it.
    History history = consensus.read().history();
    return history
        .last(version -> version.getInfo().getVersion() == change.getRollbackTo())
        .flatMap(history::yaml)
        .map(String::length)
        .orElse(0);
  }

  private CommitReply commitNow(CommitRequest request, String admin) throws IOException {
    requireShort(request.getComment());
    // Ids are forgotten in time, and a request that came again would then be committed again.
    require(request.hasReplaces(), "a commit needs 'replaces', the number of the current version");
    Ledger ledger = consensus.read();
    // In this order: if an earlier attempt is applied in between, its outcome is found.
    Ledger.View view = ledger.view();
    Optional<Outcome> earlier = ledger.outcome(request.getId());
    if (earlier.isPresent()) {
      return repeated(request, Consensus.accepted(earlier.get()).getCommit(), ledger.history());
    }
    Ledger.requireCurrent(request.getReplaces(), view.policy());
    if (view.suspended() && !request.getResume()) {
      throw Seeds.suspended();
    }
    String given = request.getChange().getYaml();
    byte[] text = given.getBytes(StandardCharsets.UTF_8);
    Optional<TextEdit> edit = texts.toStore(view, ledger.history(), text);
    // Side by side, as compressing a large text takes as long as compiling a small change to it.
    CompletableFuture<ByteString> gzipped =
        edit.isPresent()
            ? CompletableFuture.completedFuture(ByteString.EMPTY)
            : CompletableFuture.supplyAsync(() -> History.gzip(given));
    Proposal proposal = Proposal.of(request.getChange(), view.policy(), ledger.history(), compiler);
    String digest = proposal.digest();
    // Before they are relied on, so that the ledger sees any that a revocation drops meanwhile.
    List<Waiver> waivers = ledger.waivers(digest);
    Map<String, List<String>> required = proposal.required();
    List<String> exact = ledger.approvers(digest, "", 0);
    // A gist takes a whole diff, for which no tightening should wait.
    String gist =
        exact.containsAll(required.keySet())
            ? ""
            : gistOf(proposal, view).map(Gist::digest).orElse("");
    List<String> approvers = ledger.approvers(digest, gist, System.currentTimeMillis());
    // A restore may have lost names, and enrolment has to wait for the resume.
    if (!view.suspended()) {
      proposal.requireSourcesExist(ledger.inventory());
    }
    ledger.requireChoicesFor(proposal.next());
    Proposal.requireApproval(required, approvers);
    // With no leases nobody can answer for the flows, and the look after the fence still follows.
    Map<Label, List<String>> outdated =
        view.suspended() ? Map.of() : copies.admit(request.getId(), ledger, proposal);
    Policy next =
        view.suspended()
            ? proposal.pastLostVersions(view.directory())
            : proposal.next().outdating(outdated);
    NewVersion.Builder version =
        NewVersion.newBuilder()
            .setReplaces(view.policy().version())
            .setDelta(ByteString.copyFrom(next.deltaFrom(view.policy())))
            .setGzippedYaml(
                request.getChange().hasYaml() ? gzipped.join() : History.gzip(proposal.yaml()))
            .setGrowsSources(proposal.growsSources())
            .setDigest(digest)
            .setGist(gist)
            .setFirst(request.getFirst())
            .setResume(request.getResume());
    edit.ifPresent(version::setEdit);
    version
        .getInfoBuilder()
        .setVersion(next.version())
        .setCommittedMillis(System.currentTimeMillis())
        .setAuthor(admin)
        .setComment(request.getComment())
        .addAllApprovedBy(approvers)
        .addAllWaivers(
            Stream.concat(waivers.stream(), ledger.waivers(digest).stream()).distinct().toList());
    boolean resuming = request.getResume() && !view.grants();
    if (resuming) {
      LostSpan lost = LostSpan.read(ledger, consensus, credentials);
      if (!request.getWithoutAudit()) {
        lost.requireKept(view, next);
      }
      // A lost version may have asked for consent, and so may a later one.
      version.setChoicesExpired(lost.hasExpired(view) && next.rules().consent().names().isEmpty());
      version.addAllAbsentWardens(lost.absentWardens());
      version.putAllPeerMarks(lost.withWhatIsLeft(credentials).peerMarks(next));
    }
    List<String> recovered =
        resuming
            ? recovery.atResume(ledger, next, version.getAbsentWardensList())
            : recovery.atChange(ledger, next);
    // After a restore, the brokers may go by a version that was lost.
    List<String> topics =
        TopicAccess.changed(view.suspended() ? Policy.EMPTY : view.policy(), next);
    Outcome outcome =
        write(
            Ledger.command()
                .setId(request.getId())
                .setVersion(version)
                .setLongestTermMillis(longestTerm.toMillis())
                .setSealKey(drawKey()));
    if (request.getChange().hasYaml()) {
      texts.note(version.getInfo(), text);
    }
    var reply = outcome.getCommit().toBuilder().addAllNotes(CopyDesk.notes(next, outdated));
    reply.addAllNotes(recovered);
    if (version.getAbsentWardensCount() > 0) {
      reply.addNotes(
          "Members' choices that only these wardens have take effect when they return: "
              + CopyDesk.listed(version.getAbsentWardensList()));
    }
    if (request.getResume() && view.isInDoubt()) {
      reply.addNotes(
          "Audit queries take these for all the cells. Start the wardens of any other: "
              + CopyDesk.listed(
                  Directories.auditCells(view.directory()).stream().map(Cell::name).toList()));
    }
    if (ledger.doubtsPeers(version)) {
      reply.addNotes(
          "These roots started empty, and may follow others. So peers and sidecars count as holding all that they are allowed, until their entry's 'emptied' rises.");
    }
    List<String> observing = next.rules().observing();
    if (!observing.isEmpty()) {
      reply.addNotes("These only observe, and block nothing: " + CopyDesk.listed(observing));
    }
    if (!topics.isEmpty()) {
      reply.addNotes(TopicAccess.NOTE + CopyDesk.listed(topics));
    }
    return reply.build();
  }

  /** The first answer would pass for that of another change, which nobody has committed. */
  private CommitReply repeated(CommitRequest request, CommitReply first, History history) {
    if (first.getVersion() == 0 || differs(request.getChange(), first, history)) {
      throw Status.INVALID_ARGUMENT
          .withDescription("this id was used for another change; draw a new one")
          .asRuntimeException();
    }
    return first;
  }

  private boolean differs(Change change, CommitReply first, History history) {
    if (change.hasRollbackTo() && change.getRollbackTo() > first.getReplaced()) {
      return true;
    }
    if (change.hasRollbackTo() && history.yaml(history.version(change.getRollbackTo())).isEmpty()) {
      return false;
    }
    String wanted =
        change.hasRollbackTo()
            ? Proposal.of(change, history.policy(first.getReplaced()), history, compiler).yaml()
            : change.getYaml();
    return history
        .yaml(history.version(first.getVersion()))
        .filter(text -> !text.equals(wanted))
        .isPresent();
  }

  private ApproveReply approveNow(ApproveRequest request, String owner) throws IOException {
    Ledger ledger = consensus.read();
    Policy current = ledger.view().policy();
    if (request.hasReplaces()) {
      Ledger.requireCurrent(request.getReplaces(), current);
    }
    Proposal proposal = Proposal.of(request.getChange(), current, ledger.history(), compiler);
    Map<String, List<String>> required = proposal.required();
    List<String> reasons = required.get(owner);
    if (reasons == null) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "this change needs no approval from %s; it needs %s"
                  .formatted(
                      owner, required.isEmpty() ? "none at all" : "that of " + required.keySet()))
          .asRuntimeException();
    }
    String digest = proposal.digest();
    long now = System.currentTimeMillis();
    Approval.Builder approval =
        Approval.newBuilder().setReplaces(current.version()).setDigest(digest).setOwner(owner);
    gistOf(proposal, ledger.view())
        .ifPresent(it -> approval.setGist(it.digest()).addAllRules(it.rules()).setGivenMillis(now));
    write(Ledger.command().setApproval(approval));
    List<String> approvers = consensus.read().approvers(digest, approval.getGist(), now);
    return ApproveReply.newBuilder()
        .setLasting(!approval.getGist().isEmpty())
        .setReplaces(current.version())
        .setDigest(digest)
        .addAllReasons(reasons)
        .addAllApprovedBy(approvers)
        .addAllMissing(required.keySet().stream().filter(o -> !approvers.contains(o)).toList())
        .build();
  }

  EarlierCopies copies(Change change) throws IOException {
    Ledger ledger = consensus.read();
    Policy current = ledger.view().policy();
    return previews.with(
        Proposal.textOf(change, ledger.history()).length(),
        () -> copies.preview(ledger, Proposal.of(change, current, ledger.history(), compiler)));
  }

  private Waiver waiveNow(WaiveRequest request, String owner) throws IOException {
    requireShort(request.getReason());
    require(!request.getReason().isBlank(), "a waiver needs a reason");
    Ledger ledger = consensus.read();
    Policy current = ledger.view().policy();
    if (request.hasReplaces()) {
      Ledger.requireCurrent(request.getReplaces(), current);
    }
    Proposal proposal = Proposal.of(request.getChange(), current, ledger.history(), compiler);
    Waiver wanted = Waiving.of(request, owner, copies.preview(ledger, proposal));
    List<Cell> cells = Directories.activeCells(ledger.view().directory());
    AuditId id;
    try (var audit = new RootAuditWriter(credentials, Duration.ofSeconds(10))) {
      id = audit.record(cells, Waiving.records(wanted, proposal));
    }
    Waiver waiver = wanted.toBuilder().setAuditId(id.toString()).build();
    write(
        Ledger.command()
            .setApproval(
                Approval.newBuilder()
                    .setReplaces(current.version())
                    .setDigest(proposal.digest())
                    .setWaiver(waiver)));
    return waiver;
  }

  private PolicyUpdate candidate(ShadowRequest request) throws IOException {
    PolicyUpdate.Builder candidate = PolicyUpdate.newBuilder();
    if (request.hasYaml()) {
      Ledger ledger = consensus.read();
      Policy current = ledger.view().policy();
      if (request.hasReplaces()) {
        Ledger.requireCurrent(request.getReplaces(), current);
      }
      Change change = Change.newBuilder().setYaml(request.getYaml()).build();
      Policy next = Proposal.of(change, current, ledger.history(), compiler).next();
      candidate.setBase(current.version()).setVersion(next.version());
      candidate.setContent(ByteString.copyFrom(next.deltaFrom(current)));
      candidate.setRun(RandomIds.draw());
    } else {
      require(request.hasRun(), "to end a shadow run, give its 'run' from the directory");
      candidate.setRun(request.getRun());
    }
    return candidate.build();
  }

  StoredPolicy find(PolicyQuery query) throws IOException {
    Ledger ledger = consensus.read();
    Policy current = ledger.view().policy();
    History history = ledger.history();
    long version = query.hasVersion() ? query.getVersion() : current.version();
    if (query.hasAtMillis()) {
      version =
          history
              .last(stored -> stored.getInfo().getCommittedMillis() <= query.getAtMillis())
              .map(stored -> stored.getInfo().getVersion())
              .orElse(0L);
      if (history.hasHoleAfter(version)
          || (version == current.version() && ledger.view().suspended())) {
        throw Status.NOT_FOUND
            .withDescription(
                "the policy of that time may have been lost in a restore of the roots; the last that is known before it is version "
                    + version)
            .asRuntimeException();
      }
    }
    Policy policy = version == current.version() ? current : history.policy(version);
    StoredPolicy.Builder found =
        StoredPolicy.newBuilder().setEncoded(ByteString.copyFrom(policy.encode()));
    if (version != 0) {
      NewVersion stored = history.version(version);
      found.setInfo(stored.getInfo());
      history.yaml(stored).ifPresent(found::setYaml);
    }
    return found.build();
  }

  private static ByteString drawKey() {
    return ByteString.copyFrom(
        Bytes.concat(Longs.toByteArray(RandomIds.draw()), Longs.toByteArray(RandomIds.draw())));
  }

  private static void requireShort(String comment) {
    require(
        comment.length() <= MAX_COMMENT_CHARS,
        "a comment has at most " + MAX_COMMENT_CHARS + " characters");
  }

  private static void require(boolean valid, String rule) {
    if (!valid) {
      throw Status.INVALID_ARGUMENT.withDescription(rule).asRuntimeException();
    }
  }

  private Outcome write(Command.Builder command) throws IOException {
    if (command.build().getSerializedSize() > Replica.MAX_COMMAND_BYTES) {
      throw Status.INVALID_ARGUMENT
          .withDescription("the change takes more than 8 MB when compiled; apply it in parts")
          .asRuntimeException();
    }
    return consensus.write(command);
  }
}

package dev.pmesh.control.root;

import com.google.protobuf.Empty;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.ledger.Seeds;
import dev.pmesh.control.rpc.Access;
import dev.pmesh.control.rpc.FormatCheck;
import dev.pmesh.control.rpc.Replies;
import dev.pmesh.control.rpc.SharedRead;
import dev.pmesh.protocol.Format;
import dev.pmesh.protocol.internal.lease.PolicyShelf;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Age;
import dev.pmesh.protocol.wire.Ages;
import dev.pmesh.protocol.wire.ChoiceBatch;
import dev.pmesh.protocol.wire.ConsentsGrpc;
import dev.pmesh.protocol.wire.Edition;
import dev.pmesh.protocol.wire.FenceProgress;
import dev.pmesh.protocol.wire.MemberQuery;
import dev.pmesh.protocol.wire.MemberReport;
import dev.pmesh.protocol.wire.PolicyUpdate;
import io.grpc.stub.StreamObserver;
import java.time.Duration;

/** Members' choices, as any root serves them. {@link Access} has checked the caller's role. */
final class ConsentService extends ConsentsGrpc.ConsentsImplBase {
  private final Consensus consensus;
  private final SharedRead<Ledger> reads;
  private final ConsentDesk desk;
  private final ConsentFence fence;
  private final MemberReports reports;

  ConsentService(Consensus consensus, ConsentDesk desk, ConsentFence fence, MemberReports reports) {
    this.reads = new SharedRead<>(consensus::read, Duration.ofMillis(50));
    this.consensus = consensus;
    this.desk = desk;
    this.fence = fence;
    this.reports = reports;
  }

  @Override
  public void stamp(Empty request, StreamObserver<Edition> out) {
    Replies.one(out, () -> stamp(reads.get()));
  }

  private static Edition stamp(Ledger ledger) {
    synchronized (ledger) {
      if (ledger.view().suspended()) {
        throw Seeds.suspended();
      }
      return Edition.newBuilder()
          .setNumber(ledger.inForce().edition())
          .setPacks(PolicyShelf.mayKey(ledger.view().directory().getFormats()))
          .setStretches(ledger.view().stretches())
          .build();
    }
  }

  @Override
  public void before(Age age, StreamObserver<Ages> out) {
    Replies.one(out, () -> consensus.olderThan(age, Access.caller().role() != Role.CONTROL));
  }

  @Override
  public void change(ChoiceBatch batch, StreamObserver<Edition> out) {
    Replies.one(out, () -> desk.change(batch, Access.caller().toString()));
  }

  @Override
  public void fence(Edition edition, StreamObserver<FenceProgress> out) {
    Replies.one(out, () -> fence.await(edition));
  }

  @Override
  public void complete(Empty request, StreamObserver<Empty> out) {
    Replies.one(
        out,
        () -> {
          var batch = ChoiceBatch.newBuilder().setComplete(true).addCallers(Access.certificate());
          var unused = consensus.write(Ledger.command().setChoices(batch));
          return Empty.getDefaultInstance();
        });
  }

  @Override
  public void show(MemberQuery query, StreamObserver<MemberReport> out) {
    Replies.one(out, () -> reports.of(query));
  }

  @Override
  public void inForce(Empty request, StreamObserver<PolicyUpdate> out) {
    boolean keyed = FormatCheck.caller().version(Format.CHOICES.id()) >= PolicyShelf.KEYED_CHOICES;
    Replies.one(out, () -> PolicyShelf.pack(reads.get().inForce(), keyed));
  }
}

package dev.pmesh.control.rpc;

import com.google.protobuf.ByteString;
import dev.pmesh.protocol.internal.lease.PolicyShelf;
import dev.pmesh.protocol.wire.LeaseNotice;
import io.grpc.stub.CallStreamObserver;
import org.jspecify.annotations.Nullable;

/**
 * Sends a holder large choices in pieces, no faster than it reads them. So a crowd that starts at
 * once costs its grantor a piece each, and grants pass in between. Used on the grantor's thread.
 */
final class PiecewiseNotices {
  static final int PIECE_BYTES = 128 << 10;

  private final CallStreamObserver<LeaseNotice> out;
  private volatile @Nullable LeaseNotice underWay;
  private int sent;

  /** The newest update that was not sent, since another was under way. */
  private @Nullable LeaseNotice missed;

  PiecewiseNotices(CallStreamObserver<LeaseNotice> out) {
    this.out = out;
  }

  /** May be asked on any thread. */
  boolean isBusy() {
    return underWay != null;
  }

  void send(LeaseNotice notice) {
    if (!notice.hasUpdate()
        || (!isBusy() && notice.getUpdate().getChoices().size() <= PIECE_BYTES)) {
      out.onNext(notice);
      return;
    }
    if (notice.hasGrant() || notice.hasDirectory() || notice.getSignedCount() > 0) {
      out.onNext(notice.toBuilder().clearUpdate().build());
    }
    LeaseNotice update =
        notice.toBuilder().clearGrant().clearDirectory().clearSealKey().clearSigned().build();
    if (isBusy()) {
      missed =
          LeaseNotice.newBuilder()
              .setLineage(notice.getLineage())
              .setUpdate(PolicyShelf.hint(update.getUpdate().getVersion()))
              .build();
    } else {
      underWay = update;
      sent = 0;
      proceed();
    }
  }

  /** Sends what the stream has room for, and says whether that was anything. */
  boolean proceed() {
    LeaseNotice whole = underWay;
    if (whole == null || !out.isReady()) {
      return false;
    }
    ByteString choices = whole.getUpdate().getChoices();
    while (choices.size() - sent > PIECE_BYTES) {
      ByteString piece = choices.substring(sent, sent + PIECE_BYTES);
      sent += PIECE_BYTES;
      out.onNext(LeaseNotice.newBuilder().setPiece(piece).build());
      if (!out.isReady()) {
        return true;
      }
    }
    LeaseNotice.Builder last = whole.toBuilder();
    last.getUpdateBuilder().setChoices(choices.substring(sent));
    out.onNext(last.build());
    if (missed != null) {
      out.onNext(missed);
    }
    missed = null;
    underWay = null;
    return true;
  }
}

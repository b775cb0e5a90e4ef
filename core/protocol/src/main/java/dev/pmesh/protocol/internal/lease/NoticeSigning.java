package dev.pmesh.protocol.internal.lease;

import dev.pmesh.protocol.wire.LeaseNotice;
import dev.pmesh.protocol.wire.SignedNotice;
import java.util.LinkedHashMap;
import java.util.Map;

/** A warden's signing of directories and updates, each once for all the enforcers that listen. */
final class NoticeSigning {
  /** A larger one goes unsigned, and so is not handed over. */
  static final int LARGEST_BYTES = 256 << 10;

  private static final int REMEMBERED = 8;

  private final Notary notary;
  private final Map<LeaseNotice, SignedNotice> recent = new LinkedHashMap<>(16, 0.75f, true);

  NoticeSigning(Notary notary) {
    this.notary = notary;
  }

  /** The same news, with the directory and the update in their signed forms. */
  LeaseNotice wrap(LeaseNotice notice) {
    LeaseNotice.Builder rest = notice.toBuilder();
    if (notice.hasDirectory() && notice.getDirectory().getSerializedSize() <= LARGEST_BYTES) {
      rest.clearDirectory().addSigned(sign(partOf(notice).setDirectory(notice.getDirectory())));
    }
    if (notice.hasUpdate() && notice.getUpdate().getSerializedSize() <= LARGEST_BYTES) {
      rest.clearUpdate().clearStretch().clearNeedsRevision().clearSeal();
      rest.addSigned(sign(notice.toBuilder().clearGrant().clearDirectory()));
    }
    return rest.build();
  }

  private static LeaseNotice.Builder partOf(LeaseNotice notice) {
    return LeaseNotice.newBuilder().setLineage(notice.getLineage());
  }

  private SignedNotice sign(LeaseNotice.Builder part) {
    SignedNotice signed = recent.computeIfAbsent(part.build(), n -> notary.sign(n.toByteString()));
    if (recent.size() > REMEMBERED) {
      recent.remove(recent.keySet().iterator().next());
    }
    return signed;
  }
}

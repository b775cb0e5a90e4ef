package dev.pmesh.control.ledger;

import dev.pmesh.protocol.internal.link.RevocationLists;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.Revocations;
import io.grpc.Status;
import java.util.Set;
import java.util.stream.Collectors;

/** Changes to the directory's list of revoked certificates. */
final class Revoking {
  /** Every enforcer gets the list with each directory. */
  private static final int MOST = 1_000;

  private static final int MOST_BYTES = 400_000;

  private Revoking() {}

  static Directory with(Directory directory, Revocations added) {
    Revocations all = RevocationLists.union(directory.getRevoked(), added);
    return all.equals(directory.getRevoked())
        ? directory
        : directory.toBuilder().setRevoked(all).setRevokedAt(directory.getRevision() + 1).build();
  }

  /** As {@link #with}, for an admin's request. */
  static Directory asked(Directory directory, Revocations added, long caller) {
    require(
        added.getCertificatesList().stream()
            .allMatch(entry -> entry.getSerial().matches("0|-?[1-9a-f][0-9a-f]*")),
        "a serial number must be in lower-case hexadecimal, with no leading zeros");
    require(
        !keys(added).contains(caller),
        "this is the certificate that you are using; revoke it with another");
    Directory next = with(directory, added);
    require(
        next.getRevoked().getCertificatesCount() <= MOST
            && next.getRevoked().getSerializedSize() <= MOST_BYTES,
        "at most " + MOST + " certificates can be revoked; change the authority");
    return next;
  }

  static Set<Long> keys(Revocations all) {
    return all.getCertificatesList().stream()
        .map(RevocationLists::key)
        .collect(Collectors.toUnmodifiableSet());
  }

  private static void require(boolean condition, String why) {
    if (!condition) {
      throw Status.INVALID_ARGUMENT.withDescription(why).asRuntimeException();
    }
  }
}

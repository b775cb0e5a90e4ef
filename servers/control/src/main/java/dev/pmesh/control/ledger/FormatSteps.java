package dev.pmesh.control.ledger;

import dev.pmesh.protocol.Format;
import dev.pmesh.protocol.internal.lease.FormatsInUse;
import dev.pmesh.protocol.internal.lease.FormatsRead;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Command;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.Formats;
import java.util.Map;

/**
 * How the directory's formats rise. A version is first required, which shuts out whoever cannot
 * read it. It is written only once an edition from after that is fenced.
 */
public final class FormatSteps {
  /** Of a state that has formats, and of the commands that change them. */
  static final int WITH_FORMATS = 2;

  private FormatSteps() {}

  public static Command.Builder requiring(Map<String, Integer> versions) {
    return Command.newBuilder()
        .setFormat(WITH_FORMATS)
        .setRequireFormats(Formats.newBuilder().putAllRequired(versions));
  }

  public static Command.Builder writing(Formats fenced) {
    return Command.newBuilder().setFormat(WITH_FORMATS).setWriteFormats(fenced.getRequiredAt());
  }

  /**
   * A root of a build that knows no formats would ignore them, so it must not open such a state.
   */
  static int stateFormat(Directory directory) {
    return directory.getFormats().getRequiredOrDefault(Format.ROOTS_STATE.id(), Ledger.FORMAT);
  }

  /** Stops a root that cannot read what is in use. */
  static void requireReadable(Formats inUse) {
    FormatsRead.THIS_BUILD
        .refusal(Role.CONTROL, inUse)
        .ifPresent(
            why -> {
              throw new IllegalStateException(why);
            });
  }

  /** The edition must be the first that is published with this directory. */
  static Directory require(Directory directory, Formats added, long edition) {
    Formats.Builder formats = FormatsInUse.union(directory.getFormats(), added).toBuilder();
    formats.setRequiredAt(directory.getRevision() + 1).setEdition(edition);
    return directory.toBuilder().setFormats(formats).build();
  }

  /** More may have been required since, which that fence does not cover. */
  static Directory write(Directory directory, long requiredAt) {
    Formats formats = directory.getFormats();
    return formats.hasEdition() && formats.getRequiredAt() == requiredAt
        ? directory.toBuilder()
            .setFormats(formats.toBuilder().putAllWritten(formats.getRequiredMap()))
            .build()
        : directory;
  }

  /** Takes back what a warden remembers from before a restore. */
  static Directory recall(Directory directory, Formats remembered) {
    Formats own = directory.getFormats();
    Formats both = FormatsInUse.union(own, remembered);
    return both.equals(FormatsInUse.union(own, own))
        ? directory
        : directory.toBuilder()
            .setFormats(both.toBuilder().setRequiredAt(directory.getRevision() + 1))
            .build();
  }
}

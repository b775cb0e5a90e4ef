package dev.pmesh.control.ledger;

import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.internal.lease.FormatsInUse;
import dev.pmesh.protocol.wire.Command;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.Revocations;

/**
 * The part of the directory that wardens keep on disk, and give back to roots that were restored.
 */
public final class Memory {
  private Memory() {}

  public static Directory of(Directory directory) {
    return Directory.newBuilder()
        .addAllCells(directory.getCellsList())
        .setRevoked(directory.getRevoked())
        .setFormats(FormatsInUse.union(directory.getFormats(), directory.getFormats()))
        .setResumedCategories(directory.getResumedCategories())
        .setResumedPurposes(directory.getResumedPurposes())
        .build();
  }

  /** The command that gives the roots back revocations which they have lost. */
  public static Command.Builder recalling(Revocations known) {
    return Ledger.command().setRecalled(Directory.newBuilder().setRevoked(known));
  }

  public static Directory recall(Directory directory, Directory remembered) {
    Directory withFormats = FormatSteps.recall(directory, remembered.getFormats());
    return Cells.recall(
            Revoking.with(withFormats, remembered.getRevoked()), remembered.getCellsList())
        .toBuilder()
        .setResumedCategories(
            Math.max(directory.getResumedCategories(), remembered.getResumedCategories()))
        .setResumedPurposes(
            Math.max(directory.getResumedPurposes(), remembered.getResumedPurposes()))
        .build();
  }

  static void noteResume(Directory.Builder directory, Policy resumed) {
    directory
        .setResumedCategories(resumed.rules().categories().names().size())
        .setResumedPurposes(resumed.rules().purposes().names().size());
  }
}

package dev.pmesh.control.ledger;

import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.wire.Directory;

/**
 * The part of the directory that wardens keep on disk, and give back to roots that were restored.
 */
public final class Memory {
  private Memory() {}

  public static Directory of(Directory directory) {
    return Directory.newBuilder()
        .addAllCells(directory.getCellsList())
        .addAllResumedCategories(directory.getResumedCategoriesList())
        .addAllResumedPurposes(directory.getResumedPurposesList())
        .build();
  }

  /** Each resume sets ids aside after those that it knows of, so the longest list is the latest. */
  public static Directory recall(Directory directory, Directory remembered) {
    Directory.Builder whole = Cells.recall(directory, remembered.getCellsList()).toBuilder();
    if (remembered.getResumedCategoriesCount() > directory.getResumedCategoriesCount()) {
      whole.clearResumedCategories().addAllResumedCategories(remembered.getResumedCategoriesList());
    }
    if (remembered.getResumedPurposesCount() > directory.getResumedPurposesCount()) {
      whole.clearResumedPurposes().addAllResumedPurposes(remembered.getResumedPurposesList());
    }
    return whole.build();
  }

  static void noteResume(Directory.Builder directory, Policy resumed) {
    directory
        .clearResumedCategories()
        .addAllResumedCategories(resumed.rules().categories().names())
        .clearResumedPurposes()
        .addAllResumedPurposes(resumed.rules().purposes().names());
  }
}

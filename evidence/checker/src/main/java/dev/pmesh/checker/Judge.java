package dev.pmesh.checker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Judges the histories in one machine's folder, reading them as streams. */
public final class Judge {
  /** The subfolder for the histories that hold members' choices. */
  public static final String CHOICES = "choices";

  private Judge() {}

  /** Judges every history file in the folder and below it. Their writers must have stopped. */
  public static Findings judge(Path folder, Timeline timeline, Evidence evidence)
      throws IOException {
    return judge(folder, timeline, Withdrawn.NOBODY, evidence);
  }

  /** The same, for a run that not every member consented to at its start. */
  public static Findings judge(Path folder, Timeline timeline, Withdrawn before, Evidence evidence)
      throws IOException {
    var tally = new Tally(timeline.first());
    var writes = new RowWrites(tally);
    replay(folder, writes);
    var consents = new Consents(timeline, before, tally);
    if (Files.exists(folder.resolve(CHOICES))) {
      replay(folder.resolve(CHOICES), consents);
    }
    var hearing = new EntryJudge(timeline, evidence, writes, consents, tally);
    for (Path file : files(folder)) {
      if (!HistoryReader.replay(file, hearing)) {
        tally.flag(Count.DAMAGED_FILES, file::toString);
      }
    }
    hearing.finish();
    return tally.findings();
  }

  /** Hands over all that is readable in a folder's histories, a file at a time. */
  public static void replay(Path folder, History into) throws IOException {
    for (Path file : files(folder)) {
      HistoryReader.replay(file, into);
    }
  }

  private static List<Path> files(Path folder) throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      return all.filter(file -> file.toString().endsWith(Entry.SUFFIX)).sorted().toList();
    }
  }
}

package dev.pmesh.tidewell.study;

import dev.pmesh.tidewell.report.Share;
import dev.pmesh.tidewell.report.ShareFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** What one machine measured of each side that took {@link Turns}. */
public record TurnsShare(int format, Schedule schedule, List<Share> sides) {
  /** Whether a share's file is of this kind. */
  public static boolean isIn(Path file) throws IOException {
    return ShareFile.tree(file).has("sides");
  }

  /** Reads shares, which must be of one run and of different machines. */
  public static List<TurnsShare> readAll(List<Path> files) throws IOException {
    List<TurnsShare> shares = new ArrayList<>();
    for (Path file : files) {
      TurnsShare share = ShareFile.read(file, TurnsShare.class);
      shares.add(share);
      if (!share.schedule.equals(shares.get(0).schedule)
          || share.sides.size() != shares.get(0).sides.size()) {
        throw new IOException(file + " is of another run than " + files.get(0));
      }
    }
    for (List<Share> side : bySide(shares)) {
      ShareFile.requireOneRun(files, side);
    }
    return shares;
  }

  /** For each side, the shares of all machines. */
  static List<List<Share>> bySide(List<TurnsShare> machines) {
    return IntStream.range(0, machines.get(0).sides.size())
        .mapToObj(side -> machines.stream().map(machine -> machine.sides.get(side)).toList())
        .toList();
  }
}

package dev.pmesh.promisecheck.run;

import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.history.Recorder;
import dev.pmesh.promisecheck.run.Timeline.Step;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A small file system of the run's own under a warden's audit, which the timeline fills up. */
record AuditDisk(String warden, Path dir, Recorder recorder) {
  static AuditDisk mount(String warden, Path nodeDir, Recorder recorder)
      throws IOException, InterruptedException {
    Path dir = Files.createDirectories(nodeDir.resolve("data/audit"));
    Chores.shell("mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", dir);
    return new AuditDisk(warden, dir, recorder);
  }

  /** Its name in the timeline, where its steps overlap those of the warden's process. */
  static String target(String warden) {
    return warden + "/audit";
  }

  void live(List<Step> timeline, long start) throws IOException, InterruptedException {
    Path ballast = dir.resolve("ballast");
    for (Step step : timeline) {
      if (step.target().equals(target(warden))) {
        Chores.sleepUntil(start + step.at());
        try (Stream<Path> files = Files.list(dir)) {
          if (files.findAny().isEmpty()) {
            throw new IOException(warden + " keeps its audit elsewhere than in " + dir);
          }
        }
        long began = Event.now();
        // All at once, so that writes under way meet a full disk before the warden sees it coming.
        Chores.insist(
            "fill the disk",
            () -> {
              Chores.shell("fallocate", "-l", Files.getFileStore(dir).getUsableSpace(), ballast);
              return true;
            });
        Chores.sleepUntil(began + step.lasts());
        Files.delete(ballast);
        recorder.note(Kind.FAULT, warden, began, step.action().name());
      }
    }
  }

  void unmount() throws IOException, InterruptedException {
    Chores.shell("umount", "--lazy", dir);
  }
}

package dev.pmesh.tidewell.run;

import com.google.common.base.Throwables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.pmesh.tidewell.plan.RunOptions;
import dev.pmesh.tidewell.plan.Site;
import dev.pmesh.tidewell.report.Share;
import dev.pmesh.tidewell.study.Turns;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Two runs at once on this machine, each on a cluster of its own, with the same second 0. */
public final class Twins {
  private Twins() {}

  /** Gives the shares in the order of the options. If one run fails, so does the call. */
  public static List<Share> run(
      Path file, Turns turns, List<RunOptions> sides, Consumer<String> progress)
      throws IOException, InterruptedException {
    Path dir = Files.createTempDirectory("pmesh-turns-");
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      CompletionService<Share> ends = new ExecutorCompletionService<>(threads);
      List<Future<Share>> runs = new ArrayList<>();
      for (int side = 0; side < 2; side++) {
        Path copy = dir.resolve(side + ".json");
        turns.write(file, side, copy);
        Meeting meeting =
            new Meeting(dir + "/" + side + ".start", dir + "/" + (1 - side) + ".start");
        Job job = new Job(sides.get(side), Site.HERE, meeting);
        Consumer<String> out = side == 0 ? line -> {} : progress;
        runs.add(ends.submit(() -> Bench.run(copy, job, null, out)));
      }
      ends.take().get();
      return List.of(runs.get(0).get(), runs.get(1).get());
    } catch (ExecutionException e) {
      Throwable cause = Throwables.getRootCause(e);
      throw new IllegalStateException(cause.getMessage(), e);
    } finally {
      threads.shutdown();
      MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}

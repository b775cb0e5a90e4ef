package dev.pmesh.tidewell.run;

import com.google.common.base.Throwables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Futures;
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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Several runs at once on this machine, each on a cluster of its own, and each a turn behind the
 * last.
 */
public final class Twins {
  private Twins() {}

  /**
   * Gives the shares in the order of the options. If one run fails, so does the call.
   *
   * @param keep where each side keeps its data and logs, under its number; null to delete them
   */
  public static List<Share> run(
      Path file,
      Turns turns,
      List<RunOptions> sides,
      Site site,
      @Nullable Path keep,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    Path dir = Files.createTempDirectory("pmesh-turns-");
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      CompletionService<Share> ends = new ExecutorCompletionService<>(threads);
      List<Future<Share>> runs = new ArrayList<>();
      List<String> starts =
          IntStream.range(0, sides.size()).mapToObj(side -> dir + "/" + side + ".start").toList();
      for (int side = 0; side < sides.size(); side++) {
        Path copy = dir.resolve(side + ".json");
        turns.write(file, side, copy);
        Meeting meeting = site.startAt() > 0 ? null : new Meeting(starts.get(side), starts);
        Job job = new Job(sides.get(side), site.beside(side), meeting, turns.delay(side));
        Path kept = keep == null ? null : keep.resolve("side-" + side);
        Consumer<String> out = side == 1 ? progress : line -> {};
        runs.add(ends.submit(() -> Bench.run(copy, job, kept, out)));
      }
      for (int ended = 0; ended < runs.size(); ended++) {
        ends.take().get();
      }
      return runs.stream().map(Futures::getUnchecked).toList();
    } catch (ExecutionException e) {
      Throwable cause = Throwables.getRootCause(e);
      throw new IllegalStateException(cause.getMessage(), e);
    } finally {
      threads.shutdown();
      MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}

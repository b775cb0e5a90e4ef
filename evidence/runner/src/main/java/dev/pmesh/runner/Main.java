package dev.pmesh.runner;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;

/** {@code ./test}: builds once, and runs the chosen checks from one queue. */
public final class Main {
  private static final String USAGE =
      """
      Usage: ./test [OPTION]... [MODULE | CLASS | CLASS#METHOD]...
      With no name and no --changed, it runs every check. CORES=N limits the cores that it fills.
        --changed[=COMMIT]  the checks that the changes since HEAD, or that commit, can reach
        --only-build        build for those checks, and run none
        --no-build          use the last build
        --no-lint           leave out the format and the linters
        --no-skips          fail if a test was skipped in all its runs
        --measure           rewrite .ci/costs.tsv from this run, which should be a full one""";
  private static final Set<String> FLAGS =
      Set.of("--only-build", "--no-build", "--no-lint", "--no-skips", "--measure");
  private static final int TICK_MILLIS = 200;
  private static final Path ROOT = Path.of("").toAbsolutePath();

  private Main() {}

  public static void main(String[] args) throws Exception {
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> Machine.endDescendants(ProcessHandle.current())));
    try {
      System.exit(check(List.of(args)) ? 0 : 1);
    } catch (IllegalArgumentException e) {
      System.err.println(e.getMessage());
      System.exit(2);
    }
  }

  private static boolean check(List<String> args)
      throws IOException, InterruptedException, ExecutionException {
    Selection selection = select(args.stream().filter(arg -> !FLAGS.contains(arg)).toList());
    if (!args.contains("--no-build") && !selection.modules().isEmpty() && !build(selection)) {
      return false;
    }
    if (args.contains("--only-build")) {
      return true;
    }
    Report report = new Report(System.out);
    // Only a run of everything has built every jar, and starts enough nodes to gain.
    boolean whole = FLAGS.containsAll(args);
    Machine machine = new Machine(ROOT, whole ? NodeArchive.begin(ROOT) : Map.of());
    List<Outcome> outcomes = run(selection.jobs(!args.contains("--no-lint")), machine, report);
    if (args.contains("--measure")) {
      Costs.write(ROOT, outcomes);
    }
    return report.close(outcomes, args.contains("--no-skips"));
  }

  private static Selection select(List<String> names) throws IOException, InterruptedException {
    Tree tree = Tree.read(ROOT);
    Selection selection = new Selection(tree);
    if (names.isEmpty()) {
      selection.addParts(tree.parts().keySet());
    }
    for (String name : names) {
      if (name.matches("--changed(=.+)?")) {
        String base = name.contains("=") ? name.split("=", 2)[1] : "HEAD";
        selection.addParts(
            tree.reachedBy(paths("git", "diff", "-z", "--name-only", "--no-renames", base, "--")));
        selection.addParts(
            tree.reachedBy(paths("git", "ls-files", "-z", "--others", "--exclude-standard")));
      } else if (name.startsWith("-")) {
        throw new IllegalArgumentException(USAGE);
      } else {
        selection.add(name);
      }
    }
    return selection;
  }

  private static List<String> paths(String... command) throws IOException, InterruptedException {
    Process git = new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();
    String output = new String(git.getInputStream().readAllBytes(), UTF_8);
    if (git.waitFor() != 0) {
      throw new IllegalArgumentException("git cannot list the changes");
    }
    return output.replace('\0', '\n').lines().toList();
  }

  private static boolean build(Selection selection) throws IOException, InterruptedException {
    // Maven's threads would race to make this folder.
    Path published = Files.createDirectories(ROOT.resolve("target/published"));
    List<String> command =
        new ArrayList<>(
            selection.needsCommand()
                ? List.of(
                    "packaging/build",
                    "deploy",
                    "-Dmaven.install.skip",
                    "-DaltDeploymentRepository=check::" + published.toUri())
                : List.of("mvn", "-B", "-q", "-T1C", "-Dquick", "-DskipTests", "package"));
    command.addAll(
        List.of("dependency:build-classpath", "-Dmdep.outputFile=" + TestClass.CLASS_PATH));
    command.addAll(List.of("-am", "-pl", String.join(",", selection.modules())));
    long start = System.nanoTime();
    boolean built =
        new ProcessBuilder(command).inheritIO().start().waitFor() == 0
            && (!selection.needsTrino()
                || new ProcessBuilder("trino/build", "--packaged").inheritIO().start().waitFor()
                    == 0);
    System.out.printf(
        "The build %s %.0f s%n",
        built ? "took" : "failed after", (System.nanoTime() - start) / 1e9);
    return built;
  }

  private static List<Outcome> run(List<Job> jobs, Machine machine, Report report)
      throws IOException, InterruptedException, ExecutionException {
    String limit = System.getenv("CORES");
    int cores =
        limit == null ? Runtime.getRuntime().availableProcessors() : Integer.parseInt(limit);
    Costs costs = Costs.read(ROOT);
    Agenda agenda = new Agenda(jobs, costs, cores);
    CompletionService<Outcome> running =
        new ExecutorCompletionService<>(Executors.newCachedThreadPool());
    List<Outcome> outcomes = new ArrayList<>();
    Cores all = new Cores();
    for (Job job : limit == null ? agenda.takeFillers() : List.<Job>of()) {
      List<String> pinning = all.idleBeyond(agenda.commonCores());
      var unused = running.submit(() -> machine.run(job, false, pinning));
    }
    while (outcomes.size() < jobs.size()) {
      // A run that fills only a part of the machine cannot keep cores free.
      boolean divided = limit == null && agenda.commonCores() < cores;
      int common = divided ? agenda.commonCores() : Integer.MAX_VALUE;
      agenda
          .next(all.busy(common))
          .ifPresent(
              job -> {
                List<String> pinning =
                    all.pin(costs.hasTimetable(job) ? Integer.MAX_VALUE : common);
                var unused = running.submit(() -> machine.run(job, costs.hasFaults(job), pinning));
              });
      Thread.sleep(TICK_MILLIS);
      for (var ended = running.poll(); ended != null; ended = running.poll()) {
        Outcome outcome = ended.get();
        agenda.ended(outcome.name());
        outcomes.add(outcome);
        report.ended(outcome);
      }
    }
    return outcomes;
  }
}

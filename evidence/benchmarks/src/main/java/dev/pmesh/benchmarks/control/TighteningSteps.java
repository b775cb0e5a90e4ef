package dev.pmesh.benchmarks.control;

import static dev.pmesh.benchmarks.control.Figures.print;

import com.google.common.math.Quantiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import dev.pmesh.control.ledger.History;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.PolicyCompiler;
import dev.pmesh.policy.RequestSources;
import dev.pmesh.policy.internal.review.Approvals;
import dev.pmesh.policy.internal.review.Growth;
import dev.pmesh.policy.internal.review.StraySources;
import dev.pmesh.policy.internal.review.TopicAccess;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.internal.link.PeerMarks;
import dev.pmesh.protocol.wire.Change;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Takes one-line tightenings through the steps of admin, root, log, warden and enforcer on one
 * thread, and prints each step's median CPU time and allocation. It has no network or disk.
 */
@Command(name = "TighteningSteps", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class TighteningSteps implements Callable<Integer> {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  @Option(names = "--tables", description = "How many tables the policy names.")
  private int tables = 25_000;

  @Option(names = "--changes", description = "So few leave the code as cold as it is in use.")
  private int changes = 30;

  @Option(names = "--shape", description = "One of ${COMPLETION-CANDIDATES}.")
  private Tightenings.Shape shape = Tightenings.Shape.TIDEWELL;

  private record Cost(long nanos, long bytes) {}

  private final Map<String, List<Cost>> costs = new LinkedHashMap<>();
  private final PolicyCompiler compiler = new PolicyCompiler();

  // Each role has decoded its own copy.
  private Policy atRoot = Policy.EMPTY;
  private Policy atWarden = Policy.EMPTY;
  private Policy atEnforcer = Policy.EMPTY;

  public static void main(String[] args) {
    System.exit(new CommandLine(new TighteningSteps()).execute(args));
  }

  @Override
  public Integer call() throws Exception {
    var series = new Tightenings(tables, changes);
    String sizes = "";
    for (int number = 0; number <= changes; number++) {
      sizes = change(series.text(shape, number));
      if (number == 0) {
        costs.clear();
      }
    }
    print("%d tables. %s", tables, sizes);
    double all = 0;
    for (Map.Entry<String, List<Cost>> step : costs.entrySet()) {
      List<Cost> each = step.getValue();
      double millis = Quantiles.median().compute(each.stream().map(Cost::nanos).toList()) / 1e6;
      double bytes = Quantiles.median().compute(each.stream().map(Cost::bytes).toList());
      print("%-36s %8.2f ms %8.0f KB", step.getKey(), millis, bytes / 1e3);
      all += millis;
    }
    print("%-36s %8.2f ms", "all", all);
    return 0;
  }

  /** Gives the sizes of what travels, in words. */
  private String change(String written) throws Exception {
    byte[] request = step("admin: encode", () -> AdminClient.change(written).toByteArray());
    String text = step("root: decode", () -> Change.parseFrom(request).getYaml());
    ByteString stored = step("root: compress, on another thread", () -> History.gzip(text));
    Policy before = atRoot;
    Policy next = step("root: compile", () -> compiler.next(before, text));
    step("root: delta, also for the digest", () -> next.deltaFrom(before));
    byte[] delta = step("root: delta", () -> next.deltaFrom(before));
    step("root: stray sources", () -> StraySources.ofChange(before, next, List.of(), Set.of()));
    step("root: approvals", () -> Approvals.required(before, next));
    step("root: growth, twice", () -> List.of(growth(before, next), growth(before, next)));
    step("root: brokers' note", () -> TopicAccess.changed(before, next));

    atRoot = step("log: apply", () -> before.applyDelta(delta));
    step("log: peers' marks", () -> PeerMarks.atChange(before, atRoot, Map.of()));
    step("log: observers", () -> PeerMarks.hasObservers(before) || PeerMarks.hasObservers(atRoot));
    step("root: observers' note", () -> next.rules().observing());
    step("root: delta for wardens", () -> atRoot.deltaFrom(before));

    Policy held = atWarden;
    atWarden = step("warden: apply", () -> held.applyDelta(delta));
    step("warden: delta for enforcers", () -> atWarden.deltaFrom(held));

    Policy now = step("enforcer: apply", () -> atEnforcer.applyDelta(delta));
    atEnforcer = now;
    step("adapters: a destination", () -> now.destination("table_1"));
    step("adapters: a store's source", () -> now.shorten("table:main/table_1"));
    step("adapters: files' and hosts' sinks", () -> now.destinations(Kind.SINK));
    step("adapters: HTTP's sources", () -> new RequestSources(now, "service"));
    step("adapters: anything", now::anything);
    return "Bytes to the root: %d; to the log: %d; to each enforcer: %d"
        .formatted(request.length, stored.size() + delta.length, delta.length);
  }

  private static int growth(Policy before, Policy next) {
    return Growth.between(before, next).sources().size();
  }

  @CanIgnoreReturnValue
  private <T> T step(String name, Callable<T> work) throws Exception {
    long bytes = THREADS.getCurrentThreadAllocatedBytes();
    long nanos = THREADS.getCurrentThreadCpuTime();
    T result = work.call();
    var cost =
        new Cost(
            THREADS.getCurrentThreadCpuTime() - nanos,
            THREADS.getCurrentThreadAllocatedBytes() - bytes);
    costs.computeIfAbsent(name, first -> new ArrayList<>()).add(cost);
    return result;
  }
}

package dev.pmesh.console;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.audit.query.FlowReport;
import dev.pmesh.audit.report.Moments;
import dev.pmesh.control.ControlNode;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.wire.ClusterStatus;
import dev.pmesh.protocol.wire.VersionInfo;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** The cluster as the console reads it. Many open pages cost it little more than one. */
final class Mesh implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final int AT_ONCE = 3;

  private record Window(String since, String until) {}

  final AdminClient admin;
  final AuditReader audit;

  private final Supplier<ClusterStatus> status;
  private final LoadingCache<Long, Policy> policies;
  private final LoadingCache<Window, FlowReport> flows;
  private final Semaphore heavyWork = new Semaphore(AT_ONCE, true);

  Mesh(ControlNode node) {
    admin =
        new AdminClient(
            node.credentials(),
            node.config().roots().stream().map(Member::address).toList(),
            PATIENCE);
    audit = AuditReader.across(node.credentials(), admin::knownCells);
    status = Suppliers.memoizeWithExpiration(admin::status, Duration.ofMillis(250));
    policies =
        Caffeine.newBuilder()
            .maximumSize(3)
            // A restore from a backup can give a version's number to another policy.
            .expireAfterWrite(Duration.ofMinutes(1))
            .build(version -> version == 0 ? Policy.EMPTY : admin.policy(version));
    flows =
        Caffeine.newBuilder()
            .maximumSize(3)
            .expireAfterWrite(Duration.ofSeconds(2))
            .build(this::count);
  }

  ClusterStatus status() {
    return status.get();
  }

  /** The current policy, as a majority confirms it. A root's status may be old if it is cut off. */
  Policy policy() {
    if (status().getDirectory().getRevision() == 0) {
      throw new HttpProblem(503, "the policy is unknown until a majority of the roots is running");
    }
    List<VersionInfo> versions = admin.history();
    return policy(versions.isEmpty() ? 0 : versions.get(versions.size() - 1).getVersion());
  }

  Policy policy(long version) {
    return policies.get(version);
  }

  /** The flows between a request's {@code since} and {@code until}. */
  FlowReport flows(Exchange exchange) {
    return flows.get(
        new Window(exchange.parameter("since", "1h"), exchange.parameter("until", "0s")));
  }

  private FlowReport count(Window window) {
    Instant since = Moments.parse(window.since);
    Instant until = Moments.parse(window.until);
    Moments.requireSpan(since, until);
    return audit.flows(since, until);
  }

  /** Bounds what the console can take of the heap that the node's leases share. */
  Router.Action heavy(Router.Action action) {
    return exchange -> {
      int weight = exchange.isLarge() ? AT_ONCE : 1;
      acquire(weight);
      try {
        action.run(exchange);
      } finally {
        heavyWork.release(weight);
      }
    };
  }

  private void acquire(int weight) {
    if (!Uninterruptibles.tryAcquireUninterruptibly(heavyWork, weight, PATIENCE)) {
      throw new HttpProblem(
          429,
          "this console is busy, or waits for nodes that are down; see 'pmesh status', and try again");
    }
  }

  @Override
  public void close() {
    audit.close();
    admin.close();
  }
}

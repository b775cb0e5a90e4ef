package dev.pmesh.spring;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.internal.carry.Refusals;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs refusals from a thread that holds no data. A library may swallow one, and a request's own
 * line would be withheld if it has a label. A refusal's message never depends on the data.
 */
final class RefusalLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RefusalLog.class);
  private static final int MAX_KINDS = 20;

  private final Map<String, Integer> counts = new ConcurrentHashMap<>();
  private final Runnable stop = Refusals.listen(this::count);
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          new ThreadFactoryBuilder().setNameFormat("pmesh-refusals").setDaemon(true).build());

  RefusalLog() {
    try (Scope noData = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
      var unused = thread.scheduleWithFixedDelay(this::print, 1, 1, TimeUnit.SECONDS);
    }
  }

  private void count(String message) {
    boolean fits = counts.size() < MAX_KINDS || counts.containsKey(message);
    counts.merge(fits ? message : "refused for other reasons", 1, Integer::sum);
  }

  private void print() {
    for (String message : List.copyOf(counts.keySet())) {
      Integer count = counts.remove(message);
      if (count != null) {
        LOG.warn("{} [count: {}]", message, count);
      }
    }
  }

  @Override
  public void close() {
    stop.run();
    thread.shutdown();
    try (Scope noData = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
      print();
    }
  }
}

package dev.pmesh.enforcer;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/** One thread for the short background tasks of all enforcers in a process. */
final class Ticker {
  static final ScheduledExecutorService THREAD =
      Executors.newSingleThreadScheduledExecutor(
          new ThreadFactoryBuilder().setNameFormat("pmesh-ticker").setDaemon(true).build());

  private Ticker() {}
}

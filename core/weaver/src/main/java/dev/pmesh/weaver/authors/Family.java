package dev.pmesh.weaver.authors;

import com.google.common.collect.ImmutableList;
import java.util.List;

/** The classes whose part in a request the agent knows by the start of their names. */
public enum Family {
  /** The mesh's libraries. */
  MESH(
      "dev.pmesh.enforcer.",
      "dev.pmesh.weaver.",
      "dev.pmesh.protocol.",
      "dev.pmesh.exits.",
      "dev.pmesh.grpc.",
      "dev.pmesh.http.",
      "dev.pmesh.kafka.",
      "dev.pmesh.sql.",
      "dev.pmesh.jdbc.",
      "dev.pmesh.pipeline.",
      "dev.pmesh.query."),

  /** The clients under its adapters, and other code whose tasks serve every request at once. */
  CLIENTS(
      "java.lang.VirtualThread",
      "jdk.internal.net.http.",
      "io.grpc.",
      "org.apache.kafka.clients.",
      "org.apache.kafka.common.",
      "org.apache.calcite.",
      "org.postgresql.",
      "com.zaxxer.hikari.",
      // A log's own tasks only move lines that have been checked.
      "ch.qos.logback.classic.joran.ReconfigureOnChangeTask",
      "ch.qos.logback.core.rolling.",
      "org.apache.logging.log4j.core.appender.rolling.",
      "com.github.benmanes.caffeine.cache.BoundedLocalCache$PerformCleanupTask",
      "com.github.benmanes.caffeine.cache.Pacer"),

  /** These run one piece of the application's code, and end. */
  ONE_JOB(
      "java.util.stream.",
      "java.util.Arrays",
      "java.util.concurrent.ConcurrentHashMap$",
      "dev.pmesh.enforcer.Zones$",
      "io.grpc.Context$",
      "io.opentelemetry.context.",
      "io.micrometer.context.",
      "reactor.core.scheduler.ExecutorScheduler$ExecutorPlainRunnable",
      "reactor.core.scheduler.ExecutorScheduler$ExecutorTrackedRunnable",
      "com.github.benmanes.caffeine.cache.BoundedLocalCache$$Lambda",
      "com.github.benmanes.caffeine.cache.UnboundedLocalCache$$Lambda",
      "com.google.common.cache.RemovalListeners",
      "com.google.common.util.concurrent.CombinedFuture$",
      "com.google.common.util.concurrent.TrustedListenableFutureTask",
      "com.google.common.util.concurrent.MoreExecutors$ScheduledListeningDecorator",
      "org.springframework.aop.interceptor.",
      "org.springframework.context.event.SimpleApplicationEventMulticaster",
      "org.springframework.core.task.",
      "org.springframework.http.client.OutputStreamPublisher",
      "org.springframework.web.context.request.async.WebAsyncManager",
      "dev.failsafe.",
      "io.github.resilience4j.bulkhead.",
      "io.github.resilience4j.retry.",
      "org.springframework.scheduling.concurrent.SimpleAsyncTaskScheduler",
      "org.springframework.scheduling.support.",
      "org.springframework.security.concurrent."),

  /** These start an enforcer for the application, as for a bean that is defined in XML. */
  CONTAINERS("org.springframework.beans.", "org.springframework.util."),

  /** These fetch a value for whoever calls them. */
  GO_BETWEENS(
      "java.", "jdk.internal.reflect.", "com.google.common.", "com.github.benmanes.caffeine."),

  /**
   * What these do is not the work of the code that launched them. Test runners report to their
   * build on the test's thread, and Boot starts its servers below the application's {@code main}.
   */
  LAUNCHED(
      "org.apache.maven.surefire.", "org.junit.", "org.springframework.boot.SpringApplication"),

  /** These only pass a call on. */
  REFLECTION("java.lang.invoke.", "java.lang.reflect.", "jdk.internal.reflect."),

  /** The frames that the agent adds above an advised method. */
  ADVICE("dev.pmesh.weaver.", "dev.pmesh.enforcer.internal.carry."),

  /** The parts of the agent that fetch values for their own use. */
  EXITS(
      "dev.pmesh.weaver.files.",
      "dev.pmesh.weaver.sockets.",
      "dev.pmesh.weaver.logs.",
      "dev.pmesh.weaver.deadlines."),

  /** Executors that start a thread for each task, and what passes a task on to them. */
  THREAD_PER_TASK(
      "java.util.concurrent.ThreadPerTaskExecutor",
      "java.util.concurrent.StructuredTaskScope",
      "java.util.concurrent.AbstractExecutorService",
      "java.util.concurrent.ExecutorCompletionService",
      "java.util.concurrent.Executors$",
      "com.google.common.util.concurrent.AbstractListeningExecutorService",
      "com.google.common.util.concurrent.MoreExecutors$ListeningDecorator",
      "org.springframework.core.task."),

  /** The ways in which a call reaches the start of a thread. */
  THREADS(
      "java.lang.Thread",
      "java.lang.VirtualThread",
      "java.lang.System$",
      "java.lang.invoke.",
      "java.lang.reflect.",
      "jdk.internal.misc.ThreadFlock",
      "jdk.internal.reflect."),

  /** These start a thread for one piece of their caller's code, and it ends with that. */
  STARTERS(
      "com.google.common.util.concurrent.AbstractExecutionThreadService",
      "com.google.common.util.concurrent.AbstractIdleService",
      "com.google.common.util.concurrent.AbstractService",
      "com.google.common.util.concurrent.MoreExecutors",
      "com.google.common.util.concurrent.ServiceManager",
      "kotlin.concurrent.ThreadsKt"),

  /** These only run tasks that have tickets of their own, and which may be other requests'. */
  RELAYS(
      "com.google.common.util.concurrent.ExecutionSequencer$",
      "com.google.common.util.concurrent.SequentialExecutor$"),

  /** Their executors pass each task on to one of the JDK's. */
  POOL_WRAPPERS("com.google.common.", "org.springframework."),

  /** These pass their caller's items to or from a queue. */
  QUEUE_HELPERS(
      "java.util.concurrent.SubmissionPublisher",
      "com.lmax.disruptor.",
      "java.util.concurrent.Exchanger",
      "java.util.Collections",
      "com.google.common.collect.",
      "com.google.common.util.concurrent.Uninterruptibles");

  private final ImmutableList<String> prefixes;

  Family(String... prefixes) {
    this.prefixes = ImmutableList.copyOf(prefixes);
  }

  public boolean has(Class<?> type) {
    return has(type.getName());
  }

  public boolean has(String className) {
    return startsWithAny(className, prefixes);
  }

  /** It needs no iterator, whose class might have to load in the middle of advice. */
  static boolean startsWithAny(String className, List<String> prefixes) {
    for (int i = 0; i < prefixes.size(); i++) {
      if (className.startsWith(prefixes.get(i))) {
        return true;
      }
    }
    return false;
  }
}

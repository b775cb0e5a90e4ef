package dev.pmesh.weaver.authors;

import com.google.common.collect.ImmutableList;
import java.util.List;

/** The classes whose part in a request the agent knows. {@link ClassList} names them. */
public enum Family {
  /** Plumbing whose objects cannot change, only pass data on, or have advice of their own. */
  KEEP_NOTHING,

  /** Clients that read a reply on their caller's thread, and may keep it for another caller. */
  BLOCKING_CLIENTS,

  /** Their caches that are known to keep no reply in memory. */
  CACHE_NO_REPLY,

  /** Libraries' classes that keep only facts of their own, as if the policy exempted them. */
  KEEP_NO_DATA,

  /** The mesh's libraries. */
  MESH,

  /** The libraries that the barriers themselves run on, which must never have any. */
  UNDER_THE_AGENT,

  /** The clients under its adapters, and other code whose tasks serve every request at once. */
  CLIENTS,

  /** Loggers whose events below INFO may quote what crosses a connection. */
  TRANSPORTS,
  /** Loggers that do so at any level. */
  WIRE_LOGS,
  /** These run one piece of the application's code, and end. */
  ONE_JOB,

  /** These start an enforcer for the application, as for a bean that is defined in XML. */
  CONTAINERS,

  /** These fetch a value for whoever calls them. */
  GO_BETWEENS,

  /**
   * What these do is not the work of the code that launched them. Test runners report to their
   * build on the test's thread, and Boot starts its servers below the application's {@code main}.
   */
  LAUNCHED,

  /** These only pass a call on. */
  REFLECTION,

  /** The frames that the agent adds above an advised method. */
  ADVICE,

  /** The parts of the agent that fetch values for their own use. */
  EXITS,

  /** Executors that start a thread for each task, and what passes a task on to them. */
  THREAD_PER_TASK,

  /** The ways in which a call reaches the start of a thread. */
  THREADS,

  /** These start a thread for one piece of their caller's code, and it ends with that. */
  STARTERS,

  /** These only run tasks that have tickets of their own, and which may be other requests'. */
  RELAYS,

  /** Their executors pass each task on to one of the JDK's. */
  POOL_WRAPPERS,

  /** These pass their caller's items to or from a queue. */
  QUEUE_HELPERS;

  private final ImmutableList<String> prefixes = ClassList.section(this);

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

package dev.pmesh.weaver.authors;

import com.google.common.base.Splitter;
import java.net.URL;
import java.security.CodeSource;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** Whose code a class is, which decides whether its work may be taken for one request's. */
public enum Author {
  /** The service's own code, and the few library classes that run one piece of it and end. */
  APPLICATION,
  /**
   * The mesh and the clients under its adapters. The adapters label all data that passes through
   * these, whose own tasks, futures and caches serve every request at once.
   */
  PLUMBING,
  /** Any other library. Its task or thread may be a loop that goes on to serve other requests. */
  LIBRARY;

  /** The jars and the top packages of the code that has started an enforcer. */
  private static final Set<String> HOMES = ConcurrentHashMap.newKeySet();

  /** The packages of that code. A framework that shares its top package is still a library. */
  private static final CopyOnWriteArrayList<String> PACKAGES = new CopyOnWriteArrayList<>();

  private static volatile int homeCount;

  public static Author of(Class<?> type) {
    return Profile.of(type).author();
  }

  static int homeCount() {
    return homeCount;
  }

  /** Takes the code that is starting an enforcer on this thread for the application's. */
  public static void recogniseCaller() {
    List<Class<?>> callers =
        Callers.walk(
            frames ->
                frames
                    .filter(frame -> !Callers.isGoBetween(frame))
                    .filter(frame -> !frame.getClassName().startsWith("dev.pmesh."))
                    .<Class<?>>map(StackWalker.StackFrame::getDeclaringClass)
                    .toList());
    callers.stream()
        .filter(type -> isWoven(type) || !Family.CONTAINERS.has(callers.get(0)))
        .findFirst()
        .ifPresent(Author::recognise);
  }

  /** A lambda or a proxy counts as the class that it is named after. */
  static boolean isWoven(Class<?> type) {
    return Treatment.of(namesake(type)) == Treatment.WOVEN;
  }

  private static String namesake(Class<?> type) {
    return Splitter.on("$$").splitToList(type.getName()).get(0);
  }

  /** Takes the class's jar and top package for the application's. */
  public static void recognise(Class<?> type) {
    requireBarriers(type);
    PACKAGES.addIfAbsent(type.getPackageName() + ".");
    HOMES.add(topPackage(type));
    // A jar that holds the enforcer too holds all the libraries.
    if (!location(type).isEmpty() && !location(type).equals(location(Author.class))) {
      HOMES.add(location(type));
    }
    countHomes();
  }

  private static synchronized void countHomes() {
    homeCount = HOMES.size() + PACKAGES.size();
  }

  /** An application in a listed library's package would be taken for that library. */
  private static void requireBarriers(Class<?> application) {
    if (isWoven(application)
        || Family.LAUNCHED.has(application)
        || application.getName().startsWith("dev.pmesh.")) {
      return;
    }
    boolean inAJar = location(application).matches("|.*\\.jar(!/)?");
    if (!inAJar
        || Arrays.stream(application.getDeclaredMethods())
            .anyMatch(method -> method.getName().equals("main"))) {
      throw new IllegalStateException(
          ("%s is in a package that the agent takes for a library's, so what it stores would"
                  + " have no label. Add the line %s\\..* to a resource META-INF/pmesh/woven.txt")
              .formatted(application.getName(), application.getPackageName()));
    }
  }

  /** Whether it is of a library that the agent knows nothing of, and so may keep anybody's data. */
  public static boolean isUnlisted(Class<?> type) {
    Profile profile = Profile.of(type);
    return profile.woven && profile.author() == LIBRARY;
  }

  public static boolean isIn(Class<?> type, List<String> prefixes) {
    return Family.startsWithAny(type.getName(), prefixes);
  }

  public static boolean runsOneJob(Class<?> type) {
    return Family.ONE_JOB.has(type);
  }

  /** For a class that is not loaded yet. */
  public static boolean isOursOrPlumbing(String className) {
    return className.startsWith("dev.pmesh.") || Family.CLIENTS.has(className);
  }

  static Author workOut(Class<?> type) {
    String location = location(type);
    if (runsOneJob(type) || Treatment.isOwn(namesake(type))) {
      return APPLICATION;
    }
    // An asynchronous stage's callback brings its zone itself.
    if (Family.CLIENTS.has(type)
        || CompletableFuture.AsynchronousCompletionTask.class.isAssignableFrom(type)
        || (Family.MESH.has(type) && !location.endsWith("/test-classes/"))) {
      return PLUMBING;
    }
    boolean inNoJar = location.matches("(?!.*\\.jar!?/$).*/");
    boolean atHome =
        (isWoven(type) && HOMES.contains(topPackage(type)))
            || isIn(type, PACKAGES)
            || HOMES.contains(location);
    return inNoJar || atHome || type.getName().startsWith("dev.pmesh.") ? APPLICATION : LIBRARY;
  }

  /** Such as {@code com.acme}, {@code io.github.acme} or {@code acme}. */
  private static String topPackage(Class<?> type) {
    List<String> parts = Splitter.on('.').splitToList(type.getPackageName());
    int length = parts.get(0).length() > 3 ? 1 : parts.indexOf("github") == 1 ? 3 : 2;
    return String.join(".", parts.subList(0, Math.min(length, parts.size()))) + ".";
  }

  private static String location(Class<?> type) {
    CodeSource source = type.getProtectionDomain().getCodeSource();
    URL url = source == null ? null : source.getLocation();
    return url == null || url.getProtocol().equals("jrt") ? "" : url.toString();
  }
}

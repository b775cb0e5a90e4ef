package dev.pmesh.weaver.authors;

import com.google.common.base.Strings;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Whether a class gets the heap's barriers, by its name. The list is {@code classes.txt}. */
public enum Treatment {
  /** The application, and every library that is not listed. */
  WOVEN,
  /** A call to it reads or writes its receiver as a whole. */
  OPAQUE,
  /** A call to it has no effect on its receiver. */
  PLUMBING;

  /**
   * A jar may ask for barriers in classes that the list would leave out, with a regular expression
   * on each line of this resource. Only the policy can take barriers away.
   */
  private static final String ALSO_WOVEN = "META-INF/pmesh/woven.txt";

  /** Jedis has its client-side cache in {@code csc}. */
  private static final Pattern A_CACHE = Pattern.compile("[cC]ach(e|ing)|\\.csc\\.");

  private static final Pattern ASKED_FOR = askedFor();
  private static final NavigableMap<String, Treatment> BY_PREFIX = listed();

  private static final Set<String> OWN =
      OwnClasses.among(
          System.getProperty("java.class.path", ""),
          BY_PREFIX.keySet(),
          name -> byPrefix(name) != WOVEN);

  /** Proxies and the like, which only pass calls on. */
  private static final Pattern GENERATED =
      Pattern.compile(
          "\\$(\\$(Spring|Enhancer|FastClass|Lambda)|Hibernate|Mockito|ByteBuddy|Proxy\\d)|_(Accessor|Instantiator)_");

  /** For a class that code names. The name may have dots or slashes. */
  public static Treatment of(String className) {
    String name = className.replace('/', '.');
    Treatment listed = name.startsWith("[") ? OPAQUE : byPrefix(name);
    return listed == WOVEN
            || isOwn(name)
            || mayKeepReplies(name)
            || ASKED_FOR.matcher(name).matches()
        ? WOVEN
        : listed;
  }

  private static boolean mayKeepReplies(String name) {
    return Family.BLOCKING_CLIENTS.has(name)
        && A_CACHE.matcher(name).find()
        && !Family.CACHE_NO_REPLY.has(name);
  }

  /** For a class that is defined. It is a proxy only if it is named as one and has no file. */
  public static Treatment of(String className, @Nullable ClassLoader loader) {
    Treatment listed = of(className);
    return listed == WOVEN
            && GENERATED.matcher(className).find()
            && (loader == null
                || loader.getResource(className.replace('.', '/') + ".class") == null)
        ? PLUMBING
        : listed;
  }

  /** Whether it is the application's, though it is named as a library's class is. */
  static boolean isOwn(String className) {
    return OWN.contains(className);
  }

  private static Treatment byPrefix(String name) {
    Map.Entry<String, Treatment> below = BY_PREFIX.floorEntry(name);
    while (below != null && !name.startsWith(below.getKey())) {
      below = BY_PREFIX.floorEntry(Strings.commonPrefix(name, below.getKey()));
    }
    return below == null ? WOVEN : below.getValue();
  }

  private static NavigableMap<String, Treatment> listed() {
    NavigableMap<String, Treatment> byPrefix = new TreeMap<>();
    ClassList.section(Family.CLIENTS).forEach(prefix -> byPrefix.put(prefix, PLUMBING));
    for (Treatment each : values()) {
      ClassList.section(each).forEach(prefix -> byPrefix.put(prefix, each));
    }
    return byPrefix;
  }

  private static Pattern askedFor() {
    return Pattern.compile(
        Treatment.class
            .getClassLoader()
            .resources(ALSO_WOVEN)
            .flatMap(list -> ClassList.words(list).stream())
            .collect(Collectors.joining("|")));
  }
}

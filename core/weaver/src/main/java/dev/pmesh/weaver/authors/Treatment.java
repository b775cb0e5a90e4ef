package dev.pmesh.weaver.authors;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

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

  private static final Pattern ASKED_FOR = askedFor();
  private static final NavigableMap<String, Treatment> BY_PREFIX = listed();

  /** Proxies and the like, which only pass calls on. */
  private static final Pattern GENERATED =
      Pattern.compile(
          "\\$(\\$(Spring|Enhancer|FastClass|Lambda)|Hibernate|Mockito|ByteBuddy|Proxy\\d)|_(Accessor|Instantiator)_");

  /** The name may have dots or slashes. */
  public static Treatment of(String className) {
    String name = className.replace('/', '.');
    Treatment listed = name.startsWith("[") ? OPAQUE : byPrefix(name);
    if (listed != WOVEN && !ASKED_FOR.matcher(name).matches()) {
      return listed;
    }
    return GENERATED.matcher(name).find() ? PLUMBING : WOVEN;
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
    Treatment section = WOVEN;
    for (String word : words(Resources.getResource(Treatment.class, "classes.txt"))) {
      if (word.startsWith("[")) {
        section = valueOf(word.substring(1, word.length() - 1));
      } else {
        byPrefix.put(word, section);
      }
    }
    return byPrefix;
  }

  private static Pattern askedFor() {
    return Pattern.compile(
        Treatment.class
            .getClassLoader()
            .resources(ALSO_WOVEN)
            .flatMap(list -> words(list).stream())
            .collect(Collectors.joining("|")));
  }

  private static List<String> words(URL list) {
    try {
      return Resources.readLines(list, UTF_8).stream()
          .filter(line -> !line.startsWith("#"))
          .flatMap(Splitter.on(' ').omitEmptyStrings()::splitToStream)
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

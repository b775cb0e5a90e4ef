package dev.pmesh.weaver.authors;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.List;
import java.util.stream.Stream;

/** Reads {@code classes.txt} and each library's {@code facts.txt}: all that the agent knows. */
public final class ClassList {
  private static final String LIBRARIES = "/dev/pmesh/weaver/libraries/";
  private static final List<List<String>> FILES =
      Stream.concat(
              Stream.of("classes.txt"),
              words(LIBRARIES + "index.txt").stream().map(name -> LIBRARIES + name + "/facts.txt"))
          .map(ClassList::words)
          .toList();

  private ClassList() {}

  /** The entries of a section, from all files. */
  public static ImmutableList<String> section(Enum<?> name) {
    String heading = "[" + name + "]";
    return FILES.stream()
        .flatMap(
            words ->
                words.stream()
                    .dropWhile(word -> !word.equals(heading))
                    .skip(1)
                    .takeWhile(word -> !word.startsWith("[")))
        .collect(ImmutableList.toImmutableList());
  }

  private static List<String> words(String resource) {
    return words(Resources.getResource(ClassList.class, resource));
  }

  static List<String> words(URL list) {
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

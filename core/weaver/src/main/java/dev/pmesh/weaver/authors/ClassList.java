package dev.pmesh.weaver.authors;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.List;

/** Reads {@code classes.txt}, the one list of the classes that the agent knows. */
final class ClassList {
  private static final List<String> WORDS =
      words(Resources.getResource(ClassList.class, "classes.txt"));

  private ClassList() {}

  static ImmutableList<String> section(Enum<?> name) {
    return WORDS.subList(WORDS.indexOf("[" + name + "]"), WORDS.size()).stream()
        .skip(1)
        .takeWhile(word -> !word.startsWith("["))
        .collect(ImmutableList.toImmutableList());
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

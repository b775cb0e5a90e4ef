package dev.pmesh.cli.policy;

import com.google.common.collect.Streams;
import dev.pmesh.cli.TextFile;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.PolicyException;
import dev.pmesh.policy.PolicyParts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A policy's file or folder, read once, so that each command reports a problem in the same way. */
public final class PolicyFile {
  private static final Pattern PART = Pattern.compile("(?i).*\\.(ya?ml|json)", Pattern.DOTALL);
  private static final Pattern LINE = Pattern.compile("(?m)^line (\\d{1,9})");

  private final Path path;
  private final String text;
  private final @Nullable PolicyParts parts;

  private PolicyFile(Path path, String text, @Nullable PolicyParts parts) {
    this.path = path;
    this.text = text;
    this.parts = parts;
  }

  public static PolicyFile read(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return new PolicyFile(path, TextFile.read(path, Policy.MAX_TEXT_LENGTH), null);
    }
    SortedMap<String, String> texts = new TreeMap<>();
    long length = 0;
    for (Path part : partsIn(path)) {
      String text = TextFile.read(path.resolve(part), Policy.MAX_TEXT_LENGTH);
      texts.put(part.toString(), text);
      length += text.length();
      if (length > Policy.MAX_TEXT_LENGTH) {
        throw new IOException(path + ": has over " + Policy.MAX_TEXT_LENGTH + " characters");
      }
    }
    if (texts.isEmpty()) {
      throw new IOException(path + ": is a folder with no .yaml, .yml or .json file");
    }
    try {
      PolicyParts parts = PolicyParts.join(texts);
      return new PolicyFile(path, parts.text(), parts);
    } catch (PolicyParts.Malformed e) {
      throw new PolicyParts.Malformed(within(path, e.origin()), e.problem());
    }
  }

  /** Hidden files are editors' copies, or the versions that Kubernetes keeps beside a ConfigMap. */
  private static List<Path> partsIn(Path folder) throws IOException {
    try (Stream<Path> all = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
      return all.filter(file -> !Files.isDirectory(file))
          .map(folder::relativize)
          .filter(file -> PART.matcher(file.toString()).matches())
          .filter(file -> Streams.stream(file).noneMatch(name -> name.toString().startsWith(".")))
          .toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  public String text() {
    return text;
  }

  /** The version that it would make after {@code current}. A failure names file and line. */
  public Policy after(Policy current) {
    try {
      return current.next(text);
    } catch (PolicyException e) {
      throw new IllegalArgumentException(origin(e.line()) + ": " + e.problem(), e);
    }
  }

  public static Policy after(Policy current, Path path) throws IOException {
    return read(path).after(current);
  }

  /** A rejection by the control plane, with the files' names before their lines. */
  public static String locate(@Nullable PolicyFile file, String rejection) {
    return file == null
        ? rejection
        : LINE.matcher(rejection)
            .replaceAll(
                line ->
                    Matcher.quoteReplacement(
                        file.origin(Integer.parseInt(line.group(1))).toString()));
  }

  /** Line 0 stands for the whole policy. */
  PolicyParts.Origin origin(int line) {
    return parts == null || line == 0
        ? new PolicyParts.Origin(path.toString(), line)
        : within(path, parts.origin(line));
  }

  private static PolicyParts.Origin within(Path folder, PolicyParts.Origin origin) {
    return new PolicyParts.Origin(folder.resolve(origin.file()).toString(), origin.line());
  }
}

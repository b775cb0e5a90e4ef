package dev.pmesh.cli.policy;

import dev.pmesh.cli.TextFile;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.PolicyException;
import dev.pmesh.policy.PolicyParts;
import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystemLoopException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
      String name = part.toString();
      // Two names read alike if the locale cannot spell them.
      for (int copy = 2; texts.putIfAbsent(name, text) != null; copy++) {
        name = part + " (" + copy + ")";
      }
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
  private static SortedSet<Path> partsIn(Path folder) throws IOException {
    SortedSet<Path> parts = new TreeSet<>();
    var visitor =
        new SimpleFileVisitor<Path>() {
          private boolean isHidden(Path file) {
            return !file.equals(folder) && String.valueOf(file.getFileName()).startsWith(".");
          }

          @Override
          public FileVisitResult preVisitDirectory(Path inner, BasicFileAttributes attributes) {
            return isHidden(inner) ? FileVisitResult.SKIP_SUBTREE : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            if (isHidden(file)) {
              return FileVisitResult.CONTINUE;
            }
            if (PART.matcher(file.toString()).matches()) {
              parts.add(folder.relativize(file));
            } else if (attributes.isSymbolicLink()) {
              // It may stand for a team's folder.
              throw new IOException(file + ": is a broken link");
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException e) throws IOException {
            if (isHidden(file)) {
              return FileVisitResult.CONTINUE;
            }
            throw e instanceof FileSystemLoopException
                ? new IOException(file + ": is a link to a folder that it is in", e)
                : e;
          }
        };
    Files.walkFileTree(folder, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, visitor);
    return parts;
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
    return new PolicyParts.Origin(
        new File(folder.toFile(), origin.file()).getPath(), origin.line());
  }
}

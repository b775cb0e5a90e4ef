package dev.pmesh.control;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JVM's archive of a node's classes, which halves its later starts. A JVM writes one by itself
 * only at an orderly exit, and the start that matters follows a crash. So a running node has a
 * second JVM write it, and then names it in a file of options that its command line includes.
 */
public final class ClassArchive {
  private static final Logger LOG = LoggerFactory.getLogger(ClassArchive.class);
  private static final String FOLDER_PROPERTY = "pmesh.classArchive";
  private static final String OPTIONS = "options";
  private static final String CLASSES = "classes.list";

  /** Long enough for the node to have loaded what it serves with, and for a rush to be over. */
  private static final Duration SETTLING = Duration.ofSeconds(10);

  private ClassArchive() {}

  /** The JVM options of a node that keeps its archive in this folder. The launcher has the same. */
  public static List<String> options(Path folder) {
    Path dir = folder.toAbsolutePath();
    try {
      Files.write(Files.createDirectories(dir).resolve(OPTIONS), new byte[0], CREATE, APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write to " + dir + ": " + e, e);
    }
    return List.of(
        "-D" + FOLDER_PROPERTY + "=" + dir,
        "-XX:DumpLoadedClassList=" + dir.resolve(CLASSES),
        "@" + dir.resolve(OPTIONS));
  }

  /** Writes the archive in the background, if this JVM was started to have one and has none. */
  static void keepCurrent(BooleanSupplier serving) {
    String folder = System.getProperty(FOLDER_PROPERTY);
    if (folder == null) {
      return;
    }
    Thread thread =
        new Thread(
            () -> {
              do {
                Uninterruptibles.sleepUninterruptibly(SETTLING);
              } while (!serving.getAsBoolean());
              writeUnlessInUse(
                  Path.of(folder).toAbsolutePath(), System.getProperty("java.class.path"));
            },
            "pmesh-class-archive");
    thread.setDaemon(true);
    thread.start();
  }

  private static void writeUnlessInUse(Path dir, String classPath) {
    try {
      // The JVM shares nothing if the archive is damaged, or of other jars or another JVM.
      boolean inUse =
          Files.size(dir.resolve(OPTIONS)) > 0
              && System.getProperty("java.vm.info").contains("sharing");
      boolean onlyJars =
          Splitter.on(File.pathSeparator)
              .splitToStream(classPath)
              .noneMatch(entry -> Files.isDirectory(Path.of(entry)));
      if (!inUse && onlyJars) {
        write(dir, classPath);
        LOG.info("Archived this node's classes in {}, for quicker starts", dir);
      }
    } catch (IOException e) {
      LOG.warn("Cannot archive this node's classes, so its next start is slower: {}", e.toString());
    }
  }

  private static void write(Path dir, String classPath) throws IOException {
    Path archive = dir.resolve("classes.jsa");
    Path list = dir.resolve("archived.list");
    Path log = dir.resolve("archiver.log");
    // Emptied first, so that no crash leaves the options naming half an archive.
    Files.writeString(dir.resolve(OPTIONS), "");
    // The JVM is still writing its list, and the last line may be half there.
    String loaded = Files.readString(dir.resolve(CLASSES));
    Files.writeString(list, loaded.substring(0, loaded.lastIndexOf('\n') + 1));
    Process archiver =
        new ProcessBuilder(
                "nice",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xshare:dump",
                "-XX:+UseSerialGC",
                "-Xmx256m",
                "-XX:SharedClassListFile=" + list,
                "-XX:SharedArchiveFile=" + archive,
                "-cp",
                classPath)
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    if (archiver.onExit().join().exitValue() != 0) {
      throw new IOException("see " + log);
    }
    String quoted = archive.toString().replace("\\", "\\\\").replace("\"", "\\\"");
    Path draft = dir.resolve(OPTIONS + ".new");
    // With its checksum verified, a damaged archive is ignored and does not crash the JVM.
    Files.writeString(draft, "-XX:+VerifySharedSpaces \"-XX:SharedArchiveFile=" + quoted + "\"\n");
    Files.move(draft, dir.resolve(OPTIONS), ATOMIC_MOVE);
  }
}

package dev.pmesh.control;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JVM's archive of a node's classes, which shortens its later starts. A JVM writes one by
 * itself only at an orderly exit, and the start that matters follows a crash. So a running node has
 * a second JVM write it. A node starts whatever has become of these files.
 */
public final class ClassArchive {
  private static final Logger LOG = LoggerFactory.getLogger(ClassArchive.class);
  private static final String FOLDER_PROPERTY = "pmesh.classArchive";
  private static final String CLASS_PATH = System.getProperty("java.class.path");
  private static final String ARCHIVE = "classes.jsa";
  private static final String CLASSES = "classes.list";

  /** Long enough for the node to have loaded what it serves with, and for a rush to be over. */
  private static final Duration SETTLING = Duration.ofSeconds(10);

  private ClassArchive() {}

  /**
   * The JVM options of a node that runs on this JVM's class path, and keeps its archive in a folder
   * that exists when it starts. The launcher has the same.
   */
  public static List<String> options(Path folder) {
    return options(folder.toAbsolutePath(), CLASS_PATH);
  }

  static List<String> options(Path dir, String classPath) {
    // The JVM reads the archive's name as a list, and does not start if that has three parts.
    return dir.toString().contains(File.pathSeparator) || !canBeArchived(classPath)
        ? List.of()
        : List.of(
            "-D" + FOLDER_PROPERTY + "=" + dir,
            "-XX:DumpLoadedClassList=" + dir.resolve(CLASSES),
            "-XX:SharedArchiveFile=" + dir.resolve(ARCHIVE),
            // With its checksum verified, a damaged archive is ignored and does not crash the JVM.
            "-XX:+VerifySharedSpaces");
  }

  /** Writes the archive in the background, if this JVM was started to have one and has none. */
  static void keepCurrent(BooleanSupplier serving) {
    String folder = System.getProperty(FOLDER_PROPERTY);
    // The JVM shares nothing if the archive is missing, damaged, or of other jars or another JVM.
    if (folder == null || System.getProperty("java.vm.info").contains("sharing")) {
      return;
    }
    Thread thread = new Thread(() -> writeOnceSettled(Path.of(folder), serving), "pmesh-archive");
    thread.setDaemon(true);
    thread.start();
  }

  private static boolean canBeArchived(String classPath) {
    return Splitter.on(File.pathSeparator)
        .splitToStream(classPath)
        .noneMatch(entry -> Files.isDirectory(Path.of(entry)));
  }

  private static void writeOnceSettled(Path dir, BooleanSupplier serving) {
    do {
      Uninterruptibles.sleepUninterruptibly(SETTLING);
    } while (!serving.getAsBoolean());
    try {
      write(dir);
      LOG.info("Archived this node's classes in {}, for quicker starts", dir);
    } catch (IOException e) {
      LOG.warn("Cannot archive this node's classes, so its next start is slower: {}", e.toString());
    }
  }

  /** An archive fits only JVMs that lay objects out alike, which depends on the heap's size. */
  private static String asHere(String flag) {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    return "-XX:" + (Boolean.parseBoolean(jvm.getVMOption(flag).getValue()) ? "+" : "-") + flag;
  }

  private static void write(Path dir) throws IOException {
    Path list = dir.resolve(CLASSES + ".whole");
    Path draft = dir.resolve(ARCHIVE + ".new");
    Path output = dir.resolve("classes.out");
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
                asHere("UseCompressedOops"),
                asHere("UseCompressedClassPointers"),
                "-XX:SharedClassListFile=" + list,
                "-XX:SharedArchiveFile=" + draft,
                "-cp",
                CLASS_PATH)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    if (archiver.onExit().join().exitValue() != 0) {
      throw new IOException("see " + output);
    }
    Files.move(draft, dir.resolve(ARCHIVE), ATOMIC_MOVE);
    Files.delete(list);
    Files.delete(output);
  }
}

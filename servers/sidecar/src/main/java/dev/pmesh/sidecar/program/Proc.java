package dev.pmesh.sidecar.program;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What /proc says of the program's life. None of it goes by the wall clock. */
final class Proc {
  /** The number that Linux gives the namespace which sees every process. */
  private static final String ALL_PROCESSES = "pid:[4026531836]";

  /** Of a process's start, among the fields of its stat file that follow its name. */
  private static final int START = 19;

  private Proc() {}

  /** A name that no other process has had, on any machine. */
  static String nameOf(ProcessHandle process) {
    String stat = read(process.pid() + "/stat");
    String start =
        Splitter.on(' ').splitToList(stat.substring(stat.lastIndexOf(')') + 2)).get(START);
    return String.join(" ", boot(), namespace("pid"), Long.toString(process.pid()), start);
  }

  /** The same for a user in this pod, whose network outlives each of its containers. */
  static String nameOf(int uid) {
    return String.join(
        " ",
        boot(),
        namespace("net"),
        Long.toString(SocketFacts.networkCookie()),
        Integer.toString(uid));
  }

  /** Null for one that has ended. */
  static @Nullable String nameIfAlive(ProcessHandle process) {
    try {
      return nameOf(process);
    } catch (UncheckedIOException gone) {
      return null;
    }
  }

  /** The user who owns the sockets that a process makes. */
  static int userOf(ProcessHandle process) {
    String ids =
        read(process.pid() + "/status")
            .lines()
            .filter(line -> line.startsWith("Uid:"))
            .findFirst()
            .orElseThrow();
    return Integer.parseUnsignedInt(Iterables.getLast(Splitter.on('\t').split(ids)));
  }

  /** A variable as the process was started with it, if that can be read. */
  static Optional<String> variable(ProcessHandle process, String name) {
    try {
      return Splitter.on('\0')
          .splitToStream(read(process.pid() + "/environ"))
          .filter(entry -> entry.startsWith(name + "="))
          .map(entry -> entry.substring(name.length() + 1))
          .findFirst();
    } catch (UncheckedIOException hidden) {
      return Optional.empty();
    }
  }

  /** False unless all of the machine's processes can be seen from here. */
  static boolean runsNothing(int uid) {
    return namespace("pid").equals(ALL_PROCESSES)
        && Files.exists(Path.of("/proc/1/status"))
        && ProcessHandle.allProcesses().noneMatch(each -> mayRunAs(each, uid));
  }

  static boolean mayRunAs(ProcessHandle process, int uid) {
    try {
      return read(process.pid() + "/status")
          .lines()
          .anyMatch(line -> line.startsWith("Uid:") && (line + "\t").contains("\t" + uid + "\t"));
    } catch (UncheckedIOException unreadable) {
      return process.isAlive();
    }
  }

  private static String boot() {
    return read("sys/kernel/random/boot_id").strip();
  }

  private static String namespace(String kind) {
    try {
      return Files.readSymbolicLink(Path.of("/proc/self/ns", kind)).toString();
    } catch (IOException e) {
      throw new UncheckedIOException("a sidecar needs /proc", e);
    }
  }

  private static String read(String file) {
    // Files.readString asks for one byte first, after which a file of /proc/sys may give no more.
    try (var in = Files.newInputStream(Path.of("/proc", file))) {
      return new String(in.readAllBytes(), ISO_8859_1);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read /proc/" + file, e);
    }
  }
}

package dev.pmesh.weaver.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.internal.link.PeerMarks;
import java.io.File;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The files that hold a service's data with no stamp to say so: what the JVM dumps by itself, and
 * logs that could take no attributes. Their label is unknown, so it is the most that it can be. No
 * other file gets labelled data without a stamp, and so settings and code stay public.
 */
final class Undeclared {
  /** How a heap dump, a compressed one and a flight recording begin. */
  private static final Pattern BEGINS_AS_A_DUMP =
      Pattern.compile("JAVA PROFILE|\\x1f\\x8b.{8}HPROF |FLR\\x00", Pattern.DOTALL);

  private static final int HEAD_BYTES = 16;
  private static final Pattern NAMED_AS_A_DUMP = Pattern.compile("\\.(hprof(\\.gz)?|jfr)$");
  private static final String SYSTEM_LOGS = "/var/log/";
  private static final Pattern NAMED_AS_A_LOG =
      Pattern.compile("\\.(log|out)([-_.][-_.\\d]*)?(gz|zip|bz2|xz|zst)?$|/logs?/[^/]+$");

  private static final Map<FileDescriptor, Sort> OPEN = new MapMaker().weakKeys().makeMap();

  private enum Sort {
    PLAIN,
    LOG,
    DUMP,
    /** This JVM's recorder keeps it, and may still be writing. */
    OWN_RECORDING
  }

  private Undeclared() {}

  /** Runs what a read runs, since that may be a class loader's. */
  static void prepare() {
    try (var own = new FileInputStream(System.getProperty("java.home") + "/lib/modules")) {
      Label unused = labelOf(sortOf(own.getFD(), null), own.getFD(), true, Policy.EMPTY);
    } catch (IOException notAnImage) {
      // The first read then loads the classes.
    }
  }

  /** What bytes from an open file have besides its stamp. */
  static Label ofOpenFile(FileDescriptor open, @Nullable String path, boolean stamped)
      throws IOException {
    Gate gate = Exits.lastGate();
    if (gate == null) {
      return Label.PUBLIC;
    }
    Sort sort = OPEN.get(open);
    return labelOf(sort == null ? sortOf(open, path) : sort, open, stamped, gate.lastPolicy());
  }

  private static Label labelOf(Sort sort, FileDescriptor open, boolean stamped, Policy policy)
      throws IOException {
    return switch (sort) {
      case PLAIN -> Label.PUBLIC;
      case LOG -> stamped ? Label.PUBLIC : ofAnyLog(policy);
      case DUMP ->
          Dumps.isStamped(StoredLabel.of(open), Inode.version(open))
              ? Label.PUBLIC
              : ofAnyDump(policy);
      case OWN_RECORDING -> Dumps.everHeld();
    };
  }

  private static Sort sortOf(FileDescriptor open, @Nullable String path) throws IOException {
    byte[] head = Inode.head(open, HEAD_BYTES);
    if (head != null && head.length == 0) {
      return Sort.PLAIN;
    }
    String name = Contents.keyNow(open);
    name = name != null ? name : path == null ? "" : Contents.key(path);
    Sort sort;
    if (head != null && BEGINS_AS_A_DUMP.matcher(new String(head, ISO_8859_1)).lookingAt()) {
      sort = Dumps.isOfTheRecorder(name) ? Sort.OWN_RECORDING : Sort.DUMP;
    } else {
      sort = isAnUnlistedLog(name, StoredLabel.of(open)) ? Sort.LOG : Sort.PLAIN;
    }
    if (head == null || head.length == HEAD_BYTES) {
      OPEN.put(open, sort);
    }
    return sort;
  }

  /**
   * As {@link #ofOpenFile}, for one that is copied or moved. A dump is told by its name here, since
   * to open a file and close it would release the process's locks on it.
   */
  static Label ofPath(String path) throws IOException {
    Gate gate = Exits.lastGate();
    File file = new File(path);
    if (gate == null || !file.isFile() || file.length() == 0) {
      return Label.PUBLIC;
    }
    String name = Contents.key(path);
    StoredLabel stored = StoredLabel.of(path);
    if (NAMED_AS_A_DUMP.matcher(name).find() && !Dumps.isStamped(stored, Inode.version(path))) {
      return Dumps.isOfTheRecorder(name) ? Dumps.everHeld() : ofAnyDump(gate.lastPolicy());
    }
    return isAnUnlistedLog(name, stored) && stored.find() == null
        ? ofAnyLog(gate.lastPolicy())
        : Label.PUBLIC;
  }

  /** A log with no stamp is about to get another name, which must tell as much as its own. */
  static void keepKnown(String source, String target) throws IOException {
    StoredLabel stored = StoredLabel.of(source);
    Label held = ofPath(source);
    if (!Exits.isPublic(held)
        && !stored.add(held, null)
        && isAnUnlistedLog(Contents.key(source), stored)) {
      requireKnownAsALog(Contents.keyOfNew(target), stored);
    }
  }

  private static boolean isAnUnlistedLog(String name, StoredLabel stored) {
    return isTakenForALog(name, stored) && Places.labelOf(name) == null;
  }

  /**
   * Whether each reader knows that the file may lack its stamp. A service cannot stamp a log that
   * another user owns, which a reader can tell only by where such logs are kept.
   */
  private static boolean isTakenForALog(String name, StoredLabel stored) {
    return name.contains(SYSTEM_LOGS)
        || (NAMED_AS_A_LOG.matcher(name).find() && stored.isUnsupported());
  }

  /**
   * Labelled lines are about to be under this name with no stamp. Throws if no reader could tell.
   */
  static void requireKnownAsALog(String name, StoredLabel stored) throws UnmarkedLog {
    if (!isTakenForALog(name, stored) && Places.labelOf(name) == null) {
      throw new UnmarkedLog(name);
    }
  }

  private static Label ofAnyLog(Policy policy) {
    Label any =
        Label.joinAll(
            policy.destinations(Kind.SINK).stream()
                .filter(sink -> sink.startsWith(Contents.LOG))
                .map(sink -> PeerMarks.admitted(policy, sink))
                .toList());
    return Exits.isPublic(any) ? any : policy.consent().ofUnknownMembers(Contents.LOG, any);
  }

  private static Label ofAnyDump(Policy policy) {
    return policy.consent().ofUnknownMembers(Dumps.SINK, policy.anything());
  }
}

package dev.pmesh.weaver.files;

import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.PerVersion;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.exits.HandOver;
import dev.pmesh.enforcer.exits.Logs;
import dev.pmesh.enforcer.exits.Pass;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.io.Closeable;
import java.io.File;
import java.io.FileDescriptor;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A file or a child process that code writes to without an adapter. Public data may go to any, and
 * other data only to one that the policy lists.
 */
public final class LocalExit extends PerVersion<Optional<String>, RuntimeException> {
  private static final Map<Object, LocalExit> OPEN = new MapMaker().weakKeys().makeMap();

  /** Stands for a stream that was made from a bare descriptor. */
  private static final String NAMELESS = "file:(descriptor)";

  private final String name;

  /** The sink to check if the policy does not list the name. */
  private final String otherwise;

  /** Found at first need. */
  private volatile @Nullable String key;

  private volatile @Nullable Contents contents;

  /** What has been stored with the open file, or with a child's files. */
  private volatile Label stored = Label.PUBLIC;

  /** The exit that symbolic links lead to, or this one. Found at first need. */
  private volatile @Nullable LocalExit real;

  /** The files that a child process's output goes to. */
  private volatile List<ChildOutput> outputs = List.of();

  /** Whether a child writes to this process's standard output or error. */
  private volatile boolean sharesTheLog;

  /** The next child of a pipeline. */
  private volatile @Nullable LocalExit next;

  /** The label of all that a running child has been given. */
  private volatile @Nullable AtomicReference<Label> given;

  private LocalExit(String name) {
    this(name, name.substring(0, name.indexOf(':') + 1) + "(unlisted)");
  }

  private LocalExit(String name, String otherwise) {
    this.name = name;
    this.otherwise = otherwise;
  }

  /** This exit, taken for the sink unless the policy lists it. */
  LocalExit orElse(@Nullable String sink) {
    return sink == null ? this : new LocalExit(name, sink);
  }

  static LocalExit file(String path) {
    return new LocalExit("file:" + Path.of(path).toAbsolutePath().normalize());
  }

  /** Checks the name of a new folder. One on the way to a listed file tells nothing. */
  static void checkFolder(Zone zone, String path) throws IOException {
    LocalExit inside = new LocalExit(file(path).name + "/");
    try {
      if (zone.gate().policy().destinations(Kind.SINK).stream()
          .anyMatch(sink -> sink.startsWith(inside.name))) {
        return;
      }
    } catch (RefusedException noLease) {
      // The check reports it.
    }
    inside.check(zone);
  }

  /** The child is null if it has yet to start. */
  static LocalExit process(ProcessBuilder builder, @Nullable Process child) {
    LocalExit exit = new LocalExit("process:" + builder.command().get(0));
    exit.outputs =
        Stream.of(
                builder.redirectOutput().file(),
                builder.redirectErrorStream() ? null : builder.redirectError().file())
            .filter(Objects::nonNull)
            .map(file -> ChildOutput.of(file, child))
            .toList();
    exit.sharesTheLog =
        builder.redirectOutput().equals(Redirect.INHERIT)
            || (!builder.redirectErrorStream() && builder.redirectError().equals(Redirect.INHERIT));
    exit.given = child == null ? null : ChildPipe.givenTo(child);
    return exit;
  }

  /** The first child, which leads to all the others. */
  static LocalExit pipeline(List<ProcessBuilder> builders, List<Process> children) {
    LocalExit first = process(builders.get(0), children.get(0));
    int count = children.size();
    first.next =
        count == 1 ? null : pipeline(builders.subList(1, count), children.subList(1, count));
    return first;
  }

  /** What a child is given may come back through its pipes. */
  void give(Label label) {
    AtomicReference<Label> all = given;
    if (all != null
        && !Objects.requireNonNull(all.get()).covers(label)
        && !isInitializingAClass()) {
      all.accumulateAndGet(label, Label::join);
    }
  }

  /** What a child is given may come out wherever its output goes. */
  private void labelOutputs(Zone zone) throws IOException {
    Label label = zone.label();
    if (sharesTheLog) {
      checkLog(zone);
    }
    LocalExit further = next;
    if (further != null) {
      further.check(zone);
    }
    for (ChildOutput output : outputs) {
      LocalExit file = file(output.path().getPath());
      file.check(zone);
      String now = output.now().orElse(output.path()).getPath();
      file.checkNames(zone, now, Contents.key(now));
      if (!stored.covers(label)) {
        output.give(label);
        file.checkNames(zone, now, Contents.key(now));
        String last = Contents.key(output.now().orElse(output.path()).getPath());
        file.checkNames(zone, last, last);
      }
    }
    stored = stored.join(label);
    give(label);
  }

  private static void checkLog(Zone zone) throws IOException {
    new LocalExit(Logs.sink(zone), Logs.sink(zone)).check(zone);
  }

  /**
   * As {@link #start}, and gives the open file the label. A link or move makes its name known and
   * then reads the label, and this does the reverse, so one of the two sees the other.
   */
  @Nullable HandOver startWrite(
      Zone zone, Closeable stream, FileDescriptor descriptor, Function<String, HandOver> toSink)
      throws IOException {
    Contents noted = contents;
    Label before = noted == null ? stored : stored.join(noted.settled());
    HandOver handOver =
        start(
            zone,
            stream,
            sink -> {
              checkNamesNow(zone, descriptor);
              return toSink.apply(sink);
            });
    if (handOver == null) {
      return null;
    }
    try {
      willHold(descriptor, handOver.label(), null);
      if (name.startsWith("file:") && !before.covers(handOver.label())) {
        checkNamesNow(zone, descriptor);
        // A move may have ended, and been forgotten, since that check asked for the name.
        checkNamesNow(zone, descriptor);
      }
      return handOver;
    } catch (IOException unlabelled) {
      handOver.close();
      throw unlabelled;
    } catch (FlowException denied) {
      handOver.close();
      if (isInitializingAClass()) {
        return null;
      }
      throw failure(stream, denied);
    }
  }

  /** An open file may have been moved or linked into a place that is listed for less. */
  private void checkNamesNow(Zone zone, FileDescriptor descriptor) {
    if (name.startsWith("file:")) {
      String now = Contents.keyNow(descriptor);
      checkNames(
          zone, now == null ? key() : Contents.pathTo(descriptor), now == null ? key() : now);
    }
  }

  private void checkNameNow(Zone zone, String now) {
    if (!now.equals(key())) {
      checkAlso(zone, new LocalExit("file:" + now));
    }
  }

  private void checkNames(Zone zone, String file, String now) {
    checkNameNow(zone, now);
    for (String link : HardLinks.forbidden(file, now, zone.gate().policy(), zone.label())) {
      checkAlso(zone, new LocalExit("file:" + link));
    }
  }

  /** A name that is listed must not lead into a place that is listed for less. */
  private void checkRealName(Zone zone) {
    LocalExit found = real;
    if (found == null) {
      String resolved = "file:" + key();
      found = resolved.equals(name) ? this : new LocalExit(resolved);
      real = found;
    }
    checkAlso(zone, found);
  }

  private void checkAlso(Zone zone, LocalExit found) {
    Policy policy = zone.gate().policy();
    if (found != this && !found.under(policy).equals(under(policy))) {
      found.under(policy).ifPresent(sink -> Exits.rest(zone, sink).close());
    }
  }

  /** The exit behind an open file's descriptor. */
  public static LocalExit behind(FileDescriptor descriptor, @Nullable String path) {
    return OPEN.computeIfAbsent(
        descriptor, unused -> path == null ? new LocalExit(NAMELESS) : file(path));
  }

  /** As {@link #countPublic()}. Most writes are in no zone, and need not find their exit. */
  static void countPublic(FileDescriptor descriptor, @Nullable String path) {
    if (Exits.zone() != null) {
      behind(descriptor, path).countPublic();
    }
  }

  /** Counts a use that needs no check, if a zone with public data makes it. */
  void countPublic() {
    Zone zone = Exits.zone();
    if (zone != null && Pass.current() == null) {
      zone.gate().countPublic(this);
    }
  }

  /**
   * Data with this label is about to go through this open file.
   *
   * @param sink the name that an adapter gives the file
   */
  void willHold(FileDescriptor descriptor, Label label, @Nullable String sink) throws IOException {
    Contents known = contents;
    if (!name.startsWith("file:") || stored.covers(label)) {
      return;
    }
    if (known != null && known.has(label, sink)) {
      return;
    }
    if (StoredLabel.of(descriptor).add(label, sink)) {
      stored = stored.join(label);
      return;
    }
    if (name.equals(NAMELESS)) {
      return;
    }
    if (known != null) {
      known.add(label, sink);
    }
    String now = keyNow(descriptor);
    File file = new File(now);
    // A scratch file is deleted as soon as it is open.
    if (file.isFile() || !file.exists()) {
      Contents named = Contents.of(now);
      named.add(label, sink);
      contents = known == null ? named : known;
    }
  }

  /** This thread has read from this open file. */
  void wasRead(FileDescriptor descriptor) {
    Contents known = contents;
    if (known == null) {
      known = Contents.find(keyNow(descriptor));
    }
    if (known == null) {
      // Another process may have renamed it.
      Contents.readIfAny(key());
    } else {
      contents = known;
      known.read();
    }
  }

  private String keyNow(FileDescriptor descriptor) {
    String now = Contents.keyNow(descriptor);
    return now == null ? key() : now;
  }

  private String key() {
    String known = key;
    if (known == null) {
      known = Contents.key(name.substring(name.indexOf(':') + 1));
      key = known;
    }
    return known;
  }

  void isBehind(FileDescriptor descriptor) {
    OPEN.put(descriptor, this);
  }

  /** The audit gets the policy's entry and not the path, which may itself hold data. */
  @Override
  protected Optional<String> lookUp(Policy policy) {
    return Exits.entry(policy, name);
  }

  /** Checks a use that hands over no more than a name or a few arguments. */
  public void check(Zone zone) throws IOException {
    check(zone, sink -> Exits.rest(zone, sink));
  }

  /** As {@link #check(Zone)}, for a use of the file that has this name now, and maybe others. */
  void checkInPlace(Zone zone) throws IOException {
    check(
        zone,
        sink -> {
          checkNames(zone, key(), key());
          return Exits.rest(zone, sink);
        });
  }

  private void check(Zone zone, Function<String, HandOver> toSink) throws IOException {
    HandOver handOver = start(zone, () -> {}, toSink);
    if (handOver != null) {
      handOver.close();
    }
  }

  /**
   * Starts a hand-over, or closes the stream and throws.
   *
   * @return null if the write needs none
   */
  @Nullable HandOver start(Zone zone, Closeable stream, Function<String, HandOver> toSink)
      throws IOException {
    if (name.equals("file:/dev/null")) {
      return null;
    }
    try {
      Optional<String> entry = under(zone.gate().policy());
      if (entry.isEmpty() && isInitializingAClass()) {
        return null;
      }
      if (name.startsWith("file:") && !name.equals(NAMELESS)) {
        checkRealName(zone);
      }
      return labelling(zone, stream, toSink.apply(entry.orElse(otherwise)));
    } catch (FlowException denied) {
      if (isInitializingAClass()) {
        return null;
      }
      throw failure(stream, denied);
    }
  }

  private HandOver labelling(Zone zone, Closeable stream, HandOver handOver) throws IOException {
    try {
      if (name.startsWith("process:")) {
        labelOutputs(zone);
      }
      return handOver;
    } catch (IOException denied) {
      handOver.close();
      Exits.shut(stream);
      throw denied;
    } catch (FlowException denied) {
      handOver.close();
      throw denied;
    }
  }

  IOException failure(Closeable stream, FlowException denied) {
    Exits.shut(stream);
    if (Exits.gates().isEmpty()) {
      return new IOException(
          denied.getMessage() + ". The enforcer has closed. Send data to " + name + " before that",
          denied);
    }
    return new IOException(
        denied.getMessage()
            + (Exits.formerHolder() == null
                ? ". This zone holds data that is not public. To let it go to "
                : ". This thread has held a request's data, so write public data inside a zone."
                    + " To let that data go to ")
            + name
            + ", "
            + Exits.listing(name)
            + (name.startsWith("file:") ? ", or write with a FileSink" : ""),
        denied);
  }

  /**
   * Libraries unpack their native code when they are first used, which may be in any request. A
   * static initializer is given nothing by that request, and its failure would be for good.
   */
  private static boolean isInitializingAClass() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("<clinit>")));
  }
}

package dev.pmesh.weaver.files;

import com.google.common.collect.Iterables;
import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.PerVersion;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.exits.HandOver;
import dev.pmesh.enforcer.exits.Logs;
import dev.pmesh.enforcer.exits.Pass;
import dev.pmesh.enforcer.exits.TrialExits;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.weaver.sockets.Backlog;
import dev.pmesh.weaver.sockets.Replies;
import java.io.Closeable;
import java.io.FileDescriptor;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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

  private static final String UNLISTED = "(unlisted)";

  private final String name;

  /** The sink to check if the policy does not list the name. */
  private final String otherwise;

  private final OpenFile open;

  private volatile boolean nativeCode;

  /** The exit that symbolic links lead to, or this one. Found at first need. */
  private volatile @Nullable LocalExit real;

  /** The files that a child process's output goes to. */
  private volatile List<Output> outputs = List.of();

  /** Whether a child writes to this process's standard output or error. */
  private volatile boolean sharesTheLog;

  /** The next child of a pipeline. */
  private volatile @Nullable LocalExit next;

  /** The label of all that a running child has been given. */
  private volatile ChildPipe.@Nullable Holdings given;

  private volatile @Nullable ProcessHandle child;

  /** A file that a child's output goes to. It has no descriptor until the child starts. */
  record Output(String path, @Nullable FileDescriptor open) {}

  private LocalExit(String name) {
    this(name, name.substring(0, name.indexOf(':') + 1) + UNLISTED);
  }

  private LocalExit(String name, String otherwise) {
    this.name = name;
    this.otherwise = otherwise;
    this.open = new OpenFile(path(), name.equals(NAMELESS) || !name.startsWith("file:"));
  }

  /** This exit, taken for the sink unless the policy lists it. */
  LocalExit orElse(@Nullable String sink) {
    return sink == null ? this : new LocalExit(name, sink);
  }

  static LocalExit file(String path) {
    return new LocalExit("file:" + Path.of(path).toAbsolutePath().normalize());
  }

  static LocalExit nativeCode(String name) {
    return new LocalExit("native:" + name);
  }

  /** Checks the name of a new folder. One on the way to a listed file tells nothing. */
  static void checkFolder(Zone zone, String path) throws IOException {
    LocalExit inside = new LocalExit(file(path).name + "/");
    Places places = Places.now();
    if ((places == null || !places.anyIn(inside.path())) && !inside.isForNativeCode(zone)) {
      inside.check(zone);
    }
  }

  boolean isListed(Gate gate) {
    return under(gate.lastPolicy()).isPresent();
  }

  /** Whether a library may make this file or folder. It looks at the stack only before a block. */
  boolean isForNativeCode(Zone zone) {
    return name.startsWith("file:") && !isListed(zone.gate()) && NativeLibraries.isLoading();
  }

  /** Whether a write with this first argument is part of unpacking a native library. */
  boolean unpacks(Zone zone, Object written) {
    if ((nativeCode || NativeLibraries.begins(written)) && isForNativeCode(zone)) {
      nativeCode = true;
      return true;
    }
    return false;
  }

  OpenFile open() {
    return open;
  }

  private String path() {
    return name.substring(name.indexOf(':') + 1);
  }

  static LocalExit process(ProcessBuilder builder) {
    LocalExit exit = new LocalExit("process:" + builder.command().get(0));
    exit.outputs =
        Stream.of(
                builder.redirectOutput().file(),
                builder.redirectErrorStream() ? null : builder.redirectError().file())
            .filter(file -> file != null && !file.equals(Redirect.DISCARD.file()))
            .map(file -> new Output(file.getPath(), null))
            .toList();
    exit.sharesTheLog =
        builder.redirectOutput().equals(Redirect.INHERIT)
            || (!builder.redirectErrorStream() && builder.redirectError().equals(Redirect.INHERIT));
    return exit;
  }

  /** This thread has started the command, and may have put its data in the arguments. */
  void started(Process run, List<Output> files, @Nullable HeldInput input) {
    outputs = List.copyOf(files);
    given = ChildPipe.givenTo(run, input, new Replies(List.of(name), new LocalExit(name)));
    child = run.toHandle();
    Zone starter = Exits.uncheckedWriter();
    if (starter != null) {
      give(starter.label());
    }
  }

  /** A {@link Relay} has read some of this child's output. Throws if there is no lease. */
  Label ofRelayedOutput() throws IOException {
    return ofUnreadOutput().join(Objects.requireNonNull(given).label());
  }

  void leadsTo(LocalExit further) {
    next = further;
  }

  /** All that a {@link Relay} may come to be given under the present policy. */
  private Label ofUnreadOutput() {
    Gate gate = hasUnreadOutput() ? Exits.lastGate() : null;
    String sink =
        gate == null
            ? null
            : under(gate.lastPolicy()).or(() -> Exits.observed(gate, name)).orElse(null);
    if (gate == null) {
      return Label.PUBLIC;
    }
    return sink == null
        ? gate.heldByUnlisted(gate.target(name).asPeer())
        : gate.heldBy(gate.target(sink).asPeer()).join(mayRemember(gate.policy()));
  }

  private boolean hasUnreadOutput() {
    return next != null || sharesTheLog || !outputs.isEmpty();
  }

  private Label mayRemember(Policy policy) {
    return new Replies.Peer(List.of(name)).apply(policy);
  }

  /** Fails a start whose output could be stopped halfway, with no change of the policy. */
  void checkUnreadOutput() throws IOException {
    try {
      Label kept = ofUnreadOutput();
      Zone zone = Exits.isPublic(kept) ? null : Exits.uncheckedWriter(kept);
      if (zone != null) {
        checkOutputs(zone);
      }
    } catch (IOException | FlowException denied) {
      throw new IOException(
          "%s may give out all that it may be sent, unless it is 'stateless: true': %s"
              .formatted(name, denied.getMessage()),
          Objects.requireNonNullElse(denied.getCause(), denied));
    }
  }

  /** What a child is given may come back through its pipes. */
  private void give(Label label) {
    ChildPipe.Holdings all = given;
    if (all != null) {
      all.add(label);
    }
  }

  /** What a child is given may come out wherever its output goes. */
  private void checkOutputs(Zone zone) throws IOException {
    if (sharesTheLog) {
      checkLog(zone);
    }
    LocalExit further = next;
    if (further != null) {
      further.check(zone);
    }
    for (Output output : outputs) {
      if (output.open == null) {
        file(output.path).checkInPlace(zone);
      } else if (output.open.valid()) {
        LocalExit file = behind(output.open, output.path);
        file.check(zone);
        file.checkNamesNow(zone, output.open);
      }
    }
    give(zone.label());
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
    Label before = open.stamp();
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
      open.willHold(descriptor, handOver.label(), null);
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

      throw failure(stream, denied);
    }
  }

  /** An open file may have been moved or linked into a place that is listed for less. */
  private void checkNamesNow(Zone zone, FileDescriptor descriptor) {
    if (name.startsWith("file:")) {
      String now = Contents.keyNow(descriptor);
      checkNames(
          zone,
          now == null ? open.key() : Contents.pathTo(descriptor),
          now == null ? open.key() : now);
    }
  }

  private void checkNameNow(Zone zone, String now) {
    if (!now.equals(open.key())) {
      checkAlso(zone, new LocalExit("file:" + now));
    }
  }

  private void checkNames(Zone zone, String file, String now) {
    checkNameNow(zone, now);
    Places places = Places.now();
    for (String other :
        Iterables.concat(
            NewName.expectedFor(now), places == null ? List.of() : places.otherNames(now))) {
      checkAlso(zone, new LocalExit("file:" + other));
    }
    HardLinks.requireNoUnknownName(zone.gate(), file);
    for (LocalExit reader : HeldInput.readersOf(file)) {
      reader.checkInput(zone);
    }
  }

  /** Data is about to go to a file that this child has as its input. */
  private void checkInput(Zone zone) {
    Exits.rest(zone, under(zone.gate().policy()).orElseGet(() -> unlisted(zone.gate()))).close();
  }

  /** A name that is listed must not lead into a place that is listed for less. */
  private void checkRealName(Zone zone) {
    LocalExit found = real;
    if (found == null) {
      String resolved = "file:" + open.key();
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

  /** Public data is about to go through an open file. */
  static void willWritePublic(FileDescriptor descriptor, @Nullable String path) throws IOException {
    if (Exits.zone() == null && Places.now() == null) {
      TrialExits.wroteFile(path);
      return;
    }
    LocalExit exit = behind(descriptor, path);
    exit.open.willHoldPublic(descriptor);
    exit.countPublic();
  }

  /** Counts a use that needs no check, if a zone with public data makes it. */
  void countPublic() {
    Zone zone = Exits.zone();
    if (zone != null && Pass.current() == null && !Logs.isInLogger()) {
      Exits.countPublic(zone.gate(), under(zone.gate().lastPolicy()).orElse(otherwise));
    }
  }

  /** A line with this label is about to go to a standard stream, which may be a file. */
  public static void willPrint(FileDescriptor stream, Label label) throws IOException {
    OpenFile.behind(stream, null).willHold(stream, label, Contents.LOG);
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
          checkNames(zone, open.key(), open.key());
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

      if (name.startsWith("file:") && !name.equals(NAMELESS)) {
        checkRealName(zone);
      }
      return labelling(zone, stream, toSink.apply(entry.orElseGet(() -> unlisted(zone.gate()))));
    } catch (FlowException denied) {

      throw failure(stream, denied);
    }
  }

  private String unlisted(Gate gate) {
    return otherwise.endsWith(UNLISTED) ? Exits.observed(gate, name).orElse(otherwise) : otherwise;
  }

  private HandOver labelling(Zone zone, Closeable stream, HandOver handOver) throws IOException {
    try {
      if (name.startsWith("process:")) {
        checkOutputs(zone);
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

  /**
   * A write has stopped halfway. A child would take the end of its input for the end of the data.
   */
  void cutShort() {
    ProcessHandle reader = child;
    if (reader != null) {
      reader.destroyForcibly();
    }
  }

  IOException failure(Closeable stream, FlowException denied) {
    Backlog.spoilArchive(stream);
    Exits.shut(stream);
    if (denied instanceof RefusedException refused
        && refused.reason() == RefusedException.Reason.UNTRACEABLE) {
      return new IOException("cannot write to " + name + ": " + denied.getMessage(), denied);
    }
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
}

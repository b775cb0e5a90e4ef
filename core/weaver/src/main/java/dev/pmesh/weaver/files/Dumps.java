package dev.pmesh.weaver.files;

import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.exits.Pass;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.runtime.Reflected;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.io.File;
import java.io.IOException;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * A heap dump or a flight recording may show anything in the process. So to make one is a write of
 * all that the process has held. One that the JVM makes with no Java code is {@link Undeclared}.
 */
@AutoService(Weaving.class)
public final class Dumps implements Weaving {
  /** In place of an adapter's name for a file, says that its stamp covers the whole dump. */
  static final String SINK = "dump:";

  @Override
  public void declare(Weaver weaver) {
    weaver.advise("com.sun.management.internal.HotSpotDiagnostic", named("dumpHeap"), Heap.class);
    weaver.advise("jdk.jfr.internal.PlatformRecording", named("dumpStopped"), Flight.class);
  }

  @Override
  public void install(Instrumentation instrumentation) {
    ModuleLayer.boot()
        .findModule("jdk.jfr")
        .ifPresent(
            recorder ->
                instrumentation.redefineModule(
                    recorder,
                    Set.of(),
                    Map.of("jdk.jfr.internal", Set.of(Dumps.class.getModule())),
                    Map.of(),
                    Set.of(),
                    Map.of()));
  }

  static Label everHeld() {
    Gate last = Exits.lastGate();
    return Exits.gates().stream()
        .map(Gate::everHeld)
        .reduce(last == null ? Label.PUBLIC : last.everHeld(), Label::join);
  }

  /** Whether the stamp is this dump's, and not that of one which the JVM has written over. */
  static boolean isStamped(StoredLabel file, byte @Nullable [] version) throws IOException {
    return SINK.equals(file.sink()) && !LastWrite.isOutdated(file, version);
  }

  /** Whether it is one of the files in which this JVM's recorder gathers its events. */
  static boolean isOfTheRecorder(String name) {
    String repository = System.getProperty("jdk.jfr.repository");
    return repository != null && name.startsWith(Contents.key(repository) + File.separator);
  }

  /** Throws unless the file may have all that the process has held, and gives that. */
  private static Label check(String path) throws IOException {
    Label held = everHeld();
    Gate gate = Exits.lastGate();
    if (gate != null && !Exits.isPublic(held)) {
      LocalExit.file(path).checkInPlace(gate.open(held, "a dump of the process", null));
    }
    return held;
  }

  /** A file that takes no stamp is read as any process's dump. */
  private static void stamp(String path, Label held) throws IOException {
    StoredLabel file = StoredLabel.of(path);
    if (file.add(held, SINK)) {
      file.noteWrite(Inode.version(path));
    }
  }

  static final class Heap {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.Argument(0) String path) throws IOException {
      Label unused = check(path);
    }

    /** Another thread may have read more before the JVM stopped for the dump. */
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.Argument(0) String path) throws IOException {
      try {
        stamp(path, check(path));
      } catch (IOException denied) {
        Files.deleteIfExists(Path.of(path));
        throw denied;
      }
    }
  }

  /** The recorder's own thread may do the copying, and must not keep the label. */
  static final class Flight {
    private record Copy(String path, Label held, Pass pass) {}

    @Advice.OnMethodEnter(inline = false)
    static Object enter(@Advice.Argument(0) Object destination) throws IOException {
      String path = (String) Reflected.call(destination, "getRealPathText");
      return new Copy(path, check(path), Pass.withoutData());
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter Object entered) throws IOException {
      Copy copy = (Copy) entered;
      copy.pass.close();
      stamp(copy.path, copy.held);
    }
  }
}

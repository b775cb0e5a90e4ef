package dev.pmesh.weaver.heap;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.jna.Native;
import com.sun.jna.NativeLibrary;
import dev.pmesh.agent.AgentJar;
import dev.pmesh.testkit.contract.GuardedProcess;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjIntConsumer;
import org.apache.commons.lang3.function.Failable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledForJreRange;
import org.junit.jupiter.api.io.TempDir;

/** Native code gets data only if the policy lists it. */
@Timeout(120)
class NativeCodeTest {
  private static final class Libc {
    static {
      Native.register(Libc.class, "c");
    }

    static native int mkdir(String path, int mode);

    static native int getpid();
  }

  private static final class Own {
    static {
      Native.register(Own.class, "c");
    }

    native int mkdir(String path, int mode);
  }

  private static void byReflection(String path, int mode) {
    try {
      Libc.class.getDeclaredMethod("mkdir", String.class, int.class).invoke(null, path, mode);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }

  private static ObjIntConsumer<String> through(MethodHandle mkdir) {
    return (path, mode) ->
        Failable.run(() -> assertThat((int) mkdir.invokeExact(path, mode)).isZero());
  }

  private static List<ObjIntConsumer<String>> ways() throws ReflectiveOperationException {
    Lookup lookup = MethodHandles.lookup();
    MethodType shape = MethodType.methodType(int.class, String.class, int.class);
    return List.of(
        NativeCodeTest::byReflection,
        through(lookup.findStatic(Libc.class, "mkdir", shape)),
        through(lookup.unreflect(Libc.class.getDeclaredMethod("mkdir", shape.parameterArray()))),
        through(lookup.findVirtual(Own.class, "mkdir", shape).bindTo(new Own())),
        through(lookup.bind(new Own(), "mkdir", shape)),
        Folders.inNativeCode()::mkdir,
        (path, mode) -> assertThat(Libc.mkdir(path, mode)).isZero(),
        Libc::mkdir,
        (path, mode) ->
            NativeLibrary.getInstance("c")
                .getFunction("mkdir")
                .invokeInt(new Object[] {path, mode}));
  }

  @Test
  void eachWayIntoItIsASink(@TempDir Path dir) throws Exception {
    try (var app = new GuardedProcess()) {
      var ways = ways();
      for (ObjIntConsumer<String> way : ways) {
        Path open = dir.resolve("open" + ways.indexOf(way));
        Path secret = dir.resolve("secret" + ways.indexOf(way));
        app.mesh.apply(GuardedProcess.policy("native:*", "ads"));
        app.inPublic(() -> way.accept(open.toString(), 0700));
        assertThat(open).exists();
        assertThatThrownBy(() -> app.withFaith(() -> way.accept(secret.toString(), 0700)))
            .isInstanceOf(UncheckedIOException.class);
        assertThat(secret).doesNotExist();
      }
      app.mesh.apply(
          GuardedProcess.policy(
              "native:c", "matchmaking", "native:dev.pmesh.weaver.heap.*", "matchmaking"));
      for (ObjIntConsumer<String> way : ways) {
        Path secret = dir.resolve("secret" + ways.indexOf(way));
        app.withFaith(() -> way.accept(secret.toString(), 0700));
        assertThat(secret).exists();
        var later = app.labelAfter(() -> way.accept(secret + "-later", 0700));
        assertThat(app.mesh.policy().categories(later)).contains("religion");
      }
    }
  }

  @Test
  @EnabledForJreRange(minVersion = 22)
  void soIsAForeignFunction() throws Exception {
    new GuardedProcess().close();
    assertIsASink(downcall("getpid"));
  }

  private static void assertIsASink(MethodHandle getpid) throws Exception {
    try (var app = new GuardedProcess()) {
      app.inPublic(() -> assertThat(catchThrowable(getpid::invokeWithArguments)).isNull());
      app.withFaith(
          () ->
              assertThatThrownBy(getpid::invokeWithArguments).hasMessageContaining("native:dev."));
    }
  }

  static final class Early {
    public static void main(String[] args) throws Exception {
      MethodHandle getpid =
          Runtime.version().feature() >= 22
              ? downcall("getpid")
              : MethodHandles.lookup()
                  .findStatic(Libc.class, "getpid", MethodType.methodType(int.class));
      assertThat(catchThrowable(getpid::invokeWithArguments)).isNull();
      assertIsASink(getpid);
      System.exit(0);
    }
  }

  @Test
  void soIsAHandleThatIsOlderThanTheEnforcer() throws Exception {
    ProcessBuilder jvm = GuardedProcess.jvm(Early.class).redirectErrorStream(true);
    jvm.command().add(1, AgentJar.option());
    Process child = jvm.start();
    String output = new String(child.getInputStream().readAllBytes(), UTF_8);
    assertThat(child.waitFor()).as(output).isZero();
  }

  /** By reflection, as these sources are for Java 17. */
  private static MethodHandle downcall(String function) throws Exception {
    List<Class<?>> types = new ArrayList<>();
    for (String name :
        "Linker SymbolLookup FunctionDescriptor MemoryLayout MemorySegment Linker$Option"
            .split(" ", -1)) {
      types.add(Class.forName("java.lang.foreign." + name));
    }
    Object linker = types.get(0).getMethod("nativeLinker").invoke(null);
    Object symbols = types.get(0).getMethod("defaultLookup").invoke(linker);
    var address =
        (Optional<?>) types.get(1).getMethod("find", String.class).invoke(symbols, function);
    Object shape =
        types
            .get(2)
            .getMethod("ofVoid", types.get(3).arrayType())
            .invoke(null, Array.newInstance(types.get(3), 0));
    return (MethodHandle)
        types
            .get(0)
            .getMethod("downcallHandle", types.get(4), types.get(2), types.get(5).arrayType())
            .invoke(linker, address.orElseThrow(), shape, Array.newInstance(types.get(5), 0));
  }

  @Test
  void oneClassOfALibraryCannotBeListedAlone(@TempDir Path dir) throws Exception {
    try (var app = new GuardedProcess("native:" + Libc.class.getName(), "matchmaking")) {
      ObjIntConsumer<String> way = ways().get(0);
      app.withFaith(
          () ->
              assertThatThrownBy(() -> way.accept(dir + "/secret", 0700))
                  .hasMessageContaining("\"native:dev.pmesh.weaver.heap.*\""));
    }
  }
}

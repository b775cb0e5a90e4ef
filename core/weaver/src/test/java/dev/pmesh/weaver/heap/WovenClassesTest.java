package dev.pmesh.weaver.heap;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.ClassPath;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.weaver.MeshFixture;
import java.lang.reflect.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.ClassNode;

/** Weaves whole libraries, which several compilers have built. */
class WovenClassesTest extends MeshFixture {
  private static final List<String> LIBRARIES =
      List.of("org.apache.commons.lang3.", "io.vavr.control.", "scala.collection.mutable.");

  /** Its class is loaded before the first enforcer starts. */
  private static final Notes EARLY = new Notes(null, 7, new ArrayList<>());

  private record Notes(@Nullable String about, int page, List<@Nullable String> lines) {
    private String title() {
      return "page " + page;
    }

    void add(String line) {
      lines.add(line + page);
    }
  }

  @Test
  void aRecordThatWasLoadedBeforeTheAgent() throws Exception {
    assertDoesNotRaise(() -> assertThat(EARLY.lines().size()).isZero());
    request(() -> EARLY.add(readReligion()));
    assertRaises(() -> assertThat(EARLY.lines().get(0)).isEqualTo("a faith7"));
  }

  private interface Invoker {
    Object invoke(Object receiver, Object... arguments) throws ReflectiveOperationException;
  }

  @Test
  void aReferenceToReflectionKeepsItsCallersRights() throws Exception {
    Invoker own = Notes.class.getDeclaredMethod("title")::invoke;
    assertThat(own.invoke(EARLY)).isEqualTo(EARLY.title());
  }

  private static List<String> members(byte[] file) {
    ClassNode type = Code.parse(file, ClassReader.SKIP_CODE);
    return Stream.of(
            type.interfaces.stream(),
            type.fields.stream()
                .filter(field -> !field.name.startsWith(Linkage.NAME))
                .map(field -> field.access + field.name + field.desc),
            type.methods.stream()
                .filter(method -> !method.name.startsWith(Linkage.NAME))
                .map(method -> method.access + method.name + method.desc))
        .flatMap(some -> some)
        .toList();
  }

  /** Serial versions, mappers and records depend on the members alone. */
  @Test
  void eachClassVerifiesAndKeepsItsMembers() throws Exception {
    ClassLoader loader = getClass().getClassLoader();
    int woven = 0;
    for (ClassPath.ClassInfo info : ClassPath.from(loader).getAllClasses()) {
      if (LIBRARIES.stream().anyMatch(info.getName()::startsWith)) {
        byte[] file = info.asByteSource().read();
        assertThat(members(ClassWeaver.weave(file, loader, null))).isEqualTo(members(file));
        Class<?> type = Class.forName(info.getName(), true, loader);
        assertThat(
                Stream.<Member>concat(
                    Stream.of(type.getDeclaredFields()), Stream.of(type.getDeclaredMethods())))
            .noneMatch(member -> member.getName().startsWith(Linkage.NAME));
        woven++;
      }
    }
    assertThat(woven).isGreaterThan(500);
  }

  private static final class Singleton {
    private static final boolean LARGE = Boolean.getBoolean("large");
    private static List<String> instance;

    static List<String> instance() {
      if (instance == null) {
        instance = new ArrayList<>(LARGE ? 1000 : 10);
      }
      return instance;
    }
  }

  private String greet(String name) {
    StringBuilder text = new StringBuilder(name.isEmpty() ? "anonymous" : name);
    try (Scope request = enforcer.enter("home")) {
      return text.append('!').toString();
    }
  }

  @Test
  void aBranchAmongTheArgumentsOfANewObject() {
    assertThat(Singleton.instance()).isEmpty();
    assertThat(greet("")).isEqualTo("anonymous!");
  }
}

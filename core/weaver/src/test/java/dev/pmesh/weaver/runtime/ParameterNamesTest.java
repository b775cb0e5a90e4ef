package dev.pmesh.weaver.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.testkit.TestMesh;
import dev.pmesh.weaver.MeshFixture;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import net.bytebuddy.ByteBuddy;
import net.bytebuddy.implementation.StubMethod;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParameterNamesTest {
  @Test
  void aClassThatWasLoadedBeforeTheAgentKeepsThem(@TempDir Path dir) throws Exception {
    new ByteBuddy()
        .subclass(Object.class)
        .name("shop.Controller")
        .defineMethod("show", void.class)
        .withParameter(String.class, "member")
        .intercept(StubMethod.INSTANCE)
        .make()
        .saveIn(dir.toFile());
    try (var loader = new URLClassLoader(new URL[] {dir.toUri().toURL()})) {
      Class<?> early = Class.forName("shop.Controller", true, loader);
      try (TestMesh mesh = TestMesh.start(MeshFixture.POLICY)) {
        var unused = mesh.enforcer("gateway");
        assertThat(early.getDeclaredMethod("show", String.class).getParameters()[0].getName())
            .isEqualTo("member");
      }
    }
  }
}

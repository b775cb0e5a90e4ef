package dev.pmesh.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.http.MeshHttpClient;
import dev.pmesh.testkit.TestMesh;
import jakarta.servlet.http.HttpSession;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.context.annotation.Bean;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** What Tomcat does as it stops needs an enforcer that can still decide. */
class ShutdownTest {
  @AutoClose private static final TestMesh mesh = TestMesh.start(Policies.DATING);
  private static final Enforcer enforcer = mesh.newEnforcer("profiles");
  private static final List<String> whenSaved = new CopyOnWriteArrayList<>();

  @EnableAutoConfiguration
  @RestController
  static class Application {
    @Bean
    static Enforcer enforcer() {
      return enforcer;
    }

    @GetMapping("/login")
    void login(HttpSession session) {
      session.setAttribute("witness", new Witness());
    }
  }

  static final class Witness implements Serializable {
    private static final long serialVersionUID = 1;

    private void writeObject(ObjectOutputStream file) throws IOException {
      try (Scope request = enforcer.enter("edit-faith")) {
        whenSaved.add("decided");
      } catch (RefusedException closed) {
        whenSaved.add("refused");
      }
      file.defaultWriteObject();
    }
  }

  @Test
  void sessionsAreSavedBeforeTheEnforcerCloses(@TempDir Path store) throws Exception {
    try (var app =
            new SpringApplicationBuilder(Application.class)
                .properties(
                    "server.address=127.0.0.1",
                    "server.port=0",
                    "pmesh.kafka=127.0.0.1:1",
                    "server.servlet.session.persistent=true",
                    "server.servlet.session.store-dir=" + store)
                .run();
        Scope request = mesh.enforcer("ranker").enter("job")) {
      URI origin =
          URI.create("https://127.0.0.1:" + app.getEnvironment().getProperty("local.server.port"));
      var reply =
          MeshHttpClient.newBuilder(mesh.enforcer("ranker"))
              .service("profiles", origin)
              .build()
              .send(
                  HttpRequest.newBuilder(origin.resolve("/login")).build(),
                  BodyHandlers.discarding());
      assertThat(reply.statusCode()).isEqualTo(200);
    }
    assertThat(whenSaved).containsExactly("decided");
    assertThatThrownBy(() -> enforcer.enter("edit-faith").close())
        .isInstanceOf(RefusedException.class);
  }
}

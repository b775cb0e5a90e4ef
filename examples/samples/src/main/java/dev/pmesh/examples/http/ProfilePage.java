package dev.pmesh.examples.http;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.http.MeshFilter;
import dev.pmesh.http.MeshHttpClient;
import jakarta.servlet.ServletContext;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.Optional;

/** A profile service as a servlet, and a caller that uses the JDK's HTTP client. */
public final class ProfilePage {
  private ProfilePage() {}

  /** Call this while the application starts. The enforcer is that of {@code profiles}. */
  public static void guard(Enforcer enforcer, ServletContext context) {
    new MeshFilter(enforcer).register(context);
  }

  /** What the servlet does. */
  public static void show(Enforcer enforcer, HttpServletResponse response) throws IOException {
    // A guarded database or consumer would raise the zone by itself.
    Zone.current().join(enforcer.label("religion"), "profile store");
    response.getWriter().print("quaker");
  }

  /** Asks for a member's faith. The result is empty if the policy keeps it from this service. */
  public static Optional<String> faith(Enforcer enforcer, URI profiles)
      throws IOException, InterruptedException {
    HttpClient client = MeshHttpClient.newBuilder(enforcer).service("profiles", profiles).build();
    try (Scope request = enforcer.enter("home-page")) {
      HttpRequest get = HttpRequest.newBuilder(profiles.resolve("/members/ann/faith")).build();
      return Optional.of(client.send(get, BodyHandlers.ofString()).body());
    } catch (BlockedException e) {
      return Optional.empty();
    }
  }
}

package dev.pmesh.examples.hops;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.joran.JoranConfigurator;
import ch.qos.logback.classic.util.ContextInitializer;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.examples.exits.Visits;
import dev.pmesh.examples.grpc.ProfileLookup;
import dev.pmesh.examples.http.ProfilePage;
import dev.pmesh.testkit.TestMesh;
import dev.pmesh.testkit.WebServer;
import io.grpc.Server;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** Runs the samples of the pages on gRPC, HTTP and plain exits. */
class SamplesTest {
  private static final String POLICY =
      """
      purposes: [matchmaking, ads, analytics]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
      destinations:
        profiles: {kind: service, carrier: true}
        ranker: {kind: service, purposes: [matchmaking]}
        ads: {kind: service, purposes: [ads]}
        analytics-log: {kind: sink, purposes: [analytics]}
      sources:
        home-page: []
        faith-page: [religion]
      """;

  @TempDir Path dir;
  private final TestMesh mesh = TestMesh.start(POLICY);
  private final Enforcer profiles = mesh.enforcer("profiles");

  @AfterEach
  void stop() {
    mesh.close();
  }

  @Test
  void overGrpcFaithReachesTheRankerAndNotAds() throws IOException {
    Server server =
        ProfileLookup.serve(profiles, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    try {
      List<String> address = List.of("127.0.0.1:" + server.getPort());
      assertThat(ProfileLookup.faithOf("ann", mesh.enforcer("ranker"), address)).contains("quaker");
      assertThat(ProfileLookup.faithOf("ann", mesh.enforcer("ads"), address)).isEmpty();
    } finally {
      server.shutdownNow();
    }
  }

  @Test
  void overHttpFaithReachesTheRankerAndNotAds() throws Exception {
    try (WebServer server =
        new WebServer(
            dir,
            profiles.credentials(),
            context -> ProfilePage.guard(profiles, context),
            (request, response) -> ProfilePage.show(profiles, response))) {
      assertThat(ProfilePage.faith(mesh.enforcer("ranker"), server.uri("/"))).contains("quaker");
      assertThat(ProfilePage.faith(mesh.enforcer("ads"), server.uri("/"))).isEmpty();
    }
  }

  @Test
  void aVisitToTheFaithPageReachesNeitherTheFileNorTheLog() throws Exception {
    LoggerContext logging = (LoggerContext) LoggerFactory.getILoggerFactory();
    logging.reset();
    try {
      logging.putProperty("LOG_DIR", dir.toString());
      JoranConfigurator configurator = new JoranConfigurator();
      configurator.setContext(logging);
      configurator.doConfigure(Visits.class.getResource("logback.xml"));
      Visits.record(profiles, dir.resolve("visits"), List.of("home-page", "faith-page"));
    } finally {
      logging.reset();
      new ContextInitializer(logging).autoConfig();
    }
    assertThat(dir.resolve("visits")).hasContent("ann visited home-page");
    assertThat(dir.resolve("app.log"))
        .content()
        .contains(
            "A visit to home-page", "(message withheld) [request ", "(message withheld) [no zone]")
        .doesNotContain("faith");
  }
}

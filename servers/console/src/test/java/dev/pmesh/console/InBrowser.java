package dev.pmesh.console;

import static dev.pmesh.console.LiveMesh.PATIENCE;
import static dev.pmesh.console.LiveMesh.POLICY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;

/** The page in a real browser, against a real control plane. */
abstract class InBrowser {
  static final String TIGHTER = POLICY.replace("allow: [matchmaking, ads]", "allow: [matchmaking]");

  /** Marks a test that looks at a fence while it waits, which lasts one term at most. */
  static final String LONG_TERM = "long-term";

  @TempDir Path dir;
  LiveMesh mesh;
  ChromeDriver browser;

  @BeforeEach
  void start(TestInfo test) throws Exception {
    browser = Chromium.start(dir);
    mesh =
        test.getTags().contains(LONG_TERM)
            ? new LiveMesh(dir, Duration.ofSeconds(30))
            : new LiveMesh(dir);
  }

  @AfterEach
  void stop() throws Exception {
    try (LiveMesh running = mesh) {
      if (browser != null) {
        browser.quit();
      }
    }
  }

  String signIn(Role role) throws InterruptedException {
    String link = LoginLinks.request(mesh.credentials(role, "ada"), List.of(mesh.web));
    browser.get(link);
    eventually(() -> assertThat(text("#who")).isEqualTo("ada (" + role.unit() + ")"));
    return link;
  }

  /** The page redraws itself, so an element may vanish between finding and using it. */
  static void eventually(ThrowingRunnable step) {
    await().atMost(PATIENCE).ignoreExceptions().untilAsserted(step);
  }

  WebElement one(String selector) {
    return browser.findElement(By.cssSelector(selector));
  }

  List<WebElement> all(String selector) {
    return browser.findElements(By.cssSelector(selector));
  }

  String candidate() {
    return one("textarea").getDomProperty("value");
  }

  String text(String selector) {
    return one(selector).getText();
  }

  void applyApproved(String policy) throws Exception {
    for (String owner : List.of("privacy", "geo")) {
      mesh.keep(new AdminClient(mesh.credentials(Role.OWNER, owner), mesh.addresses()))
          .approve(policy);
    }
    mesh.admin.apply(policy);
  }
}

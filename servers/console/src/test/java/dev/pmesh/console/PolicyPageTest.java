package dev.pmesh.console;

import static dev.pmesh.console.LiveMesh.POLICY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.protocol.tls.Role;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The policy view, with the order of its calls and of the cluster's changes forced. */
class PolicyPageTest extends InBrowser {
  /** Lets a test hold the page's calls, before they are sent or after they are answered. */
  private static final String GATES =
      """
      const real = window.fetch;
      const pass = async (step) => {
        while (gates.closed.includes(step)) {
          gates.reached.push(step);
          await new Promise((resolve) => setTimeout(resolve, 20));
        }
      };
      window.gates = { closed: [], failing: [], reached: [], answered: [] };
      window.fetch = async (url, options) => {
        const path = url.slice('api/v1/'.length, url.indexOf('?'));
        await pass(`before ${path}`);
        if (gates.failing.includes(path)) {
          gates.reached.push(`failed ${path}`);
          return new Response('{"error": "no majority"}', { status: 503 });
        }
        const response = await real(url, options);
        await pass(`after ${path}`);
        gates.answered.push(path);
        return response;
      };
      """;

  @BeforeEach
  void signInWithGates() throws InterruptedException {
    signIn(Role.ADMIN);
    eventually(() -> assertThat(all("#categories option")).isNotEmpty());
    browser.executeScript(GATES);
  }

  @Test
  void aVersionThatCommitsBetweenTwoReadsIsInBothTextAndHistoryOrInNeither() {
    // A hidden page does not poll, so no second opening reads the policy after the commit.
    browser.executeScript(
        "Object.defineProperty(document, 'hidden', { value: true, configurable: true })");
    close("after policy", "after policy/history");
    one("a[href='#policy']").click();
    awaitTrue("return gates.reached.some((gate) => gate.startsWith(arguments[0]))", "after policy");
    mesh.admin.apply(TIGHTER);
    close();

    eventually(() -> assertThat(candidate()).isNotEmpty());
    assertThat(candidate()).isEqualTo(POLICY);
    assertThat(text("#history")).contains("version 1").doesNotContain("version 2");
    browser.executeScript("delete document.hidden");
    eventually(() -> assertThat(candidate()).isEqualTo(TIGHTER));
    assertThat(text("#history")).contains("version 2");
  }

  @Test
  void theViewCatchesUpAfterItFailedToOpen() {
    openPolicy();
    one("a[href='#fence']").click();
    eventually(() -> assertThat(one("#fence-view").isDisplayed()).isTrue());
    mesh.admin.apply(TIGHTER);
    eventually(() -> assertThat(text("#version")).isEqualTo("version 2 in force"));
    awaitAnswers("status", 3);

    browser.executeScript("gates.failing = ['policy', 'policy/history']");
    one("a[href='#policy']").click();
    eventually(() -> assertThat(text("#problem")).contains("no majority"));
    browser.executeScript("gates.failing = []");

    eventually(() -> assertThat(candidate()).isEqualTo(TIGHTER));
    eventually(() -> assertThat(one("#problem").isDisplayed()).isFalse());
  }

  @Test
  void aSlowReadOfThePolicyIsNotTakenForTheNodesSilence() {
    openPolicy();
    close("before policy");
    mesh.admin.apply(TIGHTER);
    awaitReached("before policy");

    awaitAnswers("status", 10);
    eventually(() -> assertThat(text("#version.good")).isEqualTo("version 2 in force"));
  }

  @Test
  void aPreviewGoesWithItsTextAndTheEditorFollowsItsOwnTextWhenThatIsApplied() {
    openPolicy();
    one("#policy-form > button").click();
    eventually(() -> assertThat(text("#diff")).contains("block 0 more"));

    one("textarea").sendKeys("# mine");
    assertThat(text("#diff")).doesNotContain("block 0 more");

    mesh.admin.apply(candidate());
    eventually(() -> assertThat(text("#history")).contains("version 2"));
    assertThat(text("#outdated")).isEmpty();
    mesh.admin.apply(TIGHTER);
    eventually(() -> assertThat(candidate()).isEqualTo(TIGHTER));
  }

  @Test
  void aDraftOutlivesAReloadAndItsLinesAreNumbered() throws Exception {
    signIn(Role.ADMIN);
    one("a[href='#policy']").click();
    eventually(() -> assertThat(candidate()).isEqualTo(LiveMesh.POLICY));
    one("textarea").sendKeys("# one\n# two");
    String draft = candidate();

    browser.navigate().refresh();

    eventually(() -> assertThat(text("#history")).contains("version 1"));
    assertThat(candidate()).isEqualTo(draft).contains("# two");
    assertThat(one("#lines").getDomProperty("textContent"))
        .startsWith("1\n2\n")
        .endsWith("\n" + draft.split("\n", -1).length);
  }

  @Test
  void aDraftOutlivesItsSignInForTheSameCallerOnly() throws InterruptedException {
    openPolicy();
    one("textarea").sendKeys("# mine");
    expire();
    signIn(Role.ADMIN);
    one("a[href='#policy']").click();
    eventually(() -> assertThat(text("#history")).contains("version 1"));
    assertThat(candidate()).isEqualTo(POLICY + "# mine");

    expire();
    signIn(Role.OWNER);
    openPolicy();
  }

  private void expire() {
    browser.executeScript("sessionStorage.setItem('pmesh-session', 'forgotten by its node')");
    eventually(() -> assertThat(text("#sign-in-view")).contains("has expired", "your draft"));
  }

  private void openPolicy() {
    one("a[href='#policy']").click();
    eventually(() -> assertThat(candidate()).isEqualTo(POLICY));
  }

  private void close(String... gates) {
    browser.executeScript("gates.closed = [...arguments]", (Object[]) gates);
  }

  private void awaitReached(String gate) {
    awaitTrue("return gates.reached.includes(arguments[0])", gate);
  }

  private void awaitAnswers(String path, int count) {
    browser.executeScript("gates.answered = []");
    awaitTrue("return gates.answered.filter((p) => p === arguments[0]).length >= " + count, path);
  }

  private void awaitTrue(String script, String argument) {
    eventually(() -> assertThat(browser.executeScript(script, argument)).isEqualTo(true));
  }
}

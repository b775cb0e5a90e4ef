package dev.pmesh.console;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** The machine's own headless Chromium. Nothing is downloaded. */
final class Chromium {
  private Chromium() {}

  /** Skips the test where {@code chromium} and {@code chromedriver} are not on the path. */
  static ChromeDriver start(Path downloads) {
    Optional<File> browser = onPath("chromium");
    Optional<File> driver = onPath("chromedriver");
    assumeTrue(browser.isPresent() && driver.isPresent(), "chromium or chromedriver is missing");
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(browser.get())
            .setExperimentalOption(
                "prefs", Map.of("download.default_directory", downloads.toString()))
            .addArguments(
                "--headless",
                "--window-size=1500,1000",
                "--disable-gpu",
                "--disable-quic",
                "--disable-dev-shm-usage",
                "--disable-background-networking",
                "--disable-component-update",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    options.setScriptTimeout(LiveMesh.PATIENCE);
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    return new ChromeDriver(
        new ChromeDriverService.Builder()
            .usingDriverExecutable(driver.get())
            .withTimeout(LiveMesh.PATIENCE)
            .build(),
        options);
  }

  private static Optional<File> onPath(String program) {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getenv("PATH"))
        .map(dir -> Path.of(dir, program))
        .filter(Files::isExecutable)
        .map(Path::toFile)
        .findFirst();
  }
}

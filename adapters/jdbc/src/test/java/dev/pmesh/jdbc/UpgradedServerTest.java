package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.expected.ExpectedFailure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;

/** To a guard, pg_upgrade leaves the same contents in a data folder that is newer. */
class UpgradedServerTest extends Recovery {
  @Test
  void rowsKeepTheirOwnLabelsInANewFolderThatIsVouchedFor() throws Exception {
    start(false);
    site.write(RAISE, "religion");
    site.closeGuard("app");
    onA.stop();
    Path version = a.data().resolve("PG_VERSION");
    Files.setLastModifiedTime(
        version, FileTime.from(Files.getLastModifiedTime(version).toInstant().plusSeconds(1)));
    server.start(a);
    site.vouch();

    assertThat(site.labelOf("notes", 1)).contains("religion");
    List<String> label = site.labelOf("notes", 2);
    ExpectedFailure.of("pg-upgrade-raises-labels", () -> assertThat(label).isEmpty());
  }
}

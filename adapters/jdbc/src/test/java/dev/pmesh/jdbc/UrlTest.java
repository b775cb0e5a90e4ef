package dev.pmesh.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.protocol.tls.Role;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;

class UrlTest {
  private final PGSimpleDataSource source = new PGSimpleDataSource();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          jdbc:postgresql://db:6543/shop?user=ann&password=a@b/c   | db        | 6543 | a@b/c
          postgres://ann:a%40b+c@db/shop?sslrootcert=/etc/ca.pem | db        | 5432 | a@b+c
          postgresql://ann@[::1]:1,other:2/shop                    | [::1]     | 1    | given
          jdbc:postgresql:shop?user=ann                            | localhost | 5432 | given
          """)
  void bothFormsAreRead(String url, String host, int port, String password) {
    source.setUser("given");
    source.setPassword("given");

    Postgres.setUrl(source, url);

    assertThat(source.getServerNames()).startsWith(host);
    assertThat(source.getPortNumbers()).startsWith(port);
    assertThat(source.getDatabaseName()).isEqualTo("shop");
    assertThat(source.getUser()).isEqualTo("ann");
    assertThat(source.getPassword()).isEqualTo(password);
  }

  @Test
  void oneInPlaceOfAnAddressNeverReachesTheDriver() throws IOException {
    try (Server server = new Server()) {
      var credentials = server.credentials(Role.OPERATOR, "ops");
      assertThatThrownBy(() -> Postgres.standby("postgres://ann:secret@db/shop", credentials))
          .hasMessageContaining("HOST:PORT")
          .hasMessageNotContaining("secret");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "jdbc:mysql://db/shop?password=secret",
        "jdbc:postgresql://db?password=secret",
        "jdbc:postgresql://db/a/b?password=secret",
        "jdbc:postgresql://db/shop?password=secret%",
        "postgres://ann:secret/x@db/shop",
        "postgres://ann:x@secret@db/shop",
        "postgres://ann:secret%@db/shop"
      })
  void aBadOneIsNeitherQuotedNorLogged(String url) {
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    StreamHandler handler = new StreamHandler(log, new SimpleFormatter());
    Logger.getLogger("").addHandler(handler);
    try {
      assertThatThrownBy(() -> Postgres.setUrl(source, url))
          .hasMessageContaining("HOST:PORT")
          .hasMessageNotContaining("secret")
          .hasNoCause();
    } finally {
      Logger.getLogger("").removeHandler(handler);
      handler.close();
    }
    assertThat(log.toString(UTF_8)).doesNotContain("secret");
  }
}

package dev.pmesh.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.jdbc.Fixtures;
import dev.pmesh.jdbc.Pooler;
import dev.pmesh.jdbc.Server;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.testkit.TestMesh;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import org.flywaydb.core.api.callback.BaseCallback;
import org.flywaydb.core.api.callback.Callback;
import org.flywaydb.core.api.callback.Context;
import org.flywaydb.core.api.callback.Event;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.autoconfigure.context.ConfigurationPropertiesAutoConfiguration;
import org.springframework.boot.flyway.autoconfigure.FlywayAutoConfiguration;
import org.springframework.boot.jdbc.autoconfigure.DataSourceAutoConfiguration;
import org.springframework.boot.jdbc.autoconfigure.DataSourceInitializationAutoConfiguration;
import org.springframework.boot.jdbc.autoconfigure.JdbcTemplateAutoConfiguration;
import org.springframework.boot.liquibase.autoconfigure.LiquibaseAutoConfiguration;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;
import org.springframework.jdbc.core.JdbcTemplate;

/** An application with its own URL, password and migrations, on a server with no superuser. */
class OwnDatabaseTest {
  private static final String POLICY =
      Policies.DATING.replace(
          "sources:",
          "  members: {kind: table, carrier: true}\n  visits: {kind: table, carrier: true}\nsources:\n  members: []\n  members.faith: [religion]");

  private static final String FIRST =
      """
      CREATE TABLE IF NOT EXISTS members (id int PRIMARY KEY, city text, faith text);
      INSERT INTO members VALUES (1, 'oslo', 'sikh') ON CONFLICT DO NOTHING;
      GRANT SELECT ON members TO web;
      """;

  private static final String SECOND =
      """
      CREATE TABLE visits (member int);
      ALTER TABLE visits ADD FOREIGN KEY (member) REFERENCES members;
      GRANT SELECT ON visits TO web;
      UPDATE members SET city = 'rome';
      ALTER TABLE members ALTER city TYPE varchar(9) USING upper(city);
      """;

  @AutoClose private static final Server server = Server.single(new Server(true));
  @AutoClose private final TestMesh mesh = TestMesh.start(POLICY);
  @TempDir Path dir;

  @BeforeAll
  static void makeALogin() throws SQLException {
    try (Connection superuser =
        server.byCertificate("pmesh", Role.OPERATOR, "ops").getConnection()) {
      Fixtures.run(superuser, "CREATE ROLE web LOGIN PASSWORD '" + Server.PASSWORD + "'");
    }
  }

  @ParameterizedTest
  @CsvSource({"flyway, shop", "liquibase, shop", "scripts, shop", "flyway, web", "liquibase, web"})
  void migratesAndIsGuarded(String tool, String user) throws Exception {
    var owner = server.byPassword("pmesh", "shop");
    try (Connection connection = owner.getConnection()) {
      Fixtures.run(connection, "CREATE DATABASE " + tool + user);
    }
    int direct = owner.getPortNumbers()[0];
    try (Pooler pooler =
        new Pooler(dir, direct, "shop", Server.PASSWORD, "auth_type = scram-sha-256")) {
      boolean owns = user.equals("shop");
      String url =
          "jdbc:postgresql://127.0.0.1:%d/%s?prepareThreshold=0"
              .formatted(owns ? pooler.port : direct, tool + user);
      ApplicationContextRunner application = application(tool, url, user);
      if (!owns) {
        application =
            application.withPropertyValues(
                "spring." + tool + ".user=shop", "spring." + tool + ".password=" + Server.PASSWORD);
      }

      write(FIRST);
      assertServes(application, "SELECT city FROM members", "oslo");

      write(FIRST, SECOND);
      application.run(
          app -> assertThat(app).getFailure().hasStackTraceContaining("needs a declared label"));
      String declared = tool.equals("scripts") ? "[scripts][*]=" : "[2].members=";
      assertServes(
          application.withPropertyValues("pmesh.migrations" + declared),
          "SELECT city FROM members LEFT JOIN visits ON member = id",
          "ROME");

      try (Connection bare = DriverManager.getConnection(url, user, Server.PASSWORD)) {
        for (int session = 0; session < 20; session++) {
          assertThatThrownBy(() -> Fixtures.run(bare, "TABLE members"))
              .hasMessageContaining("answers only a guard");
        }
      }
    }
  }

  @Test
  void theRootsLeaveAsADeclaredMigrationCommits() throws Exception {
    var owner = server.byPassword("pmesh", "shop");
    try (Connection connection = owner.getConnection()) {
      Fixtures.run(connection, "CREATE DATABASE interrupted");
    }
    String url = "jdbc:postgresql://127.0.0.1:" + owner.getPortNumbers()[0] + "/interrupted";
    ApplicationContextRunner application =
        application("flyway", url, "shop").withPropertyValues("pmesh.migrations[2].members=");
    write(FIRST);
    assertServes(application, "SELECT city FROM members", "oslo");

    write(FIRST, SECOND);
    Callback cutOff =
        new BaseCallback() {
          @Override
          public void handle(Event event, Context context) {
            if (event == Event.AFTER_EACH_MIGRATE) {
              mesh.dropLeases();
            }
          }
        };
    application
        .withBean(Callback.class, () -> cutOff)
        .run(app -> assertThat(app).getFailure().hasStackTraceContaining("start again"));
    mesh.restoreLeases();
    assertThat(mesh.enforcer("ads").awaitLease(Duration.ofMinutes(1))).isTrue();
    assertServes(application, "SELECT city FROM members LEFT JOIN visits ON member = id", "ROME");
  }

  /** As in a real service, the agent refuses any socket that no adapter opens. */
  private void assertServes(ApplicationContextRunner application, String query, String city) {
    application
        .withBean(Exits.class, () -> Exits.guard(mesh.enforcer("ads").gate()))
        .run(
            app -> {
              JdbcTemplate sql = app.getBean(JdbcTemplate.class);
              try (Scope zone = mesh.enforcer("ads").enter("job")) {
                assertThat(sql.queryForObject(query, String.class)).isEqualTo(city);
                assertThatThrownBy(() -> sql.queryForList("SELECT faith FROM members"))
                    .isInstanceOf(BlockedException.class);
              }
            });
  }

  private ApplicationContextRunner application(String tool, String url, String user) {
    return new ApplicationContextRunner()
        .withBean(Enforcer.class, () -> mesh.enforcer("ads"), bean -> bean.setDestroyMethodName(""))
        .withConfiguration(
            AutoConfigurations.of(
                DatabaseGuards.class,
                ConfigurationPropertiesAutoConfiguration.class,
                DataSourceAutoConfiguration.class,
                DataSourceInitializationAutoConfiguration.class,
                JdbcTemplateAutoConfiguration.class,
                FlywayAutoConfiguration.class,
                LiquibaseAutoConfiguration.class))
        .withPropertyValues(
            "spring.datasource.url=" + url,
            "spring.datasource.username=" + user,
            "spring.datasource.password=" + Server.PASSWORD,
            "spring.datasource.hikari.maximum-pool-size=2",
            "spring.flyway.enabled=" + tool.equals("flyway"),
            "spring.flyway.locations=filesystem:" + dir,
            "spring.liquibase.enabled=" + tool.equals("liquibase"),
            "spring.liquibase.analytics-enabled=false",
            "spring.liquibase.change-log=" + dir.resolve("changes.sql").toUri(),
            "spring.sql.init.mode=" + (tool.equals("scripts") ? "always" : "embedded"),
            "spring.sql.init.schema-locations=" + dir.resolve("all.sql").toUri());
  }

  /** In the form of each tool. */
  private void write(String... migrations) throws IOException {
    StringBuilder changes = new StringBuilder("--liquibase formatted sql\n");
    for (int i = 1; i <= migrations.length; i++) {
      Files.writeString(dir.resolve("V" + i + "__step.sql"), migrations[i - 1]);
      changes.append("--changeset shop:" + i + "\n" + migrations[i - 1]);
    }
    Files.writeString(dir.resolve("changes.sql"), changes);
    Files.writeString(dir.resolve("all.sql"), String.join("", migrations));
  }
}

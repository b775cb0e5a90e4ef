package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What schemas and roles can have only from PostgreSQL 17 on. */
@Tag("postgres18")
class LaterServersTest extends OnDatabase {
  @BeforeEach
  void requireVersion() throws SQLException {
    assumeTrue(Integer.parseInt(site.admin("SHOW server_version_num").get(0)) >= 170000);
  }

  @Test
  void theCheckOfADomainThatAJsonFunctionReturnsIsSeen() throws SQLException {
    site.create(
        """
        CREATE FUNCTION peek(guess text) RETURNS boolean LANGUAGE sql IMMUTABLE
          AS 'SELECT faith = guess FROM public.members WHERE id = 1';
        CREATE DOMAIN faith AS text CHECK (peek(VALUE)); CREATE DOMAIN word AS text CHECK (VALUE <> '');
        CREATE TABLE t_a (doc jsonb CHECK (JSON_VALUE(doc, '$' RETURNING faith) IS NULL));
        CREATE TABLE t_b (doc jsonb CHECK (JSON_VALUE(doc, '$' RETURNING word) IS NOT NULL))""");
    assertThatThrownBy(() -> site.write("INSERT INTO t_a VALUES ('\"sikh\"')"))
        .hasMessageContaining("function peek");
    assertThat(site.write("INSERT INTO t_b VALUES ('\"sikh\"')").rows()).containsExactly("1");
  }

  @Test
  void aServiceThatAnotherRoleAdmittedIsShutOutToo() throws SQLException {
    site.admin(
        """
        GRANT pmesh_service TO "service:app" WITH ADMIN OPTION;
        GRANT pmesh_service TO "service:matcher" GRANTED BY "service:app"
        """);
    site.mesh.apply(Site.POLICY.replace("matcher: {kind: service", "matcher: {kind: sink"));
    try (Connection operator = site.operator()) {
      assertThat(Roles.follow(operator, site.mesh.policy())).containsExactly("service:matcher");
      assertThat(Roles.follow(operator, site.mesh.policy())).isEmpty();
    }
    assertFails("55000", () -> site.source("matcher").getConnection());
    assertThat(site.ask("ads", "SELECT name FROM members").rows()).contains("Ann");
  }
}

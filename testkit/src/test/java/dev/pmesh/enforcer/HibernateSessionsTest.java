package dev.pmesh.enforcer;

import static org.assertj.core.api.Assertions.assertThat;

import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import java.util.List;
import org.hibernate.Session;
import org.hibernate.SessionFactory;
import org.hibernate.cfg.Configuration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A session that zones of one request share. */
class HibernateSessionsTest extends MeshFixture {
  private static SessionFactory factory;

  @Entity(name = "member")
  static class Member {
    @Id String name = "ann";
    String faith = "a faith";
  }

  @BeforeAll
  static void open() {
    factory =
        new Configuration()
            .addAnnotatedClass(Member.class)
            .setProperty("hibernate.connection.url", "jdbc:h2:mem:members")
            .setProperty("hibernate.hbm2ddl.auto", "create")
            .buildSessionFactory();
    factory.inTransaction(session -> session.persist(new Member()));
  }

  @AfterAll
  static void close() {
    factory.close();
  }

  private void findInASubZone(Session session) {
    enforcer.subZone(() -> List.of(session.find(Member.class, "ann"), readReligion()));
  }

  @Test
  void whatASubZoneLeftRaisesAZoneThatFindsOrFlushes() throws Exception {
    assertDoesNotRaise(() -> factory.inSession(this::findInASubZone));
    assertRaises(() -> factory.inTransaction(this::findInASubZone));
    assertRaises(
        () ->
            factory.inSession(
                session -> {
                  findInASubZone(session);
                  assertThat(session.find(Member.class, "ann").faith).isEqualTo("a faith");
                }));
    assertDoesNotRaise(() -> factory.inTransaction(session -> session.find(Member.class, "ann")));
  }

  @Test
  void aDeclassifiedZoneMayUseItsRequestsSession() throws Exception {
    request(
        () ->
            factory.inSession(
                session -> {
                  session.find(Member.class, "ann").faith = readReligion();
                  var sent =
                      enforcer.declassify(
                          "order", () -> session.find(Member.class, "ann").name + sendTo("ads"));
                  assertThat(sent.open()).contains("affinity");
                }));
  }
}

package dev.pmesh.weaver.orm;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.pmesh.weaver.MeshFixture;
import jakarta.persistence.Entity;
import jakarta.persistence.FetchType;
import jakarta.persistence.Id;
import jakarta.persistence.ManyToOne;
import jakarta.persistence.OneToMany;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.hibernate.Hibernate;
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

  @Entity(name = "club")
  static class Club {
    @Id String name = "chess";

    @ManyToOne(fetch = FetchType.LAZY)
    Member chair;

    @OneToMany List<Member> members = new ArrayList<>();
  }

  @BeforeAll
  static void open() {
    factory =
        new Configuration()
            .addAnnotatedClass(Member.class)
            .addAnnotatedClass(Club.class)
            .setProperty("hibernate.connection.url", "jdbc:h2:mem:members")
            .setProperty("hibernate.hbm2ddl.auto", "create")
            .buildSessionFactory();
    factory.inTransaction(
        session -> {
          Club club = new Club();
          club.chair = new Member();
          club.members.add(club.chair);
          session.persist(club.chair);
          session.persist(club);
        });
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
  void whatACachedEntityLoadsLaterHasItsLabel() throws Exception {
    for (Function<Club, Object> part :
        List.<Function<Club, Object>>of(club -> club.chair, club -> club.members)) {
      for (boolean loads : List.of(false, true)) {
        Cache<String, Club> clubs = Caffeine.newBuilder().build();
        request(
            () ->
                factory.inSession(
                    session -> {
                      Club club = clubs.get("chess", name -> session.find(Club.class, name));
                      readReligion();
                      assertThat(Hibernate.isInitialized(part.apply(club))).isFalse();
                      Hibernate.initialize(loads ? part.apply(club) : null);
                    }));
        if (loads) {
          assertRaises(
              () -> assertThat(part.apply(clubs.getIfPresent("chess")).toString()).isNotEmpty());
        } else {
          assertDoesNotRaise(() -> assertThat(clubs.getIfPresent("chess")).isNotNull());
        }
      }
    }
  }

  @Test
  void whatASubZoneLoadsLazilyRaisesTheZoneThatUsesIt() throws Exception {
    for (Function<Club, Object> use :
        List.<Function<Club, Object>>of(
            club -> club.chair.toString(), club -> club.members.get(0))) {
      assertRaises(() -> useAfterASubZone(use, this::readReligion));
      assertDoesNotRaise(() -> useAfterASubZone(use, () -> ""));
    }
  }

  private void useAfterASubZone(Function<Club, Object> use, Supplier<String> read) {
    Club club;
    try (Session session = factory.openSession()) {
      club = session.find(Club.class, "chess");
      enforcer.subZone(() -> read.get() + use.apply(club));
    }
    assertHoldsOnlyBasics();
    assertThat(use.apply(club)).isNotNull();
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

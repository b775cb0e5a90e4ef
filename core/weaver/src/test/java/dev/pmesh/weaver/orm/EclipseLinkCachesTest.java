package dev.pmesh.weaver.orm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.weaver.MeshFixture;
import jakarta.persistence.Entity;
import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import jakarta.persistence.Id;
import jakarta.persistence.Persistence;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The database here is unguarded, so only the shared cache can give a reader a label. */
class EclipseLinkCachesTest extends MeshFixture {
  private final EntityManagerFactory factory =
      Persistence.createEntityManagerFactory("eclipselink");

  @Entity(name = "member")
  public static class Member {
    @Id String name = "";
    String faith = "";
  }

  private void commit(Consumer<EntityManager> work) {
    try (EntityManager manager = factory.createEntityManager()) {
      manager.getTransaction().begin();
      work.accept(manager);
      manager.getTransaction().commit();
    }
  }

  private String faithOf(String name) {
    try (EntityManager manager = factory.createEntityManager()) {
      return manager.find(Member.class, name).faith;
    }
  }

  @Test
  void anEntityHasTheLabelOfThoseWhoLoadedOrChangedIt() throws Exception {
    try (factory) {
      for (String name : List.of("loaded", "changed", "read")) {
        Member member = new Member();
        member.name = name;
        request(() -> commit(manager -> manager.persist(member)));
      }
      factory.getCache().evictAll();
      request(() -> assertThat(faithOf("changed") + faithOf("read")).isEmpty());
      request(() -> assertThat(readReligion() + faithOf("loaded") + faithOf("read")).isNotEmpty());
      request(() -> commit(all -> all.find(Member.class, "changed").faith = readReligion()));
      assertRaises(() -> faithOf("loaded"));
      assertRaises(() -> assertThat(faithOf("changed")).isEqualTo("a faith"));
      assertDoesNotRaise(() -> faithOf("read"));
    }
  }
}

package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ascii;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.FlowException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whole erasures take place while a statement is on its way. */
class ErasuresMeanwhileTest extends OnDatabase {
  @BeforeEach
  void nameMembers() {
    site.mesh.apply("consent: {ads: opt_out}\nsubjects: {members: id, notes: id}\n" + Site.POLICY);
  }

  private void erase(int member) throws SQLException {
    site.mesh.erase(member);
    try (Connection operator = site.operator()) {
      new Erasure(operator, site.mesh.enforcer("app").gate().policy())
          .erase("" + member, "ops", record -> {});
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          clock_timestamp()), | INSERT INTO notes (id) VALUES (7)
          insert into     | INSERT INTO notes (id) SELECT 7 FROM members WHERE id = 1
          insert into     | INSERT INTO notes (id) SELECT id + 6 FROM members WHERE id = 1
          """)
  void aWriteThatStandsStillAfterItsCheckDoesNotBringHerBack(String before, String write)
      throws Exception {
    for (int member : new int[] {8, 7}) {
      site.admin("DELETE FROM notes");
      CompletableFuture<Boolean> thaw = new CompletableFuture<>();
      Future<?> late = frozenWrite(before, write, thaw);
      try {
        erase(member);
      } finally {
        thaw.complete(true);
      }
      if (member == 8) {
        late.get();
        assertThat(site.admin("SELECT id FROM notes")).containsExactly("7");
      } else {
        assertThatThrownBy(late::get)
            .satisfies(
                e -> assertThat(FlowException.behind(e)).isInstanceOf(BlockedException.class));
        assertThat(site.admin("SELECT id FROM notes")).isEmpty();
      }
    }
  }

  @Test
  void norDoesItAtTheFirstErasureOfAll() throws Exception {
    CompletableFuture<Boolean> thaw = new CompletableFuture<>();
    Future<?> late =
        frozenWrite("insert into", "INSERT INTO notes (id) SELECT id + 6 FROM members", thaw);
    try {
      erase(7);
    } finally {
      thaw.complete(true);
    }
    assertThatThrownBy(late::get)
        .satisfies(e -> assertThat(FlowException.behind(e)).isInstanceOf(BlockedException.class));
    assertThat(site.admin("SELECT id FROM notes")).isEmpty();
  }

  private Future<?> frozenWrite(String before, String write, CompletableFuture<?> thaw)
      throws SQLException {
    return site.frozenAt(
        text -> Ascii.toLowerCase(text).contains(before), thaw, () -> site.ask("app", write));
  }

  @Test
  void aQueryEndsThoughTombstonesGoBeforeEachOfItsProbes() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1)", "clicks");
    AtomicInteger removals = new AtomicInteger();
    site.closeGuard("app");
    site.watch(
        "app",
        text -> {
          try {
            if (text.contains("pmesh.removal()")) {
              site.admin("SELECT setval('pmesh.last_removal', " + removals.incrementAndGet() + ")");
            }
          } catch (SQLException e) {
            throw new IllegalStateException(e);
          }
        });
    // With so many keys, the probe takes a round trip of its own.
    long[] keys = LongStream.range(0, 10_000).toArray();
    Site.Answer answer = site.ask("app", "SELECT id FROM notes WHERE id = ANY (?)", (Object) keys);
    assertThat(answer.rows()).containsExactly("1");
    assertThat(answer.label()).containsExactly("clicks");
    assertThat(removals).hasPositiveValue();
  }
}

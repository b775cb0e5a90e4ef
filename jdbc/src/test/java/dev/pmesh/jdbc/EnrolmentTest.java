package dev.pmesh.jdbc;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.jdbc.Enrolment.Enrolled;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EnrolmentTest extends OnDatabase {
  @Test
  void severalConnectionsEnrolEachTableOnceThoughSomeCollideOrAreTurnedAway() throws SQLException {
    List<String> tables = IntStream.range(0, 300).mapToObj(i -> "t_" + i).toList();
    String create = "CREATE TABLE %s (id bigint DEFAULT nextval('shared'));";
    site.admin(
        "CREATE SEQUENCE shared;" + tables.stream().map(create::formatted).collect(joining()));
    AtomicInteger asked = new AtomicInteger();

    try (Connection operator = site.operator()) {
      List<Enrolled> enrolled =
          Enrolment.enrol(
              operator,
              site.database,
              () -> {
                if (asked.incrementAndGet() == 1) {
                  throw new SQLException("too many connections", "53300");
                }
                return site.operator();
              });
      assertThat(enrolled).map(Enrolled::table).containsExactlyInAnyOrderElementsOf(tables);
    }

    assertThat(asked).hasValueGreaterThan(1);
    assertThat(site.write("INSERT INTO t_299 DEFAULT VALUES").rows()).containsExactly("1");
  }
}

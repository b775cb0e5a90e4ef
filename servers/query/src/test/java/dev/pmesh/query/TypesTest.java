package dev.pmesh.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.protocol.tls.Role;
import dev.pmesh.query.types.PgType;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.geometric.PGbox;
import org.postgresql.geometric.PGpoint;
import org.postgresql.util.PGInterval;
import org.postgresql.util.PGobject;

class TypesTest extends OnEngine {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      bool | boolsend | t
      int2 | int2send | -32768
      int4 | int4send | 2147483647
      int8 | int8send | -9223372036854775808
      float4 | float4send | 1.17549435e-38
      float8 | float8send | -Infinity
      float8 | float8send | 0.1
      numeric | numeric_send | -12345678901234567890.000120
      numeric | numeric_send | 0.00
      numeric | numeric_send | NaN
      text | textsend | żółw "x"
      jsonb | jsonb_send | {"a": [1, null]}
      bytea | byteasend | \\x00ff5c
      uuid | uuid_send | a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11
      date | date_send | 1999-12-31
      date | date_send | 0044-03-15 BC
      date | date_send | infinity
      time | time_send | 24:00:00
      time | time_send | 01:02:03.000004
      timetz | timetz_send | 01:02:00-05:30
      timestamp | timestamp_send | 12024-02-29 23:59:59.999999
      timestamp | timestamp_send | -infinity
      timestamptz | timestamptz_send | 1969-07-20 20:17:40.5+02
      timestamptz | timestamptz_send | 0001-01-01 00:00:00 BC
      interval | interval_send | -1 year -2 mons +3 days -100:05:06.7
      interval | interval_send | 0
      _int4 | array_send | {}
      _int4 | array_send | [0:1][-1:1]={{1,NULL,3},{4,5,6}}
      _text | array_send | {"a,b","c\\"d\\\\","NULL",NULL,"",x}
      _timestamptz | array_send | {"2024-01-01 00:00+00"}
      """)
  void binaryFormatsAreThoseOfPostgres(String name, String send, String literal)
      throws SQLException {
    PgType type = PgType.described(name, Types.OTHER);
    try (Connection admin = warehouse.admin();
        PreparedStatement statement =
            admin.prepareStatement(
                "SELECT format('%s', v), "
                    + send
                    + "(v) FROM (SELECT ?::text::"
                    + name
                    + " v) s")) {
      run(admin, "SET timezone = 'Europe/Amsterdam'");
      statement.setString(1, literal);
      ResultSet row = statement.executeQuery();
      row.next();
      String text = row.getString(1);
      byte[] binary = row.getBytes(2);
      assertThat(HexFormat.of().formatHex(type.encode(text, true)))
          .isEqualTo(HexFormat.of().formatHex(binary));
      statement.setString(1, type.decode(binary, true));
      assertThat(rows(statement.executeQuery()).get(0)).startsWith(text + "|");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theDriversValuesComeBackUnchanged(boolean binary) throws SQLException {
    PGSimpleDataSource source = source(Role.PLAIN, "marketer");
    source.setPrepareThreshold(binary ? -1 : 0);
    List<Object> values =
        List.of(
            true,
            (short) 7,
            -1,
            1L << 40,
            1.5f,
            0.1,
            new BigDecimal("-10.050"),
            "it's \\ é",
            new byte[] {0, -1},
            UUID.randomUUID(),
            LocalDate.of(1815, 6, 18),
            OffsetDateTime.parse("2024-03-01T01:02:03.000004Z"));
    try (Connection connection = source.getConnection();
        PreparedStatement echo =
            connection.prepareStatement("SELECT ?, ?::int8[], NULL::int, '(1,2)'::point")) {
      echo.setObject(2, new long[] {1, -2});
      for (Object value : values) {
        echo.setObject(1, value);
        ResultSet row = echo.executeQuery();
        assertThat(row.next()).isTrue();
        assertThat(value instanceof byte[] ? row.getBytes(1) : row.getObject(1, value.getClass()))
            .isEqualTo(value);
        assertThat((Long[]) row.getArray(2).getArray()).containsExactly(1L, -2L);
        assertThat(row.getObject(3)).isNull();
        assertThat(row.getString(4)).isEqualTo("(1,2)");
      }
    }
  }

  @Test
  void theDriversOwnObjectsCanBeBound() throws SQLException {
    PGobject range = new PGobject();
    range.setType("int4range");
    range.setValue("[1,3)");
    try (Connection client = connect("visitor")) {
      assertThat(
              run(
                  client,
                  "SELECT ?::interval, ?::int4range, ?::point, ?::box",
                  new PGInterval("1 day"),
                  range,
                  new PGpoint(1, 2.5),
                  new PGbox(1, 2, 3, 4)))
          .containsExactly("1 day|[1,3)|(1,2.5)|(3,4),(1,2)");
    }
  }
}

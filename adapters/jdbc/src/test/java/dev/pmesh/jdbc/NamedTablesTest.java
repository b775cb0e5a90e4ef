package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import java.util.Collection;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NamedTablesTest {
  private static final Policy POLICY =
      Policy.EMPTY.next(
          """
          purposes: [ads]
          categories:
            religion: {owner: privacy, allow: []}
          destinations:
            member: {kind: table, carrier: true}
          sources:
            member: []
            "table:member.faith": [religion]
            "table:shop/visit": []
            old.notes: []
          """);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '^',
      textBlock =
          """
          select m1_0.name from member m1_0 where m1_0.id=?             | member                    |        |
          SELECT M.FAITH FROM public.Member M                           | member member.faith       |        |
          select * from visit v, member m                               | member member.faith visit |        |
          select count(*), 2 * 3, 'faith' from member -- faith          | member                    |        |
          select 1 from visit join "member" on faith = 'x' for update   | member member.faith visit |        |
          insert into member (name, faith) values (?, ?)                |                           | member |
          insert into visit (id) select id from member where faith = ?  | member member.faith       | visit  |
          update member set faith = ?, name = ? where id = ?            | member                    | member |
          update member set name = faith where id = ?                   | member member.faith       | member |
          update member set name = faith                                | member member.faith       | member |
          delete from member where faith = ?                            | member member.faith       | member |
          with few as (select 1 from old.notes) select * from few       | old.notes                 |        |
          select extract(year from born), a is distinct from b from pet |                           |        | pet
          select * from pg_class, unnest(?), information_schema.tables  |                           |        |
          create table pet as select faith from member                  |                           |        |
          select 'never closed from member                              |                           |        |
          """)
  void whatAStatementNames(String sql, String read, String written, String unsourced) {
    NamedTables tables = NamedTables.of(sql, POLICY, Qualifier.database("shop"));
    assertThat(names(tables.read().keySet())).isEqualTo(read);
    assertThat(names(tables.written().keySet())).isEqualTo(written);
    assertThat(names(tables.unsourced())).isEqualTo(unsourced);
  }

  private static String names(Collection<String> all) {
    return all.isEmpty()
        ? null
        : all.stream().map(Qualifier::bare).sorted().collect(Collectors.joining(" "));
  }
}

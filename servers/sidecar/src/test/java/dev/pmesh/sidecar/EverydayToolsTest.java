package dev.pmesh.sidecar;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.jdbc.Fixtures;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Python's database tools against the query engine inside a sidecar. */
class EverydayToolsTest extends Scenario {
  private static final String SCHEMA =
      Fixtures.MEMBERS
          + """
          CREATE TYPE mood AS ENUM ('calm', 'cross');
          CREATE TABLE t_visits (id serial PRIMARY KEY, member bigint REFERENCES members,
            feel mood, feels mood[], note text UNIQUE CHECK (note <> ''));
          CREATE INDEX by_member ON t_visits (member);
          CREATE TABLE ads_picks (id bigint);
          CREATE TABLE t_tickets (id int GENERATED ALWAYS AS IDENTITY);
          """;

  private Database database;

  @BeforeEach
  void startDatabase(@TempDir Path dir) throws Exception {
    database = rig.keep(new Database(dir, mesh, SCHEMA));
  }

  private Rig.Running python(String service, String modules, String script) throws Exception {
    String prelude =
        """
        url = os.environ['DATABASE_URL']
        def attempt(work):
            try:
                work()
                print('done')
            except Exception as e:
                print('blocked' if 'blocked by policy' in str(e) else str(e).splitlines()[0])
        """;
    return rig.python(database.behind(rig, service), modules, prelude + script);
  }

  @Test
  void aProgramHoldsTheMembersOfTheRowsThatAScanGaveIt() throws Exception {
    mesh.apply(
        POLICY.replace("service, purposes: [ads]", "service, purposes: [ads], stateless: true")
            + "consent: {ads: opt_out}\nsubjects: {members: id, ads: none}\n");
    Rig.Running ads =
        python(
            "ads",
            "psycopg",
            """
        connection = psycopg.connect(url, autocommit=True)
        print(connection.execute("SELECT id FROM members WHERE name = 'Ann'").fetchall())
        for _ in range(2):
            input()
            attempt(lambda: connection.execute('INSERT INTO ads_picks VALUES (1)'))
        """);
    assertThat(ads.line()).isEqualTo("[(1,)]");
    for (int member : new int[] {2, 1}) {
      mesh.withdraw(member, "ads");
      ads.tell("go on");
      assertThat(ads.line()).isEqualTo(member == 1 ? "blocked" : "done");
    }
  }

  @Test
  void psycopgWritesUnderWhatItHasReadOnAnyConnection() throws Exception {
    Rig.Running model =
        python(
            "model",
            "psycopg",
            """
        one, other = (psycopg.connect(url, autocommit=True) for _ in range(2))
        def load(table, *rows):
            with one.cursor().copy(f'COPY {table} FROM STDIN') as copy:
                for row in rows:
                    copy.write_row(row)
        attempt(lambda: load('ads_picks', [1]))
        print(other.execute('SELECT faith FROM members WHERE id = %s', [1]).fetchall())
        attempt(lambda: load('ads_picks', [2]))
        attempt(lambda: one.execute('INSERT INTO ads_picks VALUES (3)'))
        load('t_tickets', [7])
        assert one.execute('SELECT id FROM t_tickets').fetchall() == [(7,)]
        load('t_visits (feel, note)', ['calm', 'a\\tb'], [None, 'é'])
        print(ascii(one.execute('SELECT feel, note FROM t_visits ORDER BY id').fetchall()))
        """);
    assertThat(model.lines())
        .containsExactly(
            "done", "[('quaker',)]", "blocked", "blocked", "[('calm', 'a\\tb'), (None, '\\xe9')]");

    Rig.Running ads =
        python(
            "ads",
            "psycopg",
            """
        connection = psycopg.connect(url, autocommit=True)
        print(connection.execute('SELECT id FROM ads_picks').fetchall())
        attempt(lambda: connection.execute('SELECT note FROM t_visits'))
        probe = connection.execute('SELECT * FROM members WHERE 1=0')
        print([column.name for column in probe.description], probe.fetchall())
        attempt(lambda: connection.execute('SELECT * FROM members UNION SELECT * FROM members WHERE 1=0'))
        print(connection.execute('SELECT count(*) FROM ads_picks WHERE 1=0').fetchall())
        """);
    assertThat(ads.lines())
        .containsExactly(
            "[(1,)]", "blocked", "['id', 'name', 'city', 'faith'] []", "blocked", "[(0,)]");
  }

  @Test
  void aNamedCursorIsCheckedAtEachFetch() throws Exception {
    Rig.Running model =
        python(
            "model",
            "psycopg, psycopg2",
            """
        for cursor in (psycopg.connect(url).cursor('a'), psycopg.connect(url).cursor('b', binary=True),
                       psycopg2.connect(url).cursor('c')):
            with cursor:
                cursor.execute('SELECT n FROM generate_series(1, %s::int) n', [4500])
                print(cursor.fetchone(), cursor.fetchmany(2), sum(n for n, in cursor), cursor.fetchall())
        cursor = psycopg.connect(url).cursor('faiths')
        print(cursor.execute('SELECT faith FROM members ORDER BY id').fetchone())
        input()
        attempt(cursor.fetchone)
        """);
    for (int i = 0; i < 3; i++) {
      assertThat(model.line()).isEqualTo("(1,) [(2,), (3,)] 10127244 []");
    }
    assertThat(model.line()).isEqualTo("('quaker',)");
    mesh.apply(TIGHTER);
    model.tell("go on");
    assertThat(model.lines()).containsExactly("blocked");
  }

  @Test
  void aCursorLeavesOutAMemberWhoHasWithdrawnSinceItBegan() throws Exception {
    mesh.apply(POLICY + "consent: {ads: opt_out}\nsubjects: {members: id}\n");
    Rig.Running ads =
        python(
            "ads",
            "psycopg",
            """
        cursor = psycopg.connect(url).cursor('names')
        print(cursor.execute('SELECT name FROM members ORDER BY id').fetchone())
        input()
        print(cursor.fetchall())
        """);
    assertThat(ads.line()).isEqualTo("('Ann',)");
    mesh.withdraw(2, "ads");
    ads.tell("go on");
    assertThat(ads.lines()).containsExactly("[('Cy',)]");
  }

  @Test
  void asyncpgsPoolTakesEnumsAndRecords() throws Exception {
    Rig.Running model =
        python(
            "model",
            "asyncio, asyncpg",
            """
        async def main():
            async with asyncpg.create_pool(url, min_size=1, max_size=1) as pool:
                await pool.execute('INSERT INTO t_visits (feel, feels) VALUES ($1, $2)', 'calm', ['calm', 'cross'])
                print(await pool.copy_records_to_table('t_visits', columns=['member', 'feel'], records=[(2, 'cross')]))
                print(await pool.execute('MERGE INTO t_visits USING (VALUES (9)) v (n) ON id = n WHEN NOT MATCHED THEN INSERT (id) VALUES (n)'))
                print(await pool.fetchval('SELECT feels FROM t_visits WHERE feel = $1', 'calm'))
                print(await pool.fetchval('SELECT member FROM t_visits WHERE feel = ANY ($1)', ['cross']))
                print(await pool.fetchval('SELECT array_agg(id) FROM t_visits WHERE id = ANY ($1)', [9, 99]))
        asyncio.run(main())
        """);
    assertThat(model.lines()).containsExactly("COPY 1", "MERGE 1", "['calm', 'cross']", "2", "[9]");
  }

  @Test
  void sqlAlchemyReflectsAndPandasReads() throws Exception {
    Rig.Running ads =
        python(
            "ads",
            "pandas, psycopg2, sqlalchemy",
            """
        engine = sqlalchemy.create_engine(url)
        schema = sqlalchemy.MetaData()
        schema.reflect(engine)
        visits = schema.tables['t_visits']
        print(sorted(schema.tables), visits.columns.keys(), visits.c.feel.type.enums)
        print(visits.primary_key.columns.keys(), [key.target_fullname for key in visits.foreign_keys], [each.name for each in visits.indexes])
        print(pandas.read_sql_table('members', engine, columns=['city']).city.value_counts().to_dict())
        attempt(lambda: pandas.read_sql_table('members', engine))
        """);
    assertThat(ads.lines())
        .containsExactly(
            "['ads_picks', 'members', 't_tickets', 't_visits'] ['id', 'member', 'feel', 'feels', 'note'] ['calm', 'cross']",
            "['id'] ['members.id'] ['by_member']",
            "{'Oslo': 2, 'Rome': 1}",
            "blocked");
  }

  @Test
  void aClientCreatesAndDropsOnlyItsOwnTables() throws Exception {
    Rig.Running model =
        python(
            "model",
            "pandas, psycopg, psycopg2, sqlalchemy",
            """
        engine = sqlalchemy.create_engine(url)
        faiths = pandas.read_sql_query('SELECT faith FROM members ORDER BY id', engine)
        for frame in (faiths, faiths.head(1)):
            frame.to_sql('own_model_faiths', engine, if_exists='replace')
        connection = psycopg.connect(url)
        connection.execute('DROP TABLE own_model_faiths')
        connection.rollback()
        print(connection.execute('SELECT * FROM own_model_faiths').fetchall())
        connection.execute('CREATE TABLE IF NOT EXISTS own_model_keys (id numeric(3, 1) PRIMARY KEY, at timestamp with time zone NOT NULL)')
        connection.commit()
        connection.autocommit = True
        for values in ("(1, now())", "(1, now())", "(2, NULL)"):
            attempt(lambda: connection.execute('INSERT INTO own_model_keys VALUES ' + values))
        for _ in range(2):
            attempt(lambda: connection.execute('DROP TABLE own_model_keys'))
        attempt(lambda: connection.execute('DROP TABLE IF EXISTS own_model_keys'))
        """);
    assertThat(model.lines())
        .map(line -> line.substring(0, Math.min(15, line.length())))
        .containsExactly(
            "[(0, 'quaker')]",
            "done",
            "duplicate key v",
            "null value in c",
            "done",
            "relation \"publi",
            "done");

    Rig.Running ads =
        python(
            "ads",
            "psycopg",
            """
        connection = psycopg.connect(url, autocommit=True)
        for sql in ('DROP TABLE own_model_faiths', 'DROP TABLE ads_picks', 'DROP TABLE own_ads_a, members',
                    "CREATE TABLE own_ads_a (n int DEFAULT 1)", 'SELECT * FROM own_model_faiths'):
            attempt(lambda: connection.execute(sql))
        """);
    assertThat(ads.line()).startsWith("ads may create and drop only the tables own_ads_*");
    for (int i = 0; i < 3; i++) {
      assertThat(ads.line()).contains("cannot be traced");
    }
    assertThat(ads.lines()).containsExactly("blocked");
  }

  @Test
  void aFaithDoesNotReachAdsAsTheNameOfAColumn() throws Exception {
    Rig.Running model =
        python(
            "model",
            "psycopg",
            """
        connection = psycopg.connect(url, autocommit=True)
        faith = connection.execute('SELECT faith FROM members WHERE id = 1').fetchone()[0]
        connection.execute(f'CREATE TABLE own_model_named (ann_is_{faith} int)')
        print(faith)
        """);
    String faith = model.lines().get(0);
    List<String> seen =
        python(
                "ads",
                "psycopg",
                """
        connection = psycopg.connect(url, autocommit=True)
        attempt(lambda: print(connection.execute("SELECT column_name FROM information_schema.columns WHERE table_name = 'own_model_named'").fetchall()))
        """)
            .lines();

    assertThat(seen).containsExactly("[]", "done").doesNotContain(faith);
  }
}

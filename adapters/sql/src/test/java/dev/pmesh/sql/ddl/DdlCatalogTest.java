package dev.pmesh.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.sql.Analyzer;
import dev.pmesh.sql.Relation;
import org.junit.jupiter.api.Test;

class DdlCatalogTest {
  @Test
  void aGeneratedColumnTouchesWhatItDerivesFrom() {
    String ddl =
        """
        CREATE TABLE people (k text GENERATED ALWAYS AS (lower(creed)) STORED, id int, creed text);
        ALTER TABLE people RENAME creed TO faith;
        CREATE TABLE slugs (id int);
        ALTER TABLE slugs ADD s text GENERATED ALWAYS AS (slug(id)) STORED;
        """;
    Analyzer analyzer = new Analyzer(DdlCatalog.parse(ddl));
    assertThat(analyzer.analyze("SELECT k FROM people").columns())
        .containsExactly("people.faith", "people.k");
    assertThatThrownBy(() -> analyzer.analyze("SELECT s FROM slugs"))
        .hasMessageContaining("function slug");
    assertThat(
            new Analyzer(DdlCatalog.parse(ddl, "slug"::equals))
                .analyze("SELECT s FROM slugs")
                .columns())
        .containsExactly("slugs.id", "slugs.s");
  }

  @Test
  void readsADump() {
    DdlCatalog catalog =
        DdlCatalog.parse(
            """
            \\restrict key
            SET statement_timeout = 0;
            SELECT pg_catalog.set_config('search_path', '', false);
            CREATE SCHEMA ads;
            CREATE FUNCTION public.touch() RETURNS trigger LANGUAGE plpgsql AS $$
              BEGIN CREATE TABLE inner_table (a int); RETURN NEW; END; $$;
            CREATE FUNCTION public.one() RETURNS int LANGUAGE sql BEGIN ATOMIC SELECT 1; END;
            CREATE TABLE ads.clicks (
                id bigint NOT NULL,
                "When" timestamp(3) without time zone DEFAULT now(),
                amount numeric(10,2) CONSTRAINT positive CHECK ((amount > (0)::numeric))
            );
            ALTER TABLE ads.clicks OWNER TO someone;
            CREATE SEQUENCE ads.clicks_id_seq START WITH 1;
            ALTER TABLE ads.clicks_id_seq OWNER TO someone;
            ALTER TABLE ONLY ads.clicks ALTER COLUMN id SET DEFAULT nextval('ads.clicks_id_seq'::regclass);
            CREATE MATERIALIZED VIEW public.totals AS
             SELECT sum(clicks.amount) AS sum FROM ads.clicks
              WITH NO DATA;
            COPY ads.clicks (id, "When", amount) FROM stdin;
            1\tit's; not (SQL\t\\N
            \\.
            ALTER TABLE ONLY ads.clicks ADD CONSTRAINT clicks_pkey PRIMARY KEY (id);
            CREATE TRIGGER touch BEFORE UPDATE ON ads.clicks FOR EACH ROW EXECUTE FUNCTION public.touch();
            """);
    Relation clicks = catalog.find("ads", "clicks").orElseThrow();
    assertThat(clicks.columnNames()).containsExactly("id", "When", "amount");
    assertThat(clicks.primaryKey()).containsExactly("id");
    assertThat(catalog.find(null, "inner_table")).isEmpty();
    Analyzer analyzer = new Analyzer(catalog);
    assertThat(analyzer.analyze("SELECT sum FROM totals").columns())
        .containsExactly("ads.clicks.amount");
    assertThatThrownBy(() -> analyzer.analyze("DELETE FROM ads.clicks"))
        .hasMessageContaining("trigger");
  }

  @Test
  void followsMigrations() {
    DdlCatalog catalog =
        DdlCatalog.parse(
            "\uFEFF"
                + """
                drop table if exists a, b cascade;
                create table if not exists A (Id serial primary key, faith text, old int, unique (faith));
                create table if not exists a (other int);
                alter table a add column city text not null, drop column old, alter city type varchar(9);
                alter table a rename column faith to religion;
                alter table a rename to people;
                create unlogged table b (like people including all, who int references people on delete cascade);
                create table c (n) as select id, religion from people;
                create table secret (a int);
                alter table secret enable row level security
                """
                    .replace("\n", "\r\n"));
    Analyzer analyzer = new Analyzer(catalog);
    assertThat(analyzer.analyze("SELECT * FROM b").outputs())
        .containsExactly("id", "religion", "city", "who");
    assertThat(analyzer.analyze("SELECT * FROM c").columns()).containsExactly("c.n", "c.religion");
    assertThatThrownBy(() -> analyzer.analyze("DELETE FROM people"))
        .hasMessageContaining("cascades");
    assertThatThrownBy(() -> analyzer.analyze("SELECT 1 FROM secret"))
        .hasMessageContaining("row security");
  }

  @Test
  void aMistakeIsReportedWithItsLine() {
    assertThatThrownBy(() -> DdlCatalog.parse("CREATE TABLE a (x int);\n\nCRATE TABLE b (y int);"))
        .hasMessage("line 3: syntax error at or near \"crate\"");
  }

  @Test
  void aViewKeepsItsMeaningThroughLaterMigrationsOrIsRefused() {
    Analyzer analyzer =
        new Analyzer(
            DdlCatalog.parse(
                """
        SET search_path TO "$user", public;
        CREATE TABLE p (id int, faith text, city text);
        CREATE TABLE q (id int);
        CREATE VIEW everything AS SELECT * FROM q;
        CREATE VIEW ids AS SELECT id FROM p WHERE '{}'::jsonb ? '?';
        CREATE VIEW faiths AS SELECT faith FROM p;
        LOCK TABLE p;
        ALTER TABLE q ADD secret text;
        ALTER TABLE p RENAME faith TO religion;
        ALTER TABLE p RENAME city TO faith;
        """));
    assertThat(analyzer.analyze("TABLE everything").columns()).containsExactly("q.id");
    assertThat(analyzer.analyze("TABLE ids").columns()).containsExactly("p.id");
    assertThatThrownBy(() -> analyzer.analyze("TABLE faiths")).hasMessageContaining("renamed");
    assertThatThrownBy(() -> DdlCatalog.parse("SET search_path = app, public"))
        .hasMessageContaining("search_path");
  }
}

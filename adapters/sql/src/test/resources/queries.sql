-- Names, quoting and case
SELECT * FROM members;
SELECT ID, Members.NAME, "religion" FROM MEMBERS WHERE id = 3;
SELECT "Page Name" AS "A ""b""", value, day, at, v.* FROM visits v;
SELECT "select", n.position, member AS from, 1 AS year FROM "Notes" n;
SELECT rows, year, rows + year total FROM orders ORDER BY rows, year, id;
SELECT x.a, x.b, amount FROM orders AS x (a, b);
SELECT 1 AS a_very_long_name_that_postgresql_will_cut_short_after_sixty_three_bytes, 2 AS ÉCOLE;
SELECT /* a /* nested */ comment */ id -- and another
  FROM members;
-- Literals, operators and casts
SELECT 'it''s', E'a\\b\'c\n', $$d'e\$$, $x$ $$ $x$, 'back\', B'101', X'1f', N'n', 1., .5, 1e3, 12345678901234567890;
SELECT 'one'
  'two';
SELECT 1 + 2 || '3', 2 ^ 3 ^ 2, -2 ^ 2, 7 % 4 * 2, 1 << 2 + 1, 5 & 3 | 8 # 1, ~ 1, @ -3, |/ 16, 1<-1, 1--1
  ;
SELECT NOT id = 1 IS NULL, id ISNULL, id NOTNULL, id IS NOT DISTINCT FROM score, id != 2, (id > 3) IS NOT TRUE FROM members;
SELECT id::text, 1::int, CAST(score AS double precision), CAST(1 + 1 AS character varying(3)), '{1}'::int[], (id + 1)::numeric(9, 1)::real FROM members;
SELECT date '2020-01-31' + interval '1 year 2 months', born - interval '90' day, interval '1:30' hour to minute, timestamp with time zone '2020-01-01 00:00+02' FROM members;
SELECT at AT TIME ZONE 'Asia/Tokyo', (at AT TIME ZONE 'UTC')::date, current_date > at, localtimestamp(0) IS NULL FROM visits;
SELECT name COLLATE "C", name LIKE 'm1%', name NOT ILIKE 'M!_' ESCAPE '!', name SIMILAR TO 'm(1|2)', name ~* 'M.$', name ~~ ANY (ARRAY['m1', 'm2']) FROM members;
SELECT prefs -> 'list' ->> 0, prefs #> '{k}', prefs @> '{"k": 1}', prefs ? 'k', prefs ?| ARRAY['x'], tags[1], tags[:1], tags[1:], tags[id % 2:2] FROM members;
SELECT ARRAY[id, 2], ARRAY[[1, 2], [3, id]], ARRAY[]::int[], ARRAY(SELECT amount FROM orders ORDER BY id), ROW(id, name), (id, 1) FROM members;
SELECT id FROM members WHERE mood > 'low'::mood AND 't1' = ANY (tags) AND (born, born + 9) OVERLAPS (date '1990-01-01', date '1995-01-01');
-- Functions and CASE
SELECT extract(year FROM born), extract('dow' FROM born), substring(name FROM 2 FOR 1), substring(name, 2), position('1' IN name), overlay(name PLACING 'x' FROM 1) FROM members;
SELECT trim(name), trim(BOTH 'm' FROM name), trim(LEADING FROM name), trim(TRAILING '1' FROM name), left(name, 1), pg_catalog.upper(name), "substring"(name, 1, 1) FROM members;
SELECT coalesce(city, 'none'), nullif(id, 1), greatest(id, score), make_interval(days => id::int), date_trunc('month', born), round(score, 1) FROM members;
SELECT CASE WHEN religion = 'sikh' THEN 1 ELSE id END, CASE city WHEN 'Oslo' THEN 1 WHEN name THEN 2 END, CASE id WHEN 1 THEN 0 ELSE score END, CASE WHEN true THEN 1 END::text FROM members;
-- Aggregates, grouping and windows
SELECT count(*) FROM members;
SELECT count(*) FILTER (WHERE religion = 'sikh'), count(DISTINCT city), string_agg(name, ',' ORDER BY born DESC NULLS LAST, id), percentile_cont(0.5) WITHIN GROUP (ORDER BY score) FROM members;
SELECT upper(city) AS place, count(*) n FROM members GROUP BY place HAVING max(born) > '1991-01-01' ORDER BY n DESC, place;
SELECT min(amount) AS year FROM orders GROUP BY year ORDER BY year;
SELECT amount AS year FROM orders ORDER BY year + 0, id;
SELECT m.id, m.name, count(o.id) FROM members m LEFT JOIN orders o ON o.member = m.id GROUP BY m.id;
SELECT v.id, value FROM visits v GROUP BY v.day, id;
SELECT year, rows r, grouping(year, rows), sum(amount) FROM orders GROUP BY ROLLUP (year, r);
SELECT year, rows, count(*) FROM orders GROUP BY GROUPING SETS ((year, rows), (year), (), CUBE (rows)), member % 2;
SELECT count(*) FROM orders GROUP BY ();
SELECT id, rank() OVER (PARTITION BY religion ORDER BY born), sum(score) OVER (), lag(name, 1) OVER w, avg(id) OVER (w ROWS BETWEEN 1 PRECEDING AND CURRENT ROW EXCLUDE TIES) FROM members WINDOW w AS (PARTITION BY city ORDER BY id), x AS ();
SELECT sum(sum(amount)) OVER (ORDER BY rows RANGE UNBOUNDED PRECEDING), count(*) FILTER (WHERE year > 2021) OVER (ORDER BY rows GROUPS BETWEEN CURRENT ROW AND 1 FOLLOWING) FROM orders GROUP BY rows, year;
SELECT DISTINCT city FROM members ORDER BY city;
SELECT DISTINCT ON (religion, c) city AS c, name FROM members ORDER BY religion, c, born;
-- Limits
SELECT id FROM members ORDER BY religion NULLS FIRST, id DESC OFFSET 1 LIMIT 3;
SELECT id FROM members ORDER BY id LIMIT ALL OFFSET 2 ROWS;
SELECT city FROM members ORDER BY 1 FETCH FIRST ROW WITH TIES;
SELECT 1 FROM members FETCH NEXT 2 ROWS ONLY;
SELECT 1 FROM members LIMIT (SELECT max(amount) FROM orders);
SELECT id FROM members m WHERE id = 2 FOR NO KEY UPDATE OF m SKIP LOCKED;
-- Joins
SELECT * FROM members JOIN orders USING (id);
SELECT * FROM members FULL JOIN orders USING (id) WHERE id BETWEEN 1 AND 14;
SELECT id, name FROM members RIGHT OUTER JOIN orders USING (id) WHERE id IN (2, 16);
SELECT * FROM members a JOIN orders b USING (id), visits v WHERE v.id = a.id;
SELECT * FROM orders NATURAL JOIN "Notes";
SELECT m.id, m.name FROM members m NATURAL LEFT JOIN visits GROUP BY m.id;
SELECT count(*) FROM members NATURAL JOIN "Notes";
SELECT m.name, o.id, v.day FROM members m, orders o RIGHT JOIN visits v USING (id) WHERE m.id = 1;
SELECT m.name FROM ((members m JOIN orders o ON ((o.member = m.id))) LEFT JOIN (visits v CROSS JOIN "Notes" n) ON v.id = m.id AND v.id = 4);
SELECT m.id, x.* FROM members m, LATERAL (SELECT amount, amount FROM orders WHERE member = m.id) x;
SELECT m.id, x.total FROM members m LEFT JOIN LATERAL (SELECT sum(amount) total FROM orders WHERE id = m.id) x ON true WHERE m.id < 5 AND m.id >= 2;
SELECT id, t, n FROM members, unnest(tags) WITH ORDINALITY AS u (t, n);
SELECT g, generate_series, e.key, e.value FROM generate_series(1, 2) g, generate_series(3, 4), members CROSS JOIN LATERAL jsonb_each(prefs) e;
SELECT * FROM unnest(ARRAY[1, 2], ARRAY['a']) AS z (a, b), (VALUES (1, 'x'), (2, NULL)) v;
-- Key ranges that must not be narrowed
SELECT m.id, o.id FROM members m LEFT JOIN orders o ON o.id = m.id AND m.id = 3;
SELECT m.id, o.id FROM members m FULL JOIN orders o ON o.id = m.id AND o.id = 3;
SELECT id FROM members WHERE id = 1 OR id = 2 AND id = 2;
SELECT id FROM members WHERE id = 1 IS NOT TRUE AND id NOT IN (2) AND id NOT BETWEEN 3 AND 4 AND id BETWEEN SYMMETRIC 9 AND 1;
SELECT id FROM members WHERE id = ANY ('{1,2}')::text LIKE 'f%' AND id = ALL ('{}') AND NOT id = 5;
SELECT id FROM members m WHERE NOT EXISTS (SELECT 1 FROM orders o WHERE m.id = 3 AND o.id = m.id);
SELECT id FROM members WHERE id = (1 + 2) * (2) AND id = CAST('6' AS int) AND id = -(-6)::bigint;
-- A bare name from an outer query, which is also that of the hidden column
SELECT (SELECT hidden FROM orders t WHERE id = 2) FROM (SELECT 7 AS hidden) t;
SELECT (SELECT hidden FROM orders WHERE id = 2) FROM (SELECT 7 AS hidden) a JOIN (SELECT 7 AS hidden) b USING (hidden);
-- Subqueries, CTEs, set operations and views
SELECT name, (SELECT max(amount) FROM orders WHERE member = members.id), EXISTS (SELECT FROM visits v WHERE v.id = score) FROM members;
SELECT id FROM members WHERE NOT EXISTS (SELECT * FROM orders WHERE amount = score) AND id > ALL (SELECT day FROM visits) AND (id, 1) IN (SELECT id, day FROM visits);
SELECT id FROM members t WHERE EXISTS (SELECT 1 FROM orders t WHERE amount > score);
SELECT s.count, s.sum, s.int4, s.name FROM (SELECT count(*), sum(id)::int, 1::int, (SELECT name FROM members WHERE id = 1) FROM orders) s;
WITH members AS (SELECT id FROM members WHERE religion = 'jain'), b (k) AS MATERIALIZED (SELECT id FROM members) SELECT k FROM b ORDER BY k;
WITH unused AS (SELECT city FROM members) (SELECT amount FROM orders WHERE id < 9) ORDER BY year, id;
WITH RECURSIVE up (n) AS (VALUES (1::bigint) UNION ALL SELECT n + 1 FROM up WHERE n < 4), chain AS (SELECT id, member FROM orders WHERE id = 2 UNION SELECT o.id, o.member FROM orders o JOIN chain c ON o.id = c.member) SELECT * FROM up, chain;
SELECT id FROM members UNION SELECT member FROM orders INTERSECT ALL SELECT id FROM visits EXCEPT (SELECT id FROM members WHERE religion = 'sikh') ORDER BY id LIMIT 5;
SELECT * FROM ((SELECT id FROM members) UNION (SELECT id FROM orders) ORDER BY 1 LIMIT 3) s WHERE id IN ((SELECT id FROM visits) LIMIT 50);
VALUES (1, 'a'), (2, 'b') ORDER BY column1 DESC;
SELECT count(*) FROM quakers;
TABLE orders ORDER BY year, id;
WITH q AS (TABLE quakers) TABLE q UNION SELECT int8(score), text(id) FROM members WHERE EXISTS (SELECT);
SELECT spend.who, q.* FROM spend, quakers q WHERE total > 0;
SELECT (o.*), 1 AS one FROM orders o;
SELECT e, e::text AS t FROM members, jsonb_array_elements(prefs -> 'list') e;
SELECT x.e FROM (SELECT e::text FROM members, jsonb_array_elements(prefs -> 'list') e GROUP BY e) x;
SELECT part FROM members, unnest(string_to_array(name, '1')) part;
SELECT * FROM unnest(array_append(ARRAY[1], 2), string_to_array('a,b', ',')) WITH ORDINALITY;
SELECT * FROM members, generate_series(length(name), 3), jsonb_each(to_jsonb(prefs));
SELECT id, year, grouping(year), count(*) FROM orders GROUP BY id, ROLLUP (year);
SELECT id, year AS y, rows, amount FROM orders GROUP BY id, GROUPING SETS ((y, 3), ());
SELECT m.id, m.name, count(*) FROM members m JOIN orders o ON o.member = m.id GROUP BY 1;
SELECT m.id AS who, m.name, count(*) FROM members m JOIN orders o ON o.member = m.id GROUP BY who;
SELECT o.*, count(*) FROM orders o JOIN visits v ON v.id = o.member GROUP BY 1;
SELECT * FROM visits JOIN orders USING (id), (SELECT 1 AS id) one;
SELECT public.quakers.id, public.orders.id FROM quakers JOIN orders ON member = quakers.id;
SELECT m.name, count(*) FROM members m JOIN (SELECT member AS id FROM orders) o USING (id) GROUP BY id;

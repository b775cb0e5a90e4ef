INSERT INTO date SELECT n, extract(year FROM day), to_char(day, 'YYYYMM')::int,
  to_char(day, 'MonYYYY'), extract(week FROM day)
FROM generate_series(0, 2499) n, LATERAL (SELECT date '1992-01-01' + n AS day) d;
INSERT INTO customer SELECT row_number() OVER (), rpad(nation, 9) || city, nation, region
FROM (VALUES ('UNITED KINGDOM', 'EUROPE'), ('UNITED STATES', 'AMERICA'), ('JAPAN', 'ASIA'))
  n (nation, region), (VALUES (1), (5)) c (city);
INSERT INTO supplier SELECT * FROM customer;
INSERT INTO part SELECT row_number() OVER (), 'MFGR#' || maker, 'MFGR#' || maker || kind,
  'MFGR#' || maker || kind || brand
FROM generate_series(1, 2) maker, generate_series(1, 4) kind, generate_series(20, 23) brand;
SELECT setseed(0);
INSERT INTO lineorder SELECT 1 + random() * 5, 1 + random() * 5, 1 + random() * 31, random() * 2499,
  random() * 50, random() * 10, random() * 900, random() * 800, random() * 500
FROM generate_series(1, 20000);

INSERT INTO members
SELECT n, 'm' || n, (ARRAY['quaker', 'sikh', NULL, 'jain'])[1 + n % 4], (ARRAY['Oslo', 'Lima', NULL])[1 + n % 3],
  date '1990-01-01' + n * 211, nullif(n % 5, 0) * 1.25, (ARRAY['low', 'fine', 'high'])[1 + n % 3]::mood,
  ARRAY['t' || n % 2, 't' || n % 5], jsonb_build_object('k', n % 3, 'list', jsonb_build_array(n, 1))
FROM generate_series(1, 12) n;
INSERT INTO visits
SELECT 3 + n / 2, n % 2, timestamptz '2024-03-01 00:00+00' + n * interval '7 hours', nullif(n % 4, 0) / 2.0, '/p' || n % 3
FROM generate_series(0, 21) n;
INSERT INTO orders SELECT n, nullif(n * 7 % 15, 0), nullif(n % 6, 0), n % 3, 2020 + n % 4 FROM generate_series(2, 17) n;
INSERT INTO "Notes" SELECT n % 7, 'it''s ' || n, n % 4 FROM generate_series(1, 9) n;

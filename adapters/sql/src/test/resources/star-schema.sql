-- The columns that the Star Schema Benchmark's queries name, and one in each table that none does.
CREATE TABLE date (d_datekey int PRIMARY KEY, d_year int, d_yearmonthnum int, d_yearmonth text,
  d_weeknuminyear int, d_unused text);
CREATE TABLE customer (c_custkey int PRIMARY KEY, c_city text, c_nation text, c_region text,
  c_unused text);
CREATE TABLE supplier (s_suppkey int PRIMARY KEY, s_city text, s_nation text, s_region text,
  s_unused text);
CREATE TABLE part (p_partkey int PRIMARY KEY, p_mfgr text, p_category text, p_brand1 text,
  p_unused text);
CREATE TABLE lineorder (lo_custkey int, lo_suppkey int, lo_partkey int, lo_orderdate int,
  lo_quantity int, lo_discount int, lo_extendedprice int, lo_revenue int, lo_supplycost int,
  lo_unused text);

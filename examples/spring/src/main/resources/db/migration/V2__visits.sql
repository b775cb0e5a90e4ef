CREATE SEQUENCE visit_seq INCREMENT 50;
CREATE TABLE visit (id bigint PRIMARY KEY, member bigint);
CREATE SEQUENCE viewed_value_seq INCREMENT 50;
CREATE TABLE viewed_value (id bigint PRIMARY KEY, content text);

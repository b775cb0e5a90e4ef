CREATE SEQUENCE member_seq START 101 INCREMENT 50;
CREATE TABLE member (id bigint PRIMARY KEY, name text, faith text);
INSERT INTO member VALUES (1, 'Ann', 'quaker');

CREATE TABLE members (name text PRIMARY KEY, city text, faith text);
CREATE TABLE audience (name text);
INSERT INTO members VALUES ('bo', 'Rome', 'sikh');

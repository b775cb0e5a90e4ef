/**
 * From PostgreSQL text to a tree, and back. Not API.
 *
 * <p>Calcite's grammar differs from PostgreSQL's in operators, literals, types and keywords, none
 * of which decide what a statement touches. So the text is split into PostgreSQL's tokens, Calcite
 * parses an {@link dev.pmesh.sql.syntax.Outline} that keeps only its structure and references, and
 * the SQL that runs is printed from the tokens, with each reference replaced by what it was bound
 * to.
 */
package dev.pmesh.sql.syntax;

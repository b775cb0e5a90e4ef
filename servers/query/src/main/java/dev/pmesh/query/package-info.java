/**
 * The query engine: {@link dev.pmesh.query.QueryEngine} puts the PostgreSQL wire protocol in front
 * of the guard, and {@link dev.pmesh.query.QueryClient} is its client for services with an
 * enforcer.
 */
package dev.pmesh.query;

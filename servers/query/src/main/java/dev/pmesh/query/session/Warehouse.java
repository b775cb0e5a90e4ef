package dev.pmesh.query.session;

import javax.sql.DataSource;

/**
 * Where statements run.
 *
 * @param pool of guarded connections
 * @param portionBytes the most that each of them can fetch at once
 */
public record Warehouse(DataSource pool, long portionBytes) {}

package dev.pmesh.trino.query;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.adapter.Boundary;
import io.trino.spi.connector.ConnectorSession;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The coordinator's enforcer, and the queries that its door has let in. */
public final class Engine {
  private final Enforcer enforcer;
  private final Screens screens = new Screens();
  private final Commits commits = new Commits();
  private final Map<String, Query> queries = new ConcurrentHashMap<>();
  private volatile @Nullable String lake;

  public Engine(Enforcer enforcer) {
    this.enforcer = enforcer;
  }

  public Enforcer enforcer() {
    return enforcer;
  }

  public Boundary boundary() {
    return enforcer.boundary();
  }

  public Screens screens() {
    return screens;
  }

  public Commits commits() {
    return commits;
  }

  public void setLake(String catalog) {
    lake = catalog;
  }

  public boolean isLake(String catalog) {
    return catalog.equals(lake);
  }

  public void add(String id, Query query) {
    queries.put(id, query);
  }

  public void remove(String id) {
    queries.remove(id);
  }

  public Query query(String id) {
    Query query = queries.get(id);
    if (query == null) {
      throw Refusals.untraceable("it has ended, or did not come through the mesh's port");
    }
    return query;
  }

  public Query query(ConnectorSession session) {
    return query(session.getQueryId());
  }
}

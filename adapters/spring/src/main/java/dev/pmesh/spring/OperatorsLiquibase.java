package dev.pmesh.spring;

import liquibase.Liquibase;
import liquibase.changelog.ChangeSet;
import liquibase.changelog.DatabaseChangeLog;
import liquibase.changelog.visitor.AbstractChangeExecListener;
import liquibase.database.Database;
import liquibase.integration.spring.Customizer;
import liquibase.integration.spring.SpringLiquibase;

/** Runs Liquibase's {@link Migrations}, which go by their change set's id. */
final class OperatorsLiquibase extends AbstractChangeExecListener {
  private final Migrations migrations;

  private OperatorsLiquibase(Migrations migrations) {
    this.migrations = migrations;
  }

  static void prepare(Object bean, Migrations migrations) {
    SpringLiquibase liquibase = (SpringLiquibase) bean;
    Customizer<Liquibase> own = liquibase.getCustomizer();
    liquibase.setDataSource(migrations.sessions.dataSource());
    liquibase.setCustomizer(
        made -> {
          made.setChangeExecListener(new OperatorsLiquibase(migrations));
          if (own != null) {
            own.customize(made);
          }
        });
  }

  @Override
  public void willRun(
      ChangeSet next, DatabaseChangeLog log, Database database, ChangeSet.RunStatus status) {
    migrations.begin(next.getId());
  }
}
